#include "volume/whole_extents.h"

#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>

#include "base/error.h"
#include "base/report.h"
#include "volume/disk.h"

namespace understudy::volume {
namespace {

namespace fs = std::filesystem;

// A smaller one returns more of a scattered store's room, and costs writes more calls.
constexpr uint64_t kExtent = kMiB;
// The flag alone may have come from a mount option, or from the folder.
constexpr const char* kMark = "user.understudy.whole-extents";
constexpr const char* kChecksumsMark = "user.understudy.keeps-checksums";

bool is_on_btrfs(const Fd& file) {
  struct statfs status {};
  return ::fstatfs(file.get(), &status) == 0 && status.f_type == BTRFS_SUPER_MAGIC;
}

uint64_t size_of(const Fd& file) {
  return must(::lseek(file.get(), 0, SEEK_END), "cannot inspect a store");
}

int flags_of(const Fd& file) {
  int flags = 0;
  ::ioctl(file.get(), FS_IOC_GETFLAGS, &flags);
  return flags;
}

bool is_marked(const Fd& file) {
  return (flags_of(file) & FS_NOCOW_FL) != 0 && ::fgetxattr(file.get(), kMark, nullptr, 0) == 0;
}

bool keeps_checksums(const Fd& file) {
  return ::fgetxattr(file.get(), kChecksumsMark, nullptr, 0) == 0;
}

bool stores_data_twice(const Fd& file) {
  constexpr size_t kMostSpaces = 64;
  Bytes reply(sizeof(btrfs_ioctl_space_args) + kMostSpaces * sizeof(btrfs_ioctl_space_info));
  auto* asked = reinterpret_cast<btrfs_ioctl_space_args*>(reply.data());
  asked->space_slots = kMostSpaces;
  must(::ioctl(file.get(), BTRFS_IOC_SPACE_INFO, asked), "cannot inspect btrfs");
  return std::any_of(asked->spaces, asked->spaces + asked->total_spaces, [](const auto& space) {
    return (space.flags & BTRFS_BLOCK_GROUP_DATA) != 0 &&
           (space.flags & BTRFS_BLOCK_GROUP_PROFILE_MASK & ~BTRFS_BLOCK_GROUP_RAID0) != 0;
  });
}

// It works only on an empty file.
void mark(const Fd& file) {
  // btrfs refuses the new flag while the file has one about compression, as from its folder.
  int flags = flags_of(file) & ~(FS_COMPR_FL | FS_NOCOMP_FL);
  must(::ioctl(file.get(), FS_IOC_SETFLAGS, &flags), "cannot turn off compression");
  flags |= FS_NOCOW_FL;
  must(::ioctl(file.get(), FS_IOC_SETFLAGS, &flags), "cannot turn off copy-on-write");
  must(::fsetxattr(file.get(), kMark, "", 0, 0), "cannot mark a store");
}

// The starts of those that are not wholly holes.
std::vector<uint64_t> extents_in(const Fd& file) {
  std::vector<uint64_t> starts;
  for (off_t at = 0; (at = ::lseek(file.get(), at, SEEK_DATA)) >= 0; at = starts.back() + kExtent)
    starts.push_back(at - at % kExtent);
  if (errno != ENXIO) throw SystemError(errno, "cannot search it");
  return starts;
}

// Returns whether it had to.
bool copy_store(const Path& store, const Path& copy) {
  const Fd from = open_file(store, O_RDONLY);
  if (!is_on_btrfs(from) || is_marked(from) || size_of(from) == 0) return false;
  if (keeps_checksums(from)) throw Error("a promoted far copy must start at once");
  // The last runtime may still be ending.
  const auto excludes_writers = Folder(store.parent_path())->open(store.filename(), Access::kWrite);
  const std::vector<uint64_t> starts = extents_in(from);
  const uint64_t bytes = starts.size() * kExtent;
  // Other replicas on the disk go on writing meanwhile.
  if (const uint64_t needed = bytes + bytes / 4; fs::space(store).available < needed)
    throw Error("that needs {} MiB free", needed / kMiB);
  report_info("copying {}, of {} MiB, so that btrfs frees what it frees", store.string(),
              bytes / kMiB);
  const Fd to = open_file(copy, O_WRONLY | O_CREAT | O_EXCL);
  mark(to);
  WholeExtents extents(to.get());
  Bytes buffer(kExtent);
  for (const uint64_t start : starts) {
    const ByteView content = ByteView(buffer).first(read_at(from.get(), buffer, start));
    extents.prepare({start, start + content.size()});
    write_at(to.get(), content, start);
  }
  must(::ftruncate(to.get(), size_of(from)), "cannot extend the copy");
  must(::fsync(to.get()), "cannot sync the copy");
  must(::rename(copy.c_str(), store.c_str()), "cannot replace it");
  return true;
}

}  // namespace

std::unique_ptr<WholeExtents> WholeExtents::of(const Fd& file) {
  if (!is_on_btrfs(file) || keeps_checksums(file)) return nullptr;
  if (size_of(file) == 0) mark(file);
  return is_marked(file) ? std::make_unique<WholeExtents>(file.get()) : nullptr;
}

WholeExtents::Range WholeExtents::within(Range range) {
  return {(range.start + kExtent - 1) / kExtent * kExtent, range.end / kExtent * kExtent};
}

// Each call makes an extent of its own, and leaves one that is there.
void WholeExtents::prepare(Range range) {
  const std::lock_guard lock(mutex_);
  for (uint64_t extent = range.start / kExtent; extent * kExtent < range.end; ++extent) {
    if (extent >= is_taken_.size()) is_taken_.resize(extent + 1);
    if (is_taken_[extent]) continue;
    must(::fallocate(file_, FALLOC_FL_KEEP_SIZE, extent * kExtent, kExtent), "cannot take room");
    is_taken_[extent] = true;
  }
}

void WholeExtents::forget(Range range) {
  const std::lock_guard lock(mutex_);
  const uint64_t end = std::min<uint64_t>(range.end / kExtent, is_taken_.size());
  for (uint64_t extent = range.start / kExtent; extent < end; ++extent) is_taken_[extent] = false;
}

void keep_self_repair(const Path& folder) {
  const Fd store = open_file(folder / "files", O_WRONLY | O_CREAT);
  if (size_of(store) > 0 || !is_on_btrfs(store) || is_marked(store) || !stores_data_twice(store))
    return;
  must(::fsetxattr(store.get(), kChecksumsMark, "", 0, 0), "cannot mark a store");
}

void make_extents_whole(const Path& folder) {
  for (const char* name : {"attachments", "files"}) {
    const Path store = folder / name;
    const Path copy = folder / fmt::format("{}.copy", name);
    std::error_code ignored;
    if (!fs::exists(store, ignored)) continue;
    fs::remove(copy, ignored);
    try {
      if (!copy_store(store, copy)) continue;
    } catch (const std::exception& error) {
      fs::remove(copy, ignored);
      report_warning(
          "btrfs will keep room that {} frees, since it cannot be copied: {}. While the other two "
          "replicas are ready, stop this one and empty its state folder",
          store.string(), error.what());
      continue;
    }
    sync_directory(folder);  // Nothing may be stored in the copy until it is sure to stay.
  }
}

}  // namespace understudy::volume
