#include "volume/stored.h"

#include "volume/store.h"

namespace understudy::volume {

std::optional<Committed> read_committed(const Folder& folder) {
  if (const auto damage = known_damage(folder)) throw Damaged("{}", *damage);
  std::optional<Manifest> manifest = load_manifest(folder);
  if (!manifest) return std::nullopt;
  return Committed{manifest->checkpoint.index, std::move(manifest->checkpoint.note)};
}

CommittedFiles::CommittedFiles(const Folder& folder) {
  const Manifest manifest = require_manifest(folder);
  store_ = std::make_unique<Store>(folder, kFiles, Access::kRead);
  store_->load(manifest);
  store_->file().read_as_of(manifest.checkpoint.identity());
  files_.emplace(*store_, manifest.checkpoint.file_system);
}

CommittedFiles::~CommittedFiles() = default;

Folder volume_of_image(const Path& image) {
  return image / "volume";
}

bool is_image(const Path& folder) {
  const std::optional<Manifest> manifest = load_manifest(volume_of_image(folder));
  return manifest && manifest->checkpoint.note.empty();
}

void verify(const Folder& folder) {
  const Manifest manifest = require_manifest(folder);
  for (const Part part : kParts) {
    Store store(folder, part, Access::kRead);
    store.load(manifest);
    store.file().read_as_of(manifest.checkpoint.identity());
    if (const std::optional<Address> unsound = store.tree().prune()) store.file().fail(*unsound);
  }
}

}  // namespace understudy::volume
