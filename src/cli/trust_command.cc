// understudy trust: the operator's way out when a group cannot prove that its disks are current.
#include <unistd.h>

#include <random>

#include "base/error.h"
#include "base/lineage.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/restart.h"
#include "cli/seats.h"
#include "cli/survey.h"
#include "cli/table.h"
#include "cli/trust_merge.h"
#include "log/protocol/trust.h"

namespace understudy::cli {
namespace {

constexpr Duration kTimeToElect = 1s;
constexpr Duration kTimeToJoin = 2s;
constexpr Duration kTimeToRecover = 7s;  // Replicas wait 5 s for a gateway.
constexpr Duration kLongestAnswer = 10s;
constexpr std::string_view kOvertaken =
    "the replicas are no longer as they were shown, so nothing was changed: run `understudy trust` "
    "again";

struct Options {
  std::string config;
  std::string group;
  bool confirmed = false;
  bool keep_connections = false;
  double timeout_s = 600;
};

enum class Part : uint8_t { kLeftOut, kEmpty, kToBeRebuilt, kOnlyALog, kDisk };

// What the operator is shown, and so all that they agree to.
struct Plan {
  struct Replica {
    std::string name;
    Part part = Part::kLeftOut;
    std::optional<Position> last;  // Releases before 0.6.0 do not say.
    bool falls_back = false;       // The other members say what it will be then.

    bool is_told() const { return part > Part::kEmpty; }
    bool operator==(const Replica&) const = default;
  };

  std::string group_id;
  Epoch age = 0;
  std::vector<Replica> replicas;

