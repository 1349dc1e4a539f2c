#include "runtime/fs/quotas.h"

#include "runtime/fs/mounts.h"
#include "runtime/fs/parking.h"
#include "runtime/host/host.h"
#include "runtime/kernel/refusal.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::Amount;
using volume::kUnlimited;
using volume::Quota;
using Words = std::span<const std::string>;

constexpr size_t kMostLimits = 16384;  // Of each kind. Every checkpoint holds them all.
constexpr size_t kUsersInAPage = 4096;
constexpr size_t kFoldersInAPage = 16;  // Checking a path may wait for the disk.
constexpr size_t kNamesAtOnce = 64;
constexpr size_t kStepsInAnEntry = 8;

// Of the root. Without it, the counts are as 0.5.0 left them.
constexpr std::string_view kCountedAnew = "understudy.counted";

// Whether what is counted is what this server can reach.
bool has_followed_mounts = false;

// Access lists may pass a quota by the larger of these.
constexpr uint64_t kLeastForLists = kMiB / volume::kBlockSize;
constexpr uint64_t kPartForLists = 16;

// The blocks that they have taken since each quota was last kept, by its user or else its folder.
using QuotaKey = std::pair<uint32_t, Inode>;
auto& taken_by_lists = *new std::map<QuotaKey, uint64_t>;

// It visits every user and folder, so not each entry can have one. Prometheus asks about as often.
constexpr Duration kCensusInterval = 15s;
// Only the last few writes before a rest are uncounted, which is seldom worth waking the group for.
constexpr Duration kRestBeforeCensus = 2min;
QuotaCensus census;
Duration census_at{};

void take_census() {
  census = {};
  const auto count = [](const Quota& quota) {
    if (quota.limit == kUnlimited) return;
    const auto has_less_than = [&](uint64_t part) {
      const Amount room = quota.room(), most = quota.most();
      return room.blocks < most.blocks / part || room.files < most.files / part ||
             (quota.used.files > 0 && std::min(room.blocks, room.files) == 0);
    };
    ++census.quotas;
    census.nearly_full += has_less_than(10);
    census.full += has_less_than(100);
  };
  const volume::Quotas& quotas = store().quotas();
  for (const auto& [inode, folder] : quotas.folders) count(folder.quota);
  for (const auto& [uid, used] : quotas.users) count(quotas.of_user(uid));
  census_at = host.clocks.monotonic() + kCensusInterval;
}

std::map<QuotaKey, Quota> quotas_of(Inode inode) {
  const Inode folder = store().quota_folder_of(inode);
  if (folder == 0) return {};
  const uint32_t uid = store().attributes(inode).uid;
  std::map<QuotaKey, Quota> all{{{uid, 0}, store().quotas().of_user(uid)}};
  for (const Inode each : store().quotas().all_around(folder))
    all[{0, each}] = store().quotas().folders.at(each).quota;
  return all;
}

std::vector<Inode> mounted_folders() {
  std::vector<Inode> folders;
  for (const Mounts::Mount& mount : mounts().all()) {
    if (const VolumeNode* folder = VolumeNode::from(*mount.root))
      folders.push_back(folder->inode());
  }
  return folders;
}

void unless_lost(const std::function<void()>& work) try { work(); } catch (const volume::Lost&) {
  has_followed_mounts = false;
}

// A folder that has left `data` keeps its limits, in case it returns.
void follow_mounts() {
  if (mounts().still_planned() > 0 || mounts().all().empty()) return;
  if (std::exchange(has_followed_mounts, true)) return;
  const std::vector<Inode> tops = mounted_folders();
  const auto& folders = store().quotas().folders;
  for (const auto& each : folders) {
    if (each.second.outer != 0) continue;
    unless_lost([&] {
      if (std::ranges::none_of(tops, std::bind_front(is_within, each.first)))
        store().stop_counting(each.first);
    });
  }
  for (const Inode top : tops) {
    const auto known = folders.contains(top) ? folders.at(top) : volume::Quotas::Folder();
    unless_lost([&] { store().limit_folder(top, known.quota.limit, known.path); });
  }
  unless_lost([] {
    if (store().xattrs(volume::kRootInode).contains(kCountedAnew)) return;
    store().count_anew();
    without_limit([] {
      const FileTime changed = store().attributes(volume::kRootInode).changed;
      const int error = store().set_xattr(volume::kRootInode, kCountedAnew, {}, 0, changed);
      if (error != 0)
        notice("quotas will be counted again at each start: {}", std::strerror(-error));
    });
  });
}

