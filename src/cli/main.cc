// The `understudy` program.

#include <iostream>

#include "base/error.h"
#include "base/report.h"
#include "cli/commands.h"
#include "config/suggest.h"

namespace understudy::cli {
namespace {

constexpr int kUsageError = 64;

// CLI11 only says that a mistyped command "was not expected".
std::string explain_mistake(const CLI::App* command, const CLI::Error& error) {
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  std::vector<std::string_view> choices;
  for (const CLI::App* choice : commands_of(*command)) choices.push_back(choice->get_name());
  const std::vector<std::string> unknown = command->remaining();
  if (choices.empty() || unknown.empty() || unknown.front().starts_with('-')) {
    return CLI::FailureMessage::simple(command, error);
  }
  return fmt::format("\"{}\" is not a command; {}\n", printable(unknown.front()),
                     config::suggest(unknown.front(), choices));
}

// CLI11 takes a word such as "[ -f x ]" for a list, and splits it. So each word that ends like one
// gets a null byte, which no real word has, and every option drops that again. So does one such as
// "--force=", which CLI11 takes for "--force".
std::vector<std::string> guard_words(int argc, char** argv) {
  std::vector<std::string> reversed(argv + 1, argv + argc);
  std::ranges::reverse(reversed);
  for (std::string& word : reversed) {
    if (word.ends_with(']') || word.ends_with('=')) word += '\0';
  }
  return reversed;
}

void unguard_words(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](const std::string& word) { return word.substr(0, word.find('\0')); });
  }
  for (CLI::App* inner : command.get_subcommands({})) unguard_words(*inner);
}

// A script's variable that is not set must not pass for an option that was not given. A program's
// own arguments may be empty.
void refuse_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_positional() && option->get_expected_max() > 1) continue;
    option->check([](const std::string& value) -> std::string {
      return value.empty() ? "its value is empty" : "";
    });
  }
  for (CLI::App* inner : command.get_subcommands({})) refuse_empty_values(*inner);
}

int run(int argc, char** argv) {
  CLI::App app(
      "Runs an unchanged TCP server on three machines, so that its connections survive "
      "the crash of any one.",
      "understudy");
  app.set_version_flag("--version", "understudy " UNDERSTUDY_VERSION);
  app.require_subcommand(0, 1);
  app.failure_message(explain_mistake);
  // The help and the man page list them in this order.
  add_keygen_command(app);
  add_doctor_command(app);
  add_check_command(app);
  add_replica_command(app);
  add_gateway_command(app);
  add_machine_command(app);
  add_init_command(app);
  add_apply_command(app);
  add_status_command(app);
  add_targets_command(app);
  add_history_command(app);
  add_handover_command(app);
  add_roll_command(app);
  add_server_command(app);
  add_exec_command(app);
  add_quota_command(app);
  add_snapshot_command(app);
  add_export_command(app);
  add_mount_command(app);
  add_move_command(app);
  add_balance_command(app);
  add_namespace_command(app);
  add_prefill_command(app);
  add_mirror_command(app);
  add_promote_command(app);
  add_trust_command(app);
  add_upgrade_command(app);
  add_lab_command(app);
  add_reread_command(app);
  add_manual_command(app);
  unguard_words(app);
  refuse_empty_values(app);
  try {
    app.parse(guard_words(argc, argv));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageError;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return kUsageError;
}

}  // namespace

std::vector<const CLI::App*> commands_of(const CLI::App& app) {
  return app.get_subcommands([](const CLI::App* command) { return !command->get_group().empty(); });
}

CLI::Validator number_of(const std::string& unit, double least, double most) {
  const std::string complaint =
      fmt::format("give a plain number of {}, from {} to {}", unit, least, most);
  const CLI::Range range(least, most);
  return {[=](std::string& value) { return range(value).empty() ? "" : complaint; }, ""};
}

// Not CLI11's envname(): where two commands share `file`, that of the one that was not given would
// overwrite --config.
void add_config_option(CLI::App& command, std::string& file) {
  const char* chosen = getenv("UNDERSTUDY_CONFIG");
  file = chosen != nullptr && *chosen != '\0' ? chosen : kPackagedConfig;
  command.add_option("--config", file, "The configuration file, or else $UNDERSTUDY_CONFIG")
      ->type_name("FILE")
      ->default_str(kPackagedConfig);
}

void confirm_loss(const std::string& group) {
  if (isatty(STDIN_FILENO) == 0)
    throw Error("nothing was changed: add --accept-data-loss to go on");
  fmt::print("Type the group's name to go on: ");
  std::fflush(stdout);
  std::string typed;
  std::getline(std::cin, typed);
  if (typed != group) throw Error("nothing was changed");
}

void add_group_option(CLI::App& command, std::string& group, const std::string& help) {
  command.add_option("--group", group, help)->type_name("NAME");
}

void add_timeout_option(CLI::App& command, double& seconds, const std::string& help) {
  command.add_option("--timeout", seconds, help)
      ->type_name("SECONDS")
      ->check(number_of("seconds", 0.001, 1e7))
      ->capture_default_str();
}

}  // namespace understudy::cli

int main(int argc, char** argv) {
  try {
    return understudy::cli::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "understudy: {}\n", understudy::printable(error.what()));
    return 1;
  }
}
