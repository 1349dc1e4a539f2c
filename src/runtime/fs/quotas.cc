#include "runtime/fs/quotas.h"

#include "runtime/fs/mounts.h"
#include "runtime/fs/parking.h"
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

void count_data_folders() {
  for (const Inode folder : mounts().data_folders()) {
    if (store().quotas().folders.contains(folder) || !store().is_intact(folder)) continue;
    if (store().is_intact(store().attributes(folder).parent))
      store().limit_folder(folder, kUnlimited, "");
  }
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
  if (path) store().limit_folder(inode, folder.quota.limit, *path);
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
    count_data_folders();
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
  count_data_folders();
  // The latest first, which goes deep before wide, and so keeps the list short.
  for (size_t step = 0; !quotas.uncounted.empty(); ++step) {
    const auto [directory, offset] = *quotas.uncounted.rbegin();
    if (step == kStepsInAnEntry)
      return want_portion(Portion::of_inode(directory));  // For the next entry.
    if (!count_some(directory, offset)) return;
  }
}

}  // namespace understudy::runtime::fs
