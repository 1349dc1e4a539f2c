#include "cli/restart.h"

#include <random>
#include <set>

#include "base/error.h"
#include "base/report.h"
#include "cli/survey.h"

namespace understudy::cli {
namespace {

constexpr const char* kNoPrimary = "the group has no primary";
// A server that spins for this long without taking its signal is not busy saving anything.
constexpr Duration kDeafFor = 10s;
constexpr Duration kLongestAnswer = 10s;
constexpr Duration kLongestLook = 1s;  // A primary that answers later may have been frozen.

// A replica that cannot vouch for its server may lead without serving.
std::optional<Slot> find_leader(const Cluster& cluster, const config::Group& group) {
  const Json seen = survey_group(cluster, group);
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Json& replica = seen["replicas"][slot];
    if (text(replica, "role") == "primary" && replica["epoch"] == seen["epoch"]) return slot;
  }
  return std::nullopt;
}

uint64_t starts_of(const Json& replica) {
  return field<uint64_t>(field<Json>(replica, "server"), "starts");
}

// Any replica may be the next to start the server, so each should have the new settings.
void reread_everywhere(const Cluster& cluster, const config::Group& group) {
  const std::vector<Answer> answers = cluster.ask_replicas({&group}, {{"op", "reread"}});
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (answers[slot]) continue;
    fmt::print(stderr, "Warning: {} keeps its old settings: {}\n", group.replicas[slot].name,
               printable(answers[slot].failure));
  }
}

// Only the leader is asked, so that a dead backup delays nothing. A request that it has yet to log
// ends with it, so the request is repeated. That has no effect once the log holds it.
class Restart {
 public:
  Restart(const Cluster& cluster, const config::Member& leader, bool force, Duration limit,
          std::optional<Index> may_lose_from, bool sets_clock)
      : cluster_(cluster),
        leader_(leader),
        force_(force),
        limit_(limit),
        request_{{"op", "restart"}, {"force", force}, {"request", std::random_device()()}} {
    if (may_lose_from) request_["may_lose_from"] = *may_lose_from;
    if (sets_clock) request_["sets_clock"] = true;
  }

  void run() {
    insist([] { return Json{{"op", "reread"}}; });
    reread_everywhere(cluster_, leader_.group);
    const Json before = insist([] { return Json{{"op", "status"}}; });
    starts_ = starts_of(before);
    earlier_runtime_ = field<Json>(before, "runtime");
    take(insist([this] {
      Json request = request_;
      request_["after_starts"] = starts_;
      return request;
    }));
    earlier_signal_ = last_signal_;
    wait_for_start();
    wait_until_clear(
        [this] {
          const Json seen = look();
          latest_ = seen;
          return seen.is_null() ? kNoPrimary : text(seen, "why");
        },
        limit_);
    require_settings_of(before);
  }

  // After run(). Empty if no other runtime was at hand.
  std::string news_of_runtime() const {
    const auto runtime = field<Json>(latest_, "runtime");
    if (text(runtime, "hash") != text(earlier_runtime_, "hash")) {
      return fmt::format("it has moved from runtime {} to {}", name_of_runtime(earlier_runtime_),
                         name_of_runtime(runtime));
    }
    const std::string waiting = describe_waiting_runtime(Json::array({latest_}));
    if (waiting.empty()) return "";
    return fmt::format(
        "it keeps runtime {}{}; {}", name_of_runtime(runtime),
        text(runtime, "obstacle").empty() ? ", since no backup was ready to move" : "", waiting);
  }

 private:
  // A primary on which the server keeps failing hands over, and the next goes by its own file.
  void require_settings_of(const Json& first) const {
    const auto wanted = field<uint64_t>(first, "server_settings");
    if (wanted == 0 || starts_of(latest_) <= starts_ + 1 ||
        field<uint64_t>(latest_, "server_settings", wanted) == wanted) {
      return;
    }
    throw Error(
        "the server did not last with the settings of {0}, and now runs with those of {1}, which "
        "differ. The log of {0} says why. Give every replica the same file, and restart",
        text(first, "name"), text(latest_, "name"));
  }

  Answer ask(const Json& request, Duration patience = Cluster::kAnswerTimeout) const {
    return cluster_.ask_all({{&leader_.node(), leader_.group.name, request}}, patience)[0];
  }

  // Follows the leader through failovers. Throws if one refuses, and goes on leading.
  Json insist(const std::function<Json()>& make_request) {
    Answer answer;
    wait_until_clear(
        [&]() -> std::string {
          if (look().is_null()) return kNoPrimary;
          answer = ask(make_request(), kLongestAnswer);
          if (answer.refused && !look().is_null()) {
            throw Error("replica \"{}\": {}", leader_.node().name, answer.failure);
          }
          return answer.failure;
        },
        limit_);
    return answer.reply;
  }

  // The leader's status, or null.
  Json look() {
    Json seen = ask({{"op", "status"}}).reply;
    if (text(seen, "role") == "primary") return seen;
    leader_.slot = find_leader(cluster_, leader_.group).value_or(leader_.slot);
    return {};
  }

