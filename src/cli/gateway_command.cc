// understudy gateway
#include <random>

#include "base/free_memory.h"
#include "base/idle_tick.h"
#include "base/process.h"
#include "cli/commands.h"
#include "gateway/run.h"

namespace understudy::cli {

void add_gateway_command(CLI::App& app) {
  struct Options {
    std::string config;
    std::string name;
    std::string state;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("gateway", "Run a gateway in the foreground");
  add_config_option(command, options->config);
  command.add_option("--name", options->name, "Which gateway this is")
      ->type_name("NAME")
      ->required();
  command
      .add_option("--state", options->state,
                  "A folder for the seats that have moved, and for a fleet's applied file")
      ->type_name("DIR")
      ->envname("STATE_DIRECTORY");
  command.callback([options] {
    raise_open_file_limit();
    idle_tick_phase = Duration(std::random_device()());
    start_returning_free_memory();
    gateway::run(options->config, options->name, options->state);
  });
}

}  // namespace understudy::cli
