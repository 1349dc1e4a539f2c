#include "check/wire.h"

#include "base/packet_batch.h"
#include "tcp/messages.h"

namespace understudy::check {
namespace {

// Callers are told apart by their ports. They come from loopback addresses, because those have
// names without a name server.
constexpr uint32_t kFirstPort = 1024;
constexpr uint32_t kPorts = 64000;

IpEndpoint endpoint_of(uint32_t number, const IpAddress& server) {
  const uint32_t host = number / kPorts;
  return {server.is_v4() ? INADDR_LOOPBACK + host : IpAddress::of(0, 1 + host),
          static_cast<uint16_t>(kFirstPort + number % kPorts)};
}

uint32_t number_of(const IpEndpoint& endpoint) {
  return (static_cast<uint16_t>(endpoint.address.low()) - 1) * kPorts + endpoint.port - kFirstPort;
}

bool is_of_a_caller(const IpEndpoint& endpoint) {
  return endpoint == endpoint_of(number_of(endpoint), endpoint.address);
}

}  // namespace

Wire::Wire(const DualAddress& server, Instant now)
    : server_(server), stack_({.address = server}, {}) {
  stack_.lead(now);
}

uint32_t Wire::dial(uint16_t port) {
  const IpAddress server = server_.v6 && !stack_.listens(port) ? *server_.v6 : server_.first();
  callers_.emplace(dialled_, Caller(endpoint_of(dialled_, server), {server, port}));
  due_.push_back(dialled_);
  return dialled_++;
}

Caller& Wire::use(uint32_t number) {
  due_.push_back(number);
  return callers_.at(number);
}

void Wire::exchange(Instant now) {
  stack_.run_timers(now);
  Bytes batch = std::exchange(inbound_, {});
  do {
    for (const uint32_t number : std::exchange(due_, {})) {
      if (const auto caller = callers_.find(number); caller != callers_.end()) {
        caller->second.transmit(batch);
      }
    }
    stack_.receive_batch(batch, 0, false, now);
    batch.clear();
    Pieces answers;
    stack_.transmit([&](tcp::Route) { return &answers; }, now);
    for_each_packet(answers.joined(), [&](ByteView packet) { deliver(packet); });
  } while (!due_.empty());
}

void Wire::deliver(ByteView packet) {
  const std::optional<tcp::Segment> segment = tcp::peek_segment(packet);
  if (!segment || !is_of_a_caller(segment->destination)) {
    begin_packet(outbound_, packet.size());
    return append(outbound_, packet);
  }
  const uint32_t number = number_of(segment->destination);
  if (!callers_.contains(number)) return;
  use(number).receive(*segment);
  changed_.push_back(number);
}

tcp::Events Wire::take_events(Instant now) {
  tcp::Events events = stack_.take_events();
  stack_.apply_events(events.encoded, now);
  return events;
}

void Wire::apply_actions(const tcp::Actions& actions, Instant now) {
  stack_.apply_actions(actions, now);
}

std::set<uint16_t> Wire::ports() const {
  const std::vector<uint16_t> ports = stack_.listening_ports();
  return {ports.begin(), ports.end()};
}

}  // namespace understudy::check
