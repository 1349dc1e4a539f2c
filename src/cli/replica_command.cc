// understudy replica
#include <random>
#include "base/error.h"

#include "base/free_memory.h"
#include "base/host_resources.h"
#include "base/idle_tick.h"
#include "base/process.h"
#include "cli/commands.h"
#include "replica/run.h"

namespace understudy::cli {

void add_replica_command(CLI::App& app) {
  struct Options {
    std::string config;
    std::string name;
    std::string state;
    std::string log;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("replica", "Run a replica in the foreground");
  add_config_option(command, options->config);
  command.add_option("--name", options->name, "Which replica this is")
      ->type_name("NAME")
      ->required();
  command.add_option("--state", options->state, "The folder for its log, checkpoints and files")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--log", options->log,
                  "Move its log to this folder, on a device of its own; or to the state folder")
      ->type_name("DIR");
  command.callback([options] {
    raise_open_file_limit();
    for (const std::string& obstacle : lift_fatal_limits()) throw Error("{}", obstacle);
    idle_tick_phase = Duration(std::random_device()());
    start_returning_free_memory();
    replica::run(options->config, options->name, options->state,
                 options->log.empty() ? std::nullopt : std::optional<Path>(options->log));
  });
}

}  // namespace understudy::cli
