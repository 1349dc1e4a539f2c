// What a gateway does for one group: it admits packets, and joins the Fence, the Backlog and the
// Refusal. It does no I/O and reads no clock. After any other calls, call run(), and again by
// deadline().
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/distance.h"
#include "base/endpoint.h"
#include "base/port_set.h"
#include "gateway/backlog.h"
#include "gateway/fence.h"
#include "gateway/reassembler.h"
#include "gateway/refusal.h"
#include "gateway/service.h"
#include "link/gateway/choke.h"

namespace understudy::gateway {

class Core {
 public:
  // None of these may call back into the core, except to read.
  class Ports {
   public:
    virtual ~Ports() = default;
    // Packets of an epoch below the report's must have left, or been dropped, before it is sent.
    virtual void send_report(Slot slot, const link::Report& report) = 0;
    virtual bool data_link_has_room(Slot slot) = 0;
    virtual link::Delivery delivery_to(Slot slot) = 0;
    virtual void send_trial(Slot slot, const link::Trial& trial) = 0;
    virtual void send_inbound(Slot slot, const link::Inbound& inbound) = 0;
    // The primary's packets. Each may leave only while epoch() is unchanged, before lease_end().
    virtual void pass_to_clients(const SharedBytes& packets) = 0;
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

  Core(const DualAddress& virtual_address, Ports& ports, Instant now);

  void set_held_bytes_limit(size_t bytes) { backlog_.set_memory_limit(bytes); }
  // New connections to other ports are refused. Open ones carry on.
  void publish(PortSet ports) { published_ = std::move(ports); }
  // See Fence. Ask for the places after each of these calls, and after each grant.
  void list(const Places& listed) { fence_.list(listed); }
  const Places& listed() const { return fence_.listed(); }
  const Seats& seats() const { return fence_.seats(); }
  void recall(const KnownSeats& known) { fence_.recall(known); }
  std::optional<KnownSeats> take_moved_seats() { return fence_.take_moved_seats(); }
  const Place& place_of(Slot slot) const { return fence_.place_of(slot); }
  void set_control_link(Slot slot, bool up);
  void set_data_link(Slot slot, bool up);
  void receive(Slot slot, const link::Grant& grant, Instant now);
  void receive(Slot slot, const link::Outbound& outbound, Instant now);
  void receive(Slot slot, const link::Trial& trial, Instant now);
  // Call before each message from a replica. See Backlog.
  void note_unread(bool some_wait) { backlog_.note_unread(some_wait); }
  // Where to read the next packet. From anywhere else it is copied.
  MutableBytes room_for_packet() { return backlog_.room(); }
  // One packet, as in base/packet_batch.h.
  void receive_from_client(ByteView packet, Instant now);
  // Packets of the present epoch that were passed, and whose lease ended before they could leave.
  void take_back(SharedBytes packets);
  // The operator has given up entries that clients may have seen. Their numbers will be used
  // again, and the old digest would make a sound replica look diverged.
  void forget_what_clients_saw() { fence_.forget_what_clients_saw(); }
  // This process has not run for a long time, so the replicas have dropped its links.
  void note_freeze(Instant now) { refusal_.note_freeze(now); }
  // Ends a rest, to learn whether the group still serves.
  void wake(Instant now) { woken_at_ = now; }
  // Another gateway was served then.
  void note_service_elsewhere(Instant then) { refusal_.note_service_elsewhere(then); }

  // Sends reports and batches. Also call it when a full data link has room again.
  void run(Instant now);
  Instant deadline() const;

  const DualAddress& virtual_address() const { return virtual_address_; }
  const PortSet& published() const { return published_; }
  Instant heard_client() const { return heard_client_; }
  Epoch epoch() const { return fence_.epoch(); }
  Instant lease_end() const { return fence_.lease().end(); }
  bool has_contact(Instant now) const { return fence_.has_contact(now); }
  // The primary's packets that wait for a lease.
  size_t waiting_bytes() const { return waiting_bytes_; }
  // The replica that packets go to.
  std::optional<Slot> primary() const { return primary_; }
  // The round trip that the path to a replica takes by itself, without the waits of busy machines.
  Duration distance_to(Slot slot) const { return replicas_.at(slot).distance.get(); }
  bool rests() const { return said_calm_ && fence_.replicas_rest(); }
  bool refusing() const { return refusal_.refusing(); }
  Service service() const;
  size_t held_bytes() const { return backlog_.bytes(); }
  // What the limit applies to.
  size_t held_memory() const { return backlog_.memory(); }
  Backlog::Progress progress() const { return backlog_.progress(); }
  const Counters& counters() const { return counters_; }

 private:
  struct Replica {
    bool control_up = false;
    bool data_up = false;
    Distance distance;
  };

  void measure_distance(Slot slot, const link::Grant& grant, Instant now);
  Duration longest_distance() const;
  void choose_primary();
  void note_service(Instant now);
  void take_fragment(const tcp::Fragment& fragment, Instant now);
  void take_syn(ByteView packet, const tcp::Segment& syn, Instant now);
  void hold(ByteView packet, const std::optional<tcp::Segment>& segment, Instant now);
  void refuse(ByteView packet, uint64_t& count);
  bool needs_lease(Instant now) const;
  bool is_calm(Instant now) const;
  void follow_rest(Instant now);
  void pass_waiting(Instant now);
  void drop_waiting();
  void meter_link(Instant now);
  void run_refusal(Instant now);
  void send_reports(Instant now);
  void send_batches();

  const DualAddress virtual_address_;
  Ports& ports_;
  PortSet published_ = PortSet::all();
  std::array<Replica, kReplicas> replicas_;
  Reassembler reassembler_;
  Fence fence_;
  Backlog backlog_{kDefaultHeldBytes};
  Refusal refusal_;
  Service service_;
  link::ChokeMeter choke_;
  Epoch metered_epoch_ = 0;

  std::optional<Slot> primary_;
  Instant heard_client_ = Instant::min();
  Instant heard_output_ = Instant::min();
  Instant woken_at_ = Instant::min();
  std::vector<SharedBytes> waiting_;  // All of the present epoch.
  size_t waiting_bytes_ = 0;
  Instant reported_at_;
  bool said_calm_ = false;
  bool check_ages_ = false;
  bool stalled_ = true;  // Clients may have waited since before this process started.
  Bytes resets_;
  Counters counters_;
};

}  // namespace understudy::gateway
