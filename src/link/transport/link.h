// Framed messages over TCP under TLS 1.3, with the cluster's key as the pre-shared key.
//
// A thread's links share a Hub, and its loop reads:
//   loop.wait(std::min(hub.deadline(), ...));   // runs the handlers
//   ...                                         // send() only queues
//   hub.flush(Clock::now());                    // one write for each link that has output
//
// Messages arrive in order or the link goes down. An idle link is pinged, and one that falls
// silent is dropped. The loop reads and writes a little of each link in a turn, so none can starve
// another. A direction that carries bulk moves to a lane (lanes.h) until the bulk has passed.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/codec.h"
#include "base/endpoint.h"
#include "base/event_loop.h"
#include "link/transport/delivery.h"
#include "link/transport/flight.h"
#include "link/transport/frames.h"
#include "link/transport/hello.h"
#include "link/transport/keys.h"

namespace understudy::link {

class Connection;
class Switchboard;
class Wire;

// Must outlive its links, dialers and listeners.
class Hub {
 public:
  Hub(EventLoop& loop, Keys keys);
  ~Hub();

  // Drops the links that were made with a key that is now gone. Those of `mirrors` only admit
  // callers, whose links then say is_mirrors().
  void set_keys(Keys keys, const Keys& mirrors = {});
  // Writes what was queued, and runs pings, timeouts and redials. It may call `down` handlers.
  void flush(Instant now);
  // Already past when output waits for flush(), or when the last flush() shortened a queue of 64
  // KiB or more, so that a sender held back by queued_bytes() gets another turn. A lane wakes the
  // loop for that.
  Instant deadline() const;

  Switchboard& switchboard() { return *switchboard_; }

 private:
  std::unique_ptr<Switchboard> switchboard_;
};

// Any may be empty. They run inside EventLoop::wait() or Hub::flush(), never inside a call on the
// link, and may destroy any link, their own included.
struct Handlers {
  // If it throws DecodeError, the link goes down.
  std::function<void(const Message& message)> message;
  // Each time a Dialer gets through. An accepted Link is up from the start.
  std::function<void()> up;
  // Once for each time the link was up.
  std::function<void(const std::string& reason)> down;
};

// Destroying it closes the connection, after one attempt to write what is queued.
class Link {
 public:
  Link() = default;
  explicit Link(std::shared_ptr<Connection> connection);
  Link(Link&& other) noexcept = default;
  Link& operator=(Link&& other) noexcept = default;

  void set_handlers(Handlers handlers);
  bool up() const;
  Endpoint peer() const;
  // Whether the caller lacks the cluster's key.
  bool is_mirrors() const;
  // The version of the protocol that both ends speak. It may differ each time the link is up.
  uint32_t version() const;
  // Why it is not up, in words. Empty until it, or an attempt to dial, has failed.
  std::string failure() const;

  // These drop the message unless the link is up. Parts are encoded one after another, and `rest`
  // follows them as it is. Large SharedBytes and Pieces among them are sent from where they lie.
  template <class... Parts>
  void send(const Parts&... parts) {
    write({}, {}, parts...);
  }
  template <class... Parts>
  void send_bytes(ByteView rest, const Parts&... parts) {
    write(rest, {}, parts...);
  }
  // For a `rest` that has attachments. Returns how many bytes it queued.
  template <class... Parts>
  size_t write(ByteView rest, std::span<const Pieces> attachments, const Parts&... parts) {
    if (!up()) return 0;
    const size_t size = begin_message().write(rest, attachments, parts...);
    end_message();
    return size;
  }

  // Not yet taken by the kernel, which itself takes little more than it can send at once.
  // Senders of bulk data bound this; the link goes down if it passes twice kMaxMessageSize.
  size_t queued_bytes() const;
  bool socket_is_full() const;
  // It asks the kernel. `poll`: how long the caller takes to ask again.
  Flight flight(Duration poll) const;
  // It asks the kernel too. `has_more`: the caller is waiting for Flight::room.
  Delivery delivery(bool has_more) const;
  // Back-pressure on the sender. What was already read, up to about 2 MiB, is still delivered.
  void pause_reading(bool paused);
  // While both ends rest, pings are rare. See base/rest.h.
  void set_resting(bool rests, Instant now);
  // Takes the link down at the next flush(). A Dialer then dials again.
  void drop(const std::string& reason);
  // The same, and the other end need not first receive what the kernel holds.
  void abort(const std::string& reason);

 protected:
  std::shared_ptr<Connection> connection_;

 private:
  Wire* wire() const;
  FrameWriter& begin_message();
  void end_message();
};

// A link that dials, and redials until it is destroyed. Unless its purpose is administration, it
// reports a refusal or a wrong key to the operator, once.
class Dialer : public Link {
 public:
  Dialer() = default;
  Dialer(Hub& hub, Endpoint address, Hello hello, Handlers handlers);

  // Whether something answered the last attempt and turned it down, so that waiting will not help.
  bool refused() const;
};

// Only callers that hold the key, share a version with it and ask for this `group` and `name`
// reach `accept`. It sets the link's handlers and keeps it, or throws an Error that the caller is
// shown.
class Listener {
 public:
  using Accept = std::function<void(const Hello& hello, Link link)>;

  Listener(Hub& hub, Endpoint address, std::string group, std::string name, Accept accept,
           uint32_t newest_version = kProtocolVersion);
  ~Listener();

  // With the chosen port, if port 0 was asked for.
  Endpoint address() const;

 private:
  class Door;
  std::unique_ptr<Door> door_;
};

}  // namespace understudy::link
