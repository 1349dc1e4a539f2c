#include "fleet/applied.h"

#include "base/error.h"
#include "base/hash.h"

namespace understudy::fleet {
namespace {

// Followed by an age.
constexpr std::string_view kFleetKey = ".fleet.";

// With the number, so that it lapses when a command of 0.7.0 founds the group anew.
std::string key_of_id(const std::string& group, uint64_t number) {
  return fmt::format(".group.{}.{}", group, number);
}

}  // namespace

bool Edition::is_foreign_to(const Edition& other) const {
  return fleet && other.fleet && fleet->is_foreign_to(*other.fleet);
}

bool Edition::supersedes(const Edition& other) const {
  if (number == 0 || is_foreign_to(other)) return false;
  if (fleet && other.fleet && fleet->age() != other.fleet->age())
    return fleet->age() > other.fleet->age();
  return std::tie(number, digest) > std::tie(other.number, other.digest);
}

void to_json(Json& json, const Edition& edition) {
  json = {{"number", edition.number}, {"digest", edition.digest}};
  if (edition.fleet) json["fleet"] = *edition.fleet;
}

void from_json(const Json& json, Edition& edition) {
  edition = {json.at("number"), json.at("digest")};
  if (json.contains("fleet")) edition.fleet = json["fleet"].get<Lineage>();
}

// A name that was never founded has no rival. Its machines may all have lost the applied file.
bool Founding::admits(const Whereabouts& replicas) const {
  if (number == 0) return true;
  return replicas.founding == number &&
         (group == 0 || replicas.group == 0 || replicas.group == group);
}

Founding Applied::founding_of(const std::string& group) const {
  const auto value_of = [this](const std::string& key) {
    const auto found = foundings.find(key);
    return found == foundings.end() ? 0 : found->second;
  };
  return {value_of(group), value_of(key_of_id(group, value_of(group)))};
}

void Applied::found(const std::string& group, Founding founding) {
  INVARIANT(!group.starts_with('.') && founding.number <= number);
  foundings.erase(key_of_id(group, founding_of(group).number));
  foundings.erase(group);
  if (founding.number != 0) foundings[group] = founding.number;
  if (founding.group != 0) foundings[key_of_id(group, founding.number)] = founding.group;
  INVARIANT(founding_of(group) == founding);
}

Lineage Applied::fleet() const {
  std::map<Epoch, uint64_t> by_age;
  for (const auto& [key, id] : foundings) {
    if (key.starts_with(kFleetKey)) by_age[std::stoull(key.substr(kFleetKey.size()))] = id;
  }
  Lineage lineage;
  for (const auto& [age, id] : by_age) lineage.begin({age, id});
  return lineage;
}

void Applied::set_fleet(const Lineage& lineage) {
  INVARIANT(lineage.descends_from(fleet()));
  std::erase_if(foundings, [](const auto& each) { return each.first.starts_with(kFleetKey); });
  for (const auto [age, id] : lineage.histories)
    foundings[fmt::format("{}{}", kFleetKey, age)] = id;
}

Edition Applied::edition() const {
  return {number, hash_of(bytes_of(text), hash_of(bytes_of(Json(foundings).dump()))), fleet()};
}

}  // namespace understudy::fleet
