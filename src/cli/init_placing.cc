// The first step of `init` for placed groups: three machines for each.
#include "base/error.h"
#include "cli/apply.h"
#include "cli/init.h"
#include "cli/machines.h"
#include "cli/survey.h"
#include "machine/calls.h"

namespace understudy::cli {
namespace {

constexpr Duration kReleaseTimeout = 30s;
constexpr const char* kAnyMachine = "any";

struct Holder {
  const config::Machine* machine = nullptr;
  Json replica;
};

using Holders = std::map<std::string, std::vector<Holder>>;  // By group.

Holders holders_in(const Cluster& cluster, const std::vector<Answer>& answers) {
  Holders holders;
  for (size_t i = 0; i < answers.size(); ++i) {
    for (const Json& replica : member(answers[i].reply, "replicas")) {
      const std::string group = text(replica, "group");
      if (field<uint64_t>(replica, "founding") < cluster.directory().applied().founding_of(group))
        continue;
      holders[group].push_back({&cluster.config().machines[i], replica});
    }
  }
  return holders;
}

// Empty replicas that were left by an `init` that failed will do for the next, if all are there.
bool needs_machines(const std::vector<Holder>& holders, const InitOptions& options) {
  const auto are_all = [&](const char* key, bool value) {
    return std::ranges::all_of(holders,
                               [&](const Holder& each) { return each.replica[key] == value; });
  };
  const bool is_source_free = options.from.empty() || options.from == kAnyMachine;
  const auto agrees = [&](const Holder& each) {
    return each.replica["whereabouts"] == holders.front().replica["whereabouts"] &&
           (each.replica["slot"] != 0 || is_source_free || each.machine->name == options.from);
  };
  const bool will_do = holders.size() == kReplicas && are_all("was_formed", false) &&
                       std::ranges::all_of(holders, agrees);
  return are_all("is_empty", true) && !will_do;
}

void require_every_answer(const Cluster& cluster, const std::vector<Answer>& answers,
                          const config::Group& group) {
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i]) continue;
    throw Error(
        "machine {} may have the files of \"{}\", and cannot be asked: {}. To give those files up, "
        "add "
        "--accept-silent-machines",
        cluster.config().machines[i].name, group.name, answers[i].failure);
  }
}

void release(const Cluster& cluster, const Holder& holder) {
  const Json& name = holder.replica["name"];
  wait_until_clear(
      [&]() -> std::string {
        const std::vector<Answer> answers =
            cluster.ask_all({{holder.machine, "", {{"op", "release"}, {"replica", name}}},
                             {holder.machine, "", {{"op", "status"}}}},
                            Cluster::kAnswerTimeout);
        const bool is_gone =
            answers[1] && std::ranges::none_of(answers[1].reply["replicas"], [&](const Json& each) {
              return each["name"] == name;
            });
        return is_gone
                   ? ""
                   : fmt::format("{} still has {}", holder.machine->name, name.get<std::string>());
      },
      kReleaseTimeout);
}

// Those that may have the first replica, from whose host the files are imported.
machine::Machines sources_for(const Cluster& cluster, const config::Group& group,
                              const std::vector<Answer>& sources, const InitOptions& options) {
  const config::Config& config = cluster.config();
  if (!options.from.empty() && options.from != kAnyMachine) return {&config.machine(options.from)};
  if (!options.image.empty() && options.from.empty())
    throw Error("name the machine that has the image with --from");
  machine::Machines with_folders;
  machine::Machines with_files;
  for (size_t i = 0; i < sources.size(); ++i) {
    const Json& has_files = member(member(sources[i].reply, "sources"), group.name);
    if (has_files.is_boolean() || !options.image.empty())
      with_folders.push_back(&config.machines[i]);
    if (has_files == true && options.image.empty()) with_files.push_back(&config.machines[i]);
  }
  if (with_folders.empty() && !group.server.data.empty()) {
    throw Error(
        "no machine that answers has {}: make it on one, with the files that \"{}\" is to begin "
        "with",
        fmt::join(group.server.data, " and "), group.name);
  }
  if (with_files.size() > 1 && options.from.empty()) {
    throw Error("both {} and {} have files in the data folders of \"{}\": choose with --from",
                with_files[0]->name, with_files[1]->name, group.name);
  }
  return with_files.empty() ? with_folders : with_files;
}

