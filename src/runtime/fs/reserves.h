// Shares out the volume's last blocks, so that whatever fills it leaves room for everything else.
//
// Part of the limit is held back, and the rest is common. Once that is full, a folder may draw a
// third of what the others have left of the part held back, once for root's files and once for the
// rest. However many do so, they leave a floor for each other kind of account, and for each
// other data folder. One part of a folder also leaves some for its other parts.
//
// Nothing records which account a block belongs to: unless it is told who freed them, blocks pay
// off the smallest debts first, which are not the filler's.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

namespace understudy::runtime::fs {

class Reserves {
 public:
  struct Account {
    uint64_t folder = 0;
    uint64_t part = 0;  // Zero if the folder is not divided.
    bool is_data = false;
    bool is_roots = false;

    size_t kind() const { return (is_data ? 2 : 0) + (is_roots ? 1 : 0); }
    Account whole() const { return {folder, 0, is_data, is_roots}; }
    auto operator<=>(const Account&) const = default;
  };

  // Sizes are in blocks.
  void set_limit(uint64_t limit);
  void set_data_folders(uint64_t count) { data_folders_ = count; }
  // The use at which the common part is full, and how much of it is left.
  uint64_t common_limit() const;
  uint64_t common_room(uint64_t used) const;
  // If not, accounts do not matter while the common room lasts.
  bool has_debts() const { return !debts_.empty(); }
  bool has_drawn(Account account) const { return debts_.contains(account); }
  // How much the account may add now.
  uint64_t room_of(Account account, uint64_t used);
  // After room_of(account, before).
  void grew(Account account, uint64_t before, uint64_t after);
  // What was freed pays off no other account's debt.
  void shrank(Account account, uint64_t before, uint64_t after);

  void fields(auto& archive) {
    archive(common_, held_back_, data_folders_, debts_, owed_, common_used_);
  }

 private:
  uint64_t floors_of_other_folders(Account account) const;
  uint64_t unspent(Account account) const;
  void repay(uint64_t used);

  uint64_t common_ = 0;
  uint64_t held_back_ = 0;
  uint64_t data_folders_ = 0;
  std::map<Account, uint64_t> debts_;
  uint64_t owed_ = 0;         // Their sum.
  uint64_t common_used_ = 0;  // When last seen. Above `common_` if the limit was lowered.
};

}  // namespace understudy::runtime::fs
