// understudy reread: a hidden command, for the units' ExecReload.
#include "cli/commands.h"
#include "service/service.h"

namespace understudy::cli {

void add_reread_command(CLI::App& app) {
  struct Options {
    pid_t node = 0;
    double timeout_s = 60;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("reread")->group("");
  command.add_option("pid", options->node, "A node that runs as the same user")
      ->required()
      ->check(CLI::PositiveNumber);
  add_timeout_option(command, options->timeout_s, "How long the node may take to answer");
  command.callback(
      [options] { service::ask_to_reload(options->node, seconds(options->timeout_s)); });
}

}  // namespace understudy::cli
