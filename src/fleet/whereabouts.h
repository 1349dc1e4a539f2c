// Where a placed group's replicas are. Only the group knows for sure, and a machine repeats what
// its own replica last said.
#pragma once

#include "base/lineage.h"
#include "base/seats.h"
#include "fleet/ask.h"

namespace understudy {

// One that has yet to be chosen is null.
void to_json(nlohmann::json& json, const Endpoint& endpoint);
void from_json(const nlohmann::json& json, Endpoint& endpoint);
// As "histories" in a replica's status.
void to_json(nlohmann::json& json, const Lineage& lineage);
void from_json(const nlohmann::json& json, Lineage& lineage);

}  // namespace understudy

namespace understudy::fleet {

struct Whereabouts {
  GroupId group = 0;    // Zero until it is formed.
  bool is_led = false;  // The replica has a leader, so this is current.
  std::array<Endpoint, kReplicas> addresses{};
  std::array<uint64_t, kReplicas> moves{};
  uint64_t founding = 0;           // See Applied. Machines know it, and replicas do not.
  std::optional<Lineage> history;  // A machine of 0.7.0 does not say.

  bool is_of_another_history_than(const Whereabouts& other) const;
  // Takes in another machine's account. Counts of moves compare only within one history.
  void learn(const Whereabouts& other);
  void write_into(config::Group& placed) const;
  bool operator==(const Whereabouts&) const = default;
};
void to_json(Json& json, const Whereabouts& where);
void from_json(const Json& json, Whereabouts& where);

}  // namespace understudy::fleet
