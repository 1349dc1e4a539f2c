// understudy machine
#include "base/process.h"
#include "cli/commands.h"
#include "machine/run.h"

namespace understudy::cli {

void add_machine_command(CLI::App& app) {
  const auto options = std::make_shared<machine::Options>();
  CLI::App& command =
      *app.add_subcommand("machine", "Run the replicas that are placed on this machine");
  command.footer("They carry on when it stops.");
  add_config_option(command, options->config);
  command.add_option("--name", options->name, "Which machine this is")
      ->type_name("NAME")
      ->required();
  command.add_option("--state", options->state, "The folder for its replicas' state folders")
      ->type_name("DIR")
      ->required();
  command.add_flag(
      "--systemd", options->uses_systemd,
      "Run them as understudy-replica@ units, which must use the same file and folder");
  command.callback([options] {
    raise_open_file_limit();
    machine::run(*options);
  });
}

}  // namespace understudy::cli
