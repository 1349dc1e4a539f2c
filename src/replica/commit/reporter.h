// Puts this replica's digests in its log's frames, and only then lets them count towards releasing
// output. So whatever a client has seen, two disks hold a digest that every later primary must
// match.
#pragma once

#include <deque>
#include <optional>

#include "log/protocol/node.h"
#include "replica/commit/claims.h"
#include "replica/commit/effects.h"

namespace understudy::replica {

// What a replica's last Note says, if that is from this group.
StoredNote stored_note(const log::Recovered& recovered);

class Reporter {
 public:
  Reporter(log::Node& node, Claims& claims) : node_(node), claims_(claims) {}

  void disk_finished();
  // `effects` is null unless this copy of the server is sound. It must outlast the calls below.
  void turn(const Effects* effects);
  // On a backup, the digests that the disk now holds and the primary has not been sent.
  std::optional<Digests> take_report();
  // The primary may have dropped the reports so far.
  void report_again() { reported_ = 0; }

  // Has the note hold this too.
  void remember(const Roster& roster);
  void remember(const StoredDoubts& doubts) {
    note_is_stale_ |= std::exchange(doubts_, doubts) != doubts;
  }
  void remember(const SeatingNote& seating);
  void remember_kept_connections(Epoch age) {
    note_is_stale_ |= std::exchange(keeps_connections_into_, age) != age;
  }
  RosterVersion stored_roster() const { return stored_roster_; }

  void repeat_note() { note_is_stale_ = true; }

  // Whether a digest is worth a write of its own. Others ride with the next entry, unless a
  // leader in doubt may be waiting for them.
  bool wants_write() const;
  // Call it before each write of the log.
  void add_note();

  // The last entry whose digest, from the present life of the runtime, is on the disk.
  Index stored() const { return stored_.empty() ? 0 : stored_.back().digest.index; }
  // Null unless the disk has it, as it was last remembered.
  const SeatingNote* stored_seating() const {
    return seating_ && seating_in_ <= node_.durable_note() ? &*seating_ : nullptr;
  }
  // Whether the disk has all the claims that were taken over from peers and gateways.
  bool has_stored_news() const { return !claims_.has_news() && node_.durable_note() >= news_in_; }

 private:
  struct Offer {
    uint64_t note = 0;
    std::vector<Claim> run;
  };

  Index next_offer() const;

  log::Node& node_;
  Claims& claims_;
  const Effects* effects_ = nullptr;
  Index offered_ = 0;  // In the latest note.
  bool note_is_stale_ = false;
  Roster roster_;
  StoredDoubts doubts_;
  log::Memo memo_;
  Lineage lineage_;
  std::optional<SeatingNote> seating_;
  Epoch keeps_connections_into_ = 0;
  RosterVersion stored_roster_;
  uint64_t news_in_ = 0;  // The number of a note.
  uint64_t seating_in_ = 0;
  std::deque<Offer> writing_;
  std::vector<Claim> stored_;
  Index reported_ = 0;
};

}  // namespace understudy::replica
