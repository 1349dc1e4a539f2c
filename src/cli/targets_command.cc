// understudy targets
#include <fmt/format.h>

#include "base/report.h"
#include "cli/cluster.h"
#include "cli/commands.h"
#include "gateway/routes.h"

namespace understudy::cli {
namespace {

constexpr Ipv4 kLoopbackNetwork = 127;

bool can_be_scraped(const config::Node& node) {
  if (!node.metrics) return false;
  return node.metrics->address >> 24 != kLoopbackNetwork || gateway::is_local(node.address.address);
}

// The metrics have the labels `group`, `replica` and `gateway` already, and Prometheus would rename
// those that a target has too.
void print_targets(const std::string& file) {
  config::Config config = config::load_config(file);
  // Only a fleet takes the key.
  if (!config.machines.empty()) config = Cluster(file).config();
  Json targets = Json::array();
  std::vector<std::string> left_out;
  const auto add = [&](const config::Node& node, const char* kind, const std::string& pool) {
    if (!can_be_scraped(node)) return left_out.push_back(node.name);
    Endpoint target = *node.metrics;
    if (target.address == 0) target.address = node.address.address;  // It listens on all.
    targets.push_back({{"targets", Json::array({format_endpoint(target)})},
                       {"labels",
                        {{"node", node.name},
                         {"node_kind", kind},
                         {"pool", pool},
                         {"machine", format_address(node.address.address)}}}});
  };
  for (const config::Gateway& gateway : config.gateways) add(gateway, "gateway", gateway.pool);
  for (const config::Machine& machine : config.machines) add(machine, "machine", "");
  for (const config::Group& group : config.groups) {
    for (config::Node replica : group.replicas) {
      const config::Machine* machine = config.machine_at(replica.address.address);
      if (group.is_placed && machine != nullptr)
        replica.metrics = machine->metrics_of(replica.address);
      add(replica, "replica", group.pools.front());
    }
  }
  fmt::print("{}\n", targets.dump(2));
  if (left_out.empty()) return;
  report_warning(
      "{} node(s) are left out, such as \"{}\", since this host cannot reach their metrics: "
      "give each metrics = \"ADDRESS:PORT\"",
      left_out.size(), left_out.front());
}

}  // namespace

void add_targets_command(CLI::App& app) {
  const auto file = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("targets", "List every node for Prometheus's file_sd_configs");
  add_config_option(command, *file);
  command.callback([file] { print_targets(*file); });
}

}  // namespace understudy::cli
