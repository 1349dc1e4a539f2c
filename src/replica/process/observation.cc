#include "replica/process/observation.h"

#include "base/hash.h"
#include "base/own_address.h"
#include "base/report.h"
#include "fleet/whereabouts.h"
#include "replica/process/process.h"
#include "runtime/channel/cpu_kind.h"
#include "runtime/channel/memory_steps.h"
#include "service/instance.h"

namespace understudy::replica {
namespace {

using nlohmann::json;

constexpr Duration kStuck = 1s;

template <class T>
json or_null(const std::optional<T>& value, const auto& convert) {
  return value ? json(convert(*value)) : json();
}

json or_null(const std::string& text) {
  return text.empty() ? json() : json(text);
}

double to_seconds(Duration duration) {
  return to_milliseconds(duration) / 1000;
}

// A probe's answer takes a moment, so the address shows from the second call on.
std::string describe_stuck(runtime::Launcher* runtime, const Status& status) {
  if (runtime == nullptr || status.server_silence < kStuck) return "";
  runtime->probe();
  const runtime::Launcher::Whereabouts where = runtime->whereabouts();
  return fmt::format(
      "thread {} ({}) has made no system call for {:.0f} s{}; `understudy restart --force` kills "
      "it",
      where.thread_id, where.thread_name, to_seconds(status.server_silence),
      where.address == 0 ? "" : fmt::format(", and is at address {:#x}", where.address));
}

std::vector<uint16_t> unpublished(std::vector<uint16_t> ports, const config::Group& group) {
  std::erase_if(ports, [&](uint16_t port) { return group.ports.contains(port); });
  return ports;
}

bool serves_nobody(const Status& status, const config::Group& group) {
  return unpublished(status.listening_ports, group) == status.listening_ports ||
         status.gateways_reached == 0 || !status.standstill.empty();
}

json daemons_json(const std::vector<runtime::DaemonReport>& daemons) {
  json all = json::array();
  for (const runtime::DaemonReport& daemon : daemons) {
    all.push_back({{"name", daemon.name},
                   {"running", daemon.pid != 0},
                   {"starts", daemon.starts},
                   {"last_exit", or_null(daemon.last_exit, describe_exit)}});
  }
  return all;
}

json folders_json(const runtime::Launcher* runtime) {
  json all = json::array();
  if (runtime == nullptr) return all;
  for (const runtime::FolderTraffic& folder : runtime->vitals().busiest_folders.read()) {
    if (folder.path.front() == '\0') continue;
    all.push_back({{"path", printable(folder.path.data())},
                   {"requests_per_second", folder.requests_per_second},
                   {"bytes_per_second", folder.bytes_per_second}});
  }
  return all;
}

json volume_json(const runtime::VolumeUse& use, const config::Group& group) {
  if (use.limit == 0) return {};
  const uint64_t rescued = use.rescued_files.value;
  return {{"used", use.used},
          {"limit", use.limit},
          {"free", use.free},
          {"in_snapshots", use.in_snapshots},
          {"rescued_files", rescued},
          {"rescue_warning", or_null(rescued > 0 ? runtime::describe_rescued(rescued) : "")},
          {"full", use.is_full()},
          {"warning",
           or_null(use.is_nearly_full() ? describe_full(use, group.server.volume_limit) : "")}};
}

json limits_json(const runtime::HostLimits& limits) {
  return {{"memory", limits.memory},
          {"processes", limits.processes},
          {"mappings", limits.mappings},
          {"mapped_files", limits.mapped_objects}};
}

// The server is held to what the least machine allows, as soon as the primary knows of that one.
std::vector<std::string> find_shortfalls(Process& process) {
  HostRooms others = process.core().peers().last_rooms();
  const runtime::ServerUse use = process.runtime().server_use();
  if (use.entry != 0) others.at(process.membership().slot) = HostRoom{use.limits};
  return process.host().host_room().shortfalls(others);
}

// What would fail this replica once the group needed it, though nothing has yet.
std::string find_latent_fault(Process& process, const Status& status, Instant now) {
  if (process.storage().disk_is_full()) {
    return fmt::format("its disk is full. Free some space beside {}",
                       process.state().path().string());
  }
  if (const std::string_view obstacle = process.host().server_obstacle(); !obstacle.empty())
    return fmt::format("it could not start the server again, since {}", obstacle);
  const Slot own = process.membership().slot;
  if (!status.primary || status.primary == own) return "";
  const Slot other = kReplicas - own - *status.primary;
  if (!process.core().peers().find(other, now) || !process.links().peers().is_narrow(other, now))
    return "";
  return fmt::format("only small packets reach {}, the other backup. Check that path's MTU",
                     process.membership().node(other).name);
}

// The core's verdict, and what only the process can see.
Status full_status(Process& process) {
  const Instant now = Clock::now();
  Status status = process.core().status(now);
  if (status.why_not_ready.empty()) {
    status.why_not_ready = find_latent_fault(process, status, now);
  } else if (std::string refusal = process.storage().why_no_copy_fits();
             !refusal.empty() && status.role == "rebuilding") {
    status.why_not_ready = std::move(refusal);
  }
  return status;
}

// The group's other nodes whose addresses are this machine's.
std::vector<std::string> find_neighbours(const Membership& membership) {
  std::vector<std::string> names;
  const auto look_at = [&](const config::Node& node) {
    if (node.name != membership.name && is_own_address(node.address.address))
      names.push_back(node.name);
  };
  for (Slot slot = 0; slot < kReplicas; ++slot) look_at(membership.node(slot));
  std::ranges::for_each(membership.config.gateways, look_at);
  return names;
}

json rejoin_json(const Status& status) {
  if (status.rejoin.empty()) return {};
  const auto seconds = [](Duration left) { return std::ceil(to_milliseconds(left) / 1000); };
  return {{"state", status.rejoin}, {"seconds_left", or_null(status.rejoin_left, seconds)}};
}

json scrub_json(const Scrubber::Figures& scrub) {
  return {{"last_pass", or_null(scrub.last_pass, to_seconds)},
          {"progress", scrub.progress},
          {"passes", scrub.passes},
          {"mended_blocks", scrub.blocks_mended},
          {"damaged_blocks", scrub.blocks_damaged}};
}

json position_json(Position position) {
  return {{"epoch", position.epoch}, {"index", position.index}};
}

// Of the settings that can keep the server from running.
uint64_t digest_of(const config::Server& server) {
  const json settings{server.command, server.environment, server.directory,    server.user,
                      server.data,    server.daemons,     server.memory_limit, server.open_files};
  return hash_of(bytes_of(settings.dump(-1, ' ', false, json::error_handler_t::replace)));
}

json program_json(const runtime::ProgramId& program) {
  return {{"release", program.release}, {"hash", program.hash_in_hex()}};
}

json runtime_json(const RuntimeChoice& choice) {
  json described = program_json(choice.running);
  described["waiting"] =
      choice.another_waits ? program_json(runtime::installed_program().id()) : json();
  described["obstacle"] = or_null(choice.obstacle);
  return described;
}

json window_json(const Status& status, const Membership& membership) {
  constexpr std::array kNames{"commits", "disk", "log", "server", "backup", "joiner"};
  if (!status.serving) return {};
  json window{{"bytes", status.window_bytes}, {"held_by", nullptr}, {"replica", nullptr}};
  if (const std::optional<Window::Limit>& limit = status.held_by) {
    window["held_by"] = kNames.at(static_cast<size_t>(limit->backlog));
    if (limit->backup) window["replica"] = membership.node(*limit->backup).name;
  }
  return window;
}

json clock_json(const OutageRules& rules) {
  return {{"hold_clock", rules.keeps_clock_late()},
          {"restart_after_outage",
           rules.restarts() ? fmt::format("{}s", rules.restart_after / 1s) : "never"}};
}

// Only a leader knows that of its peers.
bool has_files(const log::Node& node, Slot slot, Slot own) {
  if (slot == own) return node.has_state();
  const log::PeerView peer = node.peer(slot);
  return peer.follows && peer.counts && peer.has_state;
}

json seats_json(Process& process) {
  const Seating& seating = process.core().seating();
  const auto place_json = [](const Place& place) {
    return json{{"name", place.name}, {"address", format_endpoint(place.address)}};
  };
  json seats = json::array();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Seat& seat = seating.seats().of.at(slot);
    json& shown = seats.emplace_back(place_json(seat.place));
    shown["holder"] = seat.holder == 0 ? json() : json(fmt::format("{:016x}", seat.holder));
    shown["moves"] = seat.moves;
    shown["settled"] = seat.settled;
    shown["missing_ms"] = process.absences().peer(slot).missing / 1ms;
    shown["drained"] = process.absences().peer(slot).is_drained;
    shown["has_files"] = seat.settled && has_files(process.core().node(), slot, seating.slot());
    shown["listed"] = place_json(seating.listed().at(slot));
  }
  return seats;
}

}  // namespace

