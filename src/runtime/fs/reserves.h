// Shares out the volume's last blocks, so that whatever fills it leaves room for everything else.
//
// Part of the limit is held back, and the rest is common. Once that is full, an account may draw a
// third of what the others have left of the part held back: its reserve. Nothing records which
// account a block belongs to: space that is freed pays off the smallest debts first, which are not
// the filler's.
#pragma once

#include <cstdint>
#include <map>

namespace understudy::runtime::fs {

class Reserves {
 public:
  using Account = uint64_t;

  // Sizes are in blocks.
  void set_limit(uint64_t limit);
  // The use at which the common part is full, and how much of it is left.
  uint64_t common_limit() const { return common_ + owed_; }
  uint64_t common_room(uint64_t used) const;
  bool has_debts() const { return !debts_.empty(); }
  // How much the account may add now.
  uint64_t room_of(Account account, uint64_t used);
  // After room_of(account, before).
  void grew(Account account, uint64_t before, uint64_t after);

  void fields(auto& archive) { archive(common_, held_back_, debts_, owed_, common_used_); }

 private:
  uint64_t unspent(uint64_t debt) const;
  void repay(uint64_t used);

  uint64_t common_ = 0;
  uint64_t held_back_ = 0;
  std::map<Account, uint64_t> debts_;
  uint64_t owed_ = 0;         // Their sum.
  uint64_t common_used_ = 0;  // When last seen. Above `common_` if the limit was lowered.
};

}  // namespace understudy::runtime::fs
