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

  // Asks the machines until a replica with a leader has spoken for each wanted group and a majority
  // has answered, or else until all have had their time. Without machines it does nothing.
  void consult(const link::Keys& keys, const Wanted& is_wanted);
  // For what runs beside a replica, and asks often. Returns whether that was enough.
  bool consult_own_machine(const link::Keys& keys, const Wanted& is_wanted);
  // Returns whether that one was later. Throws if it is, and cannot be read.
  bool adopt(const Applied& applied);
  // Takes in what a copy of this one has found.
  void learn(const Directory& other);

  const Applied& applied() const { return applied_; }
  bool differs_from_own_file() const { return differs_from_own_file_; }
  // With the addresses that have been found, and with the key of the own file.
  config::Config config() const;
  // Blank if it has not been found.
  Whereabouts whereabouts_of(const std::string& group) const;
  bool has_the_news_of(const Directory& other) const {
    return applied_.number == other.applied_.number && whereabouts_ == other.whereabouts_;
  }

 private:
  using Calls = std::map<Endpoint, bool>;  // Whether each machine has answered.

  // The wanted groups for which no replica with a leader has spoken.
  std::set<std::string> missing(const Wanted& is_wanted) const;
  void hear(const link::Keys& keys, const std::vector<Question>& questions,
            std::set<std::string> lacking, Calls& calls);

  Applied applied_;
  config::Config config_;
  bool differs_from_own_file_ = false;
  std::map<std::string, Whereabouts> whereabouts_;
};

}  // namespace understudy::fleet
