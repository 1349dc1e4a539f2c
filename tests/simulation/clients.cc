#include "tests/simulation/clients.h"

#include "base/packet_batch.h"

namespace understudy::simulation {
namespace {

constexpr uint16_t kFirstPort = 1000;
constexpr Duration kEagerThought = 20ms;

size_t reply_size(const tcp::ModelClient& tcp) {
  return (1 + tcp.written().size()) * kReplyBytesPerByte;
}

}  // namespace

Clients::Clients(World& world, Auditor& auditor, std::deque<GatewayMachine>& gateways)
    : Machine(world, "clients"), auditor_(auditor), gateways_(gateways), random_(world.random) {}

void Clients::set_busy(bool busy) {
  busy_ = busy;
  post([] {});
}

void Clients::forgive_resets() {
  forgiving_ = true;
  for (const uint16_t port : live_) auditor_.connection_ends(port);
}

void Clients::forgive_reset(uint16_t port) {
  connections_.at(port).may_be_reset = true;
  auditor_.connection_ends(port);
}

void Clients::forgive_no_more() {
  if (!std::exchange(forgiving_, false)) return;
  for (auto& [port, connection] : connections_) connection.given_up = true;
  live_.clear();
}

Clients::Connection& Clients::open(bool uploads, bool listens) {
  const auto port = static_cast<uint16_t>(kFirstPort + connections_.size());
  const bool reads_slowly = !uploads && random_.one_in(5);
  const tcp::ModelClient::Options options{
      .local = {kClientAddress, port},
      .server = kServerEndpoint,
      // Some streams wrap their sequence numbers.
      .isn = static_cast<uint32_t>(random_.one_in(4) ? -random_.below(5000) : random_.next()),
      .sack = !random_.one_in(4),
      .timestamps = !random_.one_in(4),
      .scaling = !random_.one_in(4),
      .mss = uploads ? uint16_t{8960} : random_.one_of<uint16_t>({536, 1460, 8960}),
      .buffer = reads_slowly ? 20 * kKiB : 256 * kKiB,
      .max_flight = uploads ? 1 * kMiB : 64 * kKiB,
      .listens = listens};
  if (!forgiving_) auditor_.connection_opens(port);
  live_.insert(port);
  return connections_
      .emplace(port, Connection{.tcp = tcp::ModelClient(options),
                                .gateway = random_.below(gateways_.size()),
                                .requests_left = random_.spread(0, 200),
                                .reads_slowly = reads_slowly})
      .first->second;
}

uint16_t Clients::open_eager(std::optional<size_t> gateway) {
  Connection& connection = open();
  connection.gateway = gateway.value_or(connection.gateway);
  connection.eager = true;
  connection.request_size = kEagerRequest;
  connection.reads_slowly = false;
  connection.requests_left = UINT64_MAX;
  post([] {});
  return connection.tcp.options().local.port;
}

uint16_t Clients::open_upload(uint64_t bytes, Duration delay) {
  Connection& connection = open(true);
  connection.request_size = bytes;
  connection.requests_left = 1;
  connection.next_request = now() + delay;
  post([] {});
  return connection.tcp.options().local.port;
}

uint16_t Clients::await_dial() {
  Connection& connection = open(false, true);
  connection.eager = true;
  connection.reads_slowly = false;
  connection.request_size = kEagerRequest;
  connection.requests_left = 3;
  return connection.tcp.options().local.port;
}

bool Clients::are_uploading() const {
  return std::ranges::any_of(
      live_, [this](uint16_t port) { return connections_.at(port).request_size > kEagerRequest; });
}

bool Clients::was_refused(uint16_t port) const {
  const tcp::ModelClient& tcp = connections_.at(port).tcp;
  return tcp.was_reset() && !tcp.connected();
}

Instant Clients::turn() {
  const bool wants_more = busy_ && live_.size() < habits.at_once;
  if (wants_more && now() >= next_open_) {
    open();
    next_open_ = now() + random_.spread(1ms, 300ms);
  }
  Instant deadline = wants_more ? next_open_ : kNever;
  for (const uint16_t port : std::vector(live_.begin(), live_.end())) {
    Connection& connection = connections_.at(port);
    deadline = std::min(deadline, act(connection));
    transmit(connection);
    deadline = std::min(deadline, connection.tcp.deadline());
    if (!connection.tcp.closed() && !connection.tcp.was_reset()) continue;
    world().count(connection.tcp.closed() ? "connection completed"
                                          : "connection refused or ended by an exit");
    auditor_.connection_ends(port);
    live_.erase(port);
    deadline = now();
  }
  return deadline;
}

Instant Clients::act(Connection& connection) {
  tcp::ModelClient& tcp = connection.tcp;
  if (!tcp.connected()) return kNever;
  if (now() >= connection.next_read) {
    connection.read += tcp.read().size();
    if (connection.reads_slowly && busy_) connection.next_read = now() + random_.spread(1ms, 1s);
  }
  const Instant next_read = connection.read < tcp.received().size() ? connection.next_read : kNever;
  if (connection.shut) return next_read;
  if (!busy_ || connection.requests_left == 0) {
    connection.shut = true;
    tcp.shutdown();
    return next_read;
  }
  if (tcp.received().size() < reply_size(tcp)) return next_read;
  if (now() < connection.next_request) return std::min(next_read, connection.next_request);
  --connection.requests_left;
  tcp.write(random_.bytes(connection.request_size != 0
                              ? connection.request_size
                              : random_.spread(1, habits.largest_request)));
  connection.next_request =
      now() + (connection.eager ? kEagerThought : random_.between(5ms, habits.longest_thought));
  return connection.requests_left == 0 ? now() : next_read;
}

void Clients::carry(const World::Task& arrive) {
  if (random_.one_in(weather.loss_odds)) return;
  for (int copies = random_.one_in(weather.duplication_odds) ? 2 : 1; copies > 0; --copies) {
    world().after(weather.delay + random_.between(0ms, weather.jitter), arrive);
  }
}

void Clients::transmit(Connection& connection) {
  Bytes batch;
  connection.tcp.transmit(batch, now());
  for_each_packet(batch, [&](ByteView packet) {
    if (random_.one_in(gateways_[connection.gateway].hears_clients() ? weather.reroute_odds : 2)) {
      connection.gateway = random_.below(gateways_.size());
    }
    carry([&gateway = gateways_[connection.gateway], packet = copy_of(packet)] {
      gateway.receive_from_client(packet);
    });
  });
}

void Clients::carry_to_client(Bytes packet) {
  world().witness(packet);
  carry([this, packet = std::move(packet)] { post([this, packet] { receive(packet); }); });
}

void Clients::receive(ByteView packet) {
  const tcp::Segment segment = tcp::parse_segment(packet).value();
  const uint16_t port = segment.destination.port;
  Connection& connection = connections_.at(port);
  if (connection.given_up) return;
  if (connection.tcp.closed()) {
    // As in TIME-WAIT, only a repeated FIN is answered.
    if (!segment.has(tcp::kFin)) return;
    connection.tcp.receive(segment, now());
    return transmit(connection);
  }
  connection.tcp.receive(segment, now());
  check(connection);
}

void Clients::check(Connection& connection) {
  const tcp::ModelClient& tcp = connection.tcp;
  const uint16_t port = tcp.options().local.port;
  if (!tcp.violation().empty()) throw Violation("promise 2: port {} got {}", port, tcp.violation());
  if (tcp.connected() && tcp.was_reset() && !forgiving_ && !connection.may_be_reset)
    throw Violation("promise 2: port {} was reset", port);
  const ByteView received = tcp.received();
  if (received.size() > reply_size(tcp) ||
      (tcp.input_ended() && received.size() < reply_size(tcp))) {
    throw Violation("promise 1: port {} sent {} bytes and got a reply of {}", port,
                    tcp.written().size(), received.size());
  }
  for (size_t& done = connection.checked; (done + 1) * kReplyBytesPerByte <= received.size();
       ++done) {
    const ByteView triple = received.subspan(done * kReplyBytesPerByte);
    if (triple[0] != (done == 0 ? kGreetingByte : tcp.written()[done - 1])) {
      throw Violation("promise 1: the server read another byte {} than port {} sent", done, port);
    }
    connection.check = next_check(connection.check, triple[1]);
    if (triple[2] != connection.check) {
      throw Violation("promise 2: port {}'s reply {} does not follow from the earlier ones", port,
                      done);
    }
  }
}

std::string Clients::describe_unfinished() const {
  std::string text;
  for (const uint16_t port : live_) {
    const tcp::ModelClient& tcp = connections_.at(port).tcp;
    text += fmt::format("\n  port {}: connected {}, sent {}, acknowledged {}, received {} of {}",
                        port, tcp.connected(), tcp.written().size(), tcp.acknowledged(),
                        tcp.received().size(), reply_size(tcp));
  }
  return text;
}

}  // namespace understudy::simulation
