#include "link/transport/link.h"

#include "link/transport/connection.h"
#include "link/transport/socket.h"

namespace understudy::link {

Hub::Hub(EventLoop& loop, Keys keys)
    : switchboard_(std::make_unique<Switchboard>(loop, std::move(keys))) {}

Hub::~Hub() = default;

void Hub::set_keys(Keys keys, const Keys& mirrors) {
  switchboard_->set_keys(std::move(keys), mirrors);
}

void Hub::flush(Instant now) {
  switchboard_->flush(now);
}

Instant Hub::deadline() const {
  return switchboard_->deadline();
}

Link::Link(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

void Link::set_handlers(Handlers handlers) {
  connection_->set_handlers(std::move(handlers));
}

Wire* Link::wire() const {
  return connection_ ? connection_->wire() : nullptr;
}

bool Link::up() const {
  return wire() != nullptr;
}

Endpoint Link::peer() const {
  return connection_ ? connection_->peer() : Endpoint();
}

bool Link::is_mirrors() const {
  return connection_ && connection_->is_mirrors();
}

uint32_t Link::version() const {
  return connection_ ? connection_->version() : kOldestProtocolVersion;
}

std::string Link::failure() const {
  return connection_ ? connection_->failure() : "";
}

size_t Link::queued_bytes() const {
  return up() ? wire()->queued_bytes() : 0;
}

bool Link::socket_is_full() const {
  return up() && wire()->socket_is_full();
}

Flight Link::flight(Duration poll) const {
  if (!up()) return {};
  // In this order, bytes that a lane sends meanwhile count twice, and not never.
  const size_t queued = queued_bytes();
  Flight flight = flight_of(wire()->fd(), poll);
  // A message's attachment, and what comes before and after it, may each begin a record.
  const size_t taken = queued + Tls::kRecordOverhead * (3 + flight.room / Tls::kRecordSize);
  flight.room = flight.room > taken && !socket_is_full() ? flight.room - taken : 0;
  flight.outstanding += queued;
  if (flight.waits_for_card > 0) flight.waits_for_card += queued;
  flight.lane_is_busy = queued >= BulkMeter::kBurst;
  return flight;
}

Delivery Link::delivery(bool has_more) const {
  return up() ? delivery_of(wire()->fd(), has_more) : Delivery();
}

void Link::pause_reading(bool paused) {
  if (connection_) connection_->pause_reading(paused);
}

void Link::set_resting(bool rests, Instant now) {
  if (connection_) connection_->set_resting(rests, now);
}

void Link::drop(const std::string& reason) {
  if (connection_) connection_->drop(reason);
}

void Link::abort(const std::string& reason) {
  if (up()) abort_on_close(wire()->fd());
  drop(reason);
}

FrameWriter& Link::begin_message() {
  return wire()->frames();
}

void Link::end_message() {
  wire()->queued();
  if (queued_bytes() > 2 * kMaxMessageSize) drop("it does not read what it is sent");
}

Dialer::Dialer(Hub& hub, Endpoint address, Hello hello, Handlers handlers)
    : Link(Connection::dial(hub.switchboard(), address, std::move(hello))) {
  set_handlers(std::move(handlers));
}

bool Dialer::refused() const {
  return connection_->refused();
}

}  // namespace understudy::link
