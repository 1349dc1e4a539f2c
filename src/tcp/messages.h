// Events, which a leading Stack logs, and actions, with which Streams answers. Either kind is
// encoded back to back. Events are a stored format, so alternatives are only added at the end.
#pragma once

#include <optional>
#include <utility>
#include <variant>

#include "base/codec.h"
#include "tcp/budget.h"
#include "tcp/byte_queue.h"
#include "tcp/stack.h"
#include "tcp/stages.h"
#include "tcp/streams.h"

namespace understudy::tcp {

// What the two SYNs settle for a connection's life.
struct Handshake {
  IpEndpoint local;
  IpEndpoint peer;
  uint32_t local_isn = 0;
  uint32_t peer_isn = 0;
  uint16_t mss = 0;
  std::optional<uint8_t> peer_scale;
  bool sack = false;
  Since<6, uint8_t> floor_halvings;
  std::optional<uint32_t> timestamp;  // The SYN's: Linux resets a SYN-ACK that does not echo it.

  // Also the first window.
  size_t floor() const { return kFullFloor >> floor_halvings.value; }
  void set_floor(size_t bytes) { floor_halvings.value = std::countr_zero(kFullFloor / bytes); }
  Flow flow() const { return {local, peer}; }
};

// What a leader has learnt about the way to the client, so that the next need not start afresh.
// Zero stands for unknown.
struct Path {
  Route route = 0;
  uint16_t mss = 0;
  Duration round_trip{};
  uint32_t congestion_window = 0;
  uint32_t slow_start_threshold = 0;
};

enum class Ending : uint8_t {
  kClosed,
  kReset,
  kTimedOut,
  kAbandoned,  // By the server, or while nobody led. The client may not know.
};

// Why a peer was not reached.
enum class Failure : uint8_t { kRefused, kTimedOut, kNoNetwork, kNoHost, kPortsInUse };

namespace event {

struct Opened {
  Handshake handshake;
  Route route = 0;
};

struct Established {
  uint32_t window = 0;
};

// Never overlaps earlier data, so the first copy of a byte is the only one.
struct Data {
  Offset at = 0;
  ByteView bytes;
};

struct Fin {
  Offset at = 0;
};

struct Acknowledged {
  Offset next = 0;
  uint32_t window = 0;
};

// Our window's right edge. It is advertised only once committed, so no leader takes it back.
struct Granted {
  Offset edge = 0;
};

// The only thing that removes a connection from the table.
struct Ended {
  Ending how = Ending::kClosed;
};

// No leader has sent a timestamp above this.
struct Ceiling {
  uint64_t milliseconds = 0;
};

// Comes back as action::Passed, which proves that its author still led after logging it, and has
// seen all that the server did before.
struct Barrier {
  uint64_t serial = 0;
};

// Where the client's urgent byte is. It is logged ahead of that byte, perhaps more than once.
struct Urgent {
  Offset at = 0;
};

// A peer has answered a dial. It takes the place of both Opened and Established.
struct Connected {
  Handshake handshake;
  Path path;
  uint32_t window = 0;
};

struct DialFailed {
  Flow flow;
  uint32_t isn = 0;
  Failure why = Failure::kRefused;
};

struct Datagram {
  Flow flow;
  ByteView bytes;
};

struct DatagramFailed {
  Flow flow;
  Failure why = Failure::kRefused;
};

// No later leader need send those up to this one.
struct DatagramsSent {
  uint64_t serial = 0;
};

// Output now goes this way, or else by the path's route again.
struct Detoured {
  static constexpr uint32_t kSince = 6;
  std::optional<Route> route;
};

// The client's clock as it sent that byte. There is one for each GiB, so wraps can be told apart.
struct Landmark {
  static constexpr uint32_t kSince = 6;
  Offset at = 0;
  uint32_t timestamp = 0;
};

// Clients are being kept out, since the floors admit no more.
struct Crowded {
  static constexpr uint32_t kSince = 6;
  size_t connections = 0;
};

// No leader need tell that connection's client of its end again.
struct Told {
  static constexpr uint32_t kSince = 6;
  StreamId ended = 0;
};

}  // namespace event

struct Event {
  StreamId id = 0;  // Zero for those that concern no connection.
  std::variant<event::Opened, event::Established, event::Data, event::Fin, event::Acknowledged,
               event::Granted, Path, event::Ended, event::Ceiling, event::Barrier, event::Urgent,
               event::Connected, event::DialFailed, event::Datagram, event::DatagramFailed,
               event::DatagramsSent, event::Detoured, event::Landmark, event::Crowded, event::Told>
      what;

  // Whether it is a connection's first.
  bool opens() const {
    return std::holds_alternative<event::Opened>(what) ||
           std::holds_alternative<event::Connected>(what);
  }
};

// Whoever sends the first FIN must wait in TIME-WAIT.
enum class Closer : uint8_t { kNotYet, kFirst, kSecond };

enum class PortState : uint8_t { kClosed, kOpen, kFull };

namespace action {

struct Output {
  ByteView bytes;
};

// Only its place is encoded. The bytes are the next of Actions::outputs.
struct LargeOutput {
  SharedBytes bytes;

  void fields(auto&) {}
};

// Reported in steps, not for each read.
struct Consumed {
  Offset next = 0;
  Since<6, uint8_t> awaited_kib;  // The buffer of a server that waits for more than its floor.
};

struct Shutdown {
  Closer closer = Closer::kFirst;
};

// The server has let go of the connection.
struct Released {
  bool reset = false;
};

struct Listening {
  Port port;
  PortState state = PortState::kClosed;
};

// How much input, beyond their floors, all open connections together may be offered.
struct InputBudget {
  size_t bytes = 0;
  Since<6, Floors> floors;
};

struct Passed {
  uint64_t serial = 0;
};

// The client is to be reset, though the server still holds the connection.
struct Refused {};

// The server chooses the initial number, so every leader sends the same SYN and none need log it.
struct Dial {
  Flow flow;
  uint32_t isn = 0;
  uint32_t user_timeout_ms = 0;  // As in Patience.
};

// The server has given the dial up, or has learnt how it ended.
struct DialOver {
  Flow flow;
};

struct Datagram {
  uint64_t serial = 0;
  Flow flow;
  Bytes bytes;
};

struct ForgetPeers {
  IpEndpoint local;
};

struct ForgetPeer {
  static constexpr uint32_t kSince = 7;
  Flow flow;
};

}  // namespace action

struct Action {
  StreamId id = 0;  // As in Event.
  std::variant<action::Output, action::Consumed, action::Shutdown, action::Released, Patience,
               action::Listening, action::InputBudget, action::Passed, action::Refused,
               action::LargeOutput, action::Dial, action::DialOver, action::Datagram,
               action::ForgetPeers, action::ForgetPeer>
      what;
};

// Decodes messages for `visit`, which may change them. `fetch` is told of each connection a little
// earlier.
template <class Message>
void for_each_message(ByteView encoded, auto&& fetch, auto&& visit,
                      uint32_t version = kLatestVersion) {
  const auto decode_all = [encoded, version](const auto& emit) {
    for (Reader reader(encoded, {}, version); !reader.empty();)
      emit([&](Message& next) { reader(next); });
  };
  StreamId last = 0;
  const auto fetch_new = [&](const Message& message) {
    if (std::exchange(last, message.id) != message.id) fetch(message.id);
  };
  in_stages<Message>(decode_all, fetch_new, visit);
}

}  // namespace understudy::tcp
