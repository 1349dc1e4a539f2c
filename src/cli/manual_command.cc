// Two hidden commands that derive the man page and shell completion from the command line's own
// definition, so that neither can fall out of date.
#include <boost/algorithm/string/replace.hpp>

#include "base/error.h"
#include "cli/commands.h"
#include "config/config.h"

namespace understudy::cli {
namespace {

using Words = std::vector<std::string>;

std::vector<const CLI::Option*> options_of(const CLI::App& command) {
  return command.get_options([&](const CLI::Option* option) {
    return option != command.get_help_ptr() && !option->get_group().empty();
  });
}

std::string roff(std::string text) {
  boost::replace_all(text, "\\", "\\e");
  boost::replace_all(text, "-", "\\-");
  boost::replace_all(text, "\n", "\n.br\n\\&");
  return "\\&" + text;
}

void print_command(const CLI::App& command, const std::string& path) {
  fmt::print(".SS {}\n{}.\n", roff(path), roff(command.get_description()));
  if (!command.get_footer().empty()) fmt::print("{}\n", roff(command.get_footer()));
  for (const CLI::Option* option : options_of(command)) {
    const std::string value = option->get_type_size() == 0 ? "" : option->get_type_name();
    const std::string usual = option->get_default_str();
    fmt::print(".TP\n\\fB{}\\fR \\fI{}\\fR\n{}{}{}.\n", roff(option->get_name()),
               roff(value.substr(0, value.find(':'))), roff(option->get_description()),
               option->get_required() ? " (required)" : "",
               usual.empty() ? "" : roff(" (default: " + usual + ")"));
  }
  for (const CLI::App* inner : commands_of(command)) {
    print_command(*inner, path + " " + inner->get_name());
  }
}

void print_manual(const CLI::App& app) {
  fmt::print(R"(.TH UNDERSTUDY 1 "" "Understudy {}" "User Commands"
.SH NAME
understudy \- keep a TCP server's connections through the crash of its machine
.SH SYNOPSIS
.B understudy
.IR COMMAND " [" OPTIONS ]
.SH DESCRIPTION
{}
.SH COMMANDS
)",
             UNDERSTUDY_VERSION, roff(app.get_description()));
  for (const CLI::App* command : commands_of(app)) print_command(*command, command->get_name());
  fmt::print(R"(.SH EXIT STATUS
0 for success, 1 for a failure, and 64 for a mistake on the command line.
.SH ENVIRONMENT
.TP
.B UNDERSTUDY_CONFIG
The default for \fB\-\-config\fR.
.SH SEE ALSO
.BR understudy.toml (5),
.BR understudy\-tutorial (7),
.BR understudy\-operations (7)
)");
}

// The groups, replicas or gateways that the option takes.
Words names_for(const std::string& command, const std::string& option, const std::string& file) {
  Words names;
  try {
    const config::Config config = config::load_config(file);
    for (const config::Gateway& gateway : config.gateways) {
      if (option == "--name" && command != "replica") names.push_back(gateway.name);
    }
    Words machines;
    for (const config::Machine& machine : config.machines) machines.push_back(machine.name);
    const bool names_a_machine = option == "--from" || (option == "--to" && command == "move");
    if (names_a_machine || (option == "--name" && command == "machine")) return machines;
    for (const config::Group& group : config.groups) {
      if (option == "--group") names.push_back(group.name);
      if (option != "--to" && (option != "--name" || command == "gateway")) continue;
      for (const config::Node& replica : group.replicas) names.push_back(replica.name);
    }
  } catch (const Error&) {
    return {};
  }
  return names;
}

// What may follow `typed`. Nothing means a file name.
Words completions(const CLI::App& app, const Words& typed, std::string config_file) {
  const CLI::App* command = &app;
  for (size_t i = 0; i < typed.size(); ++i) {
    if (typed[i] == "--") return {};
    if (i > 0 && typed[i - 1] == "--config") config_file = typed[i];
    for (const CLI::App* inner : commands_of(*command)) {
      if (inner->get_name() == typed[i]) command = inner;
    }
  }
  Words words = {"--help"};
  for (const CLI::Option* option : options_of(*command)) {
    const std::string name = option->get_name();
    if (option->nonpositional()) words.push_back(name);
    if (!typed.empty() && typed.back() == name && option->get_type_size() != 0) {
      return names_for(command->get_name(), name, config_file);
    }
  }
  for (const CLI::App* inner : commands_of(*command)) words.push_back(inner->get_name());
  return words;
}

}  // namespace

void add_manual_command(CLI::App& app) {
  app.add_subcommand("manual")->group("")->callback([&app] { print_manual(app); });

  const auto config_file = std::make_shared<std::string>();
  const auto line = std::make_shared<std::string>();
  CLI::App& complete = *app.add_subcommand("complete")->group("");
  add_config_option(complete, *config_file);
  complete.add_option("line", *line, "The command line before the word to complete");
  complete.callback([&app, config_file, line] {
    for (const std::string& word : completions(app, CLI::detail::split_up(*line), *config_file)) {
      fmt::print("{}\n", word);
    }
  });
}

}  // namespace understudy::cli
