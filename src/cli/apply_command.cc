// understudy apply and create: give a fleet its next file.
#include <toml++/toml.h>

#include <sstream>

#include "base/report.h"
#include "cli/init.h"
#include "cli/machines.h"
#include "config/reload.h"

namespace understudy::cli {
namespace {

// Each machine reads the whole file, and then writes it to its disk.
constexpr Duration kFileTimeout = 4s;

struct ApplyOptions {
  std::string config;
  std::string file;
  bool shows = false;
  bool accept_removals = false;
};

// The machines of the present file and of the next, with what they have.
class Application {
 public:
  Application(const Cluster& cluster, const Path& file, std::string text)
      : cluster_(cluster), next_{.text = std::move(text)}, config_(next_.parse(file)) {}

  void run(bool accepts_removals) {
    config_.require_ports();
    if (config_.machines.empty()) throw Error("the file has no [[machine]] to apply it to");
    survey();
    if (present_.number > 0) check_changes();
    if (!accepts_removals) check_removals();
    const Json applied = next_;
    require_majority(ask({{"op", "promise"}, {"applied", applied}, {"after", present_}}),
                     "nothing has changed");
    const std::vector<Answer> answers =
        ask({{"op", "spread"}, {"applied", applied}, {"promised", true}});
    const size_t count =
        require_majority(answers, "the file may yet spread, or may not: run this again");
    fmt::print("File {} is applied. {} of {} machines have it{}\n", next_.number, count,
               config_.machines.size(),
               count < config_.machines.size() ? ", and the others get it when they return." : ".");
    tell_gateways();
    tell_of_pinned_groups();
  }

 private:
  void survey() {
    machines_ = config_.machines;
    for (const config::Machine& old : cluster_.config().machines) {
      if (std::ranges::count(config_.machines, old.address, &config::Node::address) == 0)
        machines_.push_back(old);
    }
    std::vector<Question> questions;
    for (const config::Machine& machine : machines_)
      questions.push_back({&machine, "", {{"op", "status"}}});
    statuses_ = cluster_.ask_all(questions, Cluster::kAnswerTimeout);
    present_ = cluster_.directory().applied().edition();
    for (const Answer& status : statuses_) {
      const auto edition = field<fleet::Edition>(status.reply, "edition");
      if (edition.supersedes(present_))
        throw Error("another `apply` has come first, and nothing has changed");
      next_.number = std::max(
          {next_.number, edition.number + 1, field<uint64_t>(status.reply, "promised") + 1});
    }
  }

  void check_changes() const {
    const config::Config& before = cluster_.config();
    config::require_same_places(before, config_);
    for (const config::Group& group : config_.groups) {
      const auto old = std::ranges::find(before.groups, group.name, &config::Group::name);
      if (old == before.groups.end() || old->is_placed == group.is_placed) continue;
      throw Error(
          "group \"{}\" cannot {} `replicas` while it exists: restore a backup of it into a new "
          "group",
          group.name, group.is_placed ? "give up its" : "be given");
    }
  }

  // A file that is out of date would stop every group that has been created since.
  void check_removals() const {
    const auto refuse = [](const std::string& what) {
      throw Error(
          "the file lacks {}. `understudy apply --show` prints the one that is applied. If you "
          "mean it, add --accept-removals",
          what);
    };
    for (const config::Group& group : cluster_.config().groups) {
      if (std::ranges::count(config_.groups, group.name, &config::Group::name) == 0)
        refuse(fmt::format("the group \"{}\", which would stop", group.name));
      for (const config::Node& replica : group.replicas) {
        const config::Machine* old = cluster_.config().machine_at(replica.address.address);
        if (group.is_placed && old != nullptr &&
            config_.machine_at(old->address.address) == nullptr)
          refuse(fmt::format("the machine {}, which has {} until `understudy retire`", old->name,
                             replica.name));
      }
    }
  }

  // Those that were silent a moment ago are not waited for again.
  std::vector<Answer> ask(const Json& request) const {
    std::vector<Question> questions;
    std::vector<size_t> numbers;
    for (size_t i = 0; i < machines_.size(); ++i) {
      if (!statuses_[i]) continue;
      questions.push_back({&machines_[i], "", request});
      numbers.push_back(i);
    }
    std::vector<Answer> answers = statuses_;
    const std::vector<Answer> fresh = cluster_.ask_all(questions, kFileTimeout);
    for (size_t i = 0; i < fresh.size(); ++i) answers[numbers[i]] = fresh[i];
    return answers;
  }

  // Of the next file's machines, so that dead ones can be taken out however many they are.
  size_t require_majority(const std::vector<Answer>& answers, std::string_view outcome) const {
    size_t count = 0;
    std::string example;
    for (size_t i = 0; i < config_.machines.size(); ++i) {
      count += answers[i] ? 1 : 0;
      if (!answers[i])
        example = fmt::format("machine {}: {}", machines_[i].name, answers[i].failure);
      if (answers[i].refused && statuses_[i]) throw Error("{}; {}", example, outcome);
    }
    if (2 * count > config_.machines.size()) return count;
    throw Error("only {} of the file's {} machines answer, and it takes a majority ({}); {}", count,
                config_.machines.size(), example, outcome);
  }

