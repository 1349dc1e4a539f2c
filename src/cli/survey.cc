#include "cli/survey.h"

#include <set>
#include <thread>

#include "base/error.h"
#include "base/report.h"
#include "cli/machines.h"
#include "cli/seats.h"
#include "cli/spare.h"
#include "runtime/channel/cpu_kind.h"

namespace understudy::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kProgressInterval = 2s;

const Json kStatusRequest = {{"op", "status"}};

Json describe_node(const config::Node& node, const Answer& answer) {
  Json described =
      answer ? answer.reply : Json{{"why", answer.failure}, {"refused", answer.refused}};
  described["name"] = node.name;
  described["address"] = format_endpoint(node.address);
  described["reachable"] = static_cast<bool>(answer);
  return described;
}

std::string explain(const Json& replica) {
  return fmt::format("{}{}: {}", text(replica, "name"),
                     field<bool>(replica, "reachable") ? "" : " is unreachable",
                     text(replica, "why"));
}

bool runs_as_configured(const config::Group& group, const Json& replica) {
  const Json addresses = group.virtual_address.texts();
  return field<Json>(replica, "virtual_addresses", addresses) == addresses &&
         group.replicas.at(field<Slot>(replica, "slot")).name == text(replica, "name");
}

// The advice is its last sentence.
std::string without_advice(const std::string& why) {
  return why.substr(0, why.rfind(". "));
}

// A replica words its trouble from what it sees itself, and this sees all three.
void correct(const config::Group& group, Json& replica, const Json* primary, bool ids_differ) {
  if (!field<bool>(replica, "reachable")) return;
  const auto object = [&](std::string why) {
    replica["ready"] = false;
    replica["why"] = std::move(why);
  };
  const std::string why = text(replica, "why");
  if (!runs_as_configured(group, replica)) {
    object(
        "it runs with another virtual address or order of replicas than this file has. Undo that "
        "change, or restart all three with it, and the gateways");
  } else if (field<bool>(replica, "files_without_log")) {
    object(
        "it has a group's files, but not their log. A peer that has both rebuilds it; failing "
        "that, "
        "`understudy export --state DIR --checkpoint-only` gets the files out");
  } else if (ids_differ && field<bool>(replica, "formed") &&
             (primary == nullptr || replica["group_id"] != primary->at("group_id"))) {
    object(
        fmt::format("its disk is of group {}, and another replica's is not. If it has just been "
                    "promoted or restored, it is the only copy of the newer group, even if the "
                    "others serve. Look at both with `understudy export`, and then empty the "
                    "state folders that are left from a drill, from before a restore, or from "
                    "elsewhere",
                    text(replica, "group_id")));
  } else if (primary != nullptr && why.find("understudy trust") != std::string::npos) {
    object(without_advice(why));
  }
}

bool follows_the_unreachable(const Json& replicas) {
  return std::ranges::any_of(replicas, [&](const Json& silent) {
    const auto follows = [&](const Json& other) {
      return text(other, "primary") == text(silent, "name");
    };
    return !field<bool>(silent, "reachable") && std::ranges::count_if(replicas, follows) == 2;
  });
}

bool lacks_checkpoint(const Json& replica) {
  return field<bool>(replica, "formed") &&
         field<Index>(member(replica, "checkpoint"), "index") == 0;
}

