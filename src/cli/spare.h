// Whether a group can do without some of its nodes. `status`, `drain` and `roll` all go by this.
// Groups and gateways are elements of a survey.
#pragma once

#include <functional>

#include "cli/cluster.h"

namespace understudy::cli {

using NodeTest = std::function<bool(const Json& node)>;

// Whether those two have one address, or one of them has said that the other's is its own too.
bool share_a_machine(const Json& one, const Json& other);

bool carries(const Json& gateway, const Json& group);

// Why clients would stall if the operator stopped those nodes now. Empty if they would not, or if
// nothing could prevent it, as with a group's only gateway.
std::string why_needed(const Json& group, const Json& gateways, const NodeTest& leaves);

// The machines whose crash would stall a group whose replicas are all ready, each with its cure.
std::vector<std::string> find_weak_points(const Json& group, const Json& gateways);
// What the configuration itself leaves unprotected, as words that follow "except that". Empty if
// nothing.
std::string describe_exception(const Json& group, const Json& gateways);

}  // namespace understudy::cli
