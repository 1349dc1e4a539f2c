// understudy retire and balance: series of moves, chosen with the whole fleet in view. They store
// nothing, so either may be interrupted and run again.
#include "base/report.h"
#include "cli/commands.h"
#include "cli/machines.h"
#include "cli/move.h"
#include "cli/survey.h"
#include "machine/calls.h"

namespace understudy::cli {
namespace {

struct Options {
  MoveOptions move;
  std::string machine;
  bool undo = false;
  bool dry_run = false;
};

std::string refusal_of(const Cluster& cluster, const config::Group& group,
                       const machine::Need& need, const config::Machine& to) {
  const auto offer = machine::Calls(cluster.keys(), group).ask_for_offers({&to}, need).front();
  return offer ? offer->refusal : "it does not answer";
}

void move_to(const Cluster& cluster, const config::Member& replica, const config::Machine& to,
             const Options& options) {
  const config::Machine* from = cluster.config().machine_at(replica.node().address.address);
  fmt::print("{} {} from {} to {}\n", options.dry_run ? "Would move" : "Moving",
             replica.node().name,
             from != nullptr ? from->name : format_endpoint(replica.node().address), to.name);
  std::fflush(stdout);
  MoveOptions move = options.move;
  move.replica = replica.node().name;
  move.to = to.name;
  if (!options.dry_run) move_replica(cluster, move);
}

void evacuate(const Cluster& cluster, const config::Member& replica, machine::Spread& spread,
              const Options& options) {
  const config::Machine& from = cluster.config().machine(options.machine);
  const machine::Need need = need_to_move(cluster, replica);
  // The group may have healed meanwhile.
  if (need.seats.addresses.at(replica.slot).address != from.address.address) return;
  std::string refusal =
      "no other machine of its zone answers: add one, or `move` it to a fourth zone";
  for (const config::Machine* to : spread.choices_for(need)) {
    refusal = refusal_of(cluster, replica.group, need, *to);
    if (refusal.empty()) {
      move_to(cluster, replica, *to, options);
      return spread.count_move(&from, *to);
    }
    refusal = fmt::format("{} says that {}", to->name, refusal);
  }
  throw Error("{}", refusal);
}

void retire(const Options& options) {
  const Cluster cluster(options.move.config);
  const config::Machine& machine = cluster.config().machine(options.machine);
  const Answer told =
      cluster.ask_all({{&machine, "", {{"op", "retire"}, {"on", !options.undo}}}}, 10s).front();
  if (options.undo) {
    if (!told) throw Error("machine {}: {}", machine.name, told.failure);
    return fmt::print("{} takes replicas again\n", machine.name);
  }
  if (!told)
    report_warning("{} has not been told ({}), so it takes replicas if it returns", machine.name,
                   told.failure);

  machine::Spread spread = spread_of(cluster, ask_machines(cluster));
  std::vector<std::string> left;
  for (const config::Group& group : cluster.config().groups) {
    if (group.replicas.front().address == Endpoint())
      left.push_back(group.name +
                     " may have one there, since no machine that answers has that group");
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const config::Node replica = group.replicas.at(slot);
      if (replica.address.address != machine.address.address) continue;
      try {
        if (!group.is_placed) throw Error("the file lists it, so it takes `understudy move`");
        evacuate(cluster, {group, slot}, spread, options);
      } catch (const Error& error) {
        left.push_back(fmt::format("{}: {}", replica.name, error.what()));
      }
    }
  }
  if (!left.empty()) throw Error("{} still has replicas. {}", machine.name, fmt::join(left, "; "));
  fmt::print("{} holds no seat. Take it out of the file, and run `understudy apply`.\n",
             machine.name);
  for (const config::Gateway& gateway : cluster.config().gateways) {
    if (gateway.address.address == machine.address.address)
      fmt::print("It also has the gateway {}.\n", gateway.name);
  }
}

void balance(const Options& options) {
  const Cluster cluster(options.move.config);
  if (cluster.config().machines.empty()) throw Error("the file has no [[machine]]");
  const Json seen = survey(cluster, cluster.groups(""));
  machine::Spread spread = spread_of(cluster, ask_machines(cluster));
  Groups groups;
  std::vector<machine::Need> needs;
  for (size_t i = 0; i < cluster.config().groups.size(); ++i) {
    const config::Group& group = cluster.config().groups[i];
    const Json& replicas = seen["groups"][i]["replicas"];
    const auto is_ready = [](const Json& each) {
      return field<bool>(each, "ready") && !field<bool>(each, "draining");
    };
    if (!group.is_placed) continue;
    if (!std::ranges::all_of(replicas, is_ready)) {
      report_warning("{} stays where it is, since a replica of it is drained or not ready",
                     group.name);
      continue;
    }
    groups.push_back(&group);
    needs.push_back(need_to_move(cluster, {group, 0}));
  }
  std::set<std::pair<size_t, const config::Machine*>> refused;
  const auto is_possible = [&](const machine::Spread::Move& move) {
    if (refused.contains({move.group, move.to})) return false;
    machine::Need need = needs[move.group];
    need.slot = move.slot;
    const std::string refusal = refusal_of(cluster, *groups[move.group], need, *move.to);
    if (refusal.empty()) return true;
    report_warning("{} cannot take {}, since {}", move.to->name, need.group, refusal);
    refused.emplace(move.group, move.to);
    return false;
  };
  size_t count = 0;
  for (; const auto move = spread.next_move(needs, is_possible); ++count) {
    move_to(cluster, {*groups[move->group], move->slot}, *move->to, options);
    Endpoint& seat = needs[move->group].seats.addresses.at(move->slot);
    spread.count_move(cluster.config().machine_at(std::exchange(seat, move->to->address).address),
                      *move->to);
  }
  fmt::print("{} move(s){}\n", count, options.dry_run ? " would even the fleet out" : " made");
}

}  // namespace

void add_balance_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& retiring =
      *app.add_subcommand("retire", "Move every replica off a machine, living or dead");
  retiring.footer("The machine then takes no more. The command is safe to repeat.");
  add_config_option(retiring, options->move.config);
  retiring.add_option("machine", options->machine, "Its name")->required();
  retiring.add_flag("--undo", options->undo, "Let it take replicas again");
  add_timeout_option(retiring, options->move.timeout_s, "How long to wait while nothing advances");
  retiring.callback([options] { retire(*options); });

  CLI::App& balancing =
      *app.add_subcommand("balance", "Even out the replicas among each zone's machines");
  add_config_option(balancing, options->move.config);
  balancing.add_flag("--dry-run", options->dry_run, "Only list the moves");
  add_timeout_option(balancing, options->move.timeout_s, "How long to wait while nothing advances");
  balancing.callback([options] { balance(*options); });
}

}  // namespace understudy::cli