  bool operator==(const Plan&) const = default;
};

Plan::Replica plan_for(const Json& seen) {
  Plan::Replica replica{text(seen, "name")};
  if (seen.contains("last_index")) {
    replica.last = {field<Epoch>(seen, "last_epoch"), field<Index>(seen, "last_index")};
  }
  if (!field<bool>(seen, "reachable")) return replica;
  replica.part = !field<bool>(seen, "formed")         ? Part::kEmpty
                 : text(seen, "role") != "rebuilding" ? Part::kDisk
                 : replica.last > Position{}          ? Part::kOnlyALog
                                                      : Part::kToBeRebuilt;
  return replica;
}

log::Holdings holdings_in(const Json& seen) {
  log::Holdings holdings{field<Index>(seen, "first_index"),
                         {field<Epoch>(seen, "last_epoch"), field<Index>(seen, "last_index")}};
  holdings.first_epoch = field<Epoch>(seen, "first_epoch");
  if (const Json& reach = member(seen, "reach"); reach.contains("index")) {
    holdings.reach = {field<Epoch>(reach, "epoch"), field<Index>(reach, "index")};
  }
  return holdings;
}

void plan_fallbacks(const Json& replicas, Plan& plan) {
  const auto is_unknown = [](const Plan::Replica& each) {
    return each.part == Part::kDisk && !each.last;
  };
  if (std::ranges::any_of(plan.replicas, is_unknown)) return;
  std::vector<log::Holdings> all;
  std::ranges::transform(replicas, std::back_inserter(all), holdings_in);
  for (size_t i = 0; i < all.size(); ++i) {
    if (!log::is_stranded(all[i], all)) continue;
    plan.replicas[i] = {plan.replicas[i].name, all[i].reach ? Part::kDisk : Part::kToBeRebuilt,
                        all[i].reach.value_or(Position{}), true};
  }
}

// The latest log comes last. So wherever the telling ends, any two replicas have that log or have
// been told of it.
std::vector<Plan::Replica> in_order_of_telling(const Plan& plan) {
  std::vector<Plan::Replica> told;
  std::ranges::copy_if(plan.replicas, std::back_inserter(told), &Plan::Replica::is_told);
  std::ranges::sort(told, {}, [](const Plan::Replica& each) {
    return std::tie(each.last, each.part, each.name);
  });
  return told;
}

struct HasLeader : Error {
  using Error::Error;
};

// This machine may be the only one that cannot reach the leader.
void require_no_leader(const Json& group) {
  for (const Json& replica : group["replicas"]) {
    if (text(replica, "primary").empty()) continue;
    throw HasLeader("\"{}\" leads the group, so there is nothing to recover",
                    text(replica, "primary"));
  }
}

void require_feasible(const Plan& plan) {
  const std::vector<Plan::Replica> told = in_order_of_telling(plan);
  const auto disks = std::ranges::count(told, Part::kDisk, &Plan::Replica::part);
  if (disks == 0) throw Error("no running replica has a disk of this group: start one that does");
  if (told.size() < 2) {
    throw Error(
        "only \"{}\" is running, and a group needs two: start another replica, with an "
        "empty state folder if its own is lost",
        told.front().name);
  }
  // Two need each other anyway, and nobody can lead without the only disk.
  if (!told.front().last && told.size() > 2 && disks > 1) {
    throw Error(
        "\"{}\" runs a release before 0.6.0, which could go on without the latest disk: restart "
        "the replicas with this release, which loses nothing",
        told.front().name);
  }
}

Lineage lineage_in(const Json& seen) {
  Lineage lineage;
  for (const Json& each : member(seen, "histories")) {
    lineage.begin({field<Epoch>(each, "age"), field<uint64_t>(each, "id")});
  }
  return lineage.at(field<Epoch>(seen, "epoch"));
}

// The log that ends latest would be only the one whose age happens to be higher.
void require_one_history(const Json& replicas) {
  for (const Json& one : replicas) {
    for (const Json& other : replicas) {
      if (!lineage_in(one).is_foreign_to(lineage_in(other))) continue;
      throw Error(
          "the disks of \"{}\" and \"{}\" are of different histories, since `trust` was used "
          "twice, on separate disks. `understudy export --state` shows what a stopped one holds. "
          "Empty the state folder of the one that you give up",
          text(one, "name"), text(other, "name"));
    }
  }
}

Plan make_plan(const Json& group) {
  if (are_of_different_groups(group["replicas"])) {
    throw Error(
        "the running replicas' disks are of different groups: stop the one that does not belong. "
        "`understudy status` shows their ids");
  }
  require_no_leader(group);
  require_one_history(group["replicas"]);
  Plan plan;
  for (const Json& replica : group["replicas"]) {
    plan.replicas.push_back(plan_for(replica));
    plan.age = std::max(plan.age, age_of(field<Epoch>(replica, "epoch")));
    if (plan.replicas.back().is_told()) plan.group_id = text(replica, "group_id");
  }
  plan_fallbacks(group["replicas"], plan);
  return plan;
}

// A replica takes a moment to start, an empty one to join a lone peer, and a group that can recover
// by itself to elect a leader.
Plan steady_plan(const Cluster& cluster, const config::Group& group, Duration limit) {
  Plan plan;
  Instant since;
  wait_until_clear(
      [&] {
        const Instant asked_at = Clock::now();
        const Json seen = survey_group(cluster, group);
        if (const Plan latest = make_plan(seen); std::exchange(plan, latest) != latest) {
          since = Clock::now();
        }
        const bool asks = std::ranges::any_of(seen["replicas"], [](const Json& replica) {
          return text(replica, "why").find("understudy trust") != std::string::npos;
        });
        const bool joins = !std::ranges::all_of(plan.replicas, &Plan::Replica::is_told);
        const bool may_recover = !asks && in_order_of_telling(plan).size() > 1;
        const Duration needed = may_recover ? kTimeToRecover : joins ? kTimeToJoin : kTimeToElect;
        return asked_at - since < needed ? "the group may yet recover by itself" : "";
      },
      limit + kTimeToRecover);
  return plan;
}

void warn(const Plan& plan) {
  constexpr std::array kFates{
      "not running: left out", "empty: will be rebuilt", "empty: will be rebuilt",
      "its log will be trusted, and its files rebuilt", "its disk will be trusted"};
  std::vector<Row> rows;
  for (const auto& [name, part, last, falls_back] : plan.replicas) {
    rows.push_back({name, kFates.at(static_cast<size_t>(part)),
                    last && last->index != 0
                        ? fmt::format("up to entry {} of epoch {}", last->index, last->epoch)
                        : "",
                    falls_back ? "(it gives up the log of its unfinished rebuild)" : ""});
  }
  fmt::print(
      "{}\nThe group goes on from the log that ends latest, by epoch and then by entry.\n"
      "\nWARNING: this can lose data. Whatever clients were told is safe, but is not in that\n"
      "log, is gone for good, and so is what the server holds only in memory:\n"
      "it is restarted, and its connections end. If a missing replica's disk can still be\n"
      "brought back, do that instead. If you go on, wipe it before it is started again.\n\n",
      format_table(rows, "  "));
  std::fflush(stdout);
}

// Returns the plan as it is afterwards: the same, or with a longer log.
Plan fall_back(const Cluster& cluster, const config::Group& group, const Plan& plan,
               Duration limit) {
  if (std::ranges::none_of(plan.replicas, &Plan::Replica::falls_back)) return plan;
  for (const Plan::Replica& replica : plan.replicas) {
    if (!replica.falls_back) continue;
    const Question question{
        &cluster.config().replica(replica.name).node(), group.name, {{"op", "fall_back"}}};
    if (const Answer answer = cluster.ask_all({question}, kLongestAnswer).front(); !answer) {
      throw Error("replica \"{}\": {}. If the group stays down, run `understudy trust` again",
                  replica.name, answer.failure);
    }
  }
  wait_until_clear(
      [&] {
        const auto is_back = [](const Plan::Replica& now, const Plan::Replica& shown) {
          return !shown.falls_back || (now.is_told() && !now.falls_back);
        };
        const Plan now = make_plan(survey_group(cluster, group));
        return std::ranges::equal(now.replicas, plan.replicas, is_back)
                   ? ""
                   : "a replica has yet to give up its rebuild";
      },
      limit);
  const auto is_as_good = [](const Plan::Replica& now, const Plan::Replica& shown) {
    return now.part == shown.part && now.last >= shown.last && !now.falls_back;
  };
  Plan after = steady_plan(cluster, group, limit);
  if (std::ranges::equal(after.replicas, plan.replicas, is_as_good)) return after;
  throw Error("the replicas are no longer as they were shown: run `understudy trust` again");
}

// After a step that gives up no entry. Nothing if that was enough, and the group has resumed.
std::optional<Plan> plan_again(const Cluster& cluster, const config::Group& group, Duration limit,
                               std::string_view outcome) {
  try {
    const Plan after = steady_plan(cluster, group, limit);
    require_feasible(after);
    return after;
  } catch (const HasLeader&) {
    fmt::print("{}: it has resumed by itself, {}\n", group.name, outcome);
    return std::nullopt;
  }
}

// The replicas that are left may be at new addresses, or may have been replaced.
std::optional<Plan> seat_those_that_run(const Cluster& cluster, const config::Group& group,
                                        const Options& options) {
  const Duration limit = seconds(options.timeout_s);
  const Plan plan = steady_plan(cluster, group, limit);
  const Json replicas = survey_group(cluster, group)["replicas"];
  const std::vector<Stray> strays = find_strays(cluster, group, replicas);
  if (strays.empty()) {
    require_feasible(plan);
    return plan;
  }
  for (const Stray& stray : strays) {
    const config::Node& holder = group.replicas.at(stray.slot);
    fmt::print("The seat of {}, which does not answer, will go to {}.\n",
               describe_place({holder.name, holder.address}), describe_place(stray.place));
  }
  fmt::print("WARNING: make sure that what does not answer will never run again.\n\n");
  std::fflush(stdout);
  if (!options.confirmed) confirm_loss(group.name);
  require_no_leader(survey_group(cluster, group));
  seat_strays(cluster, group, replicas, strays);
  return plan_again(cluster, group, limit,
                    "from the disks that now have the seats. As after any restart, it takes them "
                    "for current unless a peer or a gateway knows better");
}

std::optional<Plan> merge(const Cluster& cluster, const config::Group& group, const Plan& plan,
                          Duration limit) {
  const Plan::Replica latest = in_order_of_telling(plan).back();
  if (latest.falls_back || merge_logs(cluster, group, latest.name, limit) == 0) return plan;
  return plan_again(cluster, group, limit, "and nothing was lost");
}

// Gateways learn of the new age from the replicas, and then forget what clients saw before it.
log::Trust choose_trust(const Cluster& cluster, const config::Group& group, const Plan& plan) {
  const Json seen = survey(cluster, {&group});
  if (make_plan(seen["groups"][0]) != plan) throw Error("{}", kOvertaken);
  Epoch known = plan.age;
  for (const Json& gateway : member(seen, "gateways")) {
    known = std::max(known, field<Epoch>(member(member(gateway, "groups"), group.name), "epoch"));
  }
  std::random_device entropy;
  // Any reader of JSON keeps a number of this size exact.
  const uint64_t id = std::uniform_int_distribution<uint64_t>(1, uint64_t{1} << 53)(entropy);
  return {log::begin_age(known, id), in_order_of_telling(plan).back().last.value_or(Position{}),
          id};
}

void carry_out(const Cluster& cluster, const config::Group& group, const Plan& plan,
               bool keep_connections) {
  const log::Trust trust = choose_trust(cluster, group, plan);
  Json request = {{"op", "keep_connections"},
                  {"epoch", trust.epoch},
                  {"last_epoch", trust.floor.epoch},
                  {"last_index", trust.floor.index},
                  {"shown_epoch", plan.age},
                  {"keep_connections", keep_connections},
                  {"history", trust.id}};
  std::vector<Question> questions;
  for (const Plan::Replica& replica : in_order_of_telling(plan)) {
    questions.push_back({&cluster.config().replica(replica.name).node(), group.name, request});
  }
  // One may be elected before its turn comes.
  if (keep_connections) cluster.ask_all(questions, kLongestAnswer);
  for (Question& question : questions) {
    const bool is_first = &question == &questions.front();
    question.request["op"] = "trust";
    if (!is_first) question.request.erase("shown_epoch");
    const Answer answer = cluster.ask_all({question}, kLongestAnswer).front();
    if (answer) continue;
    throw Error("replica \"{}\": {}. {}", question.node->name, answer.failure,
                is_first && answer.refused
                    ? "Nothing was changed"
                    : "The group goes on from no other log than was shown, but its connections may "
                      "end. If it stays down, run `understudy trust` again");
  }
}

void trust(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group);
  const Duration limit = seconds(options.timeout_s);
  const std::optional<Plan> unmerged = seat_those_that_run(cluster, group, options);
  if (!unmerged) return;
  const std::optional<Plan> merged = merge(cluster, group, *unmerged, limit);
  if (!merged) return;
  const Plan& plan = *merged;
  warn(plan);
  if (!options.confirmed) {
    confirm_loss(group.name);
    if (steady_plan(cluster, group, limit) != plan) throw Error("{}", kOvertaken);
  }
  carry_out(cluster, group, fall_back(cluster, group, plan, limit), options.keep_connections);
  std::string primary;
  wait_until_clear(
      [&] {
        primary = text(survey_group(cluster, group), "primary");
        return primary.empty() ? "the group has no primary yet" : "";
      },
      limit);
  fmt::print("{}: \"{}\" is the primary\n", group.name, primary);
  if (!options.keep_connections) restart_server(cluster, group, true, limit);
}

}  // namespace

void add_trust_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "trust", "Revive a stalled group from the disks that are left, even one; may lose data");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "The group, if there are several");
  command.add_flag("--accept-data-loss", options->confirmed, "Do not ask");
  command.add_flag("--keep-connections", options->keep_connections,
                   "Do not restart the server, though it may contradict what clients have seen");
  add_timeout_option(command, options->timeout_s, "How long to wait for a primary");
  command.callback([options] { trust(*options); });
}

}  // namespace understudy::cli
