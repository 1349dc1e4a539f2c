#include "runtime/fs/reserves.h"

#include <algorithm>
#include <vector>

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kPartHeldBack = 8;
constexpr uint64_t kMostHeldBack = 1 << 18;  // 1 GiB.

uint64_t excess(uint64_t value, uint64_t over) {
  return value - std::min(value, over);
}

}  // namespace

void Reserves::set_limit(uint64_t limit) {
  held_back_ = std::min(limit / kPartHeldBack, kMostHeldBack);
  common_ = limit - held_back_;
}

uint64_t Reserves::unspent(uint64_t debt) const {
  return excess(excess(held_back_, owed_ - debt) / 3, debt);
}

uint64_t Reserves::common_room(uint64_t used) const {
  return excess(common_limit(), used);
}

uint64_t Reserves::room_of(Account account, uint64_t used) {
  repay(used);
  const auto debt = debts_.find(account);
  return common_room(used) + unspent(debt == debts_.end() ? 0 : debt->second);
}

void Reserves::grew(Account account, uint64_t before, uint64_t after) {
  if (const uint64_t drawn = excess(after, before + common_room(before))) {
    debts_[account] += drawn;
    owed_ += drawn;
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
    if (unspent(debt) > 0) by_size.emplace_back(debt, account);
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
