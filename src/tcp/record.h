// The replicated state that Streams and every Stack both keep. They apply the same events and
// actions to it, though a Stack may see an entry's events long before an earlier entry's actions.
#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <map>
#include <set>

#include "tcp/arrivals.h"
#include "tcp/messages.h"
#include "tcp/stream_buffer.h"

namespace understudy::tcp {

// Output stays within one buffer of the logged acknowledgment.
inline constexpr size_t kFarthestAhead = kLargestBuffer + 1;

// One connection.
struct Record {
  StreamId id = 0;
  Handshake handshake;
  bool established = false;
  bool outbound = false;
  Since<6, uint8_t> awaited_kib;  // As in action::Consumed.
  Path path;

  Arrivals input;
  Offset consumed = 0;
  Offset edge = 0;

  StreamBuffer output;
  Offset acknowledged = 0;  // In a Stack, this may lie beyond the output that it has seen.
  uint32_t peer_window = 0;
  Closer closer = Closer::kNotYet;

  bool released = false;
  bool aborted = false;
  Patience patience;

  size_t output_floor() const { return std::min(handshake.floor(), kFullOutputFloor); }
  size_t awaited() const { return awaited_kib.value * kKiB; }
  size_t input_buffer() const { return edge - consumed; }
  // The end of the output so far, with our FIN.
  Offset output_end() const { return output.back() + (closer == Closer::kNotYet ? 0 : 1); }
  bool delivered() const { return closer != Closer::kNotYet && acknowledged == output_end(); }
  // No leader has sent a later sequence number.
  uint32_t last_number(Ending how) const;
  // As on Linux, a dial may take its ports if timestamps can tell the two apart.
  bool gives_way() const {
    return handshake.timestamp && delivered() && !aborted && (released || input.complete());
  }

  void apply(const Event& event);
  void apply(const Action& action);
};

// The server's UDP.
struct Datagrams {
  std::set<Flow> flows;                 // Those whose peers may answer.
  std::deque<action::Datagram> unsent;  // Or not known to have been sent.
  size_t unsent_size = 0;
  uint64_t last_sent = 0;

  uint64_t next_serial() const { return (unsent.empty() ? last_sent : unsent.back().serial) + 1; }
  void add(const action::Datagram& datagram);
  void note_sent(uint64_t serial);
  void forget_peers(const IpEndpoint& local);
};

// What belongs to no one connection.
struct Commons {
  StreamId last_id = 0;
  uint64_t timestamp_ceiling = 0;
  uint64_t last_barrier = 0;
  boost::container::flat_map<Port, PortState> ports;  // None is closed.
  size_t input_budget = kLargestBudget;
  Since<6, Floors> floors;
  std::map<Flow, action::Dial> dials;
  Datagrams datagrams;
  // Few connections have either, so they take no room in a Record.
  Since<6, std::map<StreamId, Route>> detours;
  Since<6, std::map<StreamId, event::Landmark>> landmarks;
  // Where the latest connections stopped. Only Streams keeps them, for a Stack to start from.
  Since<6, std::deque<std::pair<Flow, uint32_t>>> ends;

  PortState port_state(Port port) const;

  void apply(const Event& event);
  void apply(const Action& action);
};

}  // namespace understudy::tcp
