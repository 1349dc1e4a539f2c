// understudy switchover and drain: the planned ways to move a primary.
#include <algorithm>

#include "base/report.h"
#include "cli/commands.h"
#include "cli/machines.h"
#include "cli/spare.h"
#include "cli/survey.h"
#include "replica/policy/role_review.h"

namespace understudy::cli {
namespace {

constexpr Duration kLongestHandOver = replica::RoleReview::kRequestLife + 2s;

struct Options {
  std::string config;
  std::string group;
  std::string successor;
  std::vector<std::string> targets;
  bool undo = false;
};

// Returns the new primary's name.
std::string wait_for_primary(const Cluster& cluster, const config::Group& group,
                             const std::function<bool(const std::string&)>& acceptable) {
  std::string primary;
  wait_until_clear(
      [&]() -> std::string {
        const Json seen = survey_group(cluster, group);
        primary = text(seen, "primary");
        if (primary.empty()) return group.name + " has no primary";
        if (acceptable(primary)) return "";
        const std::string why = text(seen, "why");
        return fmt::format("\"{}\" is still the primary of {}{}", primary, group.name,
                           why.empty() ? "" : ", since " + why);
      },
      kLongestHandOver);
  return primary;
}

void switch_over(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group, options.successor);
  Json request{{"op", "switchover"}};
  if (!options.successor.empty()) request["to"] = options.successor;
  std::string old = find_primary(cluster, group).node().name;
  std::optional<std::string> chosen;
  while (!chosen) {
    if (old == options.successor)
      return fmt::print("{}: \"{}\" is the primary already\n", group.name, old);
    try {
      chosen = text(cluster.ask(cluster.config().replica(old), request), "to");
    } catch (const Error&) {
      // The role may have moved since it was looked for.
      const std::string asked = std::exchange(old, find_primary(cluster, group).node().name);
      if (old == asked) throw;
    }
  }
  wait_for_primary(cluster, group, [&](const std::string& primary) { return primary == chosen; });
  fmt::print("{}: the primary moved from \"{}\" to \"{}\"\n", group.name, old, *chosen);
}

const config::Machine* machine_meant(const config::Config& config, const std::string& address) {
  const auto found = std::ranges::find(config.machines, address, [](const config::Machine& each) {
    return format_address(each.address.address);
  });
  return found == config.machines.end() ? nullptr : &*found;
}

// So that no other replica comes there meanwhile.
void mark_machines(const Cluster& cluster, const Options& options) {
  for (const std::string& target : options.targets) {
    const config::Machine* machine =
        machine_meant(cluster.config(), address_or_name(cluster.config(), target));
    if (machine == nullptr) continue;
    const Answer told =
        cluster.ask_all({{machine, "", {{"op", "drain"}, {"on", !options.undo}}}}, 10s).front();
    if (told) {
      fmt::print("{} {}\n", machine->name,
                 options.undo ? "takes replicas again" : "is given no more replicas");
    } else {
      report_warning("the service of {} has not been told: {}", machine->name, told.failure);
    }
  }
}

// A target is a replica's name, or a machine's address for all the replicas on it.
std::vector<config::Member> members_of(const config::Config& config, const std::string& target) {
  std::vector<config::Member> members;
  for (const config::Group& group : config.groups) {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const Ipv4 host = group.replicas.at(slot).address.address;
      if (format_address(host) == target) members.push_back({group, slot});
    }
  }
  if (!members.empty() || machine_meant(config, target) != nullptr) return members;
  const auto is_named = [&](const config::Gateway& gateway) { return gateway.name == target; };
  if (std::any_of(config.gateways.begin(), config.gateways.end(), is_named)) {
    throw Error("\"{}\" is a gateway, which needs no draining: route clients away, and stop it",
                target);
  }
  return {config.replica(target)};
}

// Its own mark is set by now, so of two commands at once at least one sees the other's.
void check_that_it_can_stop(const Cluster& cluster, const config::Member& drained) {
  const Json seen = survey(cluster, {&drained.group});
  const Json& group = seen["groups"][0];
  const Json& replica = group["replicas"][drained.slot];
  if (!field<bool>(replica, "draining", true)) {
    throw Error("\"{}\" at {} is not drained, though it was told: run this again",
                drained.node().name, text(replica, "address"));
  }
  const auto is_gateway_beside = [&](const Json& node) {
    return node.contains("pool") && share_a_machine(node, replica);
  };
  const std::string why = why_needed(group, seen["gateways"], [&](const Json& node) {
    return &node == &replica || is_gateway_beside(node);
  });
  if (!why.empty()) {
    throw Error("\"{}\" is drained, but stopping it now would stall {}, since {}",
                drained.node().name, drained.group.name, why);
  }
  const auto is_elsewhere = [&](const Json& gateway) {
    return is_in_pool_of(gateway, group) && !is_gateway_beside(gateway);
  };
  if (std::ranges::any_of(seen["gateways"], is_elsewhere)) return;
  fmt::print(stderr,
             "Warning: {} has no gateway on another machine, so its clients stall while this one "
             "is down\n",
             drained.group.name);
}

void drain(const Options& options) {
  const Cluster cluster(options.config);
  locate_replicas(cluster);
  std::vector<config::Member> members;
  for (const std::string& target : options.targets) {
    for (const config::Member& member :
         members_of(cluster.config(), address_or_name(cluster.config(), target))) {
      const auto same_group = [&](const config::Member& other) {
        return &other.group == &member.group;
      };
      if (!options.undo && std::any_of(members.begin(), members.end(), same_group)) {
        throw Error("group \"{}\" can spare only one replica at a time", member.group.name);
      }
      members.push_back(member);
    }
  }
  // So that one which is down leaves no marks on the others.
  for (const config::Member& member : members) {
    if (!options.undo) cluster.ask(member, {{"op", "status"}});
  }
  mark_machines(cluster, options);
  for (const config::Member& member : members) {
    cluster.ask(member, {{"op", "drain"}, {"on", !options.undo}});
  }
  for (const config::Member& member : members) {
    const std::string& name = member.node().name;
    if (options.undo) {
      fmt::print("{}: \"{}\" may be the primary again\n", member.group.name, name);
      continue;
    }
    const std::string primary = wait_for_primary(
        cluster, member.group, [&](const std::string& now) { return now != name; });
    check_that_it_can_stop(cluster, member);
    fmt::print("{}: \"{}\" is drained and can be stopped; \"{}\" is the primary\n",
               member.group.name, name, primary);
  }
}

}  // namespace

void add_handover_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& switchover = *app.add_subcommand("switchover", "Make another replica the primary");
  add_config_option(switchover, options->config);
  add_group_option(switchover, options->group, "The group, if there are several");
  switchover.add_option("--to", options->successor, "The new primary; by default the best backup")
      ->type_name("REPLICA");
  switchover.callback([options] { switch_over(*options); });

  CLI::App& draining = *app.add_subcommand("drain", "Keep primaries off replicas or machines");
  draining.footer("Exits with 0 once they can be stopped without stalling a group.");
  add_config_option(draining, options->config);
  draining
      .add_option("target", options->targets, "A replica's name, or a machine's name or address")
      ->required();
  draining.add_flag("--undo", options->undo, "End the maintenance");
  draining.callback([options] { drain(*options); });
}

}  // namespace understudy::cli
