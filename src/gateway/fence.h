// Decides whose packets may reach clients (promise 3), and tells the replicas so in its reports.
#pragma once

#include "gateway/lease.h"
#include "link/gateway/protocol.h"

namespace understudy::gateway {

// What a gateway stores of a group.
struct KnownSeats {
  Seats seats;
  Lineage lineage;
  Places listed;  // As its file then had them.

  void fields(auto& archive) { archive(seats, lineage, listed); }
};

class Fence {
 public:
  enum class Verdict {
    kPass,       // As soon as there is a lease.
    kNoContact,  // From the present epoch's primary, so all but its packets may be believed.
    kStale,
  };

  // An entry that was edited prevails over its seat until a replica names that again. All of them
  // may be gone, or have gone back to a release that names none.
  void list(const Places& listed);
  const Places& listed() const { return listed_; }
  const Seats& seats() const { return seats_; }
  // Before anything has been heard, and before the file's entries are listed.
  void recall(const KnownSeats& known);
  // Only if a move has settled, or been forgotten, since this was last called.
  std::optional<KnownSeats> take_moved_seats();
  // Where to find that replica. Once this changes, nothing more from the old place may be heard.
  const Place& place_of(Slot slot) const {
    return seats_.of.at(slot).moves > 0 ? seats_.of.at(slot).place : listed_.at(slot);
  }

  void hear(Slot slot, const link::Grant& grant, Instant now);
  // That replica may since have stopped serving, unheard.
  void lose_touch(Slot slot) { grants_.at(slot).serving = false; }
  // If it passes, its stamp becomes part of what clients may have seen.
  Verdict judge(Slot slot, const link::Outbound& outbound, Instant now);
  void forget_what_clients_saw();

  void report_soon() { next_report_ = Instant::min(); }
  Instant next_report() const { return next_report_; }
  link::Report make_report(Duration term, Instant now);
  Duration term() const { return term_; }
  // Whether all three have granted the latest report.
  bool is_answered() const;
  bool replicas_rest() const;
  void rest_until(Instant time);

  // Zero until two replicas have named one. If it is formed anew, its epochs start over.
  GroupId group() const { return group_; }
  Epoch epoch() const { return epoch_; }
  const Lease& lease() const { return lease_; }
  bool has_lease(Instant now) const { return now < lease_.end(); }
  bool has_contact(Instant now) const { return now < lease_.contact_end(); }
  // Contact comes and goes while the links queue for half a second or so. Output that was
  // dropped each time would be resent later and later.
  bool awaits_lease(Instant now) const { return now < lease_.contact_end() + link::kLongStall; }
  // The replica that says it serves the present epoch.
  std::optional<Slot> primary() const;
  // The most that a serving replica's latest grant names.
  uint64_t log_bytes() const;

 private:
  const Lineage& lineage_of(Slot slot) const { return grants_.at(slot).lineage.value; }
  bool is_member(Slot slot) const;
  void follow_majority(Instant now);
  void heed_members(Instant now);
  void follow_seats(Slot slot);
  void heed_grant(Slot slot, Instant now);
  void raise_epoch(Epoch epoch);

  std::array<link::Grant, kReplicas> grants_;  // The latest of each.
  std::array<uint64_t, kReplicas> answered_{};
  Places listed_;
  Seats seats_;
  Lineage seats_lineage_;  // Unlike `lineage_`, on one replica's word.
  std::array<uint64_t, kReplicas> taken_moves_{};
  Lease lease_;
  GroupId group_ = 0;
  Lineage lineage_;
  Epoch epoch_ = 0;
  Epoch acknowledged_ = 0;
  Stamp stamp_;
  bool witness_ = false;
  Duration term_{};  // As last asked for.
  Instant next_report_ = Instant::min();
};

}  // namespace understudy::gateway
