#include "replica/server/sweeps.h"

#include "replica/policy/backup_choice.h"

namespace understudy::replica {
namespace {

// For the backups to hear of the last one's verdict, and say what follows from it.
constexpr Duration kTimeBetweenSweeps = 200ms;

const std::string kServerVaries =
    "no two replicas have the same memory, so the server is not deterministic. Until two agree "
    "again, only its output can show a machine's bad memory. Run `understudy check`";

// Of three copies that all differ, the one that shares no hand with either. Whatever parted the
// other two, a machine or the server itself, this one is as right as any.
Slots one_apart(const std::array<Specimen, kReplicas>& all) {
  for (size_t i = 0; i < kReplicas; ++i) {
    if (are_independent(all[i], all[(i + 1) % kReplicas]) &&
        are_independent(all[i], all[(i + 2) % kReplicas])) {
      return only(all[i].slot);
    }
  }
  return 0;
}

}  // namespace

Appointment Sweeps::appoint(Slots backups, uint64_t log_room) {
  const Appointment appointment{group_.node.last().index, Appointment::Task::kSweep, {log_room}};
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if ((backups & only(slot)) == 0) continue;
    environment_.links.send_to_peer(slot, log::Channel::kData, appointment);
  }
  own_.reset();
  check_ = {backups, appointment.entry};
  return appointment;
}

Slots Sweeps::partners(Instant now) const {
  Slots slots = 0;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    if (can_be_source(peer) && peer.load.lag < kReadyLag && !news.cutting && !news.wish) {
      slots |= only(slot);
    }
  });
  return slots;
}

bool Sweeps::one_copies(Instant now) const {
  bool found = memory_.specimen().is_copy();
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    found |= news.wish || news.specimen(slot).is_copy();
  });
  return found;
}

std::optional<Appointment> Sweeps::begin_if_needed(uint64_t log_room, Instant now) {
  if (check_) return std::nullopt;
  const Slots backups = partners(now);
  if (backups == 0 || now < std::max(rested_at_, repeats_.next_attempt())) return std::nullopt;
  const Doubts doubts = memory_.doubts();
  const Specimen own = memory_.specimen();
  bool can_agree = (backups | only(own.slot)) == kEverySlot;
  bool one_lacks = !own.provenance.is_agreed();
  const bool one_copies = this->one_copies(now);
  int agreed = one_lacks ? 0 : 1;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    const bool has_passed =
        news.memory.value ? news.is_agreed()
                          : !news.unchecked.value && news.latest &&
                                *news.latest <= std::max(doubts.of[slot].agreed.index, Index{1});
    agreed += has_passed;
    if ((backups & only(slot)) == 0) return;
    one_lacks |= !has_passed;
    can_agree |= are_independent(own, news.specimen(slot));
  });
  const bool in_doubt = (doubts.all() & (backups | only(own.slot))) != 0;
  if (!can_agree || !(in_doubt || (one_lacks && (one_copies || agreed < 2)))) return std::nullopt;
  const bool is_awaited = in_doubt || (one_copies && !doubts.server_varies());
  return appoint(backups, is_awaited ? kRoomOfAHurriedSweep : log_room);
}

void Sweeps::begin(const Appointment& appointment) {
  own_ = SweepNews{appointment.entry};
  environment_.runtime.command(runtime::BeginSweep{appointment.log_room});
}

void Sweeps::swept(const runtime::Swept& said) {
  if (!own_ || own_->began_after != said.began_after) return;
  own_->hash = said.hash;
  last_ = said;
}

void Sweeps::give_up() {
  own_.reset();
  check_.reset();
}

std::optional<Index> Sweeps::outvoted_at() const {
  const Doubts doubts = memory_.doubts();
  const Doubts::Record& own = doubts.of.at(group_.settings.slot);
  const bool is_about_this_life = last_ && own.outvoted.index > last_->began_after;
  return is_about_this_life && own.outvoted > own.cleared ? std::optional(own.outvoted.index)
                                                          : std::nullopt;
}