// The state, and the reason unless all is well.
std::pair<std::string, std::string> verdict(const config::Group& group, const Json& replicas,
                                            const Json* primary) {
  std::vector<std::string> problems;
  int empty = 0;
  int formed = 0;
  bool holds_files = false;
  for (const Json& replica : replicas) {
    if (!field<bool>(replica, "ready")) problems.push_back(explain(replica));
    formed += field<bool>(replica, "formed");
    empty += text(replica, "role") == "empty";
    holds_files |= field<bool>(replica, "files_without_log");
  }
  const std::string why = fmt::format("{}", fmt::join(problems, "; "));
  if (empty == kReplicas && !holds_files) return {"unformed", "run `understudy init`"};
  if (group.replicas.front().address == Endpoint()) {
    return {"down", "no machine that answers has it. If it is new, run `understudy init`"};
  }
  if (formed == 0 && empty == 0) return {"down", "no replica answers"};
  if (have_no_files(replicas)) return {"down", kNoFiles};
  if (primary == nullptr) {
    // A backup is ready only while it hears from a leader.
    if (problems.size() == 1 && follows_the_unreachable(replicas)) {
      return {"degraded", "both backups follow a primary that this machine cannot reach. " + why};
    }
    if (std::ranges::all_of(replicas, lacks_checkpoint)) {
      return {"down",
              "no replica has a sound checkpoint yet. If that lasts, `understudy export --state "
              "DIR --checkpoint-only --skip-damaged` gets the files out"};
    }
    return {"down", "it has no primary"};
  }
  if (!runs_as_configured(group, *primary)) return {"down", explain(*primary)};
  if (field<int>(*primary, "listeners") == 0) return {"down", explain(*primary)};
  if (field<Json>(*primary, "unpublished_ports").size() == field<size_t>(*primary, "listeners")) {
    return {"down", "the server listens on no port that `ports` publishes"};
  }
  if (field<int>(*primary, "gateways_reached") == 0) return {"down", kNoGateway};
  if (!text(*primary, "standstill").empty()) return {"down", "nobody is served: " + why};
  if (const std::string doubt = text(*primary, "doubt"); !doubt.empty()) {
    return {"degraded", problems.empty() ? doubt : why + "; " + doubt};
  }
  return {problems.empty() ? "protected" : "degraded", why};
}

void consult_daemons(Json& group, const Json& daemons) {
  for (const Json& daemon : daemons) {
    if (field<bool>(daemon, "running") || text(group, "state") != "protected") continue;
    group["state"] = "degraded";
    group["survives_crash"] = false;
    group["why"] = fmt::format("the daemon {} is down", text(daemon, "name"));
  }
}

// Of the ports that the server listens on. Nodes of older releases do not say.
std::optional<std::set<uint16_t>> passed_ports(const Json& relay, const Json& primary) {
  if (!relay.contains("ports") || !primary.contains("listening_ports")) return std::nullopt;
  std::set<uint16_t> passed;
  if (field<Json>(relay, "virtual_addresses") != field<Json>(primary, "virtual_addresses"))
    return passed;
  for (const uint16_t port : primary["listening_ports"]) {
    for (const Json& range : relay["ports"]) {
      if (range[0] <= port && port <= range[1]) passed.insert(port);
    }
  }
  return passed;
}

// Only gateways enforce `ports`, and only they know where clients are routed.
void consult_gateways(Json& group,
                      const std::vector<std::reference_wrapper<const Json>>& gateways) {
  const std::string state = text(group, "state");
  if ((state != "protected" && state != "degraded") || group["primary"].is_null()) return;
  const Json& replicas = group["replicas"];
  const Json& primary = *std::ranges::find(replicas, text(group, "primary"),
                                           [](const Json& each) { return text(each, "name"); });
  auto published = field<std::set<uint16_t>>(primary, "listening_ports");
  for (const uint16_t port : field<std::vector<uint16_t>>(primary, "unpublished_ports")) {
    published.erase(port);
  }
  std::vector<std::string> problems;
  bool one_may_pass = false;
  Json names;
  for (const Json& replica : replicas) names.push_back(replica["name"]);
  size_t refusing = 0;  // Though they reach the primary.
  for (const Json& gateway : gateways) {
    const Json& relay = member(member(gateway, "groups"), text(group, "name"));
    if (relay.is_null()) {
      if (field<bool>(gateway, "reachable"))
        problems.push_back(text(gateway, "name") +
                           ": it does not know this group. Reload every node with one file");
      continue;
    }
    const bool refuses = field<bool>(relay, "refusing");
    refusing +=
        refuses && std::ranges::none_of(member(relay, "unreachable"), [&](const Json& why) {
          return why.get<std::string>().starts_with(fmt::format("\"{}\":", text(primary, "name")));
        });
    const std::string unrouted = text(relay, "unrouted");
    const bool has_a_route = unrouted.empty() || member(relay, "virtual_addresses").size() > 1;
    const auto passed = passed_ports(relay, primary);
    const auto forwarding = field<Json>(gateway, "forwarding");
    const bool blocked = field<bool>(forwarding, "blocked");
    one_may_pass |= !refuses && has_a_route && (!passed || !passed->empty()) &&
                    (!blocked || field<bool>(relay, "has_clients"));
    if (blocked) {
      problems.push_back(text(gateway, "name") + ": " + text(forwarding, "gap"));
    } else if (!unrouted.empty()) {
      problems.push_back(text(gateway, "name") + ": " + unrouted);
    } else if (field<Json>(relay, "replicas", names) != names) {
      problems.push_back(text(gateway, "name") +
                         ": it has other replicas than this file. Reload every node with one file");
    } else if (passed && passed != published) {
      problems.push_back(fmt::format(
          "{}: it has other `ports` than the primary, or another virtual address. Reload every "
          "node with one file",
          text(gateway, "name")));
    } else if (field<bool>(relay, "has_clients") && !text(gateway, "gives_up").empty()) {
      problems.push_back(text(gateway, "name") +
                         ": it has given up, but clients are still routed to it");
    }
  }
  if (!one_may_pass && refusing >= field<size_t>(primary, "gateways_reached"))
    problems.emplace_back("every gateway that reaches the primary refuses clients");
  if (problems.empty()) return;
  group["gateway_problems"] = problems;
  if (state == "degraded") problems.push_back(text(group, "why"));
  group["state"] = one_may_pass ? "degraded" : "down";
  group["why"] = fmt::format("{}", fmt::join(problems, "; "));
  group["survives_crash"] = false;
}

