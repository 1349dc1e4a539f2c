#include "replica/server/own_memory.h"

#include "replica/policy/backup_choice.h"

namespace understudy::replica {
namespace {

// Once a copy or its source has had to cut, the log may be filling faster than any sweep ends.
constexpr Duration kLeastWaitForSweep = 10s;

Position just_after(Position position) {
  return {position.epoch, position.index + 1};
}

}  // namespace

Doubts OwnMemory::doubts() const {
  Doubts all = doubts_;
  all.merge(group_.peers.doubts());
  return all;
}

// A copy of memory that is in doubt cannot speak for it, even beside its source alone. It puts the
// third in doubt too, by which every leader knows that: see OutputGate::confirms().
void OwnMemory::adopt(const CheckpointNote& checkpoint, std::optional<Slot> source, Instant now) {
  checkpoint_ = checkpoint.base.position;
  provenance_ = checkpoint.provenance(source.value_or(group_.settings.slot));
  source_ = source;
  doubts_ = doubts();
  if (source) follow_source(now);
  const Position cut_at = provenance_.origin.at;
  if (source && specimen().is_copy() &&
      ((doubts_.all() & provenance_.hands) != 0 ||
       doubts_.raised_since(provenance_.hands, cut_at))) {
    doubts_.raise(kEverySlot, just_after(cut_at));
  }
}

void OwnMemory::recall(const StoredDoubts& stored) {
  if (stored.checkpoint == checkpoint_) provenance_ = stored.provenance;
}

void OwnMemory::committed(const CheckpointNote& checkpoint) {
  checkpoint_ = checkpoint.base.position;
  provenance_ = checkpoint.provenance(group_.settings.slot);
  source_.reset();
}

Provenance OwnMemory::provenance_of_cut(Position at) const {
  const Specimen own = specimen();
  return own.is_copy() ? Provenance{own.hands(), provenance_.origin}
                       : Provenance::begun(own.slot, at);
}

void OwnMemory::make_its_own() {
  if (specimen().is_copy()) provenance_ = Provenance::begun(group_.settings.slot, checkpoint_);
}

// A doubt ends with the memory that it was about, unless a peer that differed is in it too.
void OwnMemory::runtime_restored(const CheckpointNote& checkpoint, Instant now) {
  const Slot own = group_.settings.slot;
  follow_source(now);
  doubts_ = doubts();
  const bool is_sound = specimen().is_copy()
                            ? !doubts_.raised_since(specimen().hands(), provenance_.origin.at)
                            : provenance_.is_agreed() && doubts_.all() == only(own);
  if (is_sound) doubts_.clear(only(own), {});
  share_doubts_of_hands();
  replayed_for_ = doubts_.of.at(own).raised.index;
  began_agreed_ = provenance_.is_agreed();
  still_differs_ = false;
  last_ = {.starts = checkpoint.starts};
  restored_at_ = now;
}

void OwnMemory::turn(const Copy& copy, Instant now) {
  doubts_ = doubts();
  const bool is_overruled = copy.overruled_at != last_.overruled_at;
  // A server that starts has memory of its own, and one that the operator settles for is right.
  if (copy.starts != last_.starts || is_overruled) make_its_own();
  if (is_overruled) doubts_.clear(kEverySlot, {group_.node.epoch(), copy.overruled_at});
  last_ = copy;
  follow_source(now);
  share_doubts_of_hands();
  if (!doubts_.has(group_.settings.slot)) still_differs_ = false;
}

// A leader of 0.6.0 sweeps only the source, and a source of that release does not say what passed.
void OwnMemory::follow_source(Instant now) {
  if (!specimen().is_copy()) return;
  const auto is_old = [&](std::optional<Slot> slot) {
    const Condition* peer = slot ? group_.peers.find(*slot, now) : nullptr;
    return peer && !peer->health.checkpoints.memory.value;
  };
  const auto [first_hand, cut_at] = provenance_.origin;
  if ((is_old(group_.node.leader()) || is_old(source_)) &&
      doubts_.of.at(first_hand).agreed > cut_at &&
      !doubts_.raised_since(provenance_.hands, cut_at)) {
    return make_its_own();
  }
  const Condition* source = source_ ? group_.peers.find(*source_, now) : nullptr;
  const std::optional<Index> latest = source ? source->health.checkpoints.latest : std::nullopt;
  if (!latest || *latest > checkpoint_.index) return source_.reset();
  if (*latest == checkpoint_.index && source->health.checkpoints.is_agreed()) provenance_ = {};
}

// Its source may have been cured since, and its own memory has not.
void OwnMemory::share_doubts_of_hands() {
  const Specimen own = specimen();
  const Position cut_at = provenance_.origin.at;
  if (own.is_copy() && !doubts_.has(own.slot) && doubts_.raised_since(own.hands(), cut_at)) {
    doubts_.raise(only(own.slot), just_after(cut_at));
  }
}

bool OwnMemory::has_arbiter(Instant now) const {
  int voices = specimen().is_copy() ? 0 : 1;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    voices += peer.health.sound && peer.load.lag < kLagAfterCut &&
              !peer.health.checkpoints.specimen(slot).is_copy();
  });
  return voices == kReplicas;
}