// A wrong byte of a checkpoint that the sweep no longer found is overwritten in every replay too,
// provided that the entries until then stay in the log.
void Sweeps::take_verdict() {
  if (last_ && last_->ended_after == memory_.doubts().of.at(group_.settings.slot).agreed.index) {
    memory_.passed();
  }
}

std::optional<bool> Sweeps::turn(Instant now) {
  take_verdict();
  Slots running = 0;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    if (peer.health.sound) running |= only(slot);
  });
  if (std::exchange(running_, running) != running) repeats_.forgive();
  if (!check_) return std::nullopt;
  bool has_failed = group_.node.role() != log::Role::kLeader;
  std::vector<Result> results;
  if (last_ && own_ && own_->began_after == check_->after && own_->hash &&
      last_->ended_after <= group_.node.commit().index) {
    results.push_back({memory_.specimen(), *own_->hash});
  }
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if ((check_->backups & only(slot)) == 0) continue;
    const Condition* backup = group_.peers.find(slot, now);
    if (!backup || !can_be_source(*backup, true)) {
      has_failed = true;
    } else if (const CheckpointNews& news = backup->health.checkpoints;
               !news.sweep || news.sweep->began_after != check_->after) {
      has_failed |= backup->load.executed > check_->after;
    } else if (news.sweep->hash) {
      results.push_back({news.specimen(slot), *news.sweep->hash});
    }
  }
  if (!has_failed && std::ssize(results) <= std::popcount(check_->backups)) return std::nullopt;
  check_.reset();
  rested_at_ = now + kTimeBetweenSweeps;
  if (has_failed) {
    own_.reset();
    return false;
  }
  judge(results);
  const bool matched = std::ranges::all_of(
      results, [&](const Result& each) { return each.hash == results.front().hash; });
  matched ? repeats_.forgive() : repeats_.failed(now);
  return matched;
}

// The leader's result comes first.
void Sweeps::judge(const std::vector<Result>& results) {
  const Position end{group_.node.epoch(), last_->ended_after};
  const Result& own = results.front();
  Doubts doubts = memory_.doubts();
  Slots differ = 0;
  Slots pass = 0;
  for (const Result& one : results) {
    for (const Result& other : results) {
      if (one.hash == other.hash && are_independent(one.specimen, other.specimen)) {
        pass |= only(one.specimen.slot);
      }
    }
    if (one.hash == own.hash) continue;
    differ |= own.specimen.hands() | one.specimen.hands();
    ++differences_;
    const Slot slot = one.specimen.slot;
    if (!doubts.server_varies()) {
      environment_.host.report(
          Severity::kWarning,
          fmt::format("compared with {}: the server's memory there differs from this replica's. If "
                      "that recurs, test both machines' memory",
                      group_.settings.names.at(slot)));
    }
    if (doubts.has(own.specimen.slot) &&
        (group_.peers.predates_doubts(slot) || doubts.has_replayed(one.specimen))) {
      memory_.still_differs();
    }
  }
  // Finding the same again calls for no more replays.
  const bool is_news = (differ & ~doubts.all()) != 0;
  if (is_news && (pass != 0 || !doubts.server_varies())) doubts.raise(differ, end);
  Slots right = pass;
  if (results.size() == kReplicas) {
    const auto& [one, other] = std::tie(results[1], results[2]);
    if (differ == 0) pass = right = kEverySlot;
    const bool all_differ =
        one.hash != own.hash && other.hash != own.hash && one.hash != other.hash;
    if (all_differ && acquit(own.specimen, one.specimen, other.specimen)) {
      if (!doubts.server_varies()) environment_.host.report(Severity::kWarning, kServerVaries);
      doubts.blame_server(end);
    } else if (all_differ && !doubts.server_varies()) {
      right = one_apart({own.specimen, one.specimen, other.specimen});
      doubts.clear(right, end);
    }
  }
  for (const Result& each : results) {
    const Slot slot = each.specimen.slot;
    if ((pass & only(slot)) != 0) {
      doubts.pass(slot, end);
    } else if (right != 0 && (right & only(slot)) == 0) {
      doubts.of.at(slot).outvoted = end;
    }
  }
  memory_.learn(doubts);
  if ((pass & only(own.specimen.slot)) != 0) memory_.passed();
}

}  // namespace understudy::replica
