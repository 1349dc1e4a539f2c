// understudy status
#include <unistd.h>

#include <cmath>
#include <thread>

#include "base/estimate.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/fleet_summary.h"
#include "cli/machines.h"
#include "cli/resumptions.h"
#include "cli/survey.h"
#include "cli/table.h"

namespace understudy::cli {
namespace {

constexpr int kDegraded = 2;
constexpr int kDown = 3;
// With more groups than this, the healthy ones get a line each.
constexpr size_t kMostInFull = 4;
// With more than this, only the worst are shown.
constexpr size_t kMostListed = 16;

struct Options {
  std::string config;
  std::string group;
  bool json = false;
  bool all = false;
  bool watch = false;
  double timeout_s = 1;
};

int exit_code(const Json& document) {
  int code = 0;
  for (const Json& group : document["groups"]) {
    const std::string state = text(group, "state");
    code = std::max(code, state == "protected" ? 0 : state == "degraded" ? kDegraded : kDown);
  }
  return code;
}

std::string headline(const Json& group) {
  const std::string state = text(group, "state");
  const std::string verdict =
      state == "protected" ? "protected, would survive a crash now" + exception_of(group)
      : state == "degraded" && group["primary"].is_null() ? "DEGRADED, " + text(group, "why")
      : state == "degraded" ? "DEGRADED, serving but might not survive a crash"
      : state == "unformed" ? "NOT FORMED, " + text(group, "why")
                            : "DOWN, " + text(group, "why");
  return fmt::format("{} ({}): {}{}", text(group, "name"),
                     fmt::join(field<std::vector<std::string>>(group, "virtual_addresses"), ", "),
                     printable(verdict),
                     field<bool>(group["volume"], "full") ? "; VOLUME FULL" : "");
}

// A replica before 0.7.0 has an estimate only for its copy.
std::string rebuild_line(const Json& group) {
  std::string lines;
  for (const Json& replica : group["replicas"]) {
    const auto left = [&](const char* key) {
      return field<double>(field<Json>(replica, key), "seconds_left");
    };
    if (left("rejoin") != 0) {
      lines += fmt::format("  rejoining: at this pace {} is ready in {}\n",
                           printable(text(replica, "name")), roughly(left("rejoin")));
    } else if (left("transfer") != 0) {
      lines +=
          fmt::format("  copying: at this pace it ends within {}\n", roughly(left("transfer")));
    }
  }
  return lines;
}

std::string volume_line(const Json& volume) {
  const auto size = [&](const char* key) { return format_bytes(field<uint64_t>(volume, key)); };
  if (volume.is_null()) return "";
  return fmt::format(
      "  volume: {} of {} used, {} free{}\n", size("used"), size("limit"), size("free"),
      field<uint64_t>(volume, "in_snapshots") > 0 ? "; snapshots hold " + size("in_snapshots")
                                                  : "");
}

std::string runtime_line(const Json& runtime) {
  return runtime.is_null() ? ""
                           : fmt::format("  runtime: {}\n", printable(name_of_runtime(runtime)));
}

std::string clock_line(const Json& clock) {
  if (clock.is_null()) return "";
  return fmt::format("  clock: hold_clock = {}, restart_after_outage = \"{}\"\n",
                     field<bool>(clock, "hold_clock"),
                     printable(text(clock, "restart_after_outage")));
}

std::string window_line(const Json& group) {
  static const std::map<std::string, std::string> kReasons{
      {"commits", "the disks, or the links between replicas, take no more input"},
      {"disk", "the primary's disk takes no more input"},
      {"log", "the logs wait for a checkpoint, which the state disks have yet to take"},
      {"server", "the primary's server is behind with its work"},
      {"backup", "the server rests so that this backup stays ready: "},
      {"joiner", "the server rests so that this replica can catch up: "}};
  for (const Json& replica : group["replicas"]) {
    const auto window = field<Json>(replica, "window");
    const auto reason = kReasons.find(text(window, "held_by"));
    if (replica["name"] != group["primary"] || reason == kReasons.end()) continue;
    return fmt::format("  held back: {}{}\n", reason->second, printable(text(window, "replica")));
  }
  return "";
}

std::string mirror_lines(const Json& group) {
  std::string lines;
  for (const Json& mirror : member(group, "mirrors")) {
    lines += fmt::format("  far copy on {}: {} old\n", printable(text(mirror, "name")),
                         roughly(field<double>(mirror, "age_s")));
  }
  return lines;
}

// As UnderstudyFarCopyStale judges it.
std::string mirror_note(const Json& mirror) {
  constexpr double kLongestRoundSeconds = 600;
  const std::string name = text(mirror, "name");
  std::vector<std::string> facts;
  if (const auto age = field<double>(mirror, "age_s");
      age > field<double>(mirror, "every_s") + kLongestRoundSeconds) {
    facts.push_back(fmt::format("has fallen behind, and is {} old", roughly(age)));
  }
  if (const auto damaged = field<uint64_t>(mirror, "damaged_blocks"))
    facts.push_back(fmt::format("has {} damaged blocks", damaged));
  if (const std::string trouble = text(mirror, "trouble"); !trouble.empty())
    facts.push_back("is in trouble, and its mirror says: " + printable(trouble));
  return facts.empty() ? "" : fmt::format("the far copy on {} {}", name, fmt::join(facts, ". It "));
}

// Both can count against clients, so their timeouts should be well above them.
std::string longest_line(const Json& group) {
  for (const Json& replica : group["replicas"]) {
    const auto server = field<Json>(replica, "server");
    if (replica["name"] != group["primary"] || !server.contains("longest_entry_ms")) continue;
    return fmt::format("  longest: {:.0f} ms to run one entry, {:.0f} ms of waiting for a turn\n",
                       field<double>(server, "longest_entry_ms"),
                       field<double>(server, "longest_wait_for_turn_ms"));
  }
  return "";
}

// The JSON has more of them.
std::string folder_table(const Json& group) {
  constexpr size_t kMostFolders = 5;
  std::vector<Row> rows = {{"BUSIEST FOLDER", "REQUESTS/S", "BYTES/S"}};
  for (const Json& replica : group["replicas"]) {
    if (replica["name"] != group["primary"]) continue;
    for (const Json& folder : member(replica, "busiest_folders")) {
      if (rows.size() > kMostFolders) break;
      rows.push_back({text(folder, "path"),
                      fmt::format("{:.1f}", field<double>(folder, "requests_per_second")),
                      format_bytes(std::lround(field<double>(folder, "bytes_per_second")))});
    }
  }
  return rows.size() > 1 ? format_table(rows, "  ") : "";
}

std::string remark(const Json& replica) {
  std::string words = field<bool>(replica, "ready") ? "ready" : text(replica, "why");
  if (const auto transfer = field<Json>(replica, "transfer"); transfer.is_object()) {
    words += fmt::format(" ({} of at most {}, from {})",
                         format_bytes(field<uint64_t>(transfer, "fetched")),
                         format_bytes(field<uint64_t>(transfer, "whole")), text(transfer, "from"));
  }
  return field<bool>(replica, "draining") ? "drained for maintenance; " + words : words;
}

std::string replica_table(const Json& group) {
  std::vector<Row> rows = {{"REPLICA", "ADDRESS", "ROLE", "EPOCH", "LAG", "CONNECTIONS", "STATE"}};
  for (const Json& replica : group["replicas"]) {
    const auto figure = [&](const char* key, std::string_view unit) {
      return replica.contains(key) ? fmt::format("{:.0f}{}", field<double>(replica, key), unit)
                                   : "-";
    };
    rows.push_back({text(replica, "name"), text(replica, "address"), text(replica, "role"),
                    figure("epoch", ""), figure("lag_ms", " ms"), figure("connections", ""),
                    remark(replica)});
    if (const std::string machine = text(replica, "machine"); !machine.empty())
      rows.back().at(1) += fmt::format(" ({})", machine);
  }
  return format_table(rows, "  ");
}

std::string damage_note(const Json& replica) {
  const auto scrub = field<Json>(replica, "scrub");
  const auto mended = field<uint64_t>(scrub, "mended_blocks");
  const auto damaged = field<uint64_t>(scrub, "damaged_blocks");
  if (mended + damaged == 0) return "";
  return fmt::format("{} found {} damaged block(s) on its disk, and has mended {}",
                     text(replica, "name"), mended + damaged, mended);
}

std::vector<std::string> notes_on(const Json& group) {
  std::vector<std::string> all;
  const auto add = [&](const std::string& note) {
    if (!note.empty() && std::find(all.begin(), all.end(), note) == all.end()) all.push_back(note);
  };
  add(note_on_repair(group));
  add(text(group, "unlike_processors"));
  if (const std::string waiting = describe_waiting_runtime(group["replicas"]); !waiting.empty())
    add("runtime " + waiting);
  for (const Json& replica : group["replicas"]) {
    add(text(replica, "doubt"));
    add(text(replica, "nondeterministic"));
    add(damage_note(replica));
    for (const auto& shortfall : field<std::vector<std::string>>(replica, "shortfalls")) {
      add(fmt::format("{}: {}", text(replica, "name"), shortfall));
    }
    const auto server = field<Json>(replica, "server");
    add(text(server, "last_kill"));
    // A leader that has inherited a spin never comes to serve.
    if (text(replica, "role") == "primary") add(text(server, "stuck"));
    const auto notices = field<std::vector<std::string>>(replica, "notices");
    if (group["primary"].is_null()) std::ranges::for_each(notices, add);
    if (replica["name"] != group["primary"]) continue;
    std::ranges::for_each(notes_on_programs(server), add);
    for (const auto& gateway : field<std::vector<std::string>>(replica, "retired_gateways"))
      add(fmt::format("it goes on without the gateway {}, until that returns", gateway));
    add(text(group["volume"], "warning"));
    add(text(group["volume"], "rescue_warning"));
    if (const auto ports = field<std::vector<int>>(replica, "unpublished_ports"); !ports.empty()) {
      add(fmt::format("the server listens on {}, which `ports` does not publish",
                      fmt::join(ports, ", ")));
    }
    if (const std::string exit = text(server, "last_exit"); !exit.empty()) {
      add(fmt::format("the server has been started {} times, and last {}",
                      field<uint64_t>(server, "starts"), exit));
    }
    std::ranges::for_each(notices, add);
  }
  for (const auto& problem : field<std::vector<std::string>>(group, "gateway_problems"))
    add(problem);
  for (const auto& file : field<std::vector<std::string>>(group, "other_files")) add(file);
  for (const auto& point : field<std::vector<std::string>>(group, "weak_points")) add(point);
  for (const Json& mirror : member(group, "mirrors")) add(mirror_note(mirror));
  add(note_on_resumption(group["replicas"]));
  return all;
}

std::string notes(const Json& group) {
  std::string lines;
  for (const std::string& note : notes_on(group))
    lines += fmt::format("  note: {}\n", printable(note));
  return lines;
}

GatewayLine gateway_line(const Json& gateway, const Json& groups) {
  Row row = {text(gateway, "name"), text(gateway, "address"),
             "unreachable: " + text(gateway, "why")};
  if (!field<bool>(gateway, "reachable")) return {row, groups.size() + 1};
  const Json& known = member(gateway, "groups");
  size_t own = 0;
  size_t carried = 0;
  std::string problem;
  for (const Json& group : groups) {
    if (!is_in_pool_of(gateway, group)) continue;
    ++own;
    const std::string name = text(group, "name");
    const Json& relay = member(known, name);
    const auto unreachable = field<std::vector<std::string>>(relay, "unreachable");
    if (!text(relay, "unrouted").empty()) {
      problem = "; " + text(relay, "unrouted");
    } else if (!text(relay, "primary").empty() && field<bool>(relay, "lease")) {
      ++carried;
    } else if (relay.is_null()) {
      problem =
          fmt::format("; it does not know {}: update its configuration and send SIGHUP", name);
    } else if (!unreachable.empty()) {
      problem = "; it cannot reach " + unreachable.front();
    }
  }
  if (gateway.contains("trouble")) problem += "; " + text(gateway, "trouble");
  // A gateway that serves only its own host needs no forwarding.
  const bool is_well = problem.empty() && text(gateway, "gives_up").empty() &&
                       !field<bool>(member(gateway, "forwarding"), "blocked");
  if (const std::string why = text(gateway, "gives_up"); !why.empty()) {
    problem += "; it gives up its clients: " + why;
  } else if (const std::string gap = text(field<Json>(gateway, "forwarding"), "gap");
             !gap.empty()) {
    problem += "; " + gap;
  }
  const std::string pool = text(gateway, "pool");
  row.back() = fmt::format("carries {} of {} group(s){}{}", carried, own,
                           pool.empty() ? "" : " in the pool " + pool, problem);
  return {row, std::max<size_t>(own - carried, is_well ? 0 : 1)};
}

std::string format_status(const Json& document, bool all) {
  const Json& groups = document["groups"];
  std::vector<GatewayLine> gateways;
  for (const Json& gateway : document["gateways"])
    gateways.push_back(gateway_line(gateway, groups));
  if (groups.size() > kMostListed && !all)
    return sum_up_fleet(groups, std::move(gateways), notes_on) + format_machines(document, true);
  std::string page;
  if (groups.size() > kMostInFull) {
    const auto is_safe = [](const Json& group) { return field<bool>(group, "survives_crash"); };
    page += fmt::format("{} of {} groups would survive a crash now\n\n",
                        std::count_if(groups.begin(), groups.end(), is_safe), groups.size());
  }
  for (const Json& group : worst_first(groups)) {
    if (groups.size() > kMostInFull && field<bool>(group, "survives_crash")) {
      page +=
          fmt::format("{}; primary {}, {} connections\n{}", headline(group), text(group, "primary"),
                      field<uint64_t>(group, "connections"), notes(group));
    } else {
      page += fmt::format("{}\n{}{}{}{}", headline(group), replica_table(group),
                          volume_line(group["volume"]) + rebuild_line(group) + mirror_lines(group),
                          runtime_line(group["runtime"]) + clock_line(group["clock"]) +
                              longest_line(group) + window_line(group) + folder_table(group),
                          notes(group));
    }
  }
  std::vector<Row> rows = {{"GATEWAY", "ADDRESS", "STATE"}};
  for (const GatewayLine& gateway : gateways) rows.push_back(gateway.row);
  return page + "\n" + format_table(rows) +
         format_machines(document, member(document, "machines").size() > kMostListed && !all);
}

bool may_be_electing(const Json& group) {
  const auto counts = [](const Json& replica) { return field<bool>(replica, "counts"); };
  return group["primary"].is_null() && std::ranges::count_if(group["replicas"], counts) >= 2;
}

// A group that has a majority and no primary is down only if that outlasts an election.
Json survey_past_elections(const Cluster& cluster, const Groups& groups, Duration patience) {
  constexpr Duration kLongestElection = 750ms;
  constexpr Duration kInterval = 50ms;
  Json document = survey(cluster, groups, patience);
  for (const Instant end = Clock::now() + kLongestElection; Clock::now() < end;) {
    Groups electing;
    std::vector<Json*> places;
    for (size_t i = 0; i < groups.size(); ++i) {
      if (!may_be_electing(document["groups"][i])) continue;
      electing.push_back(groups[i]);
      places.push_back(&document["groups"][i]);
    }
    if (electing.empty()) break;
    std::this_thread::sleep_for(kInterval);
    Json again = survey(cluster, electing, patience);
    for (size_t i = 0; i < places.size(); ++i) *places[i] = std::move(again["groups"][i]);
  }
  return document;
}

void show_status(const Options& options) {
  const Cluster cluster(options.config);
  const Groups groups = cluster.groups(options.group);
  while (true) {
    const Instant started = Clock::now();
    const Json document = survey_past_elections(cluster, groups, seconds(options.timeout_s));
    if (options.json) {
      fmt::print("{}\n", document.dump(options.watch ? -1 : 2));
    } else {
      const char* before = !options.watch ? "" : isatty(STDOUT_FILENO) ? "\x1b[H\x1b[2J" : "\n";
      fmt::print("{}{}", before, format_status(document, options.all));
    }
    if (!options.watch) return exit_with(exit_code(document));
    std::fflush(stdout);
    std::this_thread::sleep_until(started + 1s);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("status", "Show whether each group would survive a crash");
  command.footer("Exits with 0 if all would, 2 if one is degraded, and 3 if one is down.");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "Only this group");
  command.add_flag("--all", options->all, "List every group, even of more than 16");
  command.add_flag("--json", options->json, "Print JSON");
  command.add_flag("--watch", options->watch, "Repeat every second");
  add_timeout_option(command, options->timeout_s, "How long a node may take to answer");
  command.callback([options] { show_status(*options); });
}

}  // namespace understudy::cli
