// The chatty users of a file share.
#pragma once

#include "load/share.h"

namespace understudy::load {

// Mostly reads and overwrites the blocks of a document that others have open too.
class Editor : public User {
 public:
  Editor(Cell& cell, size_t index, Share& share)
      : User(cell, index, share), file_(pick(share.documents)) {}

 protected:
  template <class Item>
  Item& pick(std::vector<Item>& items) {
    return items[random().zipf(items.size())];
  }

  Task verify() override;
  Task read_block(size_t block);
  Task write_block(size_t block);
  Task try_locked_draft(File& draft);
  Task toggle_lock();

  File& file_;
  size_t range_ = 0;  // Of the document, for locking.

 private:
  Task take_file() override { return open_file(fid_, file_); }
  Task operate() override;
};

// An editor in an office, where three requests of four are about metadata. It also lists folders,
// saves a memo by renaming a new file over the old one, and reads colleagues' memos, which takes
// their authors' leases away.
class Clerk final : public Editor {
 public:
  // Clerks are a cell's first clients.
  static std::vector<Team> teams(size_t clerks);

  Clerk(Cell& cell, size_t index, Share& share);

 private:
  Task take_file() override;
  Task operate() override;
  Task verify() override;
  Task save_memo();
  Task read_memo(Memo& memo);
  Task list(const Team& team);

  Memo& memo_;
  const Fid memo_fid_ = new_fid();
};

}  // namespace understudy::load
