// understudy trust: the operator's way out when a group cannot prove that its disks are current.
#include <unistd.h>

#include <iostream>
#include <thread>

#include "base/error.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/restart.h"
#include "cli/survey.h"
#include "cli/table.h"

namespace understudy::cli {
namespace {

constexpr Duration kTimeToJoin = 2s;

struct Options {
  std::string config;
  std::string group;
  bool confirmed = false;
  bool keep_connections = false;
  double timeout_s = 600;
};

bool has_disk(const Json& replica) {
  return field<bool>(replica, "formed") && text(replica, "role") != "rebuilding";
}

// Returns the replicas to tell. An empty one takes part, once it has learnt of its group.
std::vector<std::string> find_participants(const Json& group) {
  if (are_of_different_groups(group["replicas"])) {
    throw Error(
        "the running replicas' disks are of different groups: stop the one that does not belong. "
        "`understudy status` shows their ids");
  }
  std::vector<std::string> names;
  int disks = 0;
  for (const Json& replica : group["replicas"]) {
    if (text(replica, "role") == "primary") {
      throw Error("\"{}\" leads the group, so there is nothing to recover", text(replica, "name"));
    }
    if (field<bool>(replica, "formed")) names.push_back(text(replica, "name"));
    disks += has_disk(replica);
  }
  if (disks == 0) throw Error("no running replica has a disk of this group: start one that does");
  if (names.size() < 2) {
    throw Error(
        "only \"{}\" is running, and a group needs two: start another replica, with an "
        "empty state folder if its own is lost",
        names.front());
  }
  return names;
}

void warn(const Json& group) {
  std::vector<Row> rows;
  for (const Json& replica : group["replicas"]) {
    rows.push_back({text(replica, "name"), !field<bool>(replica, "reachable")
                                               ? "not running: left out"
                                           : has_disk(replica) ? "its disk will be trusted"
                                                               : "empty: will be rebuilt"});
  }
  fmt::print(
      "{}\nWARNING: this can lose data. Whatever clients were told is safe, but is not on the\n"
      "trusted disks, is gone for good, and so is what the server holds only in memory:\n"
      "it is restarted, and its connections end. If a missing replica's disk can still be\n"
      "brought back, do that instead. If you go on, wipe it before it is started again.\n\n",
      format_table(rows, "  "));
}

void confirm(const std::string& group) {
  if (isatty(STDIN_FILENO) == 0)
    throw Error("nothing was changed: add --accept-data-loss to go on");
  fmt::print("Type the group's name to go on: ");
  std::fflush(stdout);
  std::string typed;
  std::getline(std::cin, typed);
  if (typed != group) throw Error("nothing was changed");
}

// Gateways remember digests of entries that may now be lost.
void tell_gateways(const Cluster& cluster, const config::Group& group) {
  std::vector<Question> questions;
  for (const config::Gateway* gateway : cluster.config().gateways_of(group)) {
    questions.push_back({gateway, "", {{"op", "trust"}, {"group", group.name}}});
  }
  const std::vector<Answer> answers = cluster.ask_all(questions, Cluster::kAnswerTimeout);
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i]) continue;
    fmt::print("Gateway \"{}\" was not told ({}): if it is running, restart it.\n",
               questions[i].node->name, printable(answers[i].failure));
  }
}

// An empty replica takes a moment to join a lone peer.
Json survey_once_joined(const Cluster& cluster, const config::Group& group) {
  const auto is_empty = [](const Json& replica) { return text(replica, "role") == "empty"; };
  for (const Instant limit = Clock::now() + kTimeToJoin;; std::this_thread::sleep_for(100ms)) {
    Json seen = survey_group(cluster, group);
    if (Clock::now() > limit || std::ranges::none_of(seen["replicas"], is_empty)) return seen;
  }
}

void trust(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group);
  const Json seen = survey_once_joined(cluster, group);
  const std::vector<std::string> names = find_participants(seen);
  warn(seen);
  std::fflush(stdout);
  if (!options.confirmed) confirm(group.name);
  tell_gateways(cluster, group);
  for (const std::string& name : names)
    cluster.ask(cluster.config().replica(name),
                {{"op", "trust"}, {"keep_connections", options.keep_connections}});
  std::string primary;
  wait_until_clear(
      [&] {
        primary = text(survey_group(cluster, group), "primary");
        return primary.empty() ? "the group has no primary yet" : "";
      },
      seconds(options.timeout_s));
  fmt::print("{}: \"{}\" is the primary\n", group.name, primary);
  if (!options.keep_connections) restart_server(cluster, group, true, seconds(options.timeout_s));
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
