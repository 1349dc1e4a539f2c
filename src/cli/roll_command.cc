// understudy roll: restarts a node or a machine at a moment when its groups can spare it.
#include <spawn.h>
#include <sys/wait.h>

#include <random>
#include <thread>

#include "base/error.h"
#include "base/own_address.h"
#include "base/process.h"
#include "cli/commands.h"
#include "cli/machines.h"
#include "cli/spare.h"
#include "cli/survey.h"

namespace understudy::cli {
namespace {

using Words = std::vector<std::string>;

// For keepalived or a routing daemon to notice.
constexpr Duration kTimeToReroute = 500ms;
constexpr int kSecondsAside = 60;

struct Options {
  std::string config;
  std::string target;
  Words command;
  double timeout_s = 1800;
};

void run_command(Words command) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  std::fflush(stdout);
  pid_t child = 0;
  const int error = posix_spawnp(&child, arguments[0], nullptr, nullptr, arguments.data(), environ);
  if (error != 0) throw SystemError(error, "cannot run " + command[0]);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (status != 0) throw Error("{} {}", command[0], describe_exit(status));
}

class Roll {
 public:
  Roll(const Cluster& cluster, std::string target, Duration limit)
      : cluster_(cluster), target_(std::move(target)), limit_(limit) {
    const auto is_meant = [this](const config::Node& node) {
      return node.name == target_ || format_address(node.address.address) == target_;
    };
    for (const config::Gateway& gateway : cluster.config().gateways) {
      if (is_meant(gateway)) gateways_.push_back({&gateway});
    }
    for (const config::Group& group : cluster.config().groups) {
      const auto members = std::ranges::count_if(group.replicas, is_meant);
      if (members > 1) throw Error("group \"{}\" can spare only one replica at a time", group.name);
      if (members == 1)
        replicas_.push_back({&*std::ranges::find_if(group.replicas, is_meant), group.name});
      const bool has_gateway =
          std::ranges::any_of(cluster.config().gateways_of(group),
                              [&](const config::Gateway* gateway) { return is_meant(*gateway); });
      if (members == 1 || has_gateway) groups_.push_back(&group);
    }
    for (const config::Machine& machine : cluster.config().machines) {
      if (is_meant(machine)) machines_.push_back({&machine});
    }
    for (const auto& nodes : {replicas_, gateways_}) {
      for (const Question& each : nodes) instances_[each.node->name] = {};
    }
    if (instances_.empty() && machines_.empty())
      throw Error("no replica or gateway has the name or address \"{}\"", target_);
  }

  Words restart_by_systemd() const {
    Words command{"systemctl", "restart"};
    for (const auto& [kind, nodes] :
         {std::pair{"machine", machines_}, {"replica", replicas_}, {"gateway", gateways_}}) {
      for (const Question& each : nodes) {
        if (!is_own_address(each.node->address.address)) {
          throw Error(
              "\"{}\" is on another machine: run this there, or add `-- COMMAND` to restart it",
              each.node->name);
        }
        command.push_back(fmt::format("understudy-{}@{}", kind, each.node->name));
      }
    }
    return command;
  }

  void run(const Words& command) {
    try {
      wait_until_clear([this] { return try_to_take_out(); }, limit_);
      fmt::print("{} can be spared; running `{}`\n", target_, fmt::join(command, " "));
      run_command(command);
      wait_until_clear([this] { return obstacle_to_return(survey(cluster_, groups_)); }, limit_);
    } catch (const Error&) {
      if (has_drained_) drain(false);
      step_aside(0);
      throw;
    }
    wait_until_clear([this] { return drain(false); }, limit_);
    const Json seen = survey(cluster_, groups_);
    tell_of_return(member(seen, "groups"));
    for_each_own(seen, [](const Json& node) {
      if (!field<bool>(node, "draining")) return;
      fmt::print("{} stays drained, until `understudy drain --undo`\n", text(node, "name"));
    });
  }

 private:
  void tell_of_return(const Json& groups) const {
    const auto weak = std::find_if(groups.begin(), groups.end(),
                                   [](const Json& group) { return group.contains("weak_points"); });
    if (weak == groups.end())
      return fmt::print("{} is back, and its {} group(s) are protected\n", target_, groups.size());
    fmt::print("{} is back, and every replica is ready. But {} is not protected: {}\n", target_,
               text(*weak, "name"), text(*weak, "why"));
  }

  bool is_own(const Json& node) const { return instances_.contains(text(node, "name")); }

  void for_each_own(const Json& seen, const std::function<void(const Json&)>& visit) const {
    for (const Json& group : field<Json>(seen, "groups")) {
      for (const Json& replica : group["replicas"]) {
        if (is_own(replica)) visit(replica);
      }
    }
    for (const Json& gateway : field<Json>(seen, "gateways")) {
      if (is_own(gateway)) visit(gateway);
    }
  }

  // Returns a failure, if there was one.
  std::string ask(const std::vector<Question>& nodes) const {
    for (const Answer& answer : cluster_.ask_all(nodes, 10s)) {
      if (!answer) return answer.failure;
    }
    return "";
  }

  std::string drain(bool on) {
    has_drained_ = on;
    std::vector<Question> questions;
    for (Question each : replicas_) {
      const auto old = was_drained_.find(each.node->name);
      if (old != was_drained_.end() && old->second) continue;
      each.request = {{"op", "drain"}, {"on", on}, {"for_roll", old == was_drained_.end()}};
      questions.push_back(std::move(each));
    }
    return ask(questions);
  }