// `need` gets the address that the machine offers.
const config::Machine& choose(machine::Calls& calls, const machine::Machines& choices,
                              machine::Need& need) {
  std::string refusal = "too few machines answer, and have that group in their files";
  for (const config::Machine* machine : choices) {
    const std::optional<machine::Offer> offer = calls.ask_for_offers({machine}, need).front();
    if (!offer) continue;
    if (offer->refusal.empty()) {
      need.seats.addresses.at(need.slot) = offer->address;
      return *machine;
    }
    refusal = fmt::format("{} says that {}", machine->name, offer->refusal);
  }
  throw Error("cannot place the group \"{}\": {}", need.group, refusal);
}

void place(const Cluster& cluster, const config::Group& group, const machine::Machines& sources,
           uint64_t founding, machine::Spread& spread) {
  machine::Calls calls(cluster.keys(), group);
  machine::Need need{.group = group.name, .seats = {.founding = founding}};
  std::array<const config::Machine*, kReplicas> machines{};
  for (need.slot = 0; need.slot < kReplicas; ++need.slot) {
    machine::Machines choices = spread.choices_for(need);
    if (need.slot == 0) {
      std::erase_if(choices, [&](const config::Machine* each) {
        return !std::ranges::binary_search(sources, each);
      });
    }
    machines.at(need.slot) = &choose(calls, choices, need);
  }
  need.home = spread.count_group(machines);
  for (need.slot = 0; need.slot < kReplicas; ++need.slot) {
    const config::Machine& machine = *machines.at(need.slot);
    const std::string refusal = calls.take(machine, need, need.seats.addresses.at(need.slot));
    if (refusal.empty()) continue;
    throw Error("cannot place the group \"{}\" on {}: {}. Run this again", group.name, machine.name,
                refusal);
  }
  fmt::print("{}: placed on {}, {} and {}\n", group.name, machines[0]->name, machines[1]->name,
             machines[2]->name);
}

}  // namespace

bool place_new_groups(const Cluster& cluster, const Groups& groups, const InitOptions& options) {
  if (std::ranges::none_of(groups, &config::Group::is_placed)) {
    if (!options.from.empty()) throw Error("--from is for groups that list no `replicas`");
    return false;
  }
  const std::vector<Answer> answers = ask_machines(cluster);
  Holders holders = holders_in(cluster, answers);
  Groups unplaced;
  std::vector<std::string> names;
  for (const config::Group* group : groups) {
    if (!group->is_placed || !needs_machines(holders[group->name], options)) continue;
    if (!options.accept_silent_machines &&
        cluster.directory().applied().founding_of(group->name) > 0)
      require_every_answer(cluster, answers, *group);
    unplaced.push_back(group);
    names.push_back(group->name);
  }
  if (unplaced.empty()) return false;
  const std::vector<Answer> sources = ask_machines(cluster, {{"op", "sources"}, {"groups", names}});
  std::map<std::string, machine::Machines> firsts;
  for (const config::Group* group : unplaced) {
    firsts[group->name] = sources_for(cluster, *group, sources, options);
    for (const Holder& holder : holders[group->name]) release(cluster, holder);
  }
  const uint64_t founding =
      apply_file(cluster, {.text = cluster.directory().applied().text, .founded = names});
  machine::Spread spread = spread_of(cluster, answers);
  for (const config::Group* group : unplaced)
    place(cluster, *group, firsts[group->name], founding, spread);
  std::vector<Question> gateways;
  for (const config::Gateway& gateway : cluster.config().gateways)
    gateways.push_back({&gateway, "", {{"op", "find"}}});
  cluster.ask_all(gateways, Cluster::kAnswerTimeout);
  return true;
}

}  // namespace understudy::cli
