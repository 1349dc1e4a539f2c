#include "cli/spare.h"

#include "base/own_address.h"
#include "cli/survey.h"
#include "gateway/run.h"

namespace understudy::cli {
namespace {

using Nodes = std::vector<const Json*>;

// A placed replica that has not been found has no port.
Ipv4 host_of(const Json& node) {
  const std::string address = text(node, "address");
  return parse_address(address.substr(0, address.find(':')));
}

Nodes select(const Json& nodes, const NodeTest& test) {
  Nodes found;
  for (const Json& node : nodes) {
    if (test(node)) found.push_back(&node);
  }
  return found;
}

std::string names_of(const Nodes& nodes) {
  std::vector<std::string> names;
  for (const Json* node : nodes) names.push_back(text(*node, "name"));
  return fmt::to_string(fmt::join(names, " and "));
}

Nodes pool_of(const Json& group, const Json& gateways) {
  return select(gateways, [&](const Json& gateway) { return is_in_pool_of(gateway, group); });
}

const Json& relay_of(const Json& gateway, const Json& group) {
  return member(member(gateway, "groups"), text(group, "name"));
}

// One that has given up its clients takes them back when the others are gone.
bool could_carry(const Json& gateway, const Json& group) {
  return field<bool>(relay_of(gateway, group), "lease");
}

// No other machine can reach such addresses, so nobody has meant the group to outlive this one.
bool is_on_loopback(const Json& group) {
  return std::ranges::all_of(group["replicas"],
                             [](const Json& replica) { return is_loopback(host_of(replica)); });
}

}  // namespace

bool share_a_machine(const Json& one, const Json& other) {
  const auto names = [](const Json& node, const Json& neighbour) {
    return std::ranges::count(member(node, "beside"), neighbour["name"]) > 0;
  };
  return host_of(one) == host_of(other) || names(one, other) || names(other, one);
}

bool carries(const Json& gateway, const Json& group) {
  return could_carry(gateway, group) && !text(relay_of(gateway, group), "primary").empty() &&
         text(gateway, "gives_up").empty();
}

std::string why_needed(const Json& group, const Json& gateways, const NodeTest& leaves) {
  for (const Json& replica : group["replicas"]) {
    if (leaves(replica)) continue;
    const std::string name = text(replica, "name");
    if (field<bool>(replica, "draining")) {
      return fmt::format(
          "\"{}\" is drained too, and may be stopped at any time: `understudy drain --undo` ends "
          "that",
          name);
    }
    if (!field<bool>(replica, "ready"))
      return fmt::format("\"{}\" is not ready: {}", name, text(replica, "why"));
  }
  bool has_others = false;
  bool is_used = false;
  for (const Json* gateway : pool_of(group, gateways)) {
    if (leaves(*gateway)) {
      const std::string gives_up = text(*gateway, "gives_up");
      is_used |=
          could_carry(*gateway, group) && (gives_up.empty() || gives_up == gateway::kStepsAside);
    } else if (carries(*gateway, group)) {
      return "";
    } else {
      has_others = true;
    }
  }
  return is_used && has_others ? "no other gateway carries it" : "";
}

std::vector<std::string> find_weak_points(const Json& group, const Json& gateways) {
  std::vector<std::string> found;
  if (is_on_loopback(group)) return found;
  for (const Json& replica : group["replicas"]) {
    const Nodes together = select(group["replicas"], std::bind_front(share_a_machine, replica));
    if (together.size() == 1) continue;
    found.push_back(fmt::format(
        "{} share the machine {}, whose crash would stall the group. Move a replica to another",
        names_of(together), format_address(host_of(replica))));
    break;
  }
  for (const Json& replica : group["replicas"]) {
    const std::string zone = text(replica, "zone");
    const Nodes together =
        select(group["replicas"], [&](const Json& other) { return text(other, "zone") == zone; });
    if (zone.empty() || together.size() == 1) continue;
    found.push_back(fmt::format(
        "{} share the zone {}, whose loss would stall the group. Move a replica to another",
        names_of(together), zone));
    break;
  }
  Nodes working = pool_of(group, gateways);
  if (working.size() == 1) return found;
  const bool some_are_out =
      std::erase_if(working, [&](const Json* each) { return !could_carry(*each, group); }) > 0;
  const auto runs_them_all = [&](const Json& node) {
    return std::ranges::all_of(working,
                               [&](const Json* each) { return share_a_machine(node, *each); });
  };
  if (working.empty()) {
    found.emplace_back("no gateway has said that it carries the group");
  } else if (runs_them_all(*working.front()) ||
             std::ranges::any_of(group["replicas"], runs_them_all)) {
    found.push_back(fmt::format(
        "the group is carried only by {}, so a crash of {} would stall its clients. {}",
        names_of(working), format_address(host_of(*working.front())),
        some_are_out ? "Bring back another gateway" : "Add a gateway on another machine"));
  }
  return found;
}

std::string describe_exception(const Json& group, const Json& gateways) {
  if (is_on_loopback(group)) return "of the one machine that runs it all";
  const Nodes pool = pool_of(group, gateways);
  return pool.size() == 1 ? fmt::format("of {}, its only gateway", names_of(pool)) : "";
}

}  // namespace understudy::cli
