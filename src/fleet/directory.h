// What a command or a gateway finds out from the machines: the file that has been applied, and
// where the placed groups are. Its own file need only name one machine that still answers.
#pragma once

#include <map>
#include <set>

#include "fleet/applied.h"
#include "fleet/whereabouts.h"

namespace understudy::fleet {

class Directory {
 public:
  using Wanted = std::function<bool(const config::Group&)>;

  // Throws if the file is bad. It asks nobody yet.
  explicit Directory(const Path& own_file);
  Directory(const Path& own_file, Applied applied);

  // Asks the machines until a replica with a leader has spoken for each wanted group, or all have
  // answered or had their time. Without machines it does nothing.
  void consult(const link::Keys& keys, const Wanted& is_wanted);
  // Returns whether that one was later. Throws if it is, and cannot be read.
  bool adopt(const Applied& applied);
  // Takes in what a copy of this one has found.
  void learn(const Directory& other);

  const Applied& applied() const { return applied_; }
  // With the addresses that have been found, and with the key of the own file.
  config::Config config() const;
  const std::map<std::string, Whereabouts>& whereabouts() const { return whereabouts_; }

 private:
  // The names of the wanted groups that are not in `led`.
  std::set<std::string> missing(const Wanted& is_wanted, const std::set<std::string>& led) const;

  Applied applied_;
  config::Config config_;
  std::map<std::string, Whereabouts> whereabouts_;
};

}  // namespace understudy::fleet
