// understudy history
#include <fmt/chrono.h>

#include <algorithm>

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
  if (std::none_of(answers.begin(), answers.end(), std::identity())) exit_with(1);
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

void show_history(const Options& options) {
  const Cluster cluster(options.config);
  const Groups groups = cluster.groups(options.group);
  const std::vector<Answer> answers = ask_for_events(cluster, groups);
  const Json events = gather(groups, answers, "events");
  const Json resumptions = gather_resumptions(groups, answers);
  if (options.json) {
    return fmt::print("{}\n", Json{{"events", events}, {"resumptions", resumptions}}.dump(2));
  }
  std::vector<Row> rows = {{"TIME (UTC)", "GROUP", "EPOCH", "PRIMARY", "PAUSE", "CAUSE"}};
  for (const Json& event : events) {
    rows.push_back(
        {fmt::format("{:%F %T}", fmt::gmtime(field<time_t>(event, "time"))), text(event, "group"),
         std::to_string(field<Epoch>(event, "epoch")), text(event, "primary"),
         fmt::format("{:.0f} ms", field<double>(event, "pause_ms")), text(event, "cause")});
  }
  fmt::print("{}", format_table(rows));
  for (const Json& each : resumptions) {
    fmt::print("note: {}: {}\n", text(each, "group"), describe_resumption(each));
  }
}

}  // namespace

void add_history_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("history", "List changes of primary, with cause and pause");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "Only this group");
  command.add_flag("--json", options->json, "Print JSON");
  command.callback([options] { show_history(*options); });
}

}  // namespace understudy::cli
