// The first step of `init` for placed groups: three machines for each.
#include "base/error.h"
#include "base/report.h"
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
  bool is_superseded = false;
  bool is_idle = false;  // A folder that the machine does not run.

  bool is_empty() const { return field<bool>(replica, "is_empty"); }
  GroupId promoted() const { return field<GroupId>(replica, "promoted"); }
  bool has_files_of_group() const { return !is_superseded && !is_empty() && promoted() == 0; }
  bool runs_group() const { return has_files_of_group() && !is_idle; }
  std::string place() const {
    return fmt::format("{} on {}", field(replica, "state", text(replica, "name")), machine->name);
  }
};

using Holders = std::map<std::string, std::vector<Holder>>;  // By the group's name.

Holders holders_in(const Cluster& cluster, const std::vector<Answer>& answers) {
  Holders holders;
  for (size_t i = 0; i < answers.size(); ++i) {
    for (const Json& replica : member(answers[i].reply, "replicas")) {
      const std::string group = text(replica, "group");
      const fleet::Whereabouts seats = field<fleet::Whereabouts>(
          replica, "whereabouts", {.founding = field<uint64_t>(replica, "founding")});
      holders[group].push_back({&cluster.config().machines[i], replica,
                                !cluster.directory().applied().founding_of(group).admits(seats)});
    }
    for (Json folder : member(answers[i].reply, "idle_folders")) {
      const std::string name = text(folder, "name");
      const std::string group = name.substr(0, name.rfind('-'));
      const fleet::Founding founding = cluster.directory().applied().founding_of(group);
      const bool is_superseded =
          folder.contains("whereabouts") && !founding.admits(folder["whereabouts"]);
      for (Slot slot = 0; slot < kReplicas; ++slot) {
        if (name != config::name_of_placed(group, slot)) continue;
        folder["slot"] = slot;
        holders[group].push_back({&cluster.config().machines[i], folder, is_superseded, true});
      }
    }
  }
  return holders;
}

// Empty if there are none.
std::string places_with_files(const std::vector<Holder>& holders) {
  std::vector<std::string> places;
  for (const Holder& holder : holders) {
    if (holder.has_files_of_group()) places.push_back(holder.place());
  }
  return fmt::to_string(fmt::join(places, ", "));
}

// The folder from which the group is to begin, if `promote` has made one.
const Holder* promoted_among(const std::vector<Holder>& holders, const InitOptions& options) {
  const Holder* found = nullptr;
  for (const Holder& holder : holders) {
    if (holder.promoted() == 0) continue;
    if (found != nullptr) {
      throw Error("both {} and {} have been promoted: move one away", found->place(),
                  holder.place());
    }
    found = &holder;
  }
  if (found != nullptr && (!options.image.empty() || !options.from.empty()))
    throw Error("{} has been promoted: move it away, or leave out --image and --from",
                found->place());
  return found;
}

