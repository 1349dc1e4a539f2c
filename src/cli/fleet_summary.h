// A survey of any number of groups on one screen.
#pragma once

#include <functional>

#include "cli/cluster.h"
#include "cli/table.h"

namespace understudy::cli {

struct GatewayLine {
  Row row;
  size_t trouble = 0;  // Zero if all is well.
};

using NotesOn = std::function<std::vector<std::string>(const Json& group)>;

// Equals keep their order.
std::vector<std::reference_wrapper<const Json>> worst_first(const Json& groups);
std::string sum_up_fleet(const Json& groups, std::vector<GatewayLine> gateways,
                         const NotesOn& notes_on);

}  // namespace understudy::cli
