// The command line's way to the nodes: one JSON request and one JSON reply over each link.
#pragma once

#include <nlohmann/json.hpp>

#include "base/seats.h"
#include "base/time.h"
#include "config/config.h"
#include "link/transport/hello.h"
#include "link/transport/keys.h"

namespace understudy::cli {

using Json = nlohmann::json;
using Groups = std::vector<const config::Group*>;

struct Question {
  const config::Node* node = nullptr;
  std::string group;  // Empty for a gateway.
  Json request;
};

struct Answer {
  Json reply;            // An object, or null after a failure.
  std::string failure;   // The link's, or the node's own "error".
  bool refused = false;  // Asking again will not help.

  explicit operator bool() const { return failure.empty(); }
};

class Cluster {
 public:
  static constexpr Duration kAnswerTimeout = 1s;

  explicit Cluster(const std::string& config_file);
  // It calls with the keys of that group's mirror.
  static Cluster for_mirror(const std::string& config_file, const std::string& group);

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

  Cluster(const std::string& config_file, LoadKeys load_keys);

  mutable config::Config config_;
  LoadKeys load_keys_;
  mutable std::map<std::pair<std::string, Slot>, Place> listed_before_;
  link::Keys first_keys_;
};

// A member that is missing, null or of another type gives the default, since a node may run
// another version.
template <class Value>
Value field(const Json& object, const char* key, Value otherwise = {}) {
  const auto found = object.find(key);
  if (found == object.end() || (found->is_null() && !std::is_same_v<Value, Json>)) return otherwise;
  try {
    return found->get<Value>();
  } catch (const Json::exception&) {
    return otherwise;
  }
}

// Like field<Json>(), without the copy.
inline const Json& member(const Json& object, const std::string& key) {
  static const Json kNull;
  const auto found = object.find(key);
  return found == object.end() ? kNull : *found;
}

inline std::string text(const Json& object, const char* key) {
  return field<std::string>(object, key);
}

}  // namespace understudy::cli
