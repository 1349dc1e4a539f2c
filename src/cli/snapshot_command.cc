// understudy snapshot: keeps previous versions of the data folders. See runtime/fs/snapshots.h.
#include <fmt/ranges.h>

#include <sstream>
#include <thread>

#include "cli/commands.h"
#include "cli/job_caller.h"
#include "cli/survey.h"
#include "cli/table.h"
#include "config/setting.h"
#include "volume/history.h"

namespace understudy::cli {
namespace {

struct Options {
  std::string config;
  std::string group;
  std::vector<std::string> names;
  std::string every;
  size_t keep = 0;
  bool json = false;
};

std::string ask(const Options& options, std::vector<std::string> words) {
  const Cluster cluster(options.config);
  words.insert(words.begin(), "snapshot");
  return run_built_in(cluster, cluster.one_group(options.group), std::move(words));
}

void take(const Options& options) {
  constexpr int kMostTries = 600;
  std::vector<std::string> words{"take"};
  for (int tries = 1;; ++tries) {
    try {
      return fmt::print("{}\n", ask(options, words));
    } catch (const Error& error) {
      const std::string_view why = error.what();
      if (!why.starts_with(volume::kSecondIsUsed) || tries == kMostTries) throw;
      if (tries == 1) words.emplace_back(why.substr(volume::kSecondIsUsed.size()));
      std::this_thread::sleep_for(100ms);
    }
  }
}

std::string describe(volume::Interval interval) {
  if (interval == volume::kByCommand) return "until dropped";
  for (const auto& [unit, seconds] : {std::pair('d', 86400), {'h', 3600}, {'m', 60}}) {
    if (interval % seconds == 0) return fmt::format("every {}{}", interval / seconds, unit);
  }
  return fmt::format("every {}s", interval);
}

void schedule(const Options& options) {
  const std::optional<std::chrono::seconds> interval = config::parse_duration(options.every);
  if (!interval)
    throw Error("--every must be a time from 1s to 365d, such as 1h or 1d, not \"{}\"",
                options.every);
  ask(options, {"schedule", std::to_string(interval->count()), std::to_string(options.keep)});
}

void list(const Options& options) {
  Json all{{"snapshots", Json::array()}, {"schedules", Json::array()}};
  std::vector<Row> rows{{"NAME", "KEPT"}};
  std::string schedules;
  std::istringstream answer(ask(options, {"list"}));
  for (std::string kind, line; std::getline(answer >> kind, line);) {
    std::istringstream words(line);
    std::string name;
    if (kind == "snapshot") words >> name;
    const std::vector<int64_t> numbers(std::istream_iterator<int64_t>(words), {});
    if (kind == "blocks") {
      all["bytes"] = numbers.at(0) * volume::kBlockSize;
    } else if (kind == "schedule") {
      all["schedules"].push_back({{"every_seconds", numbers.at(0)}, {"keep", numbers.at(1)}});
      schedules += fmt::format("One is taken {}, and the last {} are kept.\n", describe(numbers[0]),
                               numbers[1]);
    } else if (kind == "snapshot") {
      all["snapshots"].push_back({{"name", name}, {"kept_by", numbers}});
      std::vector<std::string> keepers;
      std::ranges::transform(numbers, std::back_inserter(keepers), describe);
      rows.push_back({name, fmt::to_string(fmt::join(keepers, ", "))});
    }
  }
  if (options.json) return fmt::print("{}\n", all.dump(2));
  if (rows.size() == 1) return fmt::print("There are no snapshots.\n{}", schedules);
  fmt::print("{}They hold {} that the files no longer do.\n{}", format_table(rows),
             format_bytes(all["bytes"]), schedules);
}

}  // namespace

void add_snapshot_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& snapshot =
      *app.add_subcommand("snapshot", "Keep previous versions of the data folders");
  snapshot.require_subcommand(1);
  const auto add = [&](const char* name, const char* purpose,
                       void (*run)(const Options&)) -> CLI::App& {
    CLI::App& command = *snapshot.add_subcommand(name, purpose);
    add_config_option(command, options->config);
    add_group_option(command, options->group, "The group, if there are several");
    return *command.callback([options, run] { run(*options); });
  };
  add("take", "Take one now, and print its name", take);
  add("list", "Show the snapshots, their space and the schedules", list)
      .add_flag("--json", options->json, "Print JSON");
  add("drop", "Remove snapshots for good",
      [](const Options& given) {
        for (const std::string& name : given.names) ask(given, {"drop", name});
      })
      .add_option("name", options->names, "As `list` shows it")
      ->required();
  CLI::App& begin = add("schedule", "Take one at each interval, and drop the oldest", schedule);
  CLI::App& end =
      add("unschedule", "End a schedule. Its snapshots stay until they are dropped", schedule);
  for (CLI::App* command : {&begin, &end}) {
    command->add_option("--every", options->every, "Such as 1h or 1d, counted from midnight UTC")
        ->required();
  }
  begin.add_option("--keep", options->keep, "How many")
      ->required()
      ->check(CLI::Range(size_t{1}, volume::History::kMostSnapshots));
}

}  // namespace understudy::cli
