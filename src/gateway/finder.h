// A gateway's file, and where its placed groups are. A gateway stores nothing, so it asks the
// machines: at its start, and whenever a group is out of reach. Otherwise it follows the seats.
#pragma once

#include <future>

#include "fleet/directory.h"

namespace understudy::gateway {

class Finder {
 public:
  // Throws if the file is bad. It waits for the machines' answers.
  Finder(const Path& own_file, const std::string& gateway);

  const fleet::Directory& directory() const { return directory_; }
  // With the own file as it is now, unless one has been applied. Throws if it is bad.
  fleet::Directory reread() const;
  void go_by(fleet::Directory directory) { directory_ = std::move(directory); }
  // Returns whether that file is later than the present one.
  bool adopt(const fleet::Applied& applied) { return directory_.adopt(applied); }

  // The next turn searches without a pause.
  void hurry() { sought_.clear(); }
  // Returns whether there is news. A search runs on another thread.
  bool turn(const std::set<std::string>& lost, const link::Keys& keys, Instant now);
  Instant deadline(Instant now) const;

 private:
  fleet::Directory directory_;
  std::set<std::string> sought_;
  Duration pause_{};
  Instant next_search_;
  std::future<fleet::Directory> search_;
};

}  // namespace understudy::gateway
