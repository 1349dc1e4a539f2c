// understudy apply and create: give a fleet its next file.
#include <toml++/toml.h>

#include <sstream>

#include "base/report.h"
#include "cli/apply.h"
#include "cli/init.h"
#include "fleet/draft.h"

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

// If the file names an edition, it then names the applied one, and so can be edited again.
void bring_up_to_date(const Path& file, const std::string& applied) try {
  const bool names_one = fleet::Draft(config::read_config_text(file)).edition.has_value();
  rewrite_file(canonical(file), bytes_of(names_one ? fleet::Draft::of(applied) : applied));
} catch (const std::exception& error) {
  report_warning("{} lags behind the applied file, which `understudy apply --show` prints: {}",
                 file.string(), error.what());
}

bool has_text(const Path& file, const std::string& text) {
  return fleet::Draft(config::read_config_text(file)).text == text;
}

void apply(const ApplyOptions& options) {
  const std::string& file = options.file.empty() ? options.config : options.file;
  const Cluster cluster(file);
  const fleet::Applied& present = cluster.directory().applied();
  if (options.shows) {
    if (present.number == 0) throw Error("no machine that answers has an applied file");
    return fmt::print("{}", fleet::Draft::of(present.text));
  }
  const fleet::Draft draft(config::read_config_text(file));
  if (present.number > 0 && draft.text != present.text &&
      draft.began_from_another_than(present.text)) {
    throw Error(
        "the applied file has changed since `apply --show` printed the one from which {} began, so "
        "nothing has changed. Make your edit again in what that prints now. To undo the others' "
        "edits instead, take out the line with `edition`",
        file);
  }
  apply_file(cluster, {.text = draft.text, .accepts_removals = options.accept_removals});
  if (draft.began_from_another_than(draft.text) && has_text(file, draft.text))
    bring_up_to_date(file, draft.text);
  if (std::ranges::all_of(config::load_config(file).groups, &config::Group::is_placed)) return;
  fmt::print(
      "Replicas that the file lists go by their hosts' own copies: put it there, and reload "
      "them.\n");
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

// Returns whether the group is out of the file again. It stays if its name has gone to replicas.
bool withdraw_group(const InitOptions& options, const fleet::Applied& before,
                    const fleet::Applied& added) try {
  const Cluster cluster(options.config);
  const fleet::Applied& now = cluster.directory().applied();
  const std::string& name = options.group;
  if (now.text != added.text || now.founding_of(name) != added.founding_of(name)) return false;
  apply_file(cluster, {.text = before.text,
                       .accepts_removals = true,
                       .revived = {{name, before.founding_of(name)}}});
  return true;
} catch (const Error& error) {
  report_warning("the group \"{}\" may stay in the file: {}", options.group, error.what());
  return false;
}

// It adds to the applied file, so the operator's own may be old, or have edits that are not due
// yet. An earlier group of that name is given up in the same step, so that it never serves again.
void add_group(const Cluster& cluster, CreateOptions options) {
  const Path file = options.init.config;
  const std::string& name = options.init.group;
  const fleet::Applied& present = cluster.directory().applied();
  NextFile next{.text =
                    present.text + (present.text.ends_with('\n') ? "" : "\n") + table_for(options)};
  require_no_files_of(cluster, name);
  if (present.founding_of(name).number > 0) next.founded[name] = 0;
  const auto note_in_own_file = [&] {
    if (has_text(file, present.text)) return bring_up_to_date(file, next.text);
    report_warning(
        "{} differs from the applied file, and is left as it is: `understudy apply --show` prints "
        "that one",
        file.string());
  };
  const fleet::Applied added = apply_file(cluster, next);
  options.init.accept_silent_machines = true;
  try {
    init(options.init);
  } catch (const Error&) {
    if (!withdraw_group(options.init, present, added)) note_in_own_file();
    throw;
  }
  note_in_own_file();
}

void create(const CreateOptions& options) {
  const Cluster cluster(options.init.config);
  const std::vector<config::Group>& groups = cluster.config().groups;
  const auto known = std::ranges::find(groups, options.init.group, &config::Group::name);
  const auto is_its_address = [&](const std::string& address) {
    return std::ranges::count(known->virtual_address.all(), IpAddress::parse(address)) > 0;
  };
  if (known == groups.end()) return add_group(cluster, options);
  if (!std::ranges::all_of(options.addresses, is_its_address))
    throw Error("there is a group \"{}\" already, at another address", known->name);
  if (!options.settings.empty()) {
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
