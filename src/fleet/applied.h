// The configuration as `apply` has spread it.
#pragma once

#include <map>

#include "fleet/ask.h"

namespace understudy::fleet {

// Of two files, the greater prevails everywhere.
struct Edition {
  uint64_t number = 0;  // Zero: a node's own file, which is not passed on.
  uint64_t digest = 0;

  bool supersedes(const Edition& other) const { return number > 0 && *this > other; }
  auto operator<=>(const Edition&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Edition, number, digest)

struct Applied {
  uint64_t number = 0;
  std::string text;
  // For each name that a placed group has ever had, the number of the file with which it was last
  // given new machines. Replicas from before that are of a group that has been given up.
  std::map<std::string, uint64_t> foundings;

  // Zero if it has never been placed.
  uint64_t founding_of(const std::string& group) const;
  Edition edition() const;
  // Its relative paths start from the folder of each node's own file.
  config::Config parse(const Path& own_file) const { return config::parse_config(text, own_file); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Applied, number, text, foundings)

}  // namespace understudy::fleet
