// The configuration as `apply` has spread it.
#pragma once

#include <map>

#include "fleet/whereabouts.h"

namespace understudy::fleet {

// Which file of which fleet. Numbers compare only within one history of a fleet. A history begins
// with the first file, and with any that was applied without a majority of the machines before it.
struct Edition {
  uint64_t number = 0;  // Zero: a node's own file, which is not passed on.
  uint64_t digest = 0;
  std::optional<Lineage> fleet;  // A node of 0.7.0 does not say, though its file may.

  // Then neither supersedes the other, and their nodes take nothing from each other.
  bool is_foreign_to(const Edition& other) const;
  bool supersedes(const Edition& other) const;
  bool operator==(const Edition&) const = default;
};
void to_json(Json& json, const Edition& edition);
void from_json(const Json& json, Edition& edition);

// A gateway's "trouble" while it writes a file to its disk.
inline constexpr const char* kYetToStore = "it has yet to store the applied file";

// Which group has a name. Any other that bears it has been given up.
struct Founding {
  uint64_t number = 0;  // Of the file with which it was placed. Zero if none ever was.
  GroupId group = 0;    // Zero if a machine had 0.7.0 then, whose replicas draw their own.

  bool admits(const Whereabouts& replicas) const;
  bool operator==(const Founding&) const = default;
};

struct Applied {
  uint64_t number = 0;
  std::string text;
  // The founding's number for each name that a placed group has ever had. The ids of the groups and
  // of the fleet are under keys that start with a dot, since 0.7.0 passes on no other member.
  std::map<std::string, uint64_t> foundings;

  Founding founding_of(const std::string& group) const;
  void found(const std::string& group, Founding founding);
  // Empty if only 0.7.0 has ever applied a file to the fleet.
  Lineage fleet() const;
  void set_fleet(const Lineage& lineage);
  Edition edition() const;
  // Its relative paths start from the folder of each node's own file.
  config::Config parse(const Path& own_file) const { return config::parse_config(text, own_file); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Applied, number, text, foundings)

}  // namespace understudy::fleet
