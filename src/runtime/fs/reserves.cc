#include "runtime/fs/reserves.h"

#include <algorithm>
#include <array>
#include <vector>

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kPartHeldBack = 8;
constexpr uint64_t kMostHeldBack = 1 << 18;  // 1 GiB.
constexpr size_t kKinds = 4;
constexpr uint64_t kPartForAFloor = 20;
constexpr uint64_t kPartForFolders = 4;
constexpr uint64_t kPartForOtherParts = 8;

uint64_t excess(uint64_t value, uint64_t over) {
  return value - std::min(value, over);
}

}  // namespace

void Reserves::set_limit(uint64_t limit) {
  held_back_ = std::min(limit / kPartHeldBack, kMostHeldBack);
  common_ = limit - held_back_;
}

uint64_t Reserves::floors_of_other_folders(Account account) const {
  if (data_folders_ == 0) return 0;
  std::map<uint64_t, uint64_t> drawn;
  for (const auto& [other, debt] : debts_) {
    if (other.kind() == account.kind() && other.folder != account.folder)
      drawn[other.folder] += debt;
  }
  const uint64_t floor = held_back_ / kPartForFolders / data_folders_;
  uint64_t floors = floor * (data_folders_ - 1);
  for (const auto& [folder, debt] : drawn) floors = excess(floors, std::min(floor, debt));
  return floors;
}

uint64_t Reserves::unspent(Account account) const {
  std::array<uint64_t, kKinds> of_kinds{};
  uint64_t of_folder = 0;
  uint64_t own = 0;
  for (const auto& [other, debt] : debts_) {
    of_kinds.at(other.kind()) += debt;
    if (other.whole() == account.whole()) of_folder += debt;
    if (other == account) own = debt;
  }
  uint64_t floors = 0;
  for (size_t kind = 0; kind < kKinds; ++kind) {
    if (kind != account.kind()) floors += excess(held_back_ / kPartForAFloor, of_kinds.at(kind));
  }
  if (account.is_data) floors += floors_of_other_folders(account);
  const uint64_t left = excess(held_back_, owed_ - of_folder);
  const uint64_t for_folder = std::min(left / 3, excess(left, floors) / 2);
  const uint64_t for_part = excess(for_folder, of_folder - own);
  return excess(account.part == 0 ? for_part : for_part - for_part / kPartForOtherParts, own);
}

uint64_t Reserves::common_limit() const {
  return common_ + owed_;
}

uint64_t Reserves::common_room(uint64_t used) const {
  return excess(common_limit(), used);
}

uint64_t Reserves::room_of(Account account, uint64_t used) {
  repay(used);
  return common_room(used) + unspent(account);
}

void Reserves::grew(Account account, uint64_t before, uint64_t after) {
  const uint64_t drawn = excess(after, before);
  const uint64_t room = common_room(before);
  if (drawn > room) {
    debts_[account] += drawn - room;
    owed_ += drawn - room;
  }
  common_used_ = excess(after, owed_);
}

void Reserves::shrank(Account account, uint64_t before, uint64_t after) {
  repay(before);
  const auto debt = debts_.find(account);
  if (debt != debts_.end() && unspent(account) > 0) {
    const uint64_t paid = std::min(debt->second, excess(before, after));
    owed_ -= paid;
    if ((debt->second -= paid) == 0) debts_.erase(debt);
  }
  common_used_ = excess(after, owed_);
}

// An account that has spent its reserve is a filler. Fillers compete for what is freed, as on any
// full disk, and are forgiven only when everything fits into the common part again.
void Reserves::repay(uint64_t used) {
  if (used <= common_) {
    debts_.clear();
    owed_ = 0;
  }
  std::vector<std::pair<uint64_t, Account>> by_size;
  for (const auto& [account, debt] : debts_) {
    if (unspent(account) > 0) by_size.emplace_back(debt, account);
  }
  std::sort(by_size.begin(), by_size.end());
  for (const auto& [debt, account] : by_size) {
    const uint64_t paid = std::min(debt, excess(std::max(common_, common_used_) + owed_, used));
    owed_ -= paid;
    if ((debts_[account] -= paid) == 0) debts_.erase(account);
  }
  common_used_ = excess(used, owed_);
}

}  // namespace understudy::runtime::fs
