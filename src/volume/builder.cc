#include "volume/builder.h"

#include <random>

namespace understudy::volume {
namespace {

uint64_t draw_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

Builder::Builder(const Folder& folder, std::optional<uint64_t> seed)
    : folder_(folder), seed_(seed ? *seed : draw_seed()), stores_(folder, Access::kWrite) {
  forget_unfinished(folder);
  stores_.load(manifest_to_replace(folder));
  for (const Part part : kParts) stores_[part].tree().clear(seed_);
  files_.emplace(stores_[kFiles], ByteView());
}

int Builder::reserve(Inode file, Extent extent) {
  return files_->allocate(file, extent.offset, extent.length, true, std::nullopt);
}

void Builder::commit(Index index, Bytes note) {
  write_behind_.finish();
  stores_.commit_now(
      {.seed = seed_, .index = index, .note = std::move(note), .file_system = files_->save()});
  forget_damage(folder_);
}

}  // namespace understudy::volume
