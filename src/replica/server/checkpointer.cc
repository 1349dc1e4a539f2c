#include "replica/server/checkpointer.h"

#include "base/codec.h"
#include "replica/policy/backup_choice.h"

namespace understudy::replica {

void Checkpointer::turn(const Execution& execution, Index committed, const Deaths& deaths,
                        Duration lag, Instant now) {
  schedule_.set_log_size(group_.settings.log_size);
  schedule_.set_spare_room(storage_.spare_log_room());
  bool being_copied = false;
  bool peer_is_cutting = false;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    peer_is_cutting |= peer.health.checkpoints.cutting;
    const std::optional<CheckpointWish>& wish = peer.health.checkpoints.wish;
    if (!wish || wish->from != group_.settings.slot) return;
    schedule_.wanted_at(wish->at_least);
    being_copied |= wish->at_least <= committed;
  });
  schedule_.set_peer_is_cutting(peer_is_cutting);
  // A copy that is under way loses nothing by a commit that keeps its checkpoint readable.
  if (storage_.checkpoint_being_copied()) being_copied = false;
  if (schedule_.commit_is_due(committed, execution.digests().verified(), being_copied)) {
    INVARIANT(execution.digests().verified() <= group_.node.commit().index);
    schedule_.commit();
    runtime_.command(runtime::CommitCheckpoint{storage_.checkpoint_being_copied()});
  }
  const Index delivered = execution.delivered();
  schedule_.wanted_at(execution.is_switching() ? delivered : execution.note().retired_at);
  if (execution.is_switching()
          ? schedule_.is_idle()
          : deaths.may_cut(delivered, lag < kReadyLag, now) &&
                schedule_.cut_is_due(committed, delivered, !may_pause(group_, committed, lag, now),
                                     now)) {
    CheckpointNote note = execution.note();
    note.base = group_.node.base_at(delivered);
    note.epochs = group_.node.epochs_through(delivered);
    runtime_.command(runtime::CutCheckpoint{encode(note), rewrite_is_wanted_});
    is_rewriting_ = rewrite_is_wanted_;
    schedule_.cut(std::move(note), host_.random(), now);
  }
}

}  // namespace understudy::replica
