#include "replica/process/membership.h"

#include <unistd.h>

#include <map>

#include "base/hash.h"
#include "base/originals.h"
#include "base/process.h"
#include "config/placement.h"
#include "fleet/machine_folder.h"
#include "link/transport/sender_name.h"
#include "runtime/channel/cpu_profile.h"

namespace understudy::replica {
namespace {

std::optional<Slot> only_replica_at(const config::Group& group, Ipv4 machine) {
  std::optional<Slot> found;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (group.replicas.at(slot).address.address != machine) continue;
    if (found) return std::nullopt;
    found = slot;
  }
  return found;
}

config::Config placed_config(const fleet::MachineFolder& folder,
                             const fleet::Assignment& assignment, const Path& config_file) {
  const std::optional<fleet::Applied> applied = folder.applied();
  if (!applied) throw Error("{} has no file: start the machine's service", folder.own().string());
  config::Config whole = applied->parse(config_file);
  const auto group = std::ranges::find(whole.groups, assignment.group, &config::Group::name);
  if (group == whole.groups.end() || !group->is_placed) {
    throw Error("the applied file does not place the group {}", assignment.group);
  }
  if (assignment.is_superseded_in(*applied)) {
    throw Error("{} is of an earlier group of that name, which has been given up", assignment.name);
  }
  assignment.seats.write_into(*group);
  if (const config::Machine* machine = whole.machine_at(assignment.address().address)) {
    group->replicas.at(assignment.slot).metrics = machine->metrics_of(assignment.address());
  }
  return whole;
}

}  // namespace

Route route_of(std::string_view gateway_name) {
  return static_cast<Route>(hash_of(bytes_of(gateway_name)));
}

Membership Membership::load(const Path& config_file, const std::string& name, const Path& state) {
  const fleet::MachineFolder folder(std::filesystem::absolute(state).parent_path());
  const std::optional<fleet::Assignment> assignment = folder.assignment(name);
  const config::Config whole = assignment ? placed_config(folder, *assignment, config_file)
                                          : config::load_config(config_file);
  whole.require_ports();
  const config::Member member = whole.replica(name);
  if (member.group.is_placed && !assignment) {
    throw Error("no machine has placed {} in {}: `understudy machine` starts such replicas", name,
                folder.root().string());
  }
  Membership membership{config::part_for(whole, member.group), name, member.slot};
  membership.state = state;
  if (assignment) {
    membership.group_id = assignment->group_id(folder.applied().value_or(fleet::Applied()));
    membership.was_formed = assignment->seats.group != 0;
  }
  if (const config::Machine* machine = whole.machine_at(member.node().address.address))
    membership.copy_rate = machine->copy_rate;
  membership.first_primary =
      assignment ? assignment->home
                 : config::spread_primaries(whole).at(&member.group - whole.groups.data());
  membership.listed = config::places_in(member.group);
  membership.keys = link::load_keys(membership.config.key_file);
  std::map<Route, std::string> names;
  for (const config::Gateway& gateway : membership.config.gateways) {
    const auto [other, is_new] = names.emplace(route_of(gateway.name), gateway.name);
    if (!is_new) {
      throw Error("the gateway names {} and {} have the same hash; rename one", other->second,
                  gateway.name);
    }
  }
  return membership;
}

// A placed replica keeps its old port for metrics, so that the rest of the file need not wait.
Membership Membership::reload() const {
  Membership next = load(config.file, name, state);
  next.retired_gateways = retired_gateways;
  if (group().is_placed) next.config.groups.front().replicas.at(slot).metrics = node(slot).metrics;
  return next;
}

std::optional<Slot> Membership::slot_of(std::string_view replica) const {
  for (Slot other = 0; other < kReplicas; ++other) {
    if (node(other).name == replica) return other;
  }
  return std::nullopt;
}

link::Hello Membership::hello(link::Purpose purpose, const Place& to) const {
  return {purpose, group().name, link::name_at(name, {&node(slot).address, 1}), to.name};
}

bool Membership::follow(const Seats& seats) {
  bool has_changed = false;
  for (Slot peer = 0; peer < kReplicas; ++peer) {
    config::Node& node = config.groups.front().replicas.at(peer);
    const Place& place = seats.of.at(peer).place;
    if (peer == slot || (node.name == place.name && node.address == place.address)) continue;
    node = {place.name, place.address};
    has_changed = true;
  }
  return has_changed;
}

Settings Membership::settings() const {
  Settings settings{.slot = slot,
                    .virtual_address = group().virtual_address,
                    .outbound = group().outbound,
                    .log_size = group().log_size,
                    .volume_limit = group().server.volume_limit,
                    .first_primary = first_primary,
                    .cpu = runtime::host_cpu_profile(),
                    .machine = identify_machine(),
                    .computation_limit = group().computation_limit,
                    .outages = {group().hold_clock, group().restart_after_outage,
                                access("/etc/krb5.keytab", F_OK) == 0},
                    .polls = group().poll,
                    .listed = listed};
  for (Slot other = 0; other < kReplicas; ++other) settings.names.at(other) = node(other).name;
  for (const config::Gateway& gateway : config.gateways) {
    if (retired_gateways.contains(gateway.name)) continue;
    settings.gateways.push_back(
        {route_of(gateway.name), only_replica_at(group(), gateway.address.address)});
  }
  return settings;
}

runtime::HostPolicy host_policy(const Membership& membership, const Path& state) {
  // The two inner folders may be links to other disks.
  return {.hidden = {membership.config.key_file, state, state / "log", state / "volume",
                     kOriginalsFolder},
          .keys = link::secrets_of(membership.keys),
          .data = membership.group().server.data,
          .replica = membership.name};
}

}  // namespace understudy::replica