  void tell_gateways() const {
    std::vector<Question> questions;
    for (const config::Gateway& gateway : config_.gateways)
      questions.push_back({&gateway, "", {{"op", "spread"}, {"applied", next_}}});
    const std::vector<Answer> answers = cluster_.ask_all(questions, kFileTimeout);
    for (size_t i = 0; i < answers.size(); ++i) {
      const std::string trouble =
          answers[i] ? text(answers[i].reply, "trouble") : answers[i].failure;
      if (!trouble.empty())
        report_warning("gateway {} does not go by it yet: {}", questions[i].node->name, trouble);
    }
  }

  void tell_of_pinned_groups() const {
    if (std::ranges::all_of(config_.groups, &config::Group::is_placed)) return;
    fmt::print(
        "Replicas that the file lists go by their hosts' own copies: put it there, and reload "
        "them.\n");
  }

  const Cluster& cluster_;
  fleet::Applied next_;
  const config::Config config_;
  fleet::Edition present_;
  std::vector<config::Machine> machines_;  // The next file's come first.
  std::vector<Answer> statuses_;
};

void apply(const ApplyOptions& options) {
  const std::string& file = options.file.empty() ? options.config : options.file;
  const Cluster cluster(file);
  if (!options.shows) {
    return Application(cluster, file, config::read_config_text(file)).run(options.accept_removals);
  }
  if (cluster.directory().applied().number == 0)
    throw Error("no machine that answers has an applied file");
  fmt::print("{}", cluster.directory().applied().text);
}

struct CreateOptions {
  InitOptions init;
  std::vector<std::string> addresses;
  std::vector<std::string> settings;
};

std::string table_for(const CreateOptions& options) {
  std::ostringstream table;
  const auto quote = [&](const auto& value) {
    table << toml::toml_formatter(value, toml::format_flags::none) << '\n';
  };
  table << "\n[[group]]\nname = ";
  quote(toml::value(options.init.group));
  table << "virtual_address = ";
  toml::array addresses;
  for (const std::string& address : options.addresses) addresses.push_back(address);
  addresses.size() == 1 ? quote(addresses.front()) : quote(addresses);
  for (const std::string& line : options.settings) table << line << '\n';
  return table.str();
}

// It adds to the applied file, so the operator's own may be old, or have edits that are not due
// yet.
void add_group(const Cluster& cluster, const CreateOptions& options) {
  const Path file = options.init.config;
  const std::string& present = cluster.directory().applied().text;
  const std::string next = present + (present.ends_with('\n') ? "" : "\n") + table_for(options);
  Application(cluster, file, next).run(false);
  if (config::read_config_text(file) != present) {
    return report_warning(
        "{} differs from the applied file, and is left as it is: `understudy apply --show` prints "
        "that one",
        file.string());
  }
  try {
    rewrite_file(canonical(file), bytes_of(next));
  } catch (const Error& error) {
    report_warning(
        "the group is only in the applied file, which `understudy apply --show` prints: {}",
        error.what());
  }
}

void create(CreateOptions options) {
  const Cluster cluster(options.init.config);
  const std::vector<config::Group>& groups = cluster.config().groups;
  const auto known = std::ranges::find(groups, options.init.group, &config::Group::name);
  const auto is_its_address = [&](const std::string& address) {
    return std::ranges::count(known->virtual_address.all(), IpAddress::parse(address)) > 0;
  };
  if (known == groups.end()) {
    add_group(cluster, options);
    options.init.accept_silent_machines = true;
  } else if (!std::ranges::all_of(options.addresses, is_its_address)) {
    throw Error("there is a group \"{}\" already, at another address", known->name);
  } else if (!options.settings.empty()) {
    report_warning("the group is in the file already, and keeps the settings that it has there");
  }
  init(options.init);
}

}  // namespace

void add_apply_command(CLI::App& app) {
  const auto options = std::make_shared<ApplyOptions>();
  CLI::App& command =
      *app.add_subcommand("apply", "Check a file, and give it to every machine and gateway");
  command.footer("It needs a majority of the file's machines. The others get it when they return.");
  add_config_option(command, options->config);
  command.add_option("file", options->file, "By default, that of --config")->type_name("FILE");
  command.add_flag("--show", options->shows, "Only print the file that is applied");
  command.add_flag("--accept-removals", options->accept_removals,
                   "Go on even if the file lacks a group, or a machine that has replicas");
  command.callback([options] { apply(*options); });

  const auto wish = std::make_shared<CreateOptions>();
  CLI::App& creating =
      *app.add_subcommand("create", "Add a group to the applied file, place it and form it");
  creating.footer("It has the settings of [defaults]. If it fails, the command is safe to repeat.");
  creating.add_option("name", wish->init.group, "The group's name")->required();
  creating.add_option("--address", wish->addresses, "Its virtual address; twice for IPv4 and IPv6")
      ->type_name("ADDRESS")
      ->allow_extra_args(false)
      ->required();
  creating.add_option("--set", wish->settings, "A line of TOML for the group; repeatable")
      ->type_name("TOML")
      ->allow_extra_args(false);
  add_init_options(creating, &wish->init);
  creating.callback([wish] { create(*wish); });
}

}  // namespace understudy::cli
