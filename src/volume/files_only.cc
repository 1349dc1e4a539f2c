#include "volume/files_only.h"

#include "volume/file_system.h"
#include "volume/store.h"

namespace understudy::volume {
namespace {

// The limit follows the disks from one entry to the next, and the server's next start sets it.
Checkpoint files_of(Stores& stores, const Manifest& manifest) {
  stores.load(manifest);
  FileSystem files(stores[kFiles], manifest.checkpoint.file_system);
  files.set_limit(UINT64_MAX);
  return {.seed = manifest.checkpoint.seed, .file_system = files.save()};
}

}  // namespace

uint64_t files_identity(const Folder& folder) {
  const Manifest manifest = require_manifest(folder);
  Stores stores(folder, Access::kRead);
  Checkpoint checkpoint = files_of(stores, manifest);
  checkpoint.roots[kFiles].hash = manifest.checkpoint.roots[kFiles].hash;
  return checkpoint.identity();
}

void keep_files_only(const Folder& folder, Index index, Bytes note) {
  Stores stores(folder, Access::kWrite);
  Checkpoint checkpoint = files_of(stores, require_manifest(folder));
  checkpoint.index = index;
  checkpoint.note = std::move(note);
  stores[kAttachments].tree().clear(checkpoint.seed);
  stores.commit_now(std::move(checkpoint));
}

}  // namespace understudy::volume
