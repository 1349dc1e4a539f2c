// Answers the questions about one group's part of a namespace. Each method throws if it fails, and
// one that is cut short at any call leaves every folder whole and in exactly one state.
#pragma once

#include "shares/orders.h"
#include "volume/closed_folders.h"

namespace understudy::shares {

class Keeper {
 public:
  void answer(const Begin& question);
  bool answer(const Lock& question);
  void answer(const Unlock& question);
  Shelf answer(const Survey& question) const;
  bool answer(const HasRoom& question) const;
  static Bytes answer(const RunScript& question);
  bool answer(const PutFile& question) const;
  void answer(const MakeFolder& question) const;
  void answer(const PutLink& question) const;
  uint64_t answer(const StartArrival& question) const;
  void answer(const Arrive& question) const;
  uint64_t answer(const Close& question) const;
  void answer(const Reopen& question) const;
  void answer(const FinishArrival& question) const;
  uint64_t answer(const Leave& question) const;
  void answer(const Sweep& question) const;
  void answer(const MakeReferral& question) const;
  bool answer(const AwaitLocks& question) const;

 private:
  // Nothing if there is no such name.
  std::optional<Item> look_at(const std::string& folder) const;
  std::string text_of_link(const std::string& folder, const std::string& host) const;
  std::string location_at(const std::string& host) const;
  void make_link(const Path& place, const std::string& folder, const std::string& host) const;
  // `place` then has the link that was there, if any.
  void replace_link(const std::string& folder, const Path& place) const;
  volume::Closure closure_of_remains() const;

  Protocol protocol_{};
  std::string share_;
  Path files_;
  Path state_;
  Path work_;
  std::map<std::string, Fd> locks_;
};

}  // namespace understudy::shares
