// A gateway's file, and where its placed groups are. It asks the machines at its start, and
// whenever a group is out of reach. Otherwise it follows the seats.
//
// The machines that answer may all be of a group that has been given up, and the gateway's disk may
// be as old. So it goes to no placed group until it knows the latest applied file. It stores that,
// since its own file may list only machines that are gone.
#pragma once

#include <future>

#include "fleet/directory.h"

namespace understudy::gateway {

class Finder {
 public:
  // Throws if the file is bad. It waits for the machines' answers. `state` may be empty.
  Finder(const Path& own_file, const std::string& gateway, const Path& state);

  const fleet::Directory& directory() const { return directory_; }
  // Whether every restore of its groups is known here.
  bool is_current() const { return is_current_; }
  // Why its disk lacks the file that it goes by. It never waits for that disk.
  const std::string& trouble();
  // With the own file as it is now, unless one has been applied. Throws if it is bad.
  fleet::Directory reread() const;
  void go_by(fleet::Directory directory) { directory_ = std::move(directory); }
  // Returns whether that file is later than the present one. Throws if it is another fleet's.
  bool adopt(const fleet::Applied& applied, bool has_majority);

  // The next turn searches without a pause.
  void hurry() { sought_.clear(); }
  // Returns whether there is news. A search runs on another thread.
  bool turn(const std::set<std::string>& lost, const link::Keys& keys, Instant now);
  Instant deadline(Instant now) const;

 private:
  std::optional<fleet::Directory> recall() const;
  void take_in(const fleet::Directory& consulted);
  void keep_storing();

  const std::string gateway_;
  const Path stored_file_;
  fleet::Directory directory_;
  bool is_current_ = false;
  fleet::Edition stored_;
  std::future<fleet::Edition> storing_;
  std::string trouble_;
  std::set<std::string> sought_;
  Duration pause_{};
  Instant next_search_;
  std::future<fleet::Directory> search_;
};

}  // namespace understudy::gateway
