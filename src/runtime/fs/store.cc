#include "runtime/fs/store.h"

#include <dirent.h>
#include <sys/stat.h>

#include "runtime/fs/acl.h"
#include "runtime/fs/node.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/reaper.h"
#include "runtime/host/host.h"
#include "volume/program.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kNoLimit = uint64_t{1} << 50;

volume::FileSystem* attached = nullptr;
int64_t own_bytes = 0;
uint64_t program_blocks = 0;
uint64_t on_every_disk = 0;  // The most that the smallest disk has offered this server.
uint64_t on_two_disks = kNoLimit;

uint64_t if_known(uint64_t bytes) {
  return bytes == 0 ? kNoLimit : bytes;
}

// One disk that fills up takes out its replica, and clients must not notice. So only two that do
// can lower the limit.
uint64_t room_on_disks() {
  return std::min(if_known(on_every_disk), on_two_disks);
}

uint64_t server_limit() {
  return std::min(if_known(host.server.volume_limit), room_on_disks());
}

// Like the host's files, what is stored beyond the disks' room comes out of its margin.
uint64_t most_on_disks() {
  return room_on_disks() + room_on_disks() / 8;
}

uint64_t ceiling() {
  return std::min(2 * server_limit(), most_on_disks());
}

// Rescued files never go, so what the disks' margin cannot hold of them is on the server's account.
uint64_t rescued_on_account() {
  const uint64_t spare = (most_on_disks() - server_limit()) / volume::kBlockSize;
  return std::max(old_versions().blocks().sums().rescued, spare) - spare;
}

uint64_t allowance() {
  const uint64_t versions = old_versions().blocks().sums().own - rescued_on_account();
  return std::max<int64_t>(own_bytes, 0) +
         (program_blocks + reaper().blocks() + versions) * volume::kBlockSize;
}

void apply_limit() {
  reserves().set_data_folders(host.server.data.size());
  reserves().set_limit(server_limit() / volume::kBlockSize);
  store().set_margin((ceiling() - server_limit()) / volume::kBlockSize);
  allow_common_room();
}

// What is made in them from now on is marked too.
void mark_scratch_folders() try {
  const Inode top = make_directories(volume::kScratchRoot);
  if (store().is_scratch(top)) return;
  for_each_directory(top, [](Inode directory) {
    store().mark_as_scratch(directory);
    return true;
  });
} catch (const volume::Lost&) {
  // The rest are kept by snapshots, as data is.
}

class LiftedQuotas {
 public:
  LiftedQuotas() = default;
  ~LiftedQuotas() { store().enforce_quotas(enforced_); }
  LiftedQuotas(const LiftedQuotas&) = delete;
  LiftedQuotas& operator=(const LiftedQuotas&) = delete;

 private:
  bool enforced_ = store().enforce_quotas(false);
};

class LiftedLimits {
 public:
  LiftedLimits() { store().set_limit(2 * kNoLimit); }
  ~LiftedLimits() { store().set_limit(limit_ + allowance() - allowed_); }
  LiftedLimits(const LiftedLimits&) = delete;
  LiftedLimits& operator=(const LiftedLimits&) = delete;

 private:
  uint64_t limit_ = store().usage().limit;
  uint64_t allowed_ = allowance();
  LiftedQuotas quotas_;
};

class OwnAccount {
 public:
  OwnAccount() = default;
  ~OwnAccount() { own_bytes += static_cast<int64_t>(store().usage().bytes - before_); }
  OwnAccount(const OwnAccount&) = delete;
  OwnAccount& operator=(const OwnAccount&) = delete;

 private:
  LiftedLimits lifted_;
  uint64_t before_ = store().usage().bytes;
};

}  // namespace

void attach_store(volume::FileSystem& files) {
  attached = &files;
}

void count_program(volume::Store& files) {
  program_blocks = volume::blocks_of_program(files);
}

volume::FileSystem& store() {
  return *attached;
}

Reserves& reserves() {
  static auto* const instance = new Reserves;
  return *instance;
}

void start_store(bool beside_jobs) {
  store().free_orphans();
  mark_scratch_folders();
  if (!beside_jobs) own_bytes = 0;
  on_every_disk = 0;
  old_versions().start();
  apply_limit();
}

void set_room(const VolumeRoom& room) {
  host.server.volume_limit = room.configured;
  on_every_disk = std::max(on_every_disk, room.on_every_disk);
  if (room.on_two_disks != 0) on_two_disks = std::min(room.on_two_disks, kNoLimit);
  apply_limit();
}

void allow_blocks(uint64_t blocks) {
  const volume::Usage usage = store().usage();
  store().set_limit(usage.bytes + usage.earmarked + blocks * volume::kBlockSize);
}

void allow_common_room() {
  store().set_limit(reserves().common_limit() * volume::kBlockSize + allowance());
}

void without_quotas(const std::function<void()>& work) {
  const LiftedQuotas lifted;
  work();
}

void without_limit(const std::function<void()>& work) {
  const LiftedLimits lifted;
  work();
}