// A reload may be the whole cure, and `trust` ends every connection.
void consult_files(const Cluster& cluster, Json& group, const Json& gateways) {
  const std::vector<std::string> others = find_other_files(cluster, group, gateways);
  if (others.empty()) return;
  group["other_files"] = others;
  for (Json& replica : group["replicas"]) {
    const std::string why = text(replica, "why");
    if (why.find("understudy trust") == std::string::npos) continue;
    replica["why"] = without_advice(why) + ". First make the nodes' files agree";
  }
}

// All of them, unless the survey is of only some groups.
machine::Machines machines_for(const config::Config& config, const Groups& groups) {
  std::set<Ipv4> hosts;
  for (const config::Group* group : groups) {
    for (const config::Node& replica : group->replicas) hosts.insert(replica.address.address);
  }
  machine::Machines machines;
  for (const config::Machine& machine : config.machines) {
    if (groups.size() == config.groups.size() || hosts.contains(machine.address.address))
      machines.push_back(&machine);
  }
  return machines;
}

// A replica that was away has missed a mirror's last reports.
Json latest_of_mirrors(const Json& replicas) {
  std::map<std::string, Json> latest;
  for (const Json& replica : replicas) {
    for (const Json& mirror : member(replica, "mirrors")) {
      Json& known = latest.try_emplace(text(mirror, "name"), mirror).first->second;
      if (field<double>(mirror, "age_s") < field<double>(known, "age_s")) known = mirror;
    }
  }
  Json all = Json::array();
  for (const auto& [name, mirror] : latest) all.push_back(mirror);
  return all;
}

// Last of all, so that a group which has `weak_points` has no other trouble.
void consult_layout(Json& group, const Json& gateways) {
  const std::string exception = describe_exception(group, gateways);
  group["except"] = exception.empty() ? Json() : Json(exception);
  if (text(group, "state") != "protected") return;
  const std::vector<std::string> weak_points = find_weak_points(group, gateways);
  if (weak_points.empty()) return;
  group["weak_points"] = weak_points;
  group["state"] = "degraded";
  group["why"] = fmt::format("{}", fmt::join(weak_points, "; "));
  group["survives_crash"] = false;
}

}  // namespace

bool are_of_different_groups(const Json& replicas) {
  std::set<std::string> ids;
  for (const Json& replica : replicas) {
    if (field<bool>(replica, "formed")) ids.insert(text(replica, "group_id"));
  }
  return ids.size() > 1;
}

bool have_no_files(const Json& replicas) {
  return std::ranges::all_of(replicas, [](const Json& replica) {
    return lacks_checkpoint(replica) && !field<bool>(replica, "has_unusable_files");
  });
}

std::string name_of_runtime(const Json& runtime) {
  return fmt::format("{} ({:.8})", text(runtime, "release"), text(runtime, "hash"));
}