// Returns whether it has nothing to wait for.
bool count_some(Inode directory, uint64_t offset) try {
  if (!is_warm_or_wanted(Portion::of_inode(directory)) ||
      !is_warm_or_wanted(store().portion_to_list(directory, offset, kNamesAtOnce))) {
    return false;
  }
  std::vector<std::pair<Inode, uint64_t>> children;
  store().list(directory, offset, [&](const volume::Listed& entry) {
    if (entry.name != "." && entry.name != "..") children.emplace_back(entry.inode, entry.next);
    return children.size() < kNamesAtOnce;
  });
  bool goes_on = true;
  for (const auto& [child, next] : children) {
    goes_on &= is_warm_or_wanted(Portion::of_inode(child));
    if (!goes_on) continue;
    if (store().is_intact(child)) store().count_child(directory, child);
    // It may be a data folder inside one that has left.
    if (store().quotas().folders.contains(child) && !store().is_counted(directory))
      has_followed_mounts = false;
    store().note_counted(directory, next);
  }
  if (goes_on && children.size() < kNamesAtOnce) store().note_counted(directory, std::nullopt);
  return goes_on;
} catch (const volume::Lost&) {
  store().note_counted(directory, std::nullopt);
  return true;
}

Amount changed(Amount limit, Words words) {
  if (words[2] != "same") limit.blocks = number_in<uint64_t>(words[2]);
  if (words[3] != "same") limit.files = number_in<uint64_t>(words[3]);
  return limit;
}

void require_place(const auto& limits, auto key, std::string_view kind) {
  if (limits.size() < kMostLimits || limits.contains(key)) return;
  throw Refusal{fmt::format("at most {} {} can have quotas of their own", kMostLimits, kind)};
}

void limit_folder(Words words) try {
  const Inode folder = find_directory(words[1]);
  if (folder == 0 ||
      std::ranges::none_of(mounts().data_folders(), std::bind_front(is_within, folder))) {
    throw Refusal{fmt::format(
        "{} is no folder in the group's `data`: give its whole path, without links", words[1])};
  }
  const auto& folders = store().quotas().folders;
  require_place(folders, folder, "folders");
  const Amount before = folders.contains(folder) ? folders.at(folder).quota.limit : kUnlimited;
  if (folders.contains(folder)) store().count_anew();
  store().limit_folder(folder, changed(before, words), words[1]);
} catch (const volume::Lost&) {
  throw Refusal{fmt::format("{} is damaged on every replica", words[1])};
}

void set_limit(Words words) {
  const volume::Quotas& quotas = store().quotas();
  if (words[0] == "folder") return limit_folder(words);
  if (words[0] == "each-user") return store().limit_each_user(changed(quotas.each_user, words));
  const auto uid = number_in<uint32_t>(words[1]);
  require_place(quotas.user_limits, uid, "users");
  store().limit_user(uid, changed(quotas.of_user(uid).limit, words));
}

std::string row(uint64_t id, const Quota& quota, std::string_view path = "") {
  return fmt::format("{} {} {} {} {} {}{}", id, quota.used.blocks, quota.used.files,
                     quota.limit.blocks, quota.limit.files, path, '\0');
}

std::string list_users(uint32_t from) {
  const volume::Quotas& quotas = store().quotas();
  std::set<uint32_t> uids;
  for (const auto* users : {&quotas.users, &quotas.user_limits}) {
    auto user = users->lower_bound(from);
    for (size_t i = 0; i < kUsersInAPage && user != users->end(); ++i, ++user)
      uids.insert(user->first);
  }
  while (uids.size() > kUsersInAPage) uids.erase(*uids.rbegin());
  std::string rows;
  for (const uint32_t uid : uids) rows += row(uid, quotas.of_user(uid));
  return rows;
}

