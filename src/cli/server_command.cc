// understudy restart and reload: they act on the server, and leave the replicas running.
#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cstring>

#include "base/error.h"
#include "base/process.h"
#include "cli/commands.h"
#include "cli/job_caller.h"
#include "cli/restart.h"
#include "cli/survey.h"

namespace understudy::cli {
namespace {

struct Options {
  std::string config;
  std::string group;
  bool force = false;
  bool keeps_sessions = false;
  bool sets_clock = false;
  std::optional<Index> may_lose_from;
  double timeout_s = 60;
  std::string signal = "HUP";
};

// Waits until one lost disk could not undo that entry, or else all that is committed now. Returns
// false if the log has gone on without it.
bool becomes_safe(const Cluster& cluster, const config::Group& group, Json entry, Duration limit) {
  std::optional<config::Member> primary;
  wait_until_clear(
      [&]() -> std::string {
        if (!primary) primary.emplace(find_primary(cluster, group));
        entry["op"] = "fate";
        const Answer answer =
            cluster.ask_all({{&primary->node(), group.name, entry}}, Cluster::kAnswerTimeout)[0];
        if (!answer) {
          primary.reset();
          return answer.failure;
        }
        entry = answer.reply;
        if (field<bool>(entry, "witnessed") || field<bool>(entry, "dropped")) return "";
        return "it is under way, but a lost disk could undo it until a gateway or all three "
               "replicas know of it";
      },
      limit);
  return field<bool>(entry, "witnessed");
}

// The new server may listen where no gateway leads. Without a gateway, nobody can tell.
void check_that_clients_reach(const Cluster& cluster, const config::Group& group, Duration limit) {
  wait_until_clear(
      [&]() -> std::string {
        const Json seen = survey(cluster, {&group})["groups"][0];
        if (text(seen, "state") != "down") return "";
        if (seen.contains("gateway_problems"))
          throw Error("nobody is served: {}", text(seen, "why"));
        if (text(seen, "why") != kNoGateway) return "nobody is served: " + text(seen, "why");
        fmt::print(stderr, "Warning: nobody is served, since {}\n", kNoGateway);
        return "";
      },
      limit);
}

// The group sees it through by itself, so this only waits for the verdict.
void start_successor(const Cluster& cluster, const config::Group& group, Duration limit) {
  const auto ask = [&](const char* verb, const std::string& word) {
    return run_built_in(cluster, group, {"keep-sessions", verb, word});
  };
  const std::string attempt =
      ask("begin", std::to_string(std::chrono::ceil<std::chrono::seconds>(limit).count()));
  wait_until_clear([&] { return ask("await", attempt); }, Duration::max());
  fmt::print("{}: new clients get the new server, and old sessions finish under the old one\n",
             group.name);
}

void restart(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group);
  const Duration limit = seconds(options.timeout_s);
  if (options.keeps_sessions) return start_successor(cluster, group, limit);
  restart_server(cluster, group, options.force, limit, options.may_lose_from, options.sets_clock);
  if (!becomes_safe(cluster, group, Json::object(), limit)) {
    throw Error("a replica has lost its disk meanwhile, which may have undone the restart");
  }
  check_that_clients_reach(cluster, group, limit);
}

void reload(const Options& options) {
  const int signal = boost::iequals(options.signal, "none") ? 0 : parse_signal(options.signal);
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group);
  const Json request{{"op", "reload"}, {"signal", signal}};
  while (!becomes_safe(cluster, group, cluster.ask(find_primary(cluster, group), request),
                       seconds(options.timeout_s))) {
    fmt::print(stderr, "The primary changed before it had logged that. Asking again.\n");
  }
  fmt::print("{}: the server will see the primary's host files afresh{}\n", group.name,
             signal == 0 ? "" : fmt::format(", and is sent SIG{}", sigabbrev_np(signal)));
}

}  // namespace

void add_server_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& restarting = *app.add_subcommand(
      "restart", "Restart the server with the primary's settings; its connections end");
  restarting.footer(
      "All its processes get the group's stop_signal. If they have not ended after stop_timeout, "
      "the command names them and fails, and nothing is killed.");
  add_config_option(restarting, options->config);
  add_group_option(restarting, options->group, "The group, if there are several");
  CLI::Option* force =
      restarting.add_flag("--force", options->force,
                          "Kill a server that does not stop in time; and keep the primary's files, "
                          "even if no other replica agrees with them");
  restarting
      .add_option(kAcceptLossOption, options->may_lose_from,
                  "If no replica can replay its log, drop acknowledged writes from this entry on")
      ->type_name("ENTRY")
      ->needs(force);
  CLI::Option* set_clock =
      restarting.add_flag("--set-clock", options->sets_clock,
                          "Put right a clock that is late after an outage; expiry dates that the "
                          "server has stored come that much sooner");
  restarting
      .add_flag("--keep-sessions", options->keeps_sessions,
                "For a server with a process for each session: start its program again for new "
                "clients, with the same settings, and let old sessions finish")
      ->excludes(force, set_clock);
  add_timeout_option(restarting, options->timeout_s,
                     "How long to wait, once it has stopped, until clients can reach it");
  restarting.callback([options] { restart(*options); });

  CLI::App& reloading =
      *app.add_subcommand("reload", "Let the server see changed host files, and signal it");
  reloading.footer(
      "HUP, USR1 and USR2 go only to a process that handles them: the first, or else the nearest "
      "below it.");
  add_config_option(reloading, options->config);
  add_group_option(reloading, options->group, "The group, if there are several");
  reloading.add_option("--signal", options->signal, "The signal to send, or \"none\"")
      ->type_name("NAME")
      ->capture_default_str();
  add_timeout_option(reloading, options->timeout_s,
                     "How long to wait for that to be safely logged");
  reloading.callback([options] { reload(*options); });
}

}  // namespace understudy::cli