void on_own_account(const std::function<void()>& work) {
  const OwnAccount account;
  work();
}

// It comes out of the margin that the room leaves, which is a smaller part of a larger disk.
uint64_t room_for_host_files() {
  const uint64_t room = room_on_disks();
  return std::max(64 * kMiB, std::min(room / 2, 4 * kGiB + room / 16));
}

uint64_t server_blocks() {
  const uint64_t bytes = store().usage().bytes;
  return (bytes - std::min(bytes, allowance())) / volume::kBlockSize;
}

uint64_t taken_blocks() {
  return server_blocks() + store().usage().earmarked / volume::kBlockSize;
}

uint64_t room_below_ceiling() {
  const uint64_t most = reserves().common_limit() + store().margin();
  const uint64_t rescued = old_versions().blocks().sums().rescued - rescued_on_account();
  return most - std::min(most, taken_blocks() + rescued);
}

VolumeUse server_use() {
  return {.used = server_blocks() * volume::kBlockSize,
          .limit = host.server.command.empty() ? 0 : server_limit(),
          .free = reserves().common_room(taken_blocks()) * volume::kBlockSize,
          .in_snapshots = (store().history().blocks + old_versions().blocks().sums().in_snapshots) *
                          volume::kBlockSize,
          .rescued_files = {old_versions().rescued_files()}};
}

bool is_within(Inode directory, Inode ancestor) {
  while (directory != ancestor && directory != volume::kRootInode) {
    const Attributes attributes = store().attributes(directory);
    if (attributes.links == 0) return false;  // Its parent may be gone too.
    directory = attributes.parent;
  }
  return directory == ancestor;
}

bool is_in_scratch(Inode directory) {
  return is_within(directory, find_directory(volume::kScratchRoot));
}

Inode find_directory(std::string_view path) {
  int64_t inode = volume::kRootInode;
  for (std::string_view name = take_name(path); !name.empty(); name = take_name(path)) {
    inode = store().lookup(inode, name);
    if (inode < 0 || !S_ISDIR(store().attributes(inode).mode)) return 0;
  }
  return inode;
}

bool has_files(Inode directory) {
  bool found = false;
  store().list(directory, 0, [&](const volume::Listed& entry) {
    found = entry.type != DT_DIR;
    return !found;
  });
  return found;
}

bool has_files_below(Inode top) {
  bool found = false;
  for_each_directory(top, [&](Inode directory) {
    found = has_files(directory);
    return !found;
  });
  return found;
}

void for_each_directory(Inode top, const std::function<bool(Inode)>& visit) {
  for (std::vector<Inode> waiting{top}; !waiting.empty();) {
    const Inode directory = waiting.back();
    waiting.pop_back();
    if (!visit(directory)) return;
    if (store().attributes(directory).links <= 2) continue;
    store().list(directory, 0, [&](const volume::Listed& entry) {
      if (entry.type == DT_DIR && entry.name != "." && entry.name != "..") {
        waiting.push_back(entry.inode);
      }
      return true;
    });
  }
}

Inode make_directories(std::string_view path) {
  int64_t inode = volume::kRootInode;
  without_limit([&] {
    for (std::string_view name = take_name(path); !name.empty() && inode > 0;
         name = take_name(path)) {
      const int64_t found = store().lookup(inode, name);
      inode = found > 0 ? found
                        : store().create(inode, name, {.mode = S_IFDIR | 0755}, host.clocks.real());
    }
  });
  if (!S_ISDIR(store().attributes(checked(inode)).mode)) fail(ENOTDIR);
  return inode;
}

void exchange_directories(const std::string& from, const std::string& to) {
  make_directories(to);
  without_limit([&] {
    checked(store().rename(find_directory(directory_of(from)), last_name_of(from),
                           find_directory(directory_of(to)), last_name_of(to), RENAME_EXCHANGE,
                           host.clocks.real()));
  });
}

void copy_attribute(Inode inode, std::string_view name, ByteView value) {
  int result = 0;
  without_limit([&] {
    result = value.empty() ? store().remove_xattr(inode, name, host.clocks.real())
                           : store().set_xattr(inode, name, value, 0, host.clocks.real());
  });
  if (result != -ENODATA) checked(result);
}

void set_ownership(Inode inode, const volume::Ownership& ownership) {
  copy_attribute(inode, kAccessAcl, ownership.access_acl);
  store().change(inode, {ownership.mode & ALLPERMS, ownership.uid, ownership.gid},
                 host.clocks.real());
}

void save_store(Writer& writer) {
  writer(own_bytes, on_every_disk, on_two_disks, reserves(), reaper(), store().margin(),
         store().earmarks());
}

void load_store(Reader& reader) {
  reader(own_bytes, on_every_disk, on_two_disks, reserves(), reaper());
  store().set_margin(reader.read<uint64_t>());
  for (const auto& [file, earmark] : reader.read<std::map<Inode, volume::Earmark>>())
    store().set_earmark(file, earmark);
}

}  // namespace understudy::runtime::fs
