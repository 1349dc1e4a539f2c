#include "replica/process/disk_share.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <map>
#include <set>

#include "base/btrfs.h"
#include "base/error.h"
#include "base/mount_table.h"
#include "runtime/driver/host_fetch.h"

namespace understudy::replica {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestGap = 10s;
constexpr uint64_t kNoticedShare = 128;
// As multiples of its files: the free space that a replica needs so as to keep them within its
// limit, and the most that it takes, so that the limit stays ahead of a server that writes fast.
constexpr uint64_t kNeededToKeep = 3;
constexpr uint64_t kWantedToGrow = 31;

// On btrfs, stat() gives each subvolume a device of its own. Its mounts all have the same.
dev_t device_in(const std::vector<Mount>& mounts, const Path& folder) {
  const Mount* mount = mount_holding(mounts, fs::canonical(folder));
  unsigned major = 0;
  unsigned minor = 0;
  if (mount) std::sscanf(mount->device.c_str(), "%u:%u", &major, &minor);
  return makedev(major, minor);
}

std::optional<uint64_t> files_in(const Path& state) {
  struct stat status {};
  if (stat((state / "volume/files").c_str(), &status) != 0) return std::nullopt;
  return status.st_blocks * S_BLKSIZE;
}

// A running replica locks a byte of its marker, at an offset that stands for the file system. A
// second lock goes on from there, for one byte more than its files take MiB.
off_t announcing_byte(dev_t device) {
  constexpr off_t kOurs = off_t{0x55535459} << 32;
  return kOurs | static_cast<uint32_t>(device);
}

// The state folders whose markers have one inode number. On btrfs each subvolume may have one.
struct Namesakes {
  size_t count = 0;
  std::multiset<uint64_t> files;  // The size of each one's, where that is known.
};

using Sharers = std::map<ino_t, Namesakes>;

// The kernel lists locks of this kind to every user, and in every container.
Sharers running_sharers(dev_t device) {
  Sharers sharers;
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    ino_t marker = 0;
    off_t first = 0;
    off_t last = 0;
    std::sscanf(line.c_str(), "%*d: OFDLCK %*s %*s %*d %*x:%*x:%lu %ld %ld", &marker, &first,
                &last);
    if (first != announcing_byte(device)) continue;
    if (last == first) ++sharers[marker].count;
    if (last > first) sharers[marker].files.insert((last - first - 1) * kMiB);
  }
  return sharers;
}

std::optional<ino_t> marker_of(const Path& folder) {
  struct stat marker {};
  if (stat((folder / runtime::kStateMarker).c_str(), &marker) != 0) return std::nullopt;
  return marker.st_ino;
}

Sharers other_sharers(const Path& state) {
  const std::vector<Mount> mounts = list_mounts();
  const dev_t device = device_in(mounts, state);
  Sharers beside;
  std::error_code unreadable;
  for (fs::directory_iterator folder(state.parent_path(), unreadable); folder != end(folder);
       folder.increment(unreadable)) {
    const std::optional<ino_t> marker = marker_of(*folder);
    if (!marker || device_in(mounts, *folder) != device) continue;
    ++beside[*marker].count;
    if (const auto files = files_in(*folder)) beside[*marker].files.insert(*files);
  }
  Sharers sharers = running_sharers(device);
  for (const auto& [marker, seen] : beside) {
    Namesakes& known = sharers[marker];
    if (seen.count > known.count || known.files.empty()) known.files = seen.files;
    known.count = std::max(known.count, seen.count);
  }
  if (const std::optional<ino_t> marker = marker_of(state)) {
    Namesakes& own = sharers[*marker];
    own.count -= std::min<size_t>(own.count, 1);
    // Its own figure is the nearest to its size now.
    const auto distance = [size = files_in(state).value_or(0)](uint64_t files) {
      return std::max(files, size) - std::min(files, size);
    };
    if (!own.files.empty()) own.files.erase(std::ranges::min_element(own.files, {}, distance));
  }
  return sharers;
}

}  // namespace

