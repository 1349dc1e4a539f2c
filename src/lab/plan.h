// What a lab consists of: its machines, their addresses and its files, derived from the options.
#pragma once

#include <string>
#include <vector>

#include "base/files.h"
#include "base/ip_address.h"

namespace understudy::lab {

using Words = std::vector<std::string>;

inline constexpr int kMaxGroups = 250;
inline constexpr int kMaxGateways = 32;
inline constexpr int kMaxSpares = 250;
inline constexpr int kMaxMachines = 250;
inline constexpr const char* kRouter = "router";
inline constexpr const char* kRouterAddress = "10.1.0.1";
inline constexpr const char* kClient = "client";
inline constexpr const char* kVirtualNetwork = "198.18.0.0/15";

// How a family writes the lab's addresses. IPv6's end in the IPv4 ones.
struct Family {
  bool is_v6 = false;

  std::string address(const std::string& of_v4) const;  // Or a network.
  const char* table() const { return is_v6 ? "ip6" : "ip"; }
};

struct Options {
  Words server;
  int groups = 1;
  int gateways = 1;
  int pools = 1;
  int spares = 0;
  int machines = 0;  // That the groups share. With none, each replica has its own.
  int zones = 3;
  std::vector<Path> data;
  Words group_settings;  // Lines of TOML, as are the next three.
  Words gateway_settings;
  Words machine_settings;
  Words top_settings;
  std::vector<uint16_t> published;
  bool bare = false;
  bool ipv6 = false;
  int client_mtu = 1500;
  bool offload = true;
  Path program;  // The understudy that the nodes run.
  pid_t owner = 0;
  int timeout_seconds = 60;
};

enum class Kind : uint8_t { kClient, kGateway, kReplica, kSpare, kBareServer, kShared };

std::string_view name_of(Kind kind);

struct Machine {
  std::string name;
  Kind kind = Kind::kClient;
  std::string address;
  std::string group;
  std::string pool;  // Of a gateway. Empty if there is only one.
  std::string zone;
};

struct Group {
  std::string name;
  std::string virtual_address;
  std::string pool;
};

class Plan {
 public:
  // Checks the options, and makes their paths absolute.
  Plan(Path folder, Options options);

  const Options& options() const { return options_; }
  bool is_a_fleet() const { return options_.machines > 0; }
  // Clients use the last.
  std::vector<Family> families() const;
  const std::vector<Group>& groups() const { return groups_; }
  const std::vector<Machine>& machines() const { return machines_; }
  const Machine& machine(const std::string& name) const;

  const Path& folder() const { return folder_; }
  const Path& working_directory() const { return working_directory_; }
  Path config_file() const { return folder_ / "understudy.toml"; }
  Path key_file() const { return folder_ / "cluster.key"; }
  Path log_file(const Machine& machine) const { return folder_ / (machine.name + ".log"); }
  Path state_folder(const Machine& machine) const { return folder_ / machine.name; }

  // A fleet gets its spares only once its groups have been placed.
  std::string config_text(bool with_spares = false) const;
  std::string hosts_text() const;
  // What the machine runs when it starts; empty for the client.
  Words command(const Machine& machine, const Path& program) const;

 private:
  std::string pool_of(int number) const;
  std::string zone_of(int number) const;
  void add_group(int number);

  Path folder_;
  Options options_;
  Path working_directory_;
  std::vector<Group> groups_;
  std::vector<Machine> machines_;
};

}  // namespace understudy::lab
