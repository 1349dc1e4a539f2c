#include "cli/machines.h"

#include "base/estimate.h"
#include "cli/table.h"

namespace understudy::cli {
namespace {

constexpr size_t kMostListedBriefly = 4;

std::string obstacle_to_repair(const Json& primary, const Json& machines) {
  for (const Json& machine : machines) {
    if (machine["name"] != member(primary, "machine")) continue;
    if (!field<bool>(machine, "reachable"))
      return fmt::format("the service of {}, the primary's machine, does not answer",
                         text(machine, "name"));
    for (const Json& replica : member(machine, "replicas")) {
      if (replica["name"] == primary["name"]) return text(replica, "repair");
    }
  }
  return "";
}

// Empty if there is nothing.
std::string trouble_of(const Json& machine, uint64_t applied) {
  if (!field<bool>(machine, "reachable")) return "unreachable: " + text(machine, "why");
  if (field<bool>(machine, "is_foreign")) return kOfAnotherFleet;
  std::vector<std::string> troubles{text(machine, "trouble")};
  const auto number = field<uint64_t>(member(machine, "edition"), "number");
  if (number < applied && troubles.front().empty())
    troubles.push_back(fmt::format("it has yet to get file {}", applied));
  for (const Json& replica : member(machine, "replicas")) {
    if (text(replica, "trouble").empty()) continue;
    troubles.push_back(fmt::format("{}: {}", text(replica, "name"), text(replica, "trouble")));
  }
  std::erase(troubles, "");
  return fmt::to_string(fmt::join(troubles, "; "));
}

}  // namespace

std::vector<Answer> ask_machines(const Cluster& cluster, const Json& request) {
  std::vector<Question> questions;
  for (const config::Machine& machine : cluster.config().machines)
    questions.push_back({&machine, "", request});
  std::vector<Answer> answers = cluster.ask_all(questions, Cluster::kAnswerTimeout);
  for (Answer& answer : answers) {
    if (is_foreign(cluster, answer.reply)) answer = {{}, kOfAnotherFleet};
  }
  return answers;
}

bool is_foreign(const Cluster& cluster, const Json& status) {
  return field<fleet::Edition>(status, "edition")
      .is_foreign_to(cluster.directory().applied().edition());
}

machine::Spread spread_of(const Cluster& cluster, const std::vector<Answer>& answers) {
  std::map<Ipv4, size_t> seats;
  for (const config::Group& group : cluster.config().groups) {
    for (const config::Node& replica : group.replicas) ++seats[replica.address.address];
  }
  machine::Spread spread(cluster.config());
  for (size_t i = 0; i < answers.size(); ++i) {
    if (!answers[i] || field<bool>(answers[i].reply, "retired")) continue;
    const config::Machine& machine = cluster.config().machines[i];
    const auto homes =
        std::ranges::count_if(member(answers[i].reply, "replicas"),
                              [](const Json& each) { return each["slot"] == each["home"]; });
    spread.add(machine, seats[machine.address.address], homes);
  }
  return spread;
}

std::string address_or_name(const config::Config& config, const std::string& target) {
  const auto machine = std::ranges::find(config.machines, target, &config::Node::name);
  return machine == config.machines.end() ? target : format_address(machine->address.address);
}

std::string describe_host(const config::Config& config, const config::Node& replica) {
  const config::Machine* machine = config.machine_at(replica.address.address);
  return fmt::format("{}the host of \"{}\"", machine != nullptr ? machine->name + ", " : "",
                     replica.name);
}

void describe_placement(const config::Config& config, const config::Group& group, Json& judged,
                        const Json& machines) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const config::Machine* machine = config.machine_at(group.replicas.at(slot).address.address);
    judged["replicas"][slot]["machine"] = machine != nullptr ? Json(machine->name) : Json();
    judged["replicas"][slot]["zone"] = machine != nullptr ? Json(machine->zone) : Json();
  }
  Json& repair = judged["repair"];
  for (const Json& primary : judged["replicas"]) {
    if (primary["name"] != judged["primary"]) continue;
    for (const Json& seat : member(primary, "seats")) {
      const Duration missing = 1ms * field<int64_t>(seat, "missing_ms");
      if (missing < 1s) continue;
      const bool is_planned =
          group.replace_after != Duration::max() && !field<bool>(seat, "drained");
      const std::string obstacle = obstacle_to_repair(primary, machines);
      repair = {
          {"replica", seat["name"]},
          {"missing_s", missing / 1s},
          {"drained", field<bool>(seat, "drained")},
          {"due_in_s",
           is_planned ? Json(std::max<Duration>(group.replace_after - missing, 0s) / 1s) : Json()},
          {"obstacle", is_planned && missing >= group.replace_after && !obstacle.empty()
                           ? Json(obstacle)
                           : Json()}};
    }
  }
}

std::string note_on_repair(const Json& group) {
  const Json& repair = member(group, "repair");
  if (repair.is_null()) return "";
  const std::string fate =
      field<bool>(repair, "drained")
          ? "was drained, so only `understudy retire` or `move` replaces it"
      : repair["due_in_s"].is_null()  ? "only `understudy retire` or `move` replaces it"
      : !repair["obstacle"].is_null() ? "its replacement waits, since " + text(repair, "obstacle")
      : repair["due_in_s"] == 0
          ? "is being replaced"
          : "will be replaced in " + roughly(field<double>(repair, "due_in_s"));
  return fmt::format("{} has been missing for {}, and {}", text(repair, "replica"),
                     roughly(field<double>(repair, "missing_s")), fate);
}

std::string format_machines(const Json& document, bool briefly) {
  const Json& machines = member(document, "machines");
  if (machines.empty()) return "";
  const auto applied = field<uint64_t>(document, "applied");
  std::vector<Row> rows = {{"MACHINE", "ADDRESS", "ZONE", "REPLICAS", "STATE"}};
  size_t unwell = 0;
  for (const Json& machine : machines) {
    const std::string trouble = trouble_of(machine, applied);
    unwell += trouble.empty() ? 0 : 1;
    if (briefly && (trouble.empty() || unwell > kMostListedBriefly)) continue;
    const bool answers = field<bool>(machine, "reachable");
    rows.push_back({text(machine, "name"), text(machine, "address"),
                    text(machine, "zone").empty() ? "-" : text(machine, "zone"),
                    answers ? std::to_string(member(machine, "replicas").size()) : "-",
                    !trouble.empty()                  ? trouble
                    : field<bool>(machine, "retired") ? "retired"
                    : field<bool>(machine, "drained") ? "drained"
                                                      : "well"});
  }
  return fmt::format(
      "\n{} of {} machines are well; {}\n{}", machines.size() - unwell, machines.size(),
      applied == 0
          ? "no file has been applied"
          : fmt::format(
                "file {} is applied{}", applied,
                field<bool>(document, "own_file_differs") ? ", and not this command's own" : ""),
      rows.size() > 1 ? format_table(rows) : "");
}

}  // namespace understudy::cli
