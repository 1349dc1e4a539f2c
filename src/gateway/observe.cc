#include "gateway/observe.h"

#include "service/instance.h"

#include <algorithm>

namespace understudy::gateway {
namespace {

struct CounterMetric {
  std::string_view name;
  std::string_view help;
  uint64_t Core::Counters::*value;
};

constexpr std::array<CounterMetric, 9> kCounters = {{
    {"gateway_received_packets_total", "Packets from clients.", &Core::Counters::packets_in},
    {"gateway_received_bytes_total", "Bytes from clients.", &Core::Counters::bytes_in},
    {"gateway_dropped_packets_total", "Packets from clients that there was no room to hold.",
     &Core::Counters::packets_dropped},
    {"gateway_sent_bytes_total", "Bytes to clients.", &Core::Counters::bytes_out},
    {"gateway_fenced_bytes_total", "Bytes dropped for an old epoch or a lapsed lease.",
     &Core::Counters::bytes_fenced},
    {"gateway_redelivered_bytes_total", "Bytes held or sent again for a new primary or link.",
     &Core::Counters::bytes_redelivered},
    {"gateway_refused_connections_total", "Connections refused for lack of a primary.",
     &Core::Counters::connections_refused},
    {"gateway_unpublished_connections_total", "Connections refused because `ports` lacks the port.",
     &Core::Counters::connections_to_closed_ports},
    {"gateway_reassembled_packets_total", "Packets from clients that came in fragments.",
     &Core::Counters::packets_reassembled},
}};

// A failover leaves it ready, or every gateway would be withdrawn at the same moment.
bool is_carried(const RelayStatus& relay) {
  return !relay.refusing && relay.epoch != 0;
}

}  // namespace

nlohmann::json describe(const std::vector<RelayStatus>& relays, const Standing& standing,
                        const HostFaults& host, const link::Keys& keys) {
  nlohmann::json reply{
      {"version", UNDERSTUDY_VERSION},
      {"instance", service::instance()},
      {"gives_up", standing.gives_up()},
      {"forwarding", {{"gap", host.forwarding_gap}, {"blocked", host.keeps_clients_out}}},
      {"groups", nlohmann::json::object()}};
  for (const link::Key& key : keys) reply["keys"].push_back(key.fingerprint());
  for (const RelayStatus& relay : relays) {
    std::vector<std::pair<uint16_t, uint16_t>> ports;
    ports.reserve(relay.published.ranges.size());
    for (const auto& [first, last] : relay.published.ranges) ports.emplace_back(first, last);
    nlohmann::json names;
    nlohmann::json seats;
    const auto describe_place = [](const Place& place) {
      return nlohmann::json{{"name", place.name}, {"address", format_endpoint(place.address)}};
    };
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      names.push_back(relay.replicas.at(slot).name);
      seats.push_back(describe_place(relay.replicas.at(slot)));
      seats.back()["listed"] = describe_place(relay.listed.at(slot));
    }
    reply["groups"][relay.group] = {
        {"virtual_address", relay.virtual_address.first().text()},
        {"virtual_addresses", relay.virtual_address.texts()},
        {"ports", ports},
        {"replicas", names},
        {"seats", seats},
        {"unrouted", host.unrouted.contains(relay.group) ? host.unrouted.at(relay.group) : ""},
        {"has_clients", relay.has_clients},
        {"epoch", relay.epoch},
        {"primary", relay.primary ? nlohmann::json(*relay.primary) : nullptr},
        {"lease", relay.has_lease},
        {"refusing", relay.refusing},
        {"held_bytes", relay.held_bytes},
        {"packets_in", relay.counters.packets_in},
        {"unreachable", relay.unreachable}};
  }
  return reply;
}

service::Observation observe(const std::string& gateway, const std::vector<RelayStatus>& relays,
                             const Standing& standing) {
  service::Observation seen;
  service::Metrics& metrics = seen.metrics;
  for (const RelayStatus& relay : relays) {
    const service::Metrics::Labels labels{{"gateway", gateway}, {"group", relay.group}};
    metrics.gauge("gateway_epoch", "The lowest epoch that may reach clients, less its age.", labels,
                  relay.epoch % kEpochsPerAge);
    metrics.gauge("gateway_lease", "1 while it holds a lease, or needs none and could get one.",
                  labels, relay.has_lease);
    metrics.gauge("gateway_refusing", "1 while it has no primary for new connections.", labels,
                  relay.refusing);
    metrics.gauge("gateway_held_bytes", "Bytes kept for re-delivery.", labels, relay.held_bytes);
    metrics.gauge("gateway_unreachable_replicas", "Replicas that it lacks a link to.", labels,
                  relay.unreachable.size());
    metrics.histograms("gateway_stage_seconds", "Time that clients' packets spend in each stage.",
                       labels, relay.stages);
    for (const CounterMetric& counter : kCounters) {
      metrics.counter(counter.name, counter.help, labels, relay.counters.*counter.value);
    }
  }
  if (std::none_of(relays.begin(), relays.end(), is_carried)) {
    seen.not_ready = "it reaches no group's primary";
  }
  metrics.gauge("gateway_giving_up", "1 while its clients should use another gateway.",
                {{"gateway", gateway}}, !standing.gives_up().empty());
  seen.unhealthy = standing.gives_up();
  seen.alone = standing.is_alone();
  return seen;
}

}  // namespace understudy::gateway