std::string present_path(Inode inode, const volume::Quotas::Folder& folder) try {
  if (find_directory(folder.path) == inode) return folder.path;
  const std::optional<std::string> path = store().path_of(inode);
  if (path) store().note_path(inode, *path);
  return path.value_or("");
} catch (const volume::Lost&) {
  return folder.path;
}

std::string list_folders(Inode from) {
  const auto& folders = store().quotas().folders;
  std::string rows;
  auto next = folders.lower_bound(from);
  for (size_t i = 0; i < kFoldersInAPage && next != folders.end(); ++i) {
    const auto& [inode, folder] = *next++;
    rows += row(inode, folder.quota, present_path(inode, folder));
  }
  return rows;
}

}  // namespace

std::string run_quota_command(Words words) {
  const volume::Quotas& quotas = store().quotas();
  if (words.size() == 4) {
    set_limit(words);
    if (quotas.are_used()) follow_mounts();
    return "";
  }
  if (words.size() == 1 && words[0] == "summary")
    return row(quotas.uncounted.size(), {{}, quotas.each_user});
  if (words.size() == 2 && words[0] == "users") return list_users(number_in<uint32_t>(words[1]));
  if (words.size() == 2 && words[0] == "folders") return list_folders(number_in<Inode>(words[1]));
  if (words.size() != 2 || words[0] != "forget-user")
    throw Refusal{"the group's runtime does not know that request"};
  store().limit_user(number_in<uint32_t>(words[1]), std::nullopt);
  return "";
}

void count_for_quotas() {
  const volume::Quotas& quotas = store().quotas();
  if (!quotas.are_used()) return;
  follow_mounts();
  if (host.clocks.monotonic() >= census_at) take_census();
  // The latest first, which goes deep before wide, and so keeps the list short.
  for (size_t step = 0; !quotas.uncounted.empty(); ++step) {
    const auto [directory, offset] = *quotas.uncounted.rbegin();
    if (directory == volume::Quotas::kEverything)
      return store().note_counted(directory, std::nullopt);
    if (step == kStepsInAnEntry)
      return want_portion(Portion::of_inode(directory));  // For the next entry.
    if (!count_some(directory, offset)) return;
  }
}

bool try_past_quotas(Inode inode, uint64_t blocks, const std::function<void()>& set_list) {
  for (const auto& [key, quota] : quotas_of(inode)) {
    if (quota.used.blocks <= quota.limit.blocks) taken_by_lists.erase(key);
    const auto taken = taken_by_lists.find(key);
    if (taken != taken_by_lists.end() &&
        taken->second + blocks > std::max(kLeastForLists, quota.limit.blocks / kPartForLists))
      return false;
  }
  const uint64_t before = store().portion_of_xattrs(inode).count;
  set_list();
  const uint64_t added = std::max(store().portion_of_xattrs(inode).count, before) - before;
  for (const auto& [key, quota] : quotas_of(inode)) {
    if (quota.used.blocks > quota.limit.blocks) taken_by_lists[key] += added;
  }
  return true;
}

QuotaCensus quota_census() {
  return store().quotas().are_used() ? census : QuotaCensus();
}

std::optional<Duration> next_quota_census() {
  if (!store().quotas().are_used()) return std::nullopt;
  return host.clocks.monotonic() + kRestBeforeCensus;
}

void start_quotas() {
  has_followed_mounts = false;
  store().set_server_user(host.server.uid);
}

void save_quotas(Writer& writer) {
  writer(has_followed_mounts, taken_by_lists, census, census_at, host.server.uid);
}

void load_quotas(Reader& reader) {
  reader(has_followed_mounts, taken_by_lists, census, census_at);
  store().set_server_user(reader.read<uint32_t>());
}

}  // namespace understudy::runtime::fs
