// What a command or a gateway finds out from the machines: the file that has been applied, and
// where the placed groups are. Its own file need only name one machine that still answers.
#pragma once

#include <map>
#include <set>

#include "fleet/applied.h"

namespace understudy::fleet {

class Directory {
 public:
  using Wanted = std::function<bool(const config::Group&)>;

  // Throws if the file is bad. It asks nobody yet.
  explicit Directory(const Path& own_file);
  Directory(const Path& own_file, Applied applied);

  // Asks the machines until a replica with a leader has spoken for each wanted group and a majority
  // has answered, or else until all have had their time. Without machines it does nothing. Without
  // a majority it also goes by the gateways' files, if it may ask them.
  void consult(const link::Keys& keys, const Wanted& is_wanted, bool asks_gateways = true);
  // For what runs beside a replica, and asks often. Returns whether that was enough.
  bool consult_own_machine(const link::Keys& keys, const Wanted& is_wanted);
  // Returns whether that one was later. Throws if it is, and cannot be read.
  bool adopt(const Applied& applied);
  // Takes in what a machine says of a group that has that name, or once had it.
  void learn(const std::string& group, const Whereabouts& account);
  // Takes in what a copy of this one has found.
  void learn(const Directory& other);
  void forget_accounts() { accounts_.clear(); }

  const Applied& applied() const { return applied_; }
  bool differs_from_own_file() const { return differs_from_own_file_; }
  // Whether the last consultation shows that no group of those pools has been founded anew. A
  // majority of the machines stores each founding, and so does each of the group's gateways.
  bool is_current_for(const std::vector<std::string>& pools) const;
  // With the addresses that have been found, and with the key of the own file.
  config::Config config() const;
  // Of the group that has the name. Blank if it has not been found.
  Whereabouts whereabouts_of(const std::string& group) const;
  bool has_the_news_of(const Directory& other) const {
    return applied_.edition() == other.applied_.edition() && accounts_ == other.accounts_;
  }

 private:
  // What each node that was asked has said of its file. Nothing if it was silent.
  using Calls = std::map<Endpoint, std::optional<Edition>>;
  // By founding and id, since a later file may give the name to any of them.
  using Accounts = std::map<std::pair<uint64_t, GroupId>, Whereabouts>;

  // The wanted groups for which no replica with a leader has spoken.
  std::set<std::string> missing(const Wanted& is_wanted) const;
  size_t count_own_machines(const Calls& calls) const;
  std::vector<Answer> hear(const link::Keys& keys, const std::vector<Question>& questions,
                           std::set<std::string> lacking, Calls& calls);
  void fetch_latest(const link::Keys& keys, const std::vector<config::Node>& nodes,
                    const Calls& calls);

  Applied applied_;
  config::Config config_;
  bool differs_from_own_file_ = false;
  std::map<std::string, Accounts> accounts_;
  bool has_majority_ = false;
  std::set<std::string> vouching_pools_;
};

}  // namespace understudy::fleet
