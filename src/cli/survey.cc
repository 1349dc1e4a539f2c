#include "cli/survey.h"

#include <thread>

#include "base/error.h"
#include "base/report.h"

namespace understudy::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kProgressInterval = 2s;
constexpr Duration kFailoverTime = 3s;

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

// The state, and the reason unless all is well.
std::pair<std::string, std::string> verdict(const Json& replicas, const Json* primary) {
  std::vector<std::string> problems;
  int empty = 0;
  int formed = 0;
  for (const Json& replica : replicas) {
    if (!field<bool>(replica, "ready")) problems.push_back(explain(replica));
    formed += field<bool>(replica, "formed");
    empty += text(replica, "role") == "empty";
  }
  const std::string why = fmt::format("{}", fmt::join(problems, "; "));
  if (empty == kReplicas) return {"unformed", "run `understudy init`"};
  if (formed == 0 && empty == 0) return {"down", "no replica answers"};
  if (primary == nullptr) return {"down", "it has no primary"};
  if (field<int>(*primary, "listeners") == 0) return {"down", explain(*primary)};
  if (field<Json>(*primary, "unpublished_ports").size() == field<size_t>(*primary, "listeners")) {
    return {"down", "the server listens on no port that `ports` publishes"};
  }
  if (field<int>(*primary, "gateways_reached") == 0)
    return {"down", "no gateway reaches the primary"};
  return {problems.empty() ? "protected" : "degraded", why};
}

}  // namespace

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
  const auto [state, why] = verdict(replicas, primary);
  return {{"name", group.name},
          {"virtual_address", format_address(group.virtual_address)},
          {"state", state},
          {"why", why},
          {"survives_crash", state == "protected"},
          {"epoch", primary != nullptr ? field<Epoch>(*primary, "epoch") : epoch},
          {"primary", primary != nullptr ? primary->at("name") : Json()},
          {"connections", primary != nullptr ? field<uint64_t>(*primary, "connections") : 0},
          {"volume", primary != nullptr ? field<Json>(*primary, "volume") : Json()},
          {"replicas", replicas}};
}

Json survey(const Cluster& cluster, const Groups& groups, Duration patience) {
  const std::vector<config::Gateway>& gateways = cluster.config().gateways;
  std::vector<Question> questions;
  for (const config::Group* group : groups) {
    for (const config::Node& node : group->replicas) {
      questions.push_back({&node, group->name, kStatusRequest});
    }
  }
  for (const config::Gateway& node : gateways) questions.push_back({&node, "", kStatusRequest});
  const std::vector<Answer> answers = cluster.ask_all(questions, patience);

  Json document;
  auto next = answers.begin();
  for (const config::Group* group : groups) {
    document["groups"].push_back(judge_group(*group, {next, kReplicas}));
    next += kReplicas;
  }
  for (const config::Gateway& node : gateways) {
    document["gateways"].push_back(describe_node(node, *next++));
  }
  return document;
}

Json survey_group(const Cluster& cluster, const config::Group& group) {
  return judge_group(group, cluster.ask_replicas({&group}, kStatusRequest));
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
