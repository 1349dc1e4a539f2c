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

// Unlike a store's own file, it marks no damage, and does not mind a later commit.
class BlocksOf : public BlockSource {
 public:
  explicit BlocksOf(CheckpointReader& reader) : reader_(reader) {}

  void read_run(const Place&, std::span<const Pointer> run, MutableBytes into) override {
    for (size_t i = 0; i < run.size(); ++i) {
      const Located block{.pointer = run[i]};
      copy_content(reader_.read({&block, 1}), block_of(into, i));
    }
  }
  [[noreturn]] void fail(Address address) const override {
    throw Damaged("block {} fails its checksum", address);
  }

 private:
  CheckpointReader& reader_;
};

std::set<Inode> orphans_in(ByteView header) {
  struct Start {
    Inode next_inode = 0;
    uint64_t inodes = 0;
    uint64_t limit = 0;
    std::set<Inode> orphans;
  };
  return Reader(header).read<Start>().orphans;
}

// A host's file has no time of birth, and a memfd is open to all. An old version has no
// permissions, and may yet get a name.
bool is_private(const InodeRecord& record) {
  const Attributes& file = record.attributes;
  if (!S_ISREG(file.mode) || file.links > 0 || !record.is_plain()) return false;
  if (file.mode == S_IFREG) return file.born == FileTime();
  return record.is_scratch() || file.mode == (S_IFREG | ACCESSPERMS);
}

}  // namespace

// One whose record is damaged may hold what a snapshot sees.
std::vector<Object> private_files(CheckpointReader& reader) {
  const Checkpoint& checkpoint = reader.manifest().checkpoint;
  BlocksOf blocks(reader);
  Store store(blocks, checkpoint);
  std::vector<Object> found;
  for (const Inode inode : orphans_in(checkpoint.file_system)) {
    try {
      if (is_private(load_inode(store, inode))) found.push_back(inode);
    } catch (const Damaged&) {
      continue;
    }
  }
  return found;
}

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