std::optional<CheckpointWish> OwnMemory::agreed_offer(Instant now) const {
  std::optional<CheckpointWish> offer;
  if (provenance_.is_agreed()) return offer;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    if (can_be_source(peer) && news.is_agreed() && news.latest >= group_.node.first_index()) {
      offer = {slot, *news.latest};
    }
  });
  return offer;
}

// One copy runs on throughout, so that a server that is not deterministic keeps one that is good.
bool OwnMemory::is_due(Instant now) const {
  const Doubts all = doubts();
  const std::optional<Slot> leader = group_.node.leader();
  if (!all.has(group_.settings.slot) || !leader || has_arbiter(now)) return false;
  if (all.has_replayed(specimen()) && (began_agreed_ || !agreed_offer(now))) return false;
  if (leader == group_.settings.slot) return still_differs_;
  const Condition* primary = group_.peers.find(*leader, now);
  return primary && primary->health.sound;
}

bool OwnMemory::is_last_agreed(std::optional<Slot> maker, Instant now) const {
  bool is_last = provenance_.is_agreed();
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    is_last &= !news.is_agreed() || news.cutting || slot == maker;
  });
  return is_last;
}

// Of two that are agreed, the older gives way. Each could otherwise count on the other at once.
bool OwnMemory::checkpoint_must_stay(std::optional<Slot> maker, Instant now) const {
  const Doubts all = doubts();
  const Specimen own = specimen();
  const std::optional<Slot> leader = group_.node.leader();
  if (all.server_varies() || (leader && group_.peers.predates_doubts(*leader))) return false;
  bool in_doubt = all.has(own.slot);
  bool has_partner = false;
  bool is_newest = true;
  int agreed = 0;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    if (!news.memory.value) return;
    in_doubt |= all.has(slot);
    has_partner |= can_be_source(peer) && peer.load.lag < kLagAfterCut &&
                   are_independent(own, news.specimen(slot));
    if (!news.is_agreed() || news.cutting || slot == maker) return;
    ++agreed;
    is_newest &= std::pair(*news.latest, slot) < std::pair(checkpoint_.index, own.slot);
  });
  if (provenance_.is_agreed()) return is_newest && (in_doubt || has_partner);
  return in_doubt ? agreed_offer(now).has_value() : has_partner && agreed < 2;
}

bool OwnMemory::has_the_only_agreed(Slot peer, Instant now) const {
  if (provenance_.is_agreed() || doubts().server_varies()) return false;
  const Condition& holder = *group_.peers.find(peer, now);
  const Condition* third = group_.peers.find(third_of(group_.settings.slot, peer), now);
  return holder.health.checkpoints.is_agreed() && holder.load.lag < kReadyLag &&
         !(third && third->health.checkpoints.is_agreed());
}

bool OwnMemory::may_be_asked_for(Instant now) const {
  const Doubts all = doubts();
  bool may = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    if (!news.memory.value) return;
    may |= (peer.health.sound && (news.cutting || !all.has_replayed(news.specimen(slot)))) ||
           (all.has(slot) && news.wish && news.wish->from == group_.settings.slot &&
            news.wish->at_least <= checkpoint_.index);
  });
  return may;
}

bool OwnMemory::awaits_verdict(Instant now) const {
  if (!specimen().is_copy() || !doubts().has(group_.settings.slot)) return false;
  int judges = 0;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    judges += can_be_source(peer) && peer.health.checkpoints.is_agreed();
  });
  return judges == kReplicas - 1 && now < restored_at_ + kLeastWaitForSweep;
}

bool OwnMemory::awaits_sweep(Instant now) const {
  const std::optional<Slot> leader = group_.node.leader();
  const Condition* primary = leader ? group_.peers.find(*leader, now) : nullptr;
  // A leader of 0.5.0 sweeps no source.
  if (!primary || primary->host.installed.version < 6 || !specimen().is_copy()) return false;
  if (doubts().server_varies()) return false;
  const Condition* source = group_.peers.find(third_of(group_.settings.slot, *leader), now);
  if ((provenance_.hands & only(*leader)) != 0 || !source || !can_be_source(*source) ||
      !can_be_source(*primary)) {
    return false;
  }
  return now < restored_at_ + kLeastWaitForSweep || (source_ && !doubts().has(*leader));
}

}  // namespace understudy::replica
