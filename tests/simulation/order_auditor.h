// Checks, from outside the cores, the order in which an entry is received, stored, run, committed
// and released. Each check throws a Violation that names the promise.
#pragma once

#include <array>

#include "link/gateway/protocol.h"
#include "log/protocol/node.h"
#include "tcp/arrivals.h"
#include "tcp/packet.h"
#include "tests/simulation/ledger.h"
#include "tests/simulation/model_server.h"

namespace understudy::simulation {

class OrderAuditor {
 public:
  explicit OrderAuditor(World& world) : world_(world) {}
  OrderAuditor(const OrderAuditor&) = delete;

  // What the replicas hold.
  void leader_sends(Slot slot, Epoch epoch, const log::Append& append);
  void entry_is_stored(Slot slot, Epoch promised, Position previous, const log::Entry& entry);
  void digest_is_stored(Slot slot, DigestAt digest) { digests_.is_on_disk(slot, digest); }
  void replica_crashes(Slot slot);
  void seat_changes_hands() { last_crash_ = world_.now(); }
  // After every message and turn. What it calls committed must be, and only a crash may lose an
  // entry that it has run.
  void look_at(Slot slot, const log::Node& node);

  // An entry runs only once two replicas have held it in memory.
  void runtime_starts(Slot slot, Position checkpoint, DigestAt digest);
  void runtime_stops(Slot slot) { lives_[slot] = {}; }
  void entry_is_given(Slot slot, Position position, ByteView payload);
  void entry_has_run(Slot slot, DigestAt digest, const std::vector<ModelServer::Write>& writes);

  // All that follows from it waits for its commit, and most of that for its digest too.
  void primary_sends(Slot slot, const link::Outbound& outbound);
  void job_reply_leaves(Slot slot, Index entry);
  void host_is_asked(Slot slot, Index entry) const;
  void checkpoint_is_committed(Slot slot, Position position) const;

  void operator_accepts_loss() { answered_ = {}; }

  // Whether that replica's runtime has been given an entry that is not committed.
  bool runs_ahead(Slot slot) const;
  // The last entry that a replay must get past: a primary has released it or logged its digest.
  Index last_released() const { return last_released_; }
  uint64_t commits() const { return commits_; }
  // The last entry from which a reply to a job has left.
  Position answered() const { return answered_; }

 private:
  // What committed entries hold of one client's connection.
  struct Input {
    uint32_t client_isn = 0;
    tcp::Arrivals arrivals;
  };

  struct Write {
    uint64_t offset = 0;
    Index entry = 0;
  };

  // One life of a runtime. Both lists start with its checkpoint.
  struct Life {
    std::vector<Position> given;
    std::vector<uint64_t> digests;
    std::map<uint16_t, std::vector<Write>> writes;
    bool is_void = false;

    Index first() const { return given.front().index; }
    DigestAt digest(Index index) const { return {index, digests.at(index - first())}; }
  };

  void entry_is_committed(Position position, ByteView payload);
  void note_input(Position position, ByteView events);
  uint16_t port_of(tcp::StreamId id, Position position) const;
  uint32_t server_isn(uint16_t port, Position position) const;
  void check_replacement(Slot slot, Position last);
  void require_commit(Slot slot, Index entry, std::string_view what) const;
  void check_acknowledgment(const tcp::Segment& segment) const;
  void check_output(const Life& life, const tcp::Segment& segment, Index released);

  World& world_;
  EntryLedger entries_{
      [this](Position position, ByteView payload) { entry_is_committed(position, payload); }};
  DigestLedger digests_;
  std::array<Life, kMostReplicaMachines> lives_;
  // The end of each log and its commit, when they were last checked.
  std::array<std::pair<Position, Position>, kMostReplicaMachines> checked_{};
  std::array<Position, kMostReplicaMachines> in_memory_{};
  // By the entry that opened it, since two histories may use one number.
  std::map<tcp::StreamId, std::map<Position, uint16_t>> ports_;
  std::map<uint16_t, Input> inputs_;
  std::map<uint16_t, std::map<Position, uint32_t, std::greater<>>> server_isns_;
  Duration last_crash_ = Duration::min();
  Index last_released_ = 0;
  Position answered_;
  uint64_t commits_ = 0;
};

}  // namespace understudy::simulation
