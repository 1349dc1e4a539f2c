#include "fleet/whereabouts.h"

namespace understudy {

void to_json(nlohmann::json& json, const Endpoint& endpoint) {
  json = endpoint == Endpoint() ? nlohmann::json() : nlohmann::json(format_endpoint(endpoint));
}

void from_json(const nlohmann::json& json, Endpoint& endpoint) {
  endpoint = json.is_null() ? Endpoint() : parse_endpoint(json.get<std::string>());
}

void to_json(nlohmann::json& json, const Lineage& lineage) {
  json = nlohmann::json::array();
  for (const auto [age, id] : lineage.histories) json.push_back({{"age", age}, {"id", id}});
}

void from_json(const nlohmann::json& json, Lineage& lineage) {
  lineage = {};
  for (const nlohmann::json& each : json) lineage.begin({each.at("age"), each.at("id")});
}

}  // namespace understudy

namespace understudy::fleet {

void to_json(Json& json, const Whereabouts& where) {
  json = {{"group", where.group},
          {"is_led", where.is_led},
          {"addresses", where.addresses},
          {"moves", where.moves},
          {"founding", where.founding}};
  if (where.history) json["history"] = *where.history;
}

void from_json(const Json& json, Whereabouts& where) {
  where = {json.at("group"), json.at("is_led"), json.at("addresses"), json.at("moves"),
           json.at("founding")};
  if (json.contains("history")) where.history = json["history"].get<Lineage>();
}

bool Whereabouts::is_of_another_history_than(const Whereabouts& other) const {
  if (group != other.group) return true;
  return history && other.history &&
         (history->age() != other.history->age() || history->is_foreign_to(*other.history));
}

void Whereabouts::learn(const Whereabouts& other) {
  if (founding != other.founding || is_of_another_history_than(other)) {
    const auto weight = [&](const Whereabouts& one) {
      const Epoch age = group == other.group ? one.history.value_or(Lineage()).age() : 0;
      return std::tuple(one.founding, one.group != 0, age, one.is_led);
    };
    if (weight(other) > weight(*this)) *this = other;
    return;
  }
  // Two primaries may have begun different moves of one seat, and only one of them still leads.
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (std::pair(other.moves.at(slot), other.is_led) <= std::pair(moves.at(slot), is_led))
      continue;
    moves.at(slot) = other.moves.at(slot);
    addresses.at(slot) = other.addresses.at(slot);
  }
  is_led |= other.is_led;
  if (other.history) history = other.history;
}

void Whereabouts::write_into(config::Group& placed) const {
  for (Slot slot = 0; slot < kReplicas; ++slot)
    placed.replicas.at(slot).address = addresses.at(slot);
}

}  // namespace understudy::fleet
