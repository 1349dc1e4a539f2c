#include "link/transport/link.h"

#include "link/transport/connection.h"

namespace understudy::link {

Hub::Hub(EventLoop& loop, Keys keys, BulkWriter bulk_writer)
    : switchboard_(std::make_unique<Switchboard>(loop, std::move(keys),
                                                 bulk_writer == BulkWriter::kOtherThreads)) {}

Hub::~Hub() = default;

void Hub::set_keys(Keys keys) {
  switchboard_->set_keys(std::move(keys));
}

void Hub::flush(Instant now) {
  switchboard_->flush(now);
}

Instant Hub::deadline() const {
  return switchboard_->deadline();
}

Link::Link(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

Link& Link::operator=(Link&& other) noexcept {
  const Link replaced(std::exchange(connection_, std::move(other.connection_)));
  return *this;
}

Link::~Link() {
  if (connection_) connection_->release();
}

void Link::set_handlers(Handlers handlers) {
  connection_->set_handlers(std::move(handlers));
}

bool Link::up() const {
  return connection_ && connection_->up();
}

Endpoint Link::peer() const {
  return connection_ ? connection_->peer() : Endpoint();
}

std::string Link::failure() const {
  return connection_ ? connection_->failure() : "";
}

size_t Link::queued_bytes() const {
  return connection_ ? connection_->queued_bytes() : 0;
}

bool Link::socket_is_full() const {
  return up() && connection_->socket_is_full();
}

size_t Link::window_room() const {
  return up() ? connection_->window_room() : 0;
}

void Link::pause_reading(bool paused) {
  if (connection_) connection_->pause_reading(paused);
}

void Link::drop(const std::string& reason) {
  if (connection_) connection_->drop(reason);
}

FrameWriter& Link::begin_message() {
  return connection_->begin_message();
}

void Link::end_message() {
  connection_->end_message();
}

Dialer::Dialer(Hub& hub, Endpoint address, Hello hello, Handlers handlers)
    : Link(Connection::dial(hub.switchboard(), address, std::move(hello))) {
  set_handlers(std::move(handlers));
}

bool Dialer::refused() const {
  return connection_->refused();
}

}  // namespace understudy::link
