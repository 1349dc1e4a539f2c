#include "fleet/whereabouts.h"

namespace understudy {

void to_json(nlohmann::json& json, const Endpoint& endpoint) {
  json = endpoint == Endpoint() ? nlohmann::json() : nlohmann::json(format_endpoint(endpoint));
}

void from_json(const nlohmann::json& json, Endpoint& endpoint) {
  endpoint = json.is_null() ? Endpoint() : parse_endpoint(json.get<std::string>());
}

}  // namespace understudy

namespace understudy::fleet {

void Whereabouts::learn(const Whereabouts& other) {
  if (founding != other.founding || group != other.group) {
    const auto weight = [](const Whereabouts& one) {
      return std::tuple(one.founding, one.is_led, one.group != 0);
    };
    if (weight(other) > weight(*this)) *this = other;
    return;
  }
  is_led |= other.is_led;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (other.moves.at(slot) <= moves.at(slot)) continue;
    moves.at(slot) = other.moves.at(slot);
    addresses.at(slot) = other.addresses.at(slot);
  }
}

void Whereabouts::write_into(config::Group& placed) const {
  for (Slot slot = 0; slot < kReplicas; ++slot)
    placed.replicas.at(slot).address = addresses.at(slot);
}

}  // namespace understudy::fleet
