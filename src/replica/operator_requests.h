// What the operator may ask of a replica. Each request throws an Error if it cannot be met.
#pragma once

#include "replica/seat_desk.h"

namespace understudy::replica {

class OperatorRequests {
 public:
  struct Restart {
    uint64_t request = 0;  // The same if it is repeated.
    bool force = false;    // Settles for a copy of the server that is in dispute, and kills it.
    bool kill = false;     // Any copy. It takes `force`.
    std::optional<Index> may_lose_from;  // Acknowledged changes from this entry on may be dropped.
    bool sets_clock = false;
  };

  enum class Fate : uint8_t { kOpen, kWitnessed, kDropped };

  OperatorRequests(const ReplicaView& replica, log::Node& node, ServerLifecycle& server,
                   Leadership& leadership, RoleReview& review, SeatDesk& seats)
      : replica_(replica),
        node_(node),
        server_(server),
        leadership_(leadership),
        review_(review),
        seats_(seats) {}

  void form(const CheckpointNote& checkpoint, Instant now);
  Slot switch_over(std::optional<Slot> successor, Instant now);
  // Returns how long the server should be given to stop, or nothing if it is being killed.
  std::optional<Duration> restart_server(const Restart& restart, Instant now);
  // When the server last had its stop signal, on its own clock, if it has yet to end.
  std::optional<Duration> last_stop_signal() const;
  // Whether a restart that was asked for after that many starts has yet to lead to another.
  bool awaits_restart(uint64_t starts, Instant now);
  // Returns the entry that is to hold the request.
  Position reload_server(int32_t signal);
  // Whether an entry would be missed if a disk lost it.
  Fate fate_of(Position entry, Instant now);
  // Null unless this replica serves.
  tcp::Stack* leading_stack() {
    return leadership_.serving() ? &server_.execution()->stack() : nullptr;
  }
  // Drops it unless this replica serves.
  void tell_job(runtime::ToJob message);
  // Returns the index that the checkpoint will reach.
  Index request_checkpoint();
  void prepare_to_stop() { review_.prepare_to_stop(); }
  void drain(bool draining) { review_.drain(draining); }
  void extend_log(const log::Base& after, const std::vector<log::Entry>& entries, Instant now) {
    node_.extend(after, entries, now);
  }
  // Without a primary, it takes `is_dead`: the operator's word that the old holder is.
  void move(Slot slot, const Place& to, bool is_dead, Instant now) {
    seats_.move(slot, to, is_dead, now);
  }
  // See log::Node::trust(). The next primary resets all connections, unless it was told otherwise.
  void trust(const log::Trust& trust, Instant now);
  void keep_connections_through(const log::Trust& trust, bool keep) {
    leadership_.keep_connections_into(keep ? age_of(trust.epoch) : 0);
  }

 private:
  Primary& primary_or_throw();
  // Whether it leads, and its runtime has died in an entry that it has yet to get past. That is
  // beside the point if the server now spins there.
  bool is_stranded(Instant now) const;
  void restart_stranded_server(const Restart& restart, Instant now);

  ReplicaView replica_;
  log::Node& node_;
  ServerLifecycle& server_;
  Leadership& leadership_;
  RoleReview& review_;
  SeatDesk& seats_;
};

}  // namespace understudy::replica
