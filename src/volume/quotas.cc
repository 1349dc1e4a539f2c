#include "volume/quotas.h"

#include <utility>

#include "volume/block.h"

namespace understudy::volume {
namespace {

constexpr std::array kMeasures{&Amount::blocks, &Amount::files};

void add(Amount& to, Amount amount, int sign) {
  for (const auto measure : kMeasures) to.*measure += sign * (amount.*measure);
}

// From the folder outwards. A file may still name one that has been removed.
void for_each_around(auto& folders, Inode folder, const auto& visit) {
  for (auto next = folders.find(folder); next != folders.end();
       next = folders.find(next->second.outer)) {
    visit(next->first, next->second);
  }
}

void add(std::map<Inode, Quotas::Folder>& folders, Inode folder, Amount amount, int sign) {
  for_each_around(folders, folder,
                  [&](Inode, Quotas::Folder& each) { add(each.quota.used, amount, sign); });
}

}  // namespace

Amount amount_of(const InodeRecord& record) {
  return {record.attributes.blocks + blocks_for(record.xattr_bytes) + record.overhead, 1};
}

Amount excess(Amount amount, Amount over) {
  for (const auto measure : kMeasures) amount.*measure -= std::min(amount.*measure, over.*measure);
  return amount;
}

Quota Quotas::of_user(uint32_t uid, Amount grace) const {
  Quota quota{.limit = uid == 0 ? kUnlimited : each_user};
  if (const auto found = users.find(uid); found != users.end()) quota.used = found->second;
  if (const auto own = user_limits.find(uid); own != user_limits.end()) quota.limit = own->second;
  quota.limit = excess(kUnlimited, excess(excess(kUnlimited, quota.limit), grace));
  return quota;
}

Quota Quotas::tightest(uint32_t uid, Inode folder, Amount grace) const {
  if (folder == 0) return {};
  Quota least = of_user(uid, grace);
  least.limit = least.most();
  for_each_around(folders, folder, [&](Inode, const Folder& each) {
    for (const auto measure : kMeasures) {
      if (each.quota.room().*measure >= excess(least.limit, least.used).*measure) continue;
      least.used.*measure = each.quota.used.*measure;
      least.limit.*measure = each.quota.most().*measure;
    }
  });
  return least;
}

std::vector<Inode> Quotas::all_around(Inode folder) const {
  std::vector<Inode> all;
  for_each_around(folders, folder, [&](Inode inode, const Folder&) { all.push_back(inode); });
  return all;
}

bool Quotas::is_exceeded(uint32_t uid, Inode folder) const {
  const auto is_over = [](const Quota& quota) { return quota.used.blocks > quota.limit.blocks; };
  bool found = folder != 0 && is_over(of_user(uid));
  for_each_around(folders, folder,
                  [&](Inode, const Folder& each) { found |= is_over(each.quota); });
  return found;
}

Inode Quotas::nearest_with_limit(Inode folder) const {
  Inode found = 0;
  for_each_around(folders, folder, [&](Inode inode, const Folder& each) {
    if (found == 0 && each.quota.limit != kUnlimited) found = inode;
  });
  return found;
}

bool Quotas::is_within(Inode folder, Inode outer) const {
  bool found = false;
  for_each_around(folders, folder, [&](Inode each, const Folder&) { found |= each == outer; });
  return found;
}

bool Quotas::admits_move(Amount amount, Inode from, Inode to) const {
  bool fits = true;
  for_each_around(folders, to, [&](Inode inode, const Folder& each) {
    const Amount room = each.quota.room();
    fits &= (amount.blocks <= room.blocks && amount.files <= room.files) || is_within(from, inode);
  });
  return fits;
}

void Quotas::count(uint32_t uid, Inode folder, Amount amount, int sign) {
  if (folder == 0) return;
  add(folders, folder, amount, sign);
  Amount& used = users[uid];
  add(used, amount, sign);
  if (used == Amount()) users.erase(uid);
}

void Quotas::follow(const InodeRecord& before, const InodeRecord& after) {
  count(after.attributes.uid, after.folder, amount_of(after), 1);
  count(before.attributes.uid, before.folder, amount_of(before), -1);
}

void Quotas::set_outer(Inode folder, Inode outer) {
  // One that has left this folder may have yet to be counted anew, and would close a circle.
  if (outer == folder) outer = 0;
  for_each_around(folders, outer, [&](Inode inode, const Folder& each) {
    if (each.outer == folder) set_outer(inode, 0);
  });
  Folder& moved = folders.at(folder);
  add(folders, std::exchange(moved.outer, outer), moved.quota.used, -1);
  add(folders, outer, moved.quota.used, 1);
}

void Quotas::forget(Inode directory) {
  uncounted.erase(directory);
  if (!folders.contains(directory)) return;
  set_outer(directory, 0);
  folders.erase(directory);
}

}  // namespace understudy::volume