json status_json(Process& process) {
  const Membership& membership = process.membership();
  const Status status = full_status(process);
  runtime::Launcher* runtime = process.runtime().launcher();
  const runtime::ServerUse use = process.runtime().server_use();
  const log::Holdings holdings = process.storage().holdings();
  const json& resumptions = process.history().resumptions();
  json keys = json::array();
  for (const link::Key& key : membership.keys) keys.push_back(key.fingerprint());
  return {
      {"keys", keys},
      {"name", membership.name},
      {"slot", membership.slot},
      {"beside", find_neighbours(membership)},
      {"holder", fmt::format("{:016x}", process.state().holder())},
      {"seats", seats_json(process)},
      {"home", membership.first_primary},
      {"retired_gateways", membership.retired_gateways},
      {"version", UNDERSTUDY_VERSION},
      {"runtime", or_null(status.program, runtime_json)},
      {"runtime_awaits_clock", status.runtime_awaits_clock},
      {"clock", or_null(status.outage_rules, clock_json)},
      {"window", window_json(status, membership)},
      {"instance", service::instance()},
      {"pid", getpid()},
      {"runtime_pid", runtime ? json(runtime->pid()) : json()},
      {"formed", status.group != 0},
      {"has_unusable_files", !status.checkpoint && process.state().holds_files()},
      {"files_without_log", status.group == 0 && process.state().holds_files()},
      {"virtual_address", membership.group().virtual_address.first().text()},
      {"virtual_addresses", membership.group().virtual_address.texts()},
      {"group_id", fmt::format("{:016x}", status.group)},
      {"histories", process.core().node().lineage()},
      {"resumed_unwitnessed", resumptions.empty() ? json() : resumptions.back()},
      {"role", status.role},
      {"epoch", status.epoch},
      {"primary", or_null(status.primary, [&](Slot slot) { return membership.node(slot).name; })},
      {"ready", status.why_not_ready.empty()},
      {"why", status.why_not_ready},
      {"standstill", or_null(status.standstill)},
      {"counts", status.counts},
      {"serving", status.serving},
      {"draining", status.draining},
      {"drained_for_roll", status.draining && process.state().is_drained_for_roll()},
      {"listeners", status.tcp.listeners},
      {"listening_ports", status.listening_ports},
      {"unpublished_ports", unpublished(status.listening_ports, membership.group())},
      {"connections", status.tcp.connections},
      {"lag_ms", to_milliseconds(status.lag)},
      {"last_epoch", holdings.last.epoch},
      {"last_index", holdings.last.index},
      {"first_index", holdings.first},
      {"first_epoch", holdings.first_epoch},
      {"reach", or_null(holdings.reach, position_json)},
      {"committed", status.committed},
      {"executed", status.executed},
      {"gateways_reached", status.gateways_reached},
      {"gateways", membership.config.gateways.size()},
      {"checkpoint",
       {{"index", status.checkpoint.value_or(0)},
        {"count", status.checkpoints.count},
        {"borrowed", status.checkpoints.borrowed},
        {"refused", status.checkpoints.refused},
        {"bytes", status.checkpoints.bytes},
        {"pause_ms", to_milliseconds(status.checkpoints.pause)}}},
      {"transfer", or_null(process.storage().transfer(),
                           [](const CheckpointFetcher::Progress& progress) {
                             return json{
                                 {"from", progress.from},
                                 {"fetched", progress.transfer.fetched},
                                 {"whole", progress.transfer.whole},
                                 {"seconds_left", or_null(progress.seconds_left, std::identity())}};
                           })},
      {"rejoin", rejoin_json(status)},
      {"prefill",
       or_null(process.storage().last_prefill(),
               [](const CheckpointFetcher::Prefill& last) {
                 return json{{"ended", last.has_ended}, {"failure", or_null(last.failure)}};
               })},
      {"server_settings", digest_of(membership.group().server)},
      {"server_obstacle", or_null(std::string(process.host().server_obstacle()))},
      {"scrub", scrub_json(process.storage().scrub_figures())},
      {"volume", volume_json(status.volume, membership.group())},
      {"mirrors", process.mirrors().describe(process.host().real_time())},
      {"busiest_folders", folders_json(runtime)},
      {"volume_room", process.storage().volume_room()},
      {"server",
       {{"alive", status.server_alive},
        {"stopping", or_null(status.server_stopping)},
        {"starts", status.server_starts},
        {"last_exit", or_null(status.record.last_exit, describe_exit)},
        {"daemons", daemons_json(status.record.report.daemons)},
        {"addresses_without_listener", status.addresses_without_listener},
        {"replaced_files", status.record.report.replaced},
        {"old_sessions", status.record.report.old_sessions.value},
        {"refused_calls", status.record.report.refused_calls},
        {"longest_entry_ms", to_milliseconds(status.record.longest_entry)},
        {"longest_wait_for_turn_ms",
         runtime ? to_milliseconds(runtime->vitals().longest_wait_for_turn.load() * 1ns) : 0},
        {"kills", status.record.kills},
        {"last_kill", or_null(status.record.last_kill, describe_kill)},
        {"stuck", or_null(describe_stuck(runtime, status))}}},
      {"runtime_deaths", status.record.deaths},
      {"memory_used", use.memory.used},
      {"memory_room", 2 * process.host().host_room().memory},
      {"limits", use.entry == 0 ? json() : limits_json(use.limits)},
      {"host_limits", limits_json(process.host().host_room().most)},
      {"processor", runtime::host_cpu_kind()},
      {"shortfalls", find_shortfalls(process)},
      {"divergences", status.record.divergences},
      {"nondeterministic", or_null(status.nondeterminism)},
      {"doubt", or_null(status.doubt)},
      {"notices", status.record.notices},
  };
}

