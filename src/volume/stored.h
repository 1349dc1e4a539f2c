// Making, inspecting and exporting a stored volume, with no runtime. Everything here blocks.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/position.h"
#include "volume/disk.h"
#include "volume/trusted_xattrs.h"

namespace understudy::volume {

class Bitmap;

struct Committed {
  Index index = 0;
  Bytes note;
};

// The committed checkpoint, or nothing if there never was one. Cheap, and safe beside a runtime.
// Throws Damaged if damage has been found in it and not yet repaired.
std::optional<Committed> read_committed(const Folder& folder);

// Reads the whole committed checkpoint. At the first bad block it marks the folder, and throws
// Damaged. No runtime may be using the folder.
void verify(const Folder& folder);

// Gives the disk back whatever memory the committed checkpoint does not use, as a draft that ran
// out of room leaves it. No runtime may be using the folder.
void free_unused_attachments(const Folder& folder);
void free_all_but(const Bitmap& used, DiskFile& store);

// Copies the committed checkpoint to an empty folder, unchecked and without the mark of damage. A
// bad block then costs only what needs it.
void copy_as_stored(const Folder& from, const Folder& to);

struct Import {
  static constexpr uint64_t kOverlap = 64;
  using Inspect = std::function<void(const std::string& path, ByteView)>;

  Path from;       // A directory on this host.
  std::string to;  // Its absolute path in the volume.
  // May refuse a regular file by throwing. It is called with no content, and then with each piece
  // before that is stored, on several threads at once. A piece repeats up to kOverlap bytes of the
  // one before.
  Inspect inspect = [](const std::string&, ByteView) {};
  // Files that a cover has set aside are taken as if they were in their places, and not refused.
  bool takes_stale_files = false;
};

struct Copied {
  uint64_t files = 0;  // Of every type.
  uint64_t bytes = 0;
  // What an export lost. Each such item is named in a warning, and in a line of `losses`.
  uint64_t damaged = 0;     // Skipped, because the volume is damaged.
  uint64_t incomplete = 0;  // Files, directories and links that the target lacks, or has a part of.
  uint64_t refused = 0;     // Items that lack an attribute, and missing devices, sockets and pipes.
  std::string first_refused;
  std::string losses;
  uint64_t rounded = 0;  // Items whose times the target keeps less finely.
};

// Commits a checkpoint that holds the imports and no attachments, in place of any other. Owners,
// modes, times, hard links, holes and extended attributes are kept. `trusted` adds those that this
// process cannot see. Files that lose an immutable or append-only flag count as refused.
Copied create(const Folder& folder, const std::vector<Import>& imports, Index index, Bytes note,
              const TrustedXattrs& trusted = {}, std::string_view host_name = {});

// The files of the committed checkpoint, for reading. No runtime may be using the folder.
class CommittedFiles {
 public:
  explicit CommittedFiles(const Folder& folder);
  ~CommittedFiles();

  FileSystem& files() { return *files_; }

 private:
  std::unique_ptr<Store> store_;
  std::optional<FileSystem> files_;
};

// Skipping rescues what it can from a last copy, and names each loss in a warning.
enum class OnDamage : uint8_t { kThrow, kSkip };

// How far a copy has come. Any thread may look.
struct Tally {
  // In bytes of content that take as long.
  static uint64_t work_of(uint64_t files, uint64_t bytes) { return files * 16 * kKiB + bytes; }
  static uint64_t work_of(const Usage& usage) { return work_of(usage.inodes, usage.bytes); }

  std::atomic<uint64_t> files = 0;
  std::atomic<uint64_t> bytes = 0;
  std::atomic<uint64_t> whole_work = 0;  // Zero while it is unknown.
};

struct Follower {
  std::shared_ptr<Tally> tally = std::make_shared<Tally>();
  // Is told of inodes shortly before they are read.
  std::function<void(std::span<const Inode>)> expect;
  // A clone shows it each piece of content, as an import would.
  Import::Inspect inspect;
};

// Writes each of `paths` (absolute, in the volume) to the same path below `target`, which must be
// empty or missing.
Copied export_tree(FileSystem& files, const std::vector<std::string>& paths, const Path& target,
                   OnDamage on_damage = OnDamage::kThrow, const Follower& follower = {});
Copied export_tree(const Folder& folder, const std::vector<std::string>& paths, const Path& target,
                   OnDamage on_damage = OnDamage::kThrow);

// As create(), from `paths` of another volume. Inode numbers and file handles stay valid.
Copied clone(FileSystem& files, const std::vector<std::string>& paths, const Folder& to,
             Index index, Bytes note, OnDamage on_damage = OnDamage::kThrow,
             const Follower& follower = {});

}  // namespace understudy::volume