uint64_t DiskShare::bytes_in(const Path& folder) {
  uint64_t bytes = 0;
  std::error_code vanished;
  for (fs::recursive_directory_iterator file(folder, vanished); file != end(file);
       file.increment(vanished)) {
    struct stat status {};
    if (lstat(file->path().c_str(), &status) == 0) bytes += status.st_blocks * S_BLKSIZE;
  }
  return bytes;
}

uint64_t DiskShare::device_of(const Path& state) {
  return device_in(list_mounts(), state);
}

Fd DiskShare::announce(const Path& state, std::optional<uint64_t> files) {
  Fd marker = open_file(state / runtime::kStateMarker, O_RDONLY | (files ? 0 : O_CREAT));
  struct flock lock {};
  lock.l_type = F_RDLCK;
  lock.l_start = announcing_byte(device_of(state));
  lock.l_len = files ? static_cast<off_t>(2 + *files / kMiB) : 1;
  // On a file system without such locks, only the folders beside this one count it.
  fcntl(marker.get(), F_OFD_SETLK, &lock);
  return marker;
}

DiskShare DiskShare::measure(const Path& state) {
  DiskShare share{bytes_in(state), fs::space(state).available, 1, files_in(state).value_or(0)};
  for (const auto& [marker, others] : other_sharers(state)) {
    share.sharers += others.count;
    // A replica has two figures for a moment, as it replaces one.
    std::copy_n(others.files.rbegin(), std::min(others.count, others.files.size()),
                std::back_inserter(share.others_files));
  }
  std::ranges::sort(share.others_files);
  // A limit that binds first makes its subvolume a disk of its own.
  if (const auto room = room_under_btrfs_limit(state); room && *room < share.part_of_free())
    return {share.taken, *room, 1, share.files};
  return share;
}

uint64_t DiskShare::part_of_free() const {
  uint64_t left = free;
  uint64_t claimants = sharers;
  for (const uint64_t other : others_files) {
    if (other >= left / claimants / kNeededToKeep) break;
    left -= kNeededToKeep * other;
    --claimants;
  }
  return std::max(free / sharers, std::min(kWantedToGrow * files, left / claimants));
}

// What logs have borrowed is no longer free. So one log comes to a sixth of what was, and any
// number of them to less than half.
uint64_t DiskShare::spare_log_room() const {
  return std::min(free / (4 + sharers), 16 * kGiB);
}

uint64_t DiskShare::fit_log(uint64_t log_size) const {
  return std::min(log_size, std::max(bytes() / 4, 16 * kMiB));
}

uint64_t DiskShare::volume_room(uint64_t log_size, uint64_t memory_limit) const {
  constexpr uint64_t kLeast = 64 * kMiB;
  constexpr uint64_t kServerLogs = 256 * kMiB;
  const uint64_t share = bytes();
  const uint64_t reserved = reserved_for_log(log_size) + std::min(kServerLogs, share / 16) +
                            std::min(2 * memory_limit, share / 4);
  const uint64_t files = share - std::min(share, reserved);
  // Checkpoints keep blocks that were since overwritten or deleted. On a small disk a server can
  // replace all its files between two of them.
  const uint64_t kept = std::max(files / 4, std::min(files / 5 * 3, 64 * kGiB));
  return std::max(kLeast, files - kept);
}

DiskWatcher::DiskWatcher(Path state, std::function<void(DiskShare)> measured)
    : state_(std::move(state)), measured_(std::move(measured)) {}

void DiskWatcher::look() {
  const uint64_t free =
      std::min(fs::space(state_).available, room_under_btrfs_limit(state_).value_or(UINT64_MAX));
  const uint64_t change = std::max(free, last_free_) - std::min(free, last_free_);
  if (change <= free / kNoticedShare && Clock::now() < measured_at_ + kLongestGap) return;
  last_free_ = free;
  measured_at_ = Clock::now();
  const DiskShare share = DiskShare::measure(state_);
  measured_(share);
  announcement_ = DiskShare::announce(state_, share.files);
}

}  // namespace understudy::replica
