#include "volume/export_item.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <mutex>

#include "volume/disk.h"

namespace understudy::volume {
namespace {

void discard(const HostEntry& entry, uint32_t mode) {
  must(::unlinkat(entry.directory, entry.name, S_ISDIR(mode) ? AT_REMOVEDIR : 0),
       "cannot remove the unfinished {}", entry.name);
}

// It holds no data, so a target that refuses loses none. A part would take room that others need.
void reserve(const Fd& file, uint64_t size, const std::vector<Extent>& past_end) {
  for (const auto [offset, length] : past_end) {
    if (::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, offset, length) == 0) continue;
    std::ignore = ::ftruncate(file.get(), size);
    return;
  }
}

// The export's one syncfs() does not reach a FUSE server. Returns an errno, or zero.
int close_for_good(Fd file) {
  struct statfs target {};
  if (::fstatfs(file.get(), &target) != 0) return errno;
  if (target.f_type == FUSE_SUPER_MAGIC && ::fsync(file.get()) != 0) return errno;
  return ::close(file.release()) != 0 ? errno : 0;
}

Made make_regular(const HostEntry& entry, const ItemToMake& item) {
  Fd file(::openat(entry.directory, entry.name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return {errno};
  int error = 0;
  try {
    error = item.write_data(file);
  } catch (const Damaged&) {
    discard(entry, S_IFREG);
    throw;
  }
  const bool has_all_data = error == 0;
  const uint64_t size = ::lseek(file.get(), 0, SEEK_END);
  const uint64_t wanted = item.attributes.size;
  if (has_all_data && size != wanted && ::ftruncate(file.get(), wanted) != 0) error = errno;
  if (error == 0) reserve(file, wanted, item.reserved);
  // A part of a file would take the room that others need.
  const bool is_kept = has_all_data || error == EFBIG;
  const int closing_error = close_for_good(std::move(file));
  if (!is_kept || closing_error != 0) {
    discard(entry, S_IFREG);
    return {is_kept ? closing_error : error};
  }
  if (error == 0) return {};
  return {0, fmt::format("is cut short at {} of {} bytes, and lacks {} ({})", size, wanted,
                         has_all_data ? "only a final hole" : "data", std::strerror(error))};
}

int make_other(const HostEntry& entry, const ItemToMake& item) {
  const uint32_t mode = item.attributes.mode;
  if (S_ISDIR(mode)) return ::mkdirat(entry.directory, entry.name, S_IRWXU);
  if (S_ISLNK(mode)) return ::symlinkat(item.target.c_str(), entry.directory, entry.name);
  return ::mknodat(entry.directory, entry.name, (mode & S_IFMT) | S_IRUSR | S_IWUSR,
                   item.attributes.device);
}

}  // namespace

Made make_alone(int directory, const ItemToMake& item) {
  const HostEntry entry{directory, item.name.c_str()};
  const uint32_t mode = item.attributes.mode;
  Made made =
      S_ISREG(mode) ? make_regular(entry, item) : Made{make_other(entry, item) == 0 ? 0 : errno};
  if (made.error != 0 || !item.is_at_top) return made;
  made.error = disinherit(entry, mode);
  if (made.error != 0) discard(entry, mode);
  return made;
}

int write_piece(const Fd& file, uint64_t offset, ByteView piece) try {
  write_at(file.get(), piece, offset);
  // Starting the disk now keeps the final sync from stalling a replica on the same disk.
  ::sync_file_range(file.get(), offset, piece.size(), SYNC_FILE_RANGE_WRITE);
  return 0;
} catch (const SystemError& refusal) {
  return refusal.code();
}

Made make_beside_others(int directory, const ItemToMake& item, std::shared_mutex& room) {
  {
    const std::shared_lock lock(room);
    Made made = make_alone(directory, item);
    if (made.error != ENOSPC && made.error != EDQUOT) return made;
  }
  const std::lock_guard lock(room);
  return make_alone(directory, item);
}

}  // namespace understudy::volume
