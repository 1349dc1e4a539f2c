#include "volume/files_only.h"

#include <sys/stat.h>

#include "base/codec.h"
#include "base/hash.h"
#include "base/report.h"
#include "volume/inode_table.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

bool is_scratch_directory(FileSystem& files, Inode inode) {
  if (!files.exists(inode)) return false;
  if (const Attributes facts = files.attributes(inode); !S_ISDIR(facts.mode) || facts.links == 0) {
    return false;
  }
  const int64_t top = files.lookup(kRootInode, kScratchRoot.substr(1));
  for (; inode != kRootInode; inode = files.attributes(inode).parent) {
    if (static_cast<int64_t>(inode) == top) return true;
  }
  return false;
}

// The limit follows the disks from one entry to the next, and the server's next start sets it.
Checkpoint files_of(Stores& stores, const Manifest& manifest, const Mirrors& mirrors = {}) {
  stores.load(manifest);
  FileSystem files(stores[kFiles], manifest.checkpoint.file_system);
  files.set_limit(UINT64_MAX);
  for (const auto& [inode, mirror] : mirrors) {
    if (is_scratch_directory(files, inode) && record_mirror(files, inode, mirror) < 0) {
      report_warning("the server has removed too many of the host's names in {}: they show again",
                     printable(mirror.path));
    }
  }
  return {.seed = manifest.checkpoint.seed, .file_system = files.save()};
}

}  // namespace

Bytes read_attachment(const Folder& folder, uint32_t id) {
  Manifest manifest = require_manifest(folder);
  Stores stores(folder, Access::kRead);
  stores.load(manifest);
  Bytes bytes(manifest.checkpoint.attachment_sizes[id]);
  stores[kAttachments].read(id, 0, bytes);
  return bytes;
}

uint64_t files_identity(const Folder& folder, const Mirrors& mirrors) {
  const Manifest manifest = require_manifest(folder);
  Stores stores(folder, Access::kRead);
  Checkpoint checkpoint = files_of(stores, manifest);
  checkpoint.roots[kFiles].hash = manifest.checkpoint.roots[kFiles].hash;
  return hash_of(encode(mirrors), checkpoint.identity());
}

void keep_files_only(const Folder& folder, const Mirrors& mirrors, Index index, Bytes note) {
  Stores stores(folder, Access::kWrite);
  Checkpoint checkpoint = files_of(stores, require_manifest(folder), mirrors);
  checkpoint.index = index;
  checkpoint.note = std::move(note);
  stores[kAttachments].tree().clear(checkpoint.seed);
  stores.commit_now(std::move(checkpoint));
}

}  // namespace understudy::volume
