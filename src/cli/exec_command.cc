// understudy exec: runs a command inside a group, beside its server.
#include <fcntl.h>
#include <sys/stat.h>

#include "base/report.h"
#include "cli/commands.h"
#include "cli/job_caller.h"
#include "cli/survey.h"

namespace understudy::cli {
namespace {

constexpr int kOwnFailure = 125;  // As for env and timeout.

struct Options {
  std::string config;
  std::string group;
  std::string user;
  runtime::JobStart start;
  double timeout_s = 60;
};

// Otherwise a link could take the number of one that is closed.
void open_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) must(open("/dev/null", O_RDWR), "cannot open /dev/null");
  }
}

bool outputs_are_one_file() {
  struct stat output {};
  struct stat errors {};
  return fstat(STDOUT_FILENO, &output) == 0 && fstat(STDERR_FILENO, &errors) == 0 &&
         output.st_dev == errors.st_dev && output.st_ino == errors.st_ino;
}

runtime::Account find_account(const Cluster& cluster, const config::Group& group,
                              const std::string& user) {
  const Json found = cluster.ask(find_primary(cluster, group), {{"op", "account"}, {"user", user}});
  return {found.at("uid"), found.at("gid"), found.at("groups"), found.at("environment")};
}

[[noreturn]] void execute(Options& options) {
  try {
    open_standard_streams();
    const Cluster cluster(options.config);
    const config::Group& group = cluster.one_group(options.group);
    if (!options.user.empty()) options.start.account = find_account(cluster, group, options.user);
    options.start.merges_output = outputs_are_one_file();
    static auto* const caller =
        new JobCaller(options.config, cluster, group, options.start, seconds(options.timeout_s));
    std::_Exit(caller->run());
  } catch (const std::exception& error) {
    std::fputs(fmt::format("understudy: {}\n", printable(error.what())).c_str(), stderr);
    std::_Exit(kOwnFailure);
  }
}

}  // namespace

void add_exec_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("exec", "Run a command inside a group, with the group's files");
  command.footer(
      "It has this command's input and output, but no terminal, and carries on through a "
      "failover. The exit status is the command's, or 128 plus its signal; 126 or 127 if it cannot "
      "be run; and 125 if understudy itself fails.");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "The group, if there are several");
  command.add_option("--user", options->user, "Run as this user, instead of the server's")
      ->type_name("NAME");
  command
      .add_option("--directory", options->start.directory,
                  "Run in this folder, instead of the server's")
      ->type_name("PATH")
      ->check([](const std::string& path) {
        return path.starts_with('/') ? "" : "give an absolute path";
      });
  add_timeout_option(command, options->timeout_s, "How long to wait while there is no primary");
  command.add_option("command", options->start.command, "The command and its arguments, after --")
      ->required();
  command.callback([options] { execute(*options); });
}

}  // namespace understudy::cli
