// `understudy check`: tries a server under the runtime, on this machine and with no cluster.
#include <unistd.h>

#include "base/error.h"
#include "base/process.h"
#include "check/check.h"
#include "cli/commands.h"
#include "cli/state_owner.h"
#include "config/config.h"
#include "link/transport/keys.h"

namespace understudy::cli {
namespace {

struct Request {
  check::Options options;
  config::Server server{.host_name = "check"};
  std::string config_file;
  std::string group;
  std::vector<std::string> outbound;
  unsigned seconds = 30;
};

// It has no name, so messages about it point at the command line.
config::Group group_from_arguments(config::Server server) {
  for (const std::string& variable : server.environment) {
    if (variable.find('=') == std::string::npos) {
      throw Error("--env: \"{}\" is not of the form NAME=value", variable);
    }
  }
  for (std::string& folder : server.data) {
    if (!std::filesystem::is_directory(folder)) throw Error("--data: {} is not a folder", folder);
    folder = std::filesystem::canonical(folder);
  }
  if (!server.data.empty()) server.directory = server.data.front();
  std::string& program = server.command.front();
  if (program.find('/') != std::string::npos) program = std::filesystem::absolute(program);
  return {.virtual_address = parse_address("198.18.0.1"), .server = server};
}

// Checking needs no key, so the user may well be unable to read it.
runtime::HostPolicy policy_hiding(const Path& key_file) {
  runtime::HostPolicy policy{.hidden = {key_file}};
  if (access(key_file.c_str(), R_OK) == 0)
    policy.keys = link::secrets_of(link::load_keys(key_file));
  return policy;
}

void choose_server(const Request& request, check::Trial& trial) {
  if (!request.server.command.empty()) {
    trial.server = config::resolve_server(group_from_arguments(request.server));
    return;
  }
  if (request.group.empty()) {
    throw Error("name a server after --, or a configured one with --group");
  }
  const config::Config config = config::load_config(request.config_file);
  trial.server = config::resolve_server(config.group(request.group));
  trial.outbound = config.group(request.group).outbound;
  trial.policy = policy_hiding(config.key_file);
}

void choose_peers(const std::vector<std::string>& peers, check::Trial& trial) {
  if (!peers.empty()) trial.outbound = {};
  for (const std::string& text : peers) {
    const size_t equals = text.find('=');
    const auto peer = IpEndpoint::parse(text.substr(0, equals));
    if (peer.address.is_loopback()) {
      throw Error(
          "--outbound: the server's loopback is its own. Have it use another address, as in "
          "--outbound 192.0.2.1:{}={}",
          peer.port, peer.text());
    }
    trial.outbound.ranges.push_back({peer.address, peer.address, {peer.port, peer.port}});
    if (equals != std::string::npos)
      trial.stand_ins[peer] = IpEndpoint::parse(text.substr(equals + 1));
  }
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto request = std::make_shared<Request>();
  check::Options& options = request->options;
  CLI::App& command = *app.add_subcommand(
      "check", "Try whether a server runs under Understudy, and runs the same way twice");

  command.positionals_at_end();  // Options after the server's name are its own.
  CLI::Option* const server = command.add_option("server", request->server.command,
                                                 "The server and its arguments, after --");
  command
      .add_option("--data", request->server.data,
                  "A folder to copy; the server starts in the first")
      ->allow_extra_args(false)
      ->needs(server);
  command.add_option("--env", request->server.environment, "NAME=value for the server")
      ->allow_extra_args(false)
      ->needs(server);
  command.add_option("--user", request->server.user, "Who the server runs as")->needs(server);
  add_config_option(command, request->config_file);
  command.add_option("--group", request->group, "Check this group's server, as it is configured")
      ->excludes(server);
  command
      .add_option("--outbound", request->outbound,
                  "Let the server reach this peer, or its stand-in, and none that the group lists")
      ->type_name("ADDRESS:PORT[=ADDRESS:PORT]")
      ->allow_extra_args(false);

  CLI::Option* const client = command.add_option(
      "--client", options.trial.client, "A shell command that uses the server at 127.0.0.1:$PORT");
  command
      .add_option("--port", options.trial.port,
                  "The server's port for the client (default: its lowest)")
      ->needs(client);
  command
      .add_flag("--until-exit", options.trial.until_exit,
                "The program takes no clients, and must exit with 0")
      ->excludes(client);
  command.add_option("--seconds", request->seconds, "How long the first run may take")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command
      .add_option("--restores", options.restores,
                  "How often the second run restarts from a checkpoint")
      ->check(CLI::Range(0, 1'000'000))
      ->capture_default_str();
  command.add_flag("--output", options.shows_output, "Print the server's output and logs");
  command.add_flag("--trace", options.traces, "Print every system call of both runs");
  command.add_option("--keep", options.keep, "Leave both runs' state folders in this new folder");

  command.callback([request] {
    raise_open_file_limit();
    choose_server(*request, request->options.trial);
    choose_peers(request->outbound, request->options.trial);
    request->options.trial.time_limit = std::chrono::seconds(request->seconds);
    exit_with(check::run(request->options, work_as_stranger) ? 0 : 1);
  });
}

}  // namespace understudy::cli
