// One replica's reading of the configuration file, with its peers where the seats have them.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "config/config.h"
#include "link/transport/hello.h"
#include "link/transport/keys.h"
#include "replica/group/environment.h"
#include "runtime/driver/host_fetch.h"

namespace understudy::replica {

struct Membership {
  // Throws if the file or the key is bad, or does not name this replica. One that a machine has
  // placed goes by the applied file, which lies beside its state folder.
  static Membership load(const Path& config_file, const std::string& name, const Path& state);
  // The same again, with what has been learnt since.
  Membership reload() const;

  const config::Group& group() const { return config.groups.front(); }
  const config::Node& node(Slot of) const { return group().replicas.at(of); }
  std::optional<Slot> slot_of(std::string_view replica) const;
  link::Hello hello(link::Purpose purpose, const Place& to) const;
  link::Hello hello(link::Purpose purpose, Slot to) const {
    return hello(purpose, {node(to).name, node(to).address});
  }
  Settings settings() const;
  // Has node() name each peer's seat. Returns whether that changed anything.
  bool follow(const Seats& seats);

  config::Config config;  // Only its own group, and that group's gateways.
  std::string name;
  Slot slot = 0;
  link::Keys keys;
  Slot first_primary = 0;
  Places listed;  // As in the file, or as when it was placed.
  // The only group that a placed replica may belong to. Zero if nobody has chosen its id.
  GroupId group_id = 0;
  bool was_formed = false;  // Then that id stands for files which this replica must not make anew.
  Path state;
  uint64_t copy_rate = 0;  // Its machine's. Zero for no limit.
  std::set<std::string> retired_gateways;
};

Route route_of(std::string_view gateway_name);

// What the server must be kept from on this host.
runtime::HostPolicy host_policy(const Membership& membership, const Path& state);

}  // namespace understudy::replica