// Throws if the files that the name stands for are there, but cannot be run.
bool needs_machines(const config::Group& group, const std::vector<Holder>& holders,
                    const Holder* promoted) {
  const std::string places = places_with_files(holders);
  if (places.empty()) return true;
  if (promoted != nullptr) {
    throw Error(
        "{} has been promoted, but the earlier group \"{}\" still has its files, in {}. Nothing "
        "has "
        "changed. Take that group out of the file, and delete those folders",
        promoted->place(), group.name, places);
  }
  if (std::ranges::any_of(holders, &Holder::runs_group)) return false;
  throw Error(
      "\"{}\" has its files in {}, where no machine was given them. Nothing has changed. Put those "
      "disks back; or make an image with `understudy export --state DIR --image`, delete the "
      "folders, and restore that",
      group.name, places);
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

// A machine deletes only an empty replica.
void release(const Cluster& cluster, const std::vector<Holder>& holders) {
  std::vector<Question> questions;
  for (const Holder& holder : holders) {
    questions.push_back(
        {holder.machine, "", {{"op", "release"}, {"replica", holder.replica["name"]}}});
    questions.push_back({holder.machine, "", {{"op", "status"}}});
  }
  wait_until_clear(
      [&]() -> std::string {
        const std::vector<Answer> answers = cluster.ask_all(questions, Cluster::kAnswerTimeout);
        for (size_t i = 0; i < holders.size(); ++i) {
          const Answer& status = answers[2 * i + 1];
          const std::string name = text(holders[i].replica, "name");
          if (!status || std::ranges::any_of(status.reply["replicas"], [&](const Json& each) {
                return each["name"] == name;
              }))
            return fmt::format("{} still has {}", holders[i].machine->name, name);
        }
        return "";
      },
      kReleaseTimeout);
}

// No machine may be passed over that has, or might have, what the chosen ones lack.
void require_no_better_source(const config::Config& config, const config::Group& group,
                              const std::vector<Answer>& sources,
                              const machine::Machines& with_files) {
  const auto folders_on = [&](size_t machine) -> const Json& {
    return member(member(sources[machine].reply, "folders"), group.name);
  };
  const Json chosen = with_files.empty() ? Json(std::vector(group.server.data.size(), false))
                                         : folders_on(with_files.front() - config.machines.data());
  for (size_t i = 0; i < sources.size(); ++i) {
    const std::string& name = config.machines[i].name;
    const bool is_unknown =
        !sources[i] || (sources[i].reply.contains("folders") && folders_on(i).is_null());
    if (is_unknown && with_files.empty()) {
      throw Error(
          "no machine that answers has files for \"{}\", and {} does not say. Wait for it, or add "
          "`--from any` to begin with none",
          group.name, name);
    }
    for (size_t each = 0; each < std::min(folders_on(i).size(), chosen.size()); ++each) {
      if (folders_on(i)[each] != true || chosen[each] == true) continue;
      throw Error(
          "{} has files in {}, but lacks another data folder of \"{}\". Make that there, or choose "
          "another machine with --from",
          name, group.server.data.at(each), group.name);
    }
  }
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
  if (options.from.empty() && !group.server.data.empty())
    require_no_better_source(config, group, sources, with_files);
  return with_files.empty() ? with_folders : with_files;
}

// `need` gets the address that the machine offers, and `least` its leeway if that is less.
const config::Machine& choose(machine::Calls& calls, const machine::Machines& choices,
                              machine::Need& need, machine::Leeway& least) {
  std::string refusal = "too few machines answer, and have that group in their files";
  for (const config::Machine* machine : choices) {
    const std::optional<machine::Offer> offer = calls.ask_for_offers({machine}, need).front();
    if (!offer) continue;
    if (offer->refusal.empty()) {
      need.seats.addresses.at(need.slot) = offer->address;
      if (offer->leeway.bytes < least.bytes) least = offer->leeway;
      return *machine;
    }
    refusal = fmt::format("{} says that {}", machine->name, offer->refusal);
  }
  throw Error("cannot place the group \"{}\": {}", need.group, refusal);
}

// Where a new group's files come from.
struct Origin {
  machine::Machines machines;  // Those that may have that replica.
  Slot slot = 0;
  GroupId promoted = 0;  // Unless it is zero, that replica's folder is there already.
};

// The replica with the files is taken last, so that a command that was cut short can be repeated.
machine::Leeway place(const Cluster& cluster, const config::Group& group, const Origin& origin,
                      uint64_t founding, machine::Spread& spread, std::vector<Holder>& asked) {
  machine::Calls calls(cluster.keys(), group);
  machine::Need need{.group = group.name,
                     .seats = {.group = origin.promoted, .founding = founding}};
  std::array<const config::Machine*, kReplicas> machines{};
  machine::Leeway leeway;
  for (Slot step = 0; step < kReplicas; ++step) {
    need.slot = (origin.slot + step) % kReplicas;
    machine::Machines choices = spread.choices_for(need);
    if (need.slot == origin.slot) {
      std::erase_if(choices, [&](const config::Machine* each) {
        return !std::ranges::binary_search(origin.machines, each);
      });
    }
    machines.at(need.slot) = &choose(calls, choices, need, leeway);
  }
  need.home = spread.count_group(machines);
  for (Slot step = 1; step <= kReplicas; ++step) {
    need.slot = (origin.slot + step) % kReplicas;
    const config::Machine& machine = *machines.at(need.slot);
    asked.push_back({&machine, {{"name", group.replicas.at(need.slot).name}}});
    const std::string refusal = calls.take(machine, need, need.seats.addresses.at(need.slot));
    if (refusal.empty()) continue;
    throw Error("cannot place the group \"{}\" on {}: {}. Run this again", group.name, machine.name,
                refusal);
  }
  fmt::print("{}: placed on {}, {} and {}\n", group.name, machines[0]->name, machines[1]->name,
             machines[2]->name);
  return leeway;
}

void require_gateways_to_have(const Cluster& cluster, const config::Group& group,
                              const fleet::Applied& founded) {
  std::vector<Question> questions;
  for (const config::Gateway* gateway : cluster.config().gateways_of(group))
    questions.push_back({gateway, "", {{"op", "news"}}});
  const std::vector<Answer> answers = cluster.ask_all(questions, Cluster::kAnswerTimeout);
  for (size_t i = 0; i < answers.size(); ++i) {
    const auto theirs = field<fleet::Edition>(answers[i].reply, "edition");
    const std::string trouble = answers[i] ? text(answers[i].reply, "trouble") : answers[i].failure;
    const fleet::Edition needed = founded.edition();
    if (trouble.empty() && !needed.supersedes(theirs) && !needed.is_foreign_to(theirs)) continue;
    throw Error("gateway {} has not stored that the earlier group \"{}\" is given up. {}",
                questions[i].node->name, group.name, trouble.empty() ? "Run this again" : trouble);
  }
}

void tell_gateways(const Cluster& cluster) {
  std::vector<Question> gateways;
  gateways.reserve(cluster.config().gateways.size());
  for (const config::Gateway& gateway : cluster.config().gateways)
    gateways.push_back({&gateway, "", {{"op", "find"}}});
  cluster.ask_all(gateways, Cluster::kAnswerTimeout);
}

// The machines of the group before may have the only copies. Once all the new replicas are gone,
// the new group was never formed.
void take_back(const InitOptions& options, const fleet::Applied& before,
               const fleet::Applied& founded, const Holders& asked) try {
  const Cluster cluster(options.config);
  const fleet::Applied& now = cluster.directory().applied();
  NextFile next{.text = now.text};
  std::vector<Holder> newcomers;
  for (const auto& [group, holders] : asked) {
    if (now.founding_of(group) != founded.founding_of(group) ||
        cluster.directory().whereabouts_of(group).group != 0)
      continue;
    newcomers.insert(newcomers.end(), holders.begin(), holders.end());
    next.revived[group] = before.founding_of(group);
  }
  release(cluster, newcomers);
  if (!next.revived.empty()) apply_file(cluster, next);
} catch (const Error& error) {
  report_warning(
      "the new replicas keep their groups' names, and any earlier group stays given up: {}",
      error.what());
}

}  // namespace