std::vector<std::string> notes_on_programs(const Json& server) {
  std::vector<std::string> notes;
  for (const Json& daemon : member(server, "daemons")) {
    if (text(daemon, "last_exit").empty()) continue;
    notes.push_back(fmt::format("the daemon {} has been started {} times, and last {}{}",
                                text(daemon, "name"), field<uint64_t>(daemon, "starts"),
                                text(daemon, "last_exit"),
                                field<bool>(daemon, "running") ? "" : ". It is down"));
  }
  if (const auto count = field<uint64_t>(server, "old_sessions"); count > 0) {
    notes.push_back(fmt::format(
        "{} process(es) still serve sessions that began before `restart --keep-sessions`", count));
  }
  if (const auto files = field<std::vector<std::string>>(server, "replaced_files");
      !files.empty()) {
    notes.push_back(
        fmt::format("the server still runs code that has been replaced on the primary's host: {}. "
                    "`understudy restart` starts the new",
                    fmt::join(files, ", ")));
  }
  for (const auto& address :
       field<std::vector<std::string>>(server, "addresses_without_listener")) {
    notes.push_back(fmt::format(
        "the server listens on no port of {}, so clients of that address are refused", address));
  }
  return notes;
}

std::string describe_waiting_runtime(const Json& replicas) {
  for (const Json& replica : replicas) {
    const auto runtime = field<Json>(replica, "runtime");
    const auto waiting = field<Json>(runtime, "waiting");
    // One that lags may not have reached a move that the others have made.
    const bool lags = std::ranges::any_of(replicas, [&](const Json& other) {
      return text(other, "role") == "primary" &&
             text(field<Json>(other, "runtime"), "hash") != text(runtime, "hash");
    });
    if (waiting.is_null() || lags) continue;
    if (std::ranges::any_of(
            replicas, [](const Json& one) { return field<bool>(one, "runtime_awaits_clock"); })) {
      return name_of_runtime(waiting) +
             " waits for `understudy restart --set-clock`, or for a restart once the server's "
             "clock has caught up";
    }
    const std::string obstacle = text(runtime, "obstacle");
    return fmt::format("{} waits for {}", name_of_runtime(waiting),
                       obstacle.empty() ? "the next `understudy restart`"
                                        : "every replica to have it: " + obstacle);
  }
  return "";
}

Json judge_group(const config::Group& group, std::span<const Answer> answers) {
  Json replicas = Json::array();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    Json replica = describe_node(group.replicas.at(slot), answers[slot]);
    replica["role"] = field<std::string>(replica, "role", "unreachable");
    replica["ready"] = field<bool>(replica, "ready");
    replicas.push_back(std::move(replica));
  }
  Epoch epoch = 0;
  const Json* primary = nullptr;
  for (const Json& replica : replicas) {
    const auto its_epoch = field<Epoch>(replica, "epoch");
    epoch = std::max(epoch, its_epoch);
    const bool later = primary == nullptr || its_epoch > field<Epoch>(*primary, "epoch");
    if (field<bool>(replica, "serving") && later) primary = &replica;
  }
  const bool ids_differ = are_of_different_groups(replicas);
  for (Json& replica : replicas) correct(group, replica, primary, ids_differ);
  const auto [state, why] = verdict(group, replicas, primary);
  std::map<std::string, std::string> kinds;
  for (const Json& replica : replicas) kinds[text(replica, "name")] = text(replica, "processor");
  const std::string unlike = runtime::describe_unlike_cpus(kinds);
  Json judged = {{"name", group.name},
                 {"pools", group.pools},
                 {"virtual_address", group.virtual_address.first().text()},
                 {"virtual_addresses", group.virtual_address.texts()},
                 {"state", state},
                 {"why", why},
                 {"survives_crash", state == "protected"},
                 {"mirrors", latest_of_mirrors(replicas)},
                 {"epoch", primary != nullptr ? field<Epoch>(*primary, "epoch") : epoch},
                 {"primary", primary != nullptr ? primary->at("name") : Json()},
                 {"connections", primary != nullptr ? field<uint64_t>(*primary, "connections") : 0},
                 {"volume", primary != nullptr ? field<Json>(*primary, "volume") : Json()},
                 {"clock", primary != nullptr ? field<Json>(*primary, "clock") : Json()},
                 {"runtime", primary != nullptr ? field<Json>(*primary, "runtime") : Json()},
                 {"unlike_processors", unlike.empty() ? Json() : Json(unlike)}};
  if (primary != nullptr) consult_daemons(judged, member(member(*primary, "server"), "daemons"));
  judged["replicas"] = std::move(replicas);
  return judged;
}

