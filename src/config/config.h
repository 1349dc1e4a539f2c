// The configuration file as plain data. docs/configuration.md describes every setting.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/destinations.h"
#include "base/endpoint.h"
#include "base/files.h"
#include "base/port_set.h"
#include "base/position.h"
#include "base/server_spec.h"
#include "base/time.h"

namespace understudy::config {

// A gateway, a replica or a machine's service.
struct Node {
  std::string name;
  Endpoint address;  // For links: from peers, gateways and the command line.
  std::optional<Endpoint> metrics;

  bool operator==(const Node&) const = default;
};

struct Gateway : Node {
  unsigned threads = 0;  // Zero: chosen from the number of cores.
  std::string pool;      // Those that name none are a pool too.

  bool operator==(const Gateway&) const = default;
};

// It runs the replicas that are placed on it, on the ports that follow its own.
struct Machine : Node {
  std::string zone;        // Empty if no machine has one. Each then fails by itself.
  uint64_t copy_rate = 0;  // Bytes a second. Zero: whatever commits leave.

  bool fails_with(const Machine& other) const {
    return zone.empty() ? name == other.name : zone == other.zone;
  }
  // Of its replica that listens there.
  std::optional<Endpoint> metrics_of(Endpoint replica) const;
  bool operator==(const Machine&) const = default;
};

// The server as written down. Only a replica's host need have its user and program.
struct Server {
  std::vector<std::string> command;
  std::vector<std::string> environment;  // NAME=value
  std::string directory = "/";
  std::string user;  // Empty: the user who runs the replica.
  std::string host_name;
  bool keeps_host_name = true;  // That its files were last used under, because none was given.
  std::vector<std::string> data;
  std::vector<std::string> logs = {"/var/log"};
  uint64_t open_files = 1 << 20;
  uint64_t memory_limit = 4 * kGiB;
  bool memory_may_grow = true;  // To suit the machines, because no limit was given.
  uint64_t volume_limit = 64 * kGiB;
  int32_t stop_signal = ServerSpec().stop_signal;
  Duration stop_timeout = ServerSpec().stop_timeout;
  bool ignore_sigpipe = ServerSpec().ignore_sigpipe;
  std::vector<std::vector<std::string>> daemons;
  bool show_snapshots = false;

  bool operator==(const Server&) const = default;
};

struct Group {
  std::string name;
  DualAddress virtual_address;
  PortSet ports;  // What the gateways publish. Empty if the file does not say.
  Destinations outbound;
  Server server;
  uint64_t log_size = kGiB;  // Bytes of log that each replica keeps.
  bool log_may_grow = true;  // Into free disk space, because no size was given.
  Duration scrub_interval = 24h;
  Duration computation_limit = 10s;
  // Unless they are given, these two follow from the port that the server listens on.
  std::optional<bool> hold_clock;
  std::optional<Duration> restart_after_outage;  // The greatest stands for "never".
  // The file lists no replicas. They have names, and no address until somebody has found them.
  bool is_placed = false;
  Duration replace_after = Duration::max();  // The greatest stands for "never".
  std::array<Node, kReplicas> replicas;
  std::vector<std::string> pools = {""};  // More than one while it moves.

  bool uses(const Gateway& gateway) const;
  bool operator==(const Group&) const = default;
};

struct Member {
  const Group& group;
  Slot slot;

  const Node& node() const { return group.replicas.at(slot); }
};

// All paths are absolute. Names are unique, and hold only letters, digits, '.', '-' and '_'.
struct Config {
  Path file;
  Path key_file;
  std::vector<Gateway> gateways;
  std::vector<Group> groups;
  std::vector<Machine> machines;

  // These throw an Error that suggests the nearest name.
  const Gateway& gateway(std::string_view name) const;
  const Group& group(std::string_view name) const;
  const Machine& machine(std::string_view name) const;
  Member replica(std::string_view name) const;
  // Null if none is listed at that address.
  const Machine* machine_at(Ipv4 host) const;
  std::vector<const Gateway*> gateways_of(const Group& group) const;
  // Throws unless every group has `ports`. Commands that publish nothing can do without.
  void require_ports() const;
};

// Such as "share1-a".
std::string name_of_placed(const std::string& group, Slot slot);

// All that one node needs to know, so that its cost does not grow with the fleet: a gateway's pool
// and that pool's groups, or one group and its gateways.
Config part_for(const Config& config, const Gateway& gateway);
Config part_for(const Config& config, const Group& group);

// Throws an Error that names the line, the cause and the fix.
Config load_config(const Path& file);
// Its two halves.
std::string read_config_text(const Path& file);
Config parse_config(std::string_view text, const Path& file);

// Looks up the user and the program on this host, and throws if either is missing.
ServerSpec resolve_server(const Group& group);
// Only the user, and its variables.
void resolve_user(const Group& group, ServerSpec& spec);

}  // namespace understudy::config
