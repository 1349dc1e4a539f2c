// understudy apply and create: give a fleet its next file.
#include <toml++/toml.h>

#include <sstream>

#include "base/report.h"
#include "cli/apply.h"
#include "cli/init.h"

namespace understudy::cli {
namespace {

void repeat_if_file_was_missed(const std::function<void()>& command) try {
  command();
} catch (const FileMissed&) {
  command();
}

struct ApplyOptions {
  std::string config;
  std::string file;
  bool shows = false;
  bool accept_removals = false;
};

void apply(const ApplyOptions& options) {
  const std::string& file = options.file.empty() ? options.config : options.file;
  const Cluster cluster(file);
  if (!options.shows) {
    apply_file(cluster, {.text = config::read_config_text(file),
                         .accepts_removals = options.accept_removals});
    if (std::ranges::all_of(config::load_config(file).groups, &config::Group::is_placed)) return;
    return fmt::print(
        "Replicas that the file lists go by their hosts' own copies: put it there, and reload "
        "them.\n");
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
  apply_file(cluster, {.text = next});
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
                   "Go on even if the file lacks a group, its last working gateway, or a machine "
                   "that has replicas");
  command.callback([options] { repeat_if_file_was_missed([&] { apply(*options); }); });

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
  creating.callback([wish] { repeat_if_file_was_missed([&] { create(*wish); }); });
}

}  // namespace understudy::cli