  void take(const Json& reply) {
    last_signal_ = field<Json>(reply, "signalled_at");
    if (reply.contains("stop_timeout")) stop_timeout_ = 1s * field<int64_t>(reply, "stop_timeout");
    if (!field<bool>(reply, "killed") || std::exchange(killed_, true)) return;
    fmt::print(stderr, "Warning: killing the server, which loses what it has not saved{}{}\n",
               holdup_.empty() ? "" : ": ", printable(holdup_));
  }

  // Each new leader gets the whole time.
  void wait_for_start() {
    const Duration patience =
        stop_timeout_.value_or(0s) * (earlier_signal_.is_null() ? 1 : 2) + limit_;
    std::string obstacle;
    do {
      wait_until_clear(
          [&, known = leaders_.size()] {
            obstacle = obstacle_to_start();
            return leaders_.size() == known ? obstacle : "";
          },
          patience);
    } while (!obstacle.empty());
  }

  // A server saves nothing during an outage or a replay, so only what is seen to pass counts.
  void count_time_to_stop(const Json& leader) {
    // Its copy may have to begin a long computation again.
    if (!leader.is_null() && leaders_.insert(field<Json>(leader, "instance")).second)
      time_given_ = {};
    const auto server = field<Json>(leader, "server");
    const bool runs = !text(server, "stuck").empty() ||
                      (field<bool>(leader, "serving") && !text(server, "stopping").empty());
    const Instant now = Clock::now();
    if (runs && seen_stopping_at_) time_given_ += std::min(now - *seen_stopping_at_, kLongestLook);
    seen_stopping_at_ = runs ? std::optional(now) : std::nullopt;
  }

  std::string obstacle_to_start() {
    const Json seen = look();
    count_time_to_stop(seen);
    if (seen.is_null()) return kNoPrimary;
    if (starts_of(seen) > starts_) return "";
    const auto server = field<Json>(seen, "server");
    const std::string stuck = text(server, "stuck");
    const std::string remaining = text(server, "stopping");
    holdup_ = stuck.empty() && !remaining.empty() ? "still running are " + remaining : stuck;

    if (!holdup_.empty() && stop_timeout_) {
      const bool deaf = force_ && remaining.empty() && time_given_ >= kDeafFor;
      const bool is_late = time_given_ >= *stop_timeout_;
      if (is_late && force_ && !deaf && has_only_joined()) {
        signal_again();
      } else if (is_late || deaf) {
        give_up_on_server();
      }
    }
    const Answer answer = ask(request_);
    if (answer.failure.find(kAcceptLossOption) != std::string::npos) {
      throw Error("replica \"{}\": {}", leader_.node().name, answer.failure);
    }
    if (!answer) return answer.failure;
    take(answer.reply);
    if (!holdup_.empty()) return "the server is stopping: " + holdup_;
    const std::string why = field<bool>(seen, "serving") ? "" : text(seen, "why");
    return why.empty() ? "the old server has yet to end" : why;
  }

  bool has_only_joined() const {
    return !earlier_signal_.is_null() && earlier_signal_ == last_signal_;
  }

  // The server may have refused the earlier one, for a reason that has since been put right.
  void signal_again() {
    request_["request"] = std::random_device()();
    earlier_signal_ = nullptr;
    time_given_ = {};
  }

  void give_up_on_server() {
    request_["kill"] = true;
    if (force_) return;
    throw Error(
        "the server has not stopped after {} s: {}. Nothing was killed, and it is started again "
        "whenever it ends. If it needs another signal or more time, set `stop_signal` or "
        "`stop_timeout`. `understudy restart --force` kills it",
        *stop_timeout_ / 1s, holdup_);
  }

  const Cluster& cluster_;
  config::Member leader_;
  bool force_;
  Duration limit_;
  uint64_t starts_ = 0;
  Json request_;
  Json earlier_runtime_;
  Json latest_;  // The primary's status.
  std::optional<Duration> stop_timeout_;
  std::set<Json> leaders_;  // The processes that have led since the request.
  Duration time_given_{};
  std::optional<Instant> seen_stopping_at_;  // If it was at the last look.
  Json last_signal_;                         // When the primary says that the server had it.
  Json earlier_signal_;                      // The same, from before this request.
  std::string holdup_;
  bool killed_ = false;
};

}  // namespace

void restart_server(const Cluster& cluster, const config::Group& group, bool force, Duration limit,
                    std::optional<Index> may_lose_from, bool sets_clock) {
  const std::optional<Slot> slot = find_leader(cluster, group);
  const config::Member leader = slot ? config::Member{group, *slot} : find_primary(cluster, group);
  Restart restart(cluster, leader, force, limit, may_lose_from, sets_clock);
  restart.run();
  fmt::print("{}: the server was restarted, and listens again\n", group.name);
  if (const std::string news = restart.news_of_runtime(); !news.empty())
    fmt::print("{}: {}\n", group.name, printable(news));
}

}  // namespace understudy::cli
