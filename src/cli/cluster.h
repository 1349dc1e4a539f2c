// The command line's way to the nodes.
#pragma once

#include "fleet/directory.h"

namespace understudy::cli {

using fleet::Answer;
using fleet::field;
using fleet::Json;
using fleet::member;
using fleet::Question;
using fleet::text;
using Groups = std::vector<const config::Group*>;

class Cluster {
 public:
  static constexpr Duration kAnswerTimeout = fleet::kAnswerTimeout;

  // If the file lists machines, it goes by the one that has been applied to them, and finds the
  // placed groups: all, or the one that has that name or a replica of that name.
  explicit Cluster(const std::string& config_file, const std::string& only = "");
  // It calls with the keys of that group's mirror.
  static Cluster for_mirror(const std::string& config_file, const std::string& group);

  const fleet::Directory& directory() const { return directory_; }
  const config::Config& config() const { return config_; }
  // As the file has them now, since a command may outlast a rotation. Else as it had at the start.
  link::Keys keys() const;
  // The named group, or all of them if the name is empty.
  Groups groups(const std::string& name) const;
  // The name may be left out if there is only one group, or if `replica` names one of its own.
  const config::Group& one_group(const std::string& name, const std::string& replica = "") const;

  // From now on config() has that replica where its group says that it is.
  void follow(const config::Member& replica, const Place& place) const;
  // Where the file has it, if that is no longer followed.
  std::optional<Place> listed_before(const std::string& group, Slot slot) const;

  // Asks side by side. Each node has `patience` from when it is dialled.
  std::vector<Answer> ask_all(const std::vector<Question>& questions, Duration patience) const;
  // Three answers for each group, in order.
  std::vector<Answer> ask_replicas(const Groups& groups, const Json& request,
                                   Duration patience = kAnswerTimeout) const;
  // Throws unless it succeeds.
  Json ask(const config::Member& replica, const Json& request, Duration patience = 10s) const;

 private:
  using LoadKeys = std::function<link::Keys(const config::Config&)>;

  Cluster(const std::string& config_file, const std::string& only, LoadKeys load_keys,
          bool asks_gateways);

  fleet::Directory directory_;
  mutable config::Config config_;
  LoadKeys load_keys_;
  mutable std::map<std::pair<std::string, Slot>, Place> listed_before_;
  link::Keys first_keys_;
};

}  // namespace understudy::cli