  void step_aside(int seconds) const {
    std::vector<Question> questions = gateways_;
    for (Question& each : questions) each.request = {{"op", "step_aside"}, {"seconds", seconds}};
    ask(questions);
  }

  // It looks again after setting its own marks, so of two commands at once at least one sees the
  // other's. A node that is down takes none, and needs none.
  std::string try_to_take_out() {
    Json seen = survey(cluster_, groups_);
    for_each_own(seen, [&](const Json& node) {
      if (!node.contains("draining") || node.contains("drained_for_roll")) return;
      was_drained_.emplace(text(node, "name"), field<bool>(node, "draining"));
    });
    std::string obstacle = obstacle_to_leaving(seen);
    if (obstacle.empty()) {
      if (!has_drained_) drain(true);
      if (!gateways_.empty() && seen["gateways"].size() > gateways_.size()) {
        step_aside(kSecondsAside);
        std::this_thread::sleep_for(kTimeToReroute);
      }
      seen = survey(cluster_, groups_);
      obstacle = obstacle_to_leaving(seen);
    }
    if (!obstacle.empty()) {
      if (has_drained_) give_way();
      return obstacle;
    }
    for_each_own(seen, [&](const Json& node) {
      instances_[text(node, "name")] = field<Json>(node, "instance");
      if (text(node, "role") == "primary") obstacle = text(node, "name") + " has yet to hand over";
      if (!field<bool>(node, "draining", true))
        obstacle = text(node, "name") + " is not drained. " + drain(true);
    });
    return obstacle;
  }

  void give_way() {
    drain(false);
    step_aside(0);
    std::this_thread::sleep_for(std::random_device()() % 2000 * 1ms);
  }

  // Any running copy of the server may be the one that is right, or the one that shows it.
  std::string doubt_that_needs_it(const Json& group) const {
    std::string doubt;
    bool runs = false;
    for (const Json& replica : group["replicas"]) {
      const std::string version = text(replica, "version");
      if (!version.empty() && strverscmp(version.c_str(), "0.7.0") < 0) return "";
      doubt += text(replica, "doubt");
      runs |= is_own(replica) && replica.contains("instance");
    }
    return runs ? doubt : "";
  }

  std::string obstacle_to_leaving(const Json& seen) const {
    for (const Json& group : field<Json>(seen, "groups")) {
      std::string why = doubt_that_needs_it(group);
      if (why.empty()) {
        why = why_needed(group, member(seen, "gateways"),
                         [this](const Json& node) { return is_own(node); });
      }
      if (why.empty()) continue;
      return fmt::format("{} cannot spare {}, since {}", text(group, "name"), target_, why);
    }
    return "";
  }

  std::string obstacle_to_return(const Json& seen) const {
    std::string obstacle;
    for_each_own(seen, [&](const Json& node) {
      const std::string name = text(node, "name");
      if (!field<bool>(node, "reachable")) {
        obstacle = fmt::format("{} is not back: {}", name, text(node, "why"));
      } else if (field<Json>(node, "instance") == instances_.at(name)) {
        obstacle = name + " has not been restarted";
      }
    });
    if (!obstacle.empty()) return obstacle;
    for (const Json& group : field<Json>(seen, "groups")) {
      const std::string name = text(group, "name");
      // No wait cures a weak point, and the next roll judges for itself whether it matters.
      if (!field<bool>(group, "survives_crash") && !group.contains("weak_points"))
        return fmt::format("{} is not protected: {}", name, text(group, "why"));
      for (const Json& gateway : seen["gateways"]) {
        if (!is_own(gateway) || !is_in_pool_of(gateway, group) || carries(gateway, group)) continue;
        return fmt::format("{} does not carry {} yet", text(gateway, "name"), name);
      }
    }
    return "";
  }

  const Cluster& cluster_;
  std::string target_;
  Duration limit_;
  std::vector<Question> replicas_;
  std::vector<Question> gateways_;
  std::vector<Question> machines_;  // A fleet's service there. No client notices its restart.
  Groups groups_;
  std::map<std::string, Json> instances_;  // Of each of those nodes, before its restart.
  // Of the replicas from before 0.6.0, which cannot tell this command's mark from the operator's.
  std::map<std::string, bool> was_drained_;
  bool has_drained_ = false;
};

void roll(const Options& options) {
  const Cluster cluster(options.config);
  locate_replicas(cluster);
  Roll roll(cluster, address_or_name(cluster.config(), options.target), seconds(options.timeout_s));
  roll.run(options.command.empty() ? roll.restart_by_systemd() : options.command);
}

}  // namespace

void add_roll_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("roll", "Restart a node or a machine, and keep every connection");
  command.footer(
      "Waits until its groups can spare it, and exits with 0 once they are protected again.");
  add_config_option(command, options->config);
  command
      .add_option("target", options->target,
                  "A replica's or gateway's name, or a machine's name or address")
      ->required();
  command.add_option("command", options->command,
                     "What restarts it, after --. By default, `systemctl restart` of its units");
  add_timeout_option(command, options->timeout_s, "How long to wait, both before and after");
  command.callback([options] { roll(*options); });
}

}  // namespace understudy::cli
