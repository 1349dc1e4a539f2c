// The wire end of a group's TCP. It runs on every replica and does no I/O.
//
//   packets -> Stack -> events -> log -> Streams -> server
//   packets <- Stack <- actions <- digest check <- Streams <- server
//
// Committed events also come back to every replica's Stack, whose table of connections is
// therefore a function of the log. Only a leading Stack has control blocks, timers and packets.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "base/pieces.h"
#include "base/time.h"
#include "tcp/batches.h"
#include "tcp/port.h"

namespace understudy::tcp {

// Segments are dropped while so many bytes of events wait, since those become one entry of the log.
inline constexpr size_t kMaxPendingEventBytes = 32 * kMiB;

// Names the gateway that a connection's packets last came through. It is replicated.
using Route = uint32_t;

// Connections are numbered as they open. This is the last that a gateway had heard of when a packet
// reached it, or zero if it had heard nothing.
using Horizon = uint64_t;

// What has come of a probe so far.
enum class Reach : uint8_t { kSilent, kOpen, kClosed, kUnreachable };

// See bulk_queue.h.
struct WaitingBulk {
  // Counts of pieces, which leave in the order of their arrival.
  uint64_t arrived = 0;
  uint64_t left = 0;
  size_t bytes = 0;
  bool is_shared = false;  // Clients' windows are held to equal shares.
};

class Stack {
 public:
  struct Options {
    DualAddress address;
    uint64_t seed = 0;    // Secret and local: for initial sequence numbers and hashing.
    uint16_t mtu = 1500;  // Of the gateways' networks. It bounds the size of segments both ways.
    uint32_t version = UINT32_MAX;  // Of what passes to and from the Streams.
  };

  struct Counters {
    uint64_t connections = 0;  // Clients', neither half-open nor in TIME-WAIT.
    uint64_t outbound = 0;     // The same, of the server's own.
    uint64_t half_open = 0;
    uint64_t listeners = 0;
    uint64_t packets_in = 0;
    uint64_t packets_out = 0;
    uint64_t packets_dropped = 0;
    uint64_t bytes_in = 0;
    uint64_t bytes_out = 0;
    uint64_t retransmissions = 0;
    uint64_t timeouts = 0;  // Tail probes, window probes and retransmission timeouts.
    uint64_t resets_sent = 0;
  };

  // Returns the batch to append a route's next packet to, or null if that route is full for now.
  using Outlet = std::function<Pieces*(Route)>;

  // Starts as a follower, from Streams::describe(). An empty description has no connections.
  Stack(const Options& options, ByteView description);
  ~Stack();

  // Every committed entry's events, in order. They may run far ahead of the actions.
  void apply_events(ByteView events, Instant now);
  // Every entry's actions, in order, and after that entry's events. A leader may send them at once.
  void apply_actions(const Actions& actions, Instant now);

  // Call only once the whole inherited log has been applied.
  void lead(Instant now);
  // Drops control blocks and whatever was not committed.
  void follow();
  // For a follower: events that end every connection. Whoever leads once they are committed resets
  // the clients, and sends none of their output again.
  Events abandon_all() const;

  // The rest is for a leader. `packets` is a batch, as in base/packet_batch.h.
  void receive_batch(ByteView packets, Route route, bool redelivered, Instant now,
                     Horizon horizon = UINT64_MAX);
  // Says that nothing could pass on this route, or else on any, for that long, which must not count
  // against its clients. Call it before run_timers().
  void excuse(std::optional<Route> route, Duration time);
  // Says that clients on these routes have had no service for a long time. Call it before
  // transmit() can acknowledge what they sent meanwhile.
  void note_stall(std::span<const Route> routes, Instant now);
  // Says that these routes carry again, after others have stood in for them or none could.
  void note_return(std::span<const Route> routes, Instant now);
  // Says that what arrives now may have queued through a stall.
  void note_backlog(Instant now);
  // Whether a live client has yet to send again what a stall lost, or none has been heard since.
  bool awaits_resends() const;
  bool hears_nobody() const;
  // Whether some peer has yet to acknowledge output that first timed out in the last few seconds.
  bool has_newly_lost_output() const;
  // Whether a connection that the server holds has output that its peer has room for, and has yet
  // to acknowledge.
  bool awaits_acknowledgments() const;
  void probe_the_unheard();
  // Has those whose resends are awaited send them now, if they follow RFC 6069. A program that has
  // asked for ICMP errors gets one, so this is only for clients that would lose more by waiting.
  void undo_back_offs();
  // Whether nobody has been heard since the last stall, and nobody uses these routes.
  bool all_are_cut_off(std::span<const Route> open_routes) const;
  // From now until the next call, about `room` bytes of bulk input may join the events. The rest
  // waits. `window` is how much the log holds uncommitted when it is full.
  void admit_bulk(size_t room, size_t window, Instant now);
  const WaitingBulk& waiting_bulk() const;
  // A client that does not answer on its own route is sought on `open_routes`.
  void run_timers(Instant now, std::span<const Route> open_routes = {});
  // The size of the events that wait to be logged, and whether they must go now. Some, such as a
  // client's acknowledgments, may wait until deadline() for company.
  size_t pending_event_bytes() const;
  bool events_are_urgent(Instant now) const;
  // They come back through apply_events() in this order, unless follow() comes first.
  Events take_events();
  // Sends what may be sent, small flows ahead of bulk ones, until the routes are full.
  void transmit(const Outlet& outlet, Instant now);
  // When to call run_timers() and transmit() next. A full route sets no deadline.
  Instant deadline() const;

  // Tries the way to a peer and back, with a SYN of which the server knows nothing.
  void probe(const IpEndpoint& peer, Instant now);
  Reach reach_of(const IpEndpoint& peer) const;

  Horizon horizon() const;
  Counters counters() const;
  // Whether the server holds any connection, its own or a client's.
  bool has_sessions() const;
  std::vector<uint16_t> listening_ports() const;
  bool listens(Port port) const;
  // Only while the other has one.
  std::vector<std::string> addresses_without_listener() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::tcp