service::Observation observe(Process& process) {
  const Status status = full_status(process);
  const service::Metrics::Labels labels{{"group", process.membership().group().name},
                                        {"replica", process.membership().name}};
  service::Observation observation{.unhealthy = status.standstill,
                                   .not_ready = status.why_not_ready};
  const auto gauge = [&](std::string_view name, std::string_view help, double value) {
    observation.metrics.gauge(fmt::format("replica_{}", name), help, labels, value);
  };
  const auto counter = [&](std::string_view name, std::string_view help, double value) {
    observation.metrics.counter(fmt::format("replica_{}_total", name), help, labels, value);
  };
  gauge("ready", "1 if it could serve within half a second.", status.why_not_ready.empty());
  gauge("primary", "1 on the primary, while it serves.", status.serving);
  gauge("serves_nobody", "1 on a primary with no open port, no gateway, or a standstill.",
        status.serving && serves_nobody(status, process.membership().group()));
  gauge("draining", "1 if it avoids being the primary.", status.draining);
  // With its age, it has more digits than a gauge.
  gauge("epoch", "The highest epoch that it knows, less its age.", status.epoch % kEpochsPerAge);
  gauge("lag_seconds", "Age of the oldest committed entry not yet run.", to_seconds(status.lag));
  gauge("connections", "Client connections.", status.tcp.connections);
  gauge("gateways_reached", "Gateways that it has working links to.", status.gateways_reached);
  gauge("gateways_retired", "Gateways that the group goes on without.",
        process.membership().retired_gateways.size());
  Duration missing{};
  for (Slot slot = 0; slot < kReplicas; ++slot)
    missing = std::max(missing, process.absences().peer(slot).missing);
  gauge("peer_missing_seconds", "How long the group has gone without a peer.", to_seconds(missing));
  gauge("rejoin_seconds_left", "When it will be ready again, at the present pace.",
        to_seconds(status.rejoin_left.value_or(0s)));
  gauge("checkpoint_pause_seconds", "The longest that a checkpoint has held the server up.",
        to_seconds(status.checkpoints.pause));
  gauge("volume_room_bytes", "Files that its share of the disk can take.",
        process.storage().volume_room());
  const Scrubber::Figures scrub = process.storage().scrub_figures();
  gauge("last_scrub_timestamp_seconds", "When it last finished checking its stored blocks.",
        to_seconds(scrub.last_pass.value_or(0s)));
  gauge("damaged_blocks", "Bad blocks that the scrub has yet to mend.", scrub.blocks_damaged);
  counter("mended_blocks", "Bad blocks that the scrub has mended.", scrub.blocks_mended);
  counter("scrubbed_bytes", "Stored bytes that the scrub has checked.", scrub.bytes_checked);
  counter("committed_entries", "Log entries committed.", status.committed);
  counter("checkpoints", "Checkpoints committed.", status.checkpoints.count);
  counter("takeovers", "Times that it became the primary.", status.takeovers);
  counter("divergences", "Times that its server diverged.", status.record.divergences);
  counter("runtime_deaths", "Times that its runtime was killed or crashed.", status.record.deaths);
  counter("received_packets", "Packets from clients.", status.tcp.packets_in);
  counter("sent_packets", "Packets to clients.", status.tcp.packets_out);
  counter("dropped_packets", "Packets from clients that were dropped.", status.tcp.packets_dropped);
  counter("received_bytes", "Bytes from clients.", status.tcp.bytes_in);
  counter("sent_bytes", "Bytes to clients.", status.tcp.bytes_out);
  counter("retransmissions", "Segments sent again.", status.tcp.retransmissions);
  counter("retransmission_timeouts", "Retransmission timers that expired.", status.tcp.timeouts);
  gauge("outbound_connections", "Connections that the server has made.", status.tcp.outbound);
  gauge("half_open_connections", "Handshakes under way.", status.tcp.half_open);
  counter("sent_resets", "Resets sent to clients.", status.tcp.resets_sent);
  service::Metrics& metrics = observation.metrics;
  metrics.histograms("replica_stage_seconds", "Time that log entries spend in each stage.", labels,
                     process.stages().histograms());
  if (const runtime::VolumeUse& volume = status.volume; volume.limit != 0) {
    metrics.gauge("volume_used_bytes", "What the server's files take.", labels, volume.used);
    metrics.gauge("volume_limit_bytes", "What they may take.", labels, volume.limit);
    metrics.gauge("volume_free_bytes", "What is left, without the reserves.", labels, volume.free);
    metrics.gauge("volume_snapshot_bytes", "What snapshots hold and the files no longer do.",
                  labels, volume.in_snapshots);
    metrics.gauge("volume_rescued_files", "Old versions of files whose saves were refused.", labels,
                  volume.rescued_files.value);
  }
  for (const json& mirror : process.mirrors().describe(process.host().real_time())) {
    service::Metrics::Labels named = labels;
    named.emplace_back("mirror", mirror["name"].get_ref<const std::string&>());
    metrics.gauge("mirror_age_seconds", "How old a far copy's latest round is.", named,
                  mirror["age_s"]);
    metrics.gauge("mirror_interval_seconds", "How often it begins one.", named, mirror["every_s"]);
    metrics.gauge("mirror_damaged_blocks", "Bad blocks that it could not mend.", named,
                  mirror["damaged_blocks"]);
  }
  if (const std::optional<RuntimeChoice>& choice = status.program) {
    const std::string hash = choice->running.hash_in_hex();
    service::Metrics::Labels named = labels;
    named.insert(named.end(), {{"release", choice->running.release}, {"hash", hash}});
    metrics.gauge("runtime_info", "1, with the runtime that the server runs under.", named, 1);
    metrics.gauge("runtime_waiting", "1 if another is installed, and waits for a restart.", labels,
                  choice->another_waits);
  }
  metrics.gauge("server_alive", "1 while the server runs.", labels, status.server_alive);
  if (const runtime::ServerUse use = process.runtime().server_use();
      use.limits.memory != UINT64_MAX) {
    const auto& server = process.membership().group().server;
    metrics.gauge("server_memory_bytes", "Memory that the server uses on this machine.", labels,
                  use.memory.used);
    metrics.gauge(
        "server_memory_limit_bytes", "What the machines can spare for it.", labels,
        runtime::refused_memory(use.limits, server.memory_may_grow ? 0 : server.memory_limit));
  }
  metrics.gauge("server_nondeterministic", "1 if copies of the server keep differing.", labels,
                !status.nondeterminism.empty());
  metrics.counter("server_starts_total", "Times that the group has started the server.", labels,
                  status.server_starts);
  const runtime::ServerReport& report = status.record.report;
  metrics.counter("server_refused_calls_total", "System calls that were refused as not supported.",
                  labels, report.refused_calls);
  const runtime::QuotaCensus& census = report.quotas.value;
  metrics.gauge("quotas", "Users and folders that have a quota.", labels, census.quotas);
  metrics.gauge("quotas_nearly_full", "Those with under a tenth left.", labels, census.nearly_full);
  metrics.gauge("quotas_full", "Those with under a hundredth left.", labels, census.full);
  const auto gauge_if_known = [&](std::string_view name, std::string_view help, double value) {
    if (value != 0) metrics.gauge(name, help, labels, value);
  };
  gauge_if_known("last_snapshot_timestamp_seconds", "When the latest snapshot was taken.",
                 report.snapshots.value.latest);
  gauge_if_known("snapshot_interval_seconds", "That of the most frequent schedule.",
                 report.snapshots.value.shortest_interval);
  gauge_if_known("last_backup_timestamp_seconds", "When `understudy backed-up` was last run.",
                 process.mirrors().last_backup_s());
  metrics.gauge("server_daemons_down", "Those of `daemons` that are not running.", labels,
                std::ranges::count(report.daemons, 0, &runtime::DaemonReport::pid));
  metrics.gauge("server_code_replaced", "1 if it runs code that has been replaced on the host.",
                labels, !report.replaced.empty());
  metrics.counter("server_kills_total",
                  "Times that the group has killed a process that took its replicas down.", labels,
                  status.record.kills);
  return observation;
}

}  // namespace understudy::replica
