// understudy history
#include <fmt/chrono.h>

#include <algorithm>
#include <set>

#include "base/estimate.h"
#include "base/report.h"
#include "cli/cluster.h"
#include "cli/commands.h"
#include "cli/resumptions.h"
#include "cli/table.h"

namespace understudy::cli {
namespace {

struct Options {
  std::string config;
  std::string group;
  bool json = false;
};

// Each replica remembers its own takeovers. Epochs order them, whatever the clocks say.
Json gather(const Groups& groups, const std::vector<Answer>& answers, const char* kind) {
  Json all = Json::array();
  auto answer = answers.begin();
  for (const config::Group* group : groups) {
    const auto first = static_cast<ptrdiff_t>(all.size());
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      for (Json& event : field<std::vector<Json>>(answer++->reply, kind)) {
        event["group"] = group->name;
        all.push_back(std::move(event));
      }
    }
    std::sort(all.begin() + first, all.end(), [](const Json& left, const Json& right) {
      return field<Epoch>(left, "epoch") < field<Epoch>(right, "epoch");
    });
  }
  return all;
}

std::vector<Answer> ask_for_events(const Cluster& cluster, const Groups& groups) {
  std::vector<Answer> answers = cluster.ask_replicas(groups, {{"op", "history"}});
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i]) continue;
    fmt::print(stderr, "The takeovers by \"{}\" are missing: {}\n",
               groups[i / kReplicas]->replicas.at(i % kReplicas).name,
               printable(answers[i].failure));
  }
  if (!groups.empty() && std::none_of(answers.begin(), answers.end(), std::identity()))
    exit_with(1);
  return answers;
}

// Several replicas record the same one.
Json gather_resumptions(const Groups& groups, const std::vector<Answer>& answers) {
  Json all = gather(groups, answers, "resumptions");
  const auto are_one = [](const Json& left, const Json& right) {
    return left["group"] == right["group"] &&
           field<Epoch>(left, "epoch") == field<Epoch>(right, "epoch");
  };
  all.erase(std::unique(all.begin(), all.end(), are_one), all.end());
  return all;
}

// Both replicas that stay record a move. One that was away may have heard of it late.
Json gather_changes(const Groups& groups, const std::vector<Answer>& answers) {
  auto all = gather(groups, answers, "changes").get<std::vector<Json>>();
  std::ranges::stable_sort(all, {}, [](const Json& each) { return field<double>(each, "time"); });
  std::set<std::pair<std::string, uint64_t>> moves;
  Json once = Json::array();
  for (const Json& each : all) {
    if (!each.contains("moves") ||
        moves.emplace(text(each, "replica"), field<uint64_t>(each, "moves")).second)
      once.push_back(each);
  }
  return once;
}

std::string format_changes(const Json& changes) {
  std::vector<Row> rows = {{"TIME (UTC)", "GROUP", "CHANGE"}};
  for (const Json& change : changes) {
    const auto missing = field<double>(change, "missing_s");
    const std::string what =
        change.contains("gateway")
            ? fmt::format("the gateway {} was retired", text(change, "gateway"))
            : fmt::format("{} moved from {} to {}", text(change, "replica"), text(change, "from"),
                          text(change, "to"));
    rows.push_back(
        {fmt::format("{:%F %T}", fmt::gmtime(field<time_t>(change, "time"))), text(change, "group"),
         what + (missing > 0 ? ", when it had been missing for " + roughly(missing) : "")});
  }
  return changes.empty() ? "" : "\n" + format_table(rows);
}

void show_history(const Options& options) {
  const Cluster cluster(options.config);
  const Groups groups = cluster.groups(options.group);
  const std::vector<Answer> answers = ask_for_events(cluster, groups);
  const Json events = gather(groups, answers, "events");
  const Json resumptions = gather_resumptions(groups, answers);
  const Json changes = gather_changes(groups, answers);
  if (options.json) {
    return fmt::print(
        "{}\n",
        Json{{"events", events}, {"resumptions", resumptions}, {"changes", changes}}.dump(2));
  }
  std::vector<Row> rows = {{"TIME (UTC)", "GROUP", "EPOCH", "PRIMARY", "PAUSE", "CAUSE"}};
  for (const Json& event : events) {
    rows.push_back(
        {fmt::format("{:%F %T}", fmt::gmtime(field<time_t>(event, "time"))), text(event, "group"),
         std::to_string(field<Epoch>(event, "epoch")), text(event, "primary"),
         fmt::format("{:.0f} ms", field<double>(event, "pause_ms")), text(event, "cause")});
  }
  fmt::print("{}{}", format_table(rows), format_changes(changes));
  for (const Json& each : resumptions) {
    fmt::print("note: {}: {}\n", text(each, "group"), describe_resumption(each));
  }
}

}  // namespace

void add_history_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "history", "List changes of primary, with cause and pause, and of members");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "Only this group");
  command.add_flag("--json", options->json, "Print JSON");
  command.callback([options] { show_history(*options); });
}

}  // namespace understudy::cli
