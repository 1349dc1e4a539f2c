// What a replica knows of whether its own memory is right, and when it replays to find out.
//
// A third copy shows which of two is wrong. With none, each of the two begins again from an agreed
// checkpoint, the backup first, and the leader only if they then still differ.
#pragma once

#include <optional>

#include "replica/group/view.h"

namespace understudy::replica {

class OwnMemory {
 public:
  // This replica's copy of the server.
  struct Copy {
    uint64_t starts = 0;
    Index overruled_at = 0;
  };

  explicit OwnMemory(const GroupView& group) : group_(group) {}

  // The replica has another stored checkpoint. `source` is the peer that it was copied from.
  void adopt(const CheckpointNote& checkpoint, std::optional<Slot> source = {}, Instant now = {});
  // At the start, after adopt().
  void recall(const StoredDoubts& stored);
  void committed(const CheckpointNote& checkpoint);
  void runtime_restored(const CheckpointNote& checkpoint, Instant now);
  // A sweep has found the same memory on another machine.
  void passed() { provenance_ = {}; }
  // Whatever it was copied from can no longer have spoiled it.
  void make_its_own();
  // On a leader: a peer that has replayed still differs.
  void still_differs() { still_differs_ = true; }
  void learn(const Doubts& news) { doubts_.merge(news); }
  // Only while the copy is sound.
  void turn(const Copy& copy, Instant now);

  Doubts doubts() const;
  StoredDoubts stored() const { return {doubts(), checkpoint_, provenance_}; }
  Specimen specimen() const { return {group_.settings.slot, provenance_, replayed_for_}; }
  Provenance provenance_of_cut(Position at) const;

  // Whether to begin again from its own checkpoint.
  bool should_replay(Instant now) const { return is_due(now) && !agreed_offer(now); }
  // Or else from this one.
  std::optional<CheckpointWish> wish(Instant now) const {
    return is_due(now) ? agreed_offer(now) : std::nullopt;
  }
  // Whether its checkpoint is the only agreed one that will stay. `maker` has been told to cut.
  bool is_last_agreed(std::optional<Slot> maker, Instant now) const;
  // Whether a long log is no reason to replace its checkpoint: it is the newest that is agreed, or
  // the group needs it to be swept. That holds only while there can be a verdict.
  bool checkpoint_must_stay(std::optional<Slot> maker, Instant now) const;
  // Whether no other checkpoint is agreed, and that peer is in step for a sweep to change that.
  bool has_the_only_agreed(Slot peer, Instant now) const;
  // Whether a peer is cutting a checkpoint that may differ, or has yet to replay for its doubt.
  bool may_be_asked_for(Instant now) const;
  // Whether it is the other backup's copy, and should not count as ready before that is swept.
  bool awaits_sweep(Instant now) const;
  // Likewise for a copy that is in doubt, once both peers can judge it.
  bool awaits_verdict(Instant now) const;

 private:
  bool is_due(Instant now) const;
  bool has_arbiter(Instant now) const;
  std::optional<CheckpointWish> agreed_offer(Instant now) const;
  void follow_source(Instant now);
  void share_doubts_of_hands();

  GroupView group_;
  Doubts doubts_;
  Position checkpoint_;
  Provenance provenance_;
  std::optional<Slot> source_;  // While it still has the checkpoint that was copied.
  Index replayed_for_ = 0;
  bool began_agreed_ = false;  // The present life of the server.
  bool still_differs_ = false;
  Copy last_;
  Instant restored_at_;
};

}  // namespace understudy::replica