void require_no_files_of(const Cluster& cluster, const std::string& group) {
  const std::string places = places_with_files(holders_in(cluster, ask_machines(cluster))[group]);
  if (places.empty()) return;
  throw Error(
      "an earlier group \"{}\" still has its files, in {}. Nothing has changed. Delete those "
      "folders to give them up, or `apply` a file that has the group to bring it back",
      group, places);
}

void place_and_form(const Cluster& cluster, const Groups& groups, const InitOptions& options,
                    const Form& form) {
  if (std::ranges::none_of(groups, &config::Group::is_placed)) {
    if (!options.from.empty()) throw Error("--from is for groups that list no `replicas`");
    return form(cluster, {});
  }
  const fleet::Applied& before = cluster.directory().applied();
  const std::vector<Answer> answers = ask_machines(cluster);
  Holders holders = holders_in(cluster, answers);
  Groups unplaced;
  std::vector<std::string> names;
  std::map<std::string, Origin> origins;
  for (const config::Group* group : groups) {
    if (!group->is_placed) continue;
    const Holder* promoted = promoted_among(holders[group->name], options);
    if (!needs_machines(*group, holders[group->name], promoted)) continue;
    if (promoted != nullptr)
      origins[group->name] = {{promoted->machine}, promoted->replica["slot"], promoted->promoted()};
    if (!options.accept_silent_machines && before.founding_of(group->name).number > 0)
      require_every_answer(cluster, answers, *group);
    unplaced.push_back(group);
    names.push_back(group->name);
  }
  if (unplaced.empty()) return form(cluster, {});
  const std::vector<Answer> sources = ask_machines(cluster, {{"op", "sources"}, {"groups", names}});
  NextFile next{.text = before.text};
  std::vector<Holder> leftovers;
  Holders asked;
  for (const config::Group* group : unplaced) {
    Origin& origin = origins[group->name];
    if (origin.promoted == 0) origin.machines = sources_for(cluster, *group, sources, options);
    next.founded[group->name] = origin.promoted;
    std::ranges::copy_if(holders[group->name], std::back_inserter(leftovers), &Holder::is_empty);
    asked[group->name] = {};
  }
  release(cluster, leftovers);
  const fleet::Applied founded = apply_file(cluster, next);
  machine::Spread spread = spread_of(cluster, answers);
  try {
    Placed placed;
    for (const config::Group* group : unplaced) {
      const std::string& name = group->name;
      if (before.founding_of(name).number > 0) require_gateways_to_have(cluster, *group, founded);
      placed[name] = {place(cluster, *group, origins[name], founded.number, spread, asked[name]),
                      origins[name].promoted != 0};
    }
    tell_gateways(cluster);
    form(Cluster(options.config), placed);
  } catch (const Error&) {
    take_back(options, before, founded, asked);
    throw;
  }
}

}  // namespace understudy::cli
