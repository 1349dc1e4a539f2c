#include "volume/stored.h"

#include "volume/spare.h"
#include "volume/store.h"

namespace understudy::volume {
namespace {

// A replay shows the server how many they are, so without a layer they are counted again.
Bitmap::Runs used_by_files(const Folder& folder, const Manifest& manifest) {
  if (auto runs = load_used(folder, manifest, kFiles)) return std::move(*runs);
  Store store(folder, kFiles, Access::kRead);
  store.load(manifest);
  if (store.tree().prune()) return load_maybe_used(folder, manifest, kFiles);
  return store.space().cut()->runs();
}

}  // namespace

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
  use_spares(folder, store_->file(), manifest.checkpoint);
  files_.emplace(*store_, manifest.checkpoint.file_system);
}

CommittedFiles::~CommittedFiles() = default;

void copy_as_stored(const Folder& from, const Folder& to) {
  constexpr Address kBlocksPerStep = 256;
  Manifest manifest = require_manifest(from);
  manifest.used[kFiles] = used_by_files(from, manifest);
  manifest.layers = {};
  Bytes buffer(kBlocksPerStep * kBlockSize);
  for (const Part part : kParts) {
    BlockFile source(from, part, Access::kRead);
    if (part == kFiles) use_spares(from, source, manifest.checkpoint);
    BlockFile target(to, part, Access::kWrite);
    Address end = 0;
    bool is_used = true;
    for (const uint32_t length : manifest.used[part]) {
      Address first = std::exchange(end, end + length);
      for (is_used = !is_used; is_used && first < end; first += kBlocksPerStep) {
        const MutableBytes blocks =
            MutableBytes(buffer).first(std::min(kBlocksPerStep, end - first) * kBlockSize);
        source.read(first, blocks);
        target.write(first, blocks);
      }
    }
    target.sync();
  }
  save_manifest(to, manifest);
}

void free_unused_attachments(const Folder& folder) {
  BlockFile file(folder, kAttachments, Access::kWrite);
  folder->sync_names();  // A power loss must not bring an earlier manifest back.
  const std::optional<Bitmap::Runs> runs =
      load_used(folder, require_manifest(folder), kAttachments);
  if (runs) free_all_but(Bitmap(*runs), file.disk_file());
}

void free_all_but(const Bitmap& used, DiskFile& store) {
  const uint64_t blocks = blocks_for(store.size());
  for (uint64_t first = 1, end = 0; first < blocks; first = end + 1) {
    for (end = first; end < blocks && !used.test(end);) ++end;
    if (end > first) store.punch_hole(first * kBlockSize, (end - first) * kBlockSize);
  }
}

void verify(const Folder& folder) {
  const Manifest manifest = require_manifest(folder);
  for (const Part part : kParts) {
    Store store(folder, part, Access::kRead);
    store.load(manifest);
    if (const std::optional<Address> unsound = store.tree().prune()) {
      report_damage(folder, describe_bad_block(folder, part, *unsound));
    }
  }
}

}  // namespace understudy::volume