std::string exception_of(const Json& group) {
  return text(group, "except").empty() ? "" : ", except that " + text(group, "except");
}

bool is_in_pool_of(const Json& gateway, const Json& group) {
  return std::ranges::count(group["pools"], gateway["pool"]) > 0;
}

Json survey(const Cluster& cluster, const Groups& groups, Duration patience) {
  std::vector<config::Gateway> gateways = cluster.config().gateways;
  if (groups.size() < cluster.config().groups.size()) {
    std::erase_if(gateways, [&](const config::Gateway& gateway) {
      return std::ranges::none_of(groups, [&](const auto* group) { return group->uses(gateway); });
    });
  }
  std::vector<Question> questions;
  for (const config::Group* group : groups) {
    for (const config::Node& node : group->replicas) {
      questions.push_back({&node, group->name, kStatusRequest});
    }
  }
  for (const config::Gateway& node : gateways) questions.push_back({&node, "", kStatusRequest});
  const machine::Machines machines = machines_for(cluster.config(), groups);
  for (const config::Machine* node : machines) questions.push_back({node, "", kStatusRequest});
  const std::vector<Answer> answers =
      follow_seats(cluster, groups, cluster.ask_all(questions, patience), patience);

  Json document{{"groups", Json::array()}};
  auto next = answers.begin();
  for (const config::Group* group : groups) {
    document["groups"].push_back(judge_group(*group, {next, kReplicas}));
    next += kReplicas;
  }
  for (const config::Gateway& node : gateways) {
    document["gateways"].push_back(describe_node(node, *next++));
    document["gateways"].back()["pool"] = node.pool;
  }
  for (const config::Machine* node : machines) {
    document["machines"].push_back(describe_node(*node, *next++));
    document["machines"].back()["zone"] = node->zone;
    document["machines"].back()["is_foreign"] = is_foreign(cluster, document["machines"].back());
  }
  if (!machines.empty()) {
    document["applied"] = cluster.directory().applied().number;
    document["own_file_differs"] = cluster.directory().differs_from_own_file();
  }
  for (size_t group = 0; group < groups.size(); ++group) {
    std::vector<std::reference_wrapper<const Json>> own;
    for (size_t i = 0; i < gateways.size(); ++i) {
      if (groups[group]->uses(gateways[i])) own.emplace_back(document["gateways"][i]);
    }
    consult_gateways(document["groups"][group], own);
    if (groups[group]->is_placed) {
      describe_placement(cluster.config(), *groups[group], document["groups"][group],
                         member(document, "machines"));
    } else {
      consult_files(cluster, document["groups"][group], member(document, "gateways"));
    }
    consult_layout(document["groups"][group], member(document, "gateways"));
  }
  return document;
}

Json survey_group(const Cluster& cluster, const config::Group& group) {
  return judge_group(group,
                     follow_seats(cluster, {&group}, cluster.ask_replicas({&group}, kStatusRequest),
                                  Cluster::kAnswerTimeout));
}

void locate_replicas(const Cluster& cluster) {
  const Groups groups = cluster.groups("");
  follow_seats(cluster, groups, cluster.ask_replicas(groups, kStatusRequest),
               Cluster::kAnswerTimeout);
}

config::Member find_primary(const Cluster& cluster, const config::Group& group) {
  const Instant deadline = Clock::now() + kFailoverTime;
  do {
    const Json seen = survey_group(cluster, group);
    if (!seen["primary"].is_null()) return cluster.config().replica(text(seen, "primary"));
    std::this_thread::sleep_for(kPollInterval);
  } while (Clock::now() < deadline);
  throw Error("group \"{}\" has no primary: `understudy status` says why", group.name);
}

void wait_until_clear(const std::function<std::string()>& obstacle, Duration limit) {
  const Instant start = Clock::now();
  Instant told_at = start;
  std::string told;
  for (std::string now = obstacle(); !now.empty(); now = obstacle()) {
    if (Clock::now() - start > limit) throw Error("gave up waiting: {}", now);
    if (now != told && Clock::now() - told_at > kProgressInterval) {
      fmt::print(stderr, "Waiting: {}\n", printable(now));
      told = now;
      told_at = Clock::now();
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace understudy::cli
