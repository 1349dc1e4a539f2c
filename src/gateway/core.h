// What a gateway does for one group: admission, the fence and its lease, re-delivery, and refusal.
// It does no I/O and reads no clock. After any other calls, call run(), and again by deadline().
#pragma once

#include <array>
#include <optional>

#include "base/distance.h"
#include "base/endpoint.h"
#include "base/port_set.h"
#include "gateway/backlog.h"
#include "gateway/reassembler.h"
#include "link/gateway/protocol.h"

namespace understudy::gateway {

inline constexpr Duration kRefuseAfter = 1500ms;
// A gateway whose own network, or process, has just come back cannot know of the group until it has
// dialled the replicas again. That takes this long, and four round trips.
inline constexpr Duration kTimeToRedial = 300ms;

class Core {
 public:
  // None of these may call back into the core, except to read.
  class Ports {
   public:
    virtual ~Ports() = default;
    // Packets of an epoch below the report's must have left, or been dropped, before it is sent.
    virtual void send_report(Slot slot, const link::Report& report) = 0;
    virtual bool data_link_has_room(Slot slot) = 0;
    virtual void send_inbound(Slot slot, const link::Inbound& inbound) = 0;
    // The primary's packets. Each may leave only while epoch() is unchanged, before lease_end().
    virtual void pass_to_clients(ByteView packets) = 0;
    // The gateway's own resets, which no fence holds back.
    virtual void refuse_clients(ByteView packets) = 0;
  };

  struct Counters {
    uint64_t packets_in = 0;
    uint64_t bytes_in = 0;
    uint64_t packets_dropped = 0;  // For lack of room.
    uint64_t bytes_out = 0;
    uint64_t bytes_fenced = 0;
    uint64_t bytes_redelivered = 0;
    uint64_t connections_refused = 0;
    uint64_t connections_to_closed_ports = 0;
    uint64_t packets_reassembled = 0;
  };

  static constexpr size_t kDefaultHeldBytes = 64 * kMiB;

  Core(Ipv4 virtual_address, Ports& ports, Instant now);

  void set_held_bytes_limit(size_t bytes) { backlog_.set_byte_limit(bytes); }
  // New connections to other ports are refused. Open ones carry on.
  void publish(PortSet ports) { published_ = std::move(ports); }
  void set_control_link(Slot slot, bool up, Instant now);
  void set_data_link(Slot slot, bool up);
  void receive(Slot slot, const link::Grant& grant, Instant now);
  void receive(Slot slot, const link::Outbound& outbound, Instant now);
  // One packet, as in base/packet_batch.h.
  void receive_from_client(ByteView packet, Instant now);
  // The operator has given up entries that clients may have seen. Their numbers will be used
  // again, and the old digest would make a sound replica look diverged.
  void forget_what_clients_saw();
  // This process has not run for a long time, so the replicas have dropped its links.
  void note_freeze(Instant now);

  // Sends reports and batches. Also call it when a full data link has room again.
  void run(Instant now);
  Instant deadline() const;

  Epoch epoch() const { return epoch_; }
  Instant lease_end() const { return lease_end_; }
  // The replica that packets go to.
  std::optional<Slot> primary() const { return primary_; }
  // The round trip that the path to a replica takes by itself, without the waits of busy machines.
  Duration distance_to(Slot slot) const { return replicas_.at(slot).distance.get(); }
  bool refusing() const { return refusing_; }
  size_t held_bytes() const { return backlog_.bytes(); }
  const Counters& counters() const { return counters_; }

 private:
  struct Replica {
    bool control_up = false;
    bool data_up = false;
    link::Grant grant;  // Its latest.
    Instant heard;
    Instant lease_end = Instant::min();
    Distance distance;
  };

  struct DoubtfulSyn {
    Instant refuse_by;
    Bytes packet;
  };

  void follow_group_id();
  void heed_grant(Replica& replica);
  void raise_epoch(Epoch epoch);
  std::optional<Instant> asked_for(const link::Grant& grant) const;
  void extend_lease(Replica& replica);
  void choose_primary();
  void note_service(Instant now);
  void send_reports(Instant now);
  void send_batches();
  void take_fragment(const tcp::Fragment& fragment, Instant now);
  void hold(ByteView packet, Flow flow, Instant now);
  Duration time_to_redial() const;
  void doubt_for(Duration time, Instant now);
  void turn_away(ByteView syn, Instant now);
  Instant next_refusal() const;
  void resolve_doubts(Instant now);
  void refuse(ByteView packet, uint64_t& count);

  const Ipv4 virtual_address_;
  Ports& ports_;
  PortSet published_ = PortSet::all();
  Reassembler reassembler_;
  std::array<Replica, kReplicas> replicas_;

  GroupId group_ = 0;
  Epoch epoch_ = 0;
  Epoch acknowledged_ = 0;
  Stamp stamp_;
  bool witness_ = false;

  uint64_t serial_ = 0;
  std::array<Instant, 32> asked_{};  // When each of the latest reports was made.
  Instant next_report_;
  Instant lease_end_ = Instant::min();

  std::optional<Slot> primary_;
  Instant last_served_;
  bool stalled_ = true;  // Clients may have waited since before this process started.
  bool refusing_ = false;
  Instant last_input_;      // From a client, or from two replicas.
  Instant doubtful_until_;  // The group may be up, though out of our reach.
  std::deque<DoubtfulSyn> doubtful_;
  uint64_t log_bytes_ = 0;
  Backlog backlog_{kDefaultHeldBytes};
  bool check_ages_ = false;
  Bytes refusals_;
  Counters counters_;
};

}  // namespace understudy::gateway
