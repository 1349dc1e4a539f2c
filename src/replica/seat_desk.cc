#include "replica/seat_desk.h"

#include "replica/policy/verdict.h"

namespace understudy::replica {
namespace {

// An election ends sooner, and so does a starting replica's search for its leader.
constexpr Duration kLongestInterregnum = 500ms;
// A disk that stalls for this long counts as failed elsewhere too.
constexpr Duration kLongestWrite = 1s;
// Two replicas that can open a new era have elected a primary by then, which finishes the move.
constexpr Duration kLongestStalledMove = 1s;

const std::string& name_of(const ReplicaView& replica, Slot slot) {
  return replica.seating.seats().of.at(slot).place.name;
}

// Null unless that peer is in touch, and knows of seats.
const Introduction* introduction_of(const ReplicaView& replica, Slot slot, Instant now) {
  const Condition* peer = replica.peers.find(slot, now);
  return peer && peer->seating.value ? &*peer->seating.value : nullptr;
}

bool is_too_old(const ReplicaView& replica, Slot slot, Instant now) {
  const Condition* peer = replica.peers.find(slot, now, Duration::max());
  return peer ? !peer->seating.value : replica.seating.is_found_old(slot);
}

bool is_too_old(const GatewayRoster::Gateway& gateway) {
  return gateway.report.group != 0 && !gateway.report.seats.value;
}

std::string why_taken(const ReplicaView& replica, Slot slot, const Place& to) {
  for (Slot stayer = 0; stayer < kReplicas; ++stayer) {
    const Place& taken = replica.seating.seats().of.at(stayer).place;
    if (stayer != slot && (taken.address == to.address || taken.name == to.name))
      return "that name or address is taken by " + describe_place(taken);
  }
  return "";
}

bool holder_works(const ReplicaView& replica, Slot slot) {
  return slot == replica.settings.slot || replica.node.peer(slot).connected;
}

// A gateway that is new cannot keep the old holder from vouching beside the earlier ones. Only the
// operator's word makes up for that.
bool may_know_of_move(const ReplicaView& replica, Route route, bool is_dead) {
  return is_dead || replica.gateways.admits(route);
}

// What commits, output or a gateway's lease would wait for, if they needed that peer.
std::string why_no_match_for(const Condition& stayer, const Condition& holder) {
  if (stayer.fitness.waits[Cause::kDisk] >= kReadyLag) return "has a disk that is stuck or slow";
  if (holder.health.sound &&
      (!stayer.health.sound || stayer.fitness.waits[Cause::kServer] >= kReadyLag)) {
    return "has a server that is behind";
  }
  const auto is_reached = [&](const auto& gateway) {
    return stayer.gateways.reached.contains(gateway.first);
  };
  return std::ranges::all_of(holder.gateways.reached, is_reached) ? "" : "reaches fewer gateways";
}

// Why the group could not go on if that seat moved there now, or empty. Only a leader can tell.
std::string why_not_move(const ReplicaView& replica, Slot slot, const Place& to, bool is_dead,
                         Instant now) {
  if (std::string why = why_taken(replica, slot, to); !why.empty()) return why;
  const log::Node& node = replica.node;
  if (!node.epoch_is_committed()) return "the primary has only just been elected";
  const GatewayRoster& gateways = replica.gateways;
  if (!gateways.all().empty() && gateways.reached(now) == 0) {
    return "no gateway is within reach, and one must know of the move";
  }
  if (!is_dead && gateways.awaits_admission(now)) {
    return "the gateways within reach are new, and an earlier one must know of the move. If the "
           "old machine will never run again, use `understudy move` with --dead";
  }
  const Condition* holder = replica.peers.find(slot, now);
  for (Slot stayer = 0; stayer < kReplicas; ++stayer) {
    if (stayer == slot) continue;
    const std::string& name = name_of(replica, stayer);
    if (!replica.seating.seats().of.at(stayer).settled)
      return fmt::format("the seat of {} is moving", name);
    const bool is_own = stayer == replica.settings.slot;
    const log::PeerView peer = is_own ? log::PeerView() : node.peer(stayer);
    const Condition* condition = replica.peers.find(stayer, now);
    if (!is_own && !(peer.follows && peer.takes_entries && peer.counts && condition)) {
      return fmt::format("{} is away, and the group needs two replicas", name);
    }
    if (!holder_works(replica, slot)) continue;
    if (!(is_own ? node.has_state() : peer.has_state))
      return fmt::format("{} is still being rebuilt", name);
    const std::string why = is_own || !holder ? "" : why_no_match_for(*condition, *holder);
    if (!why.empty()) return fmt::format("{} {}, and the group would depend on it", name, why);
  }
  return "";
}

// From this replica's file or a peer's.
std::optional<Place> wish_for(const ReplicaView& replica, Slot slot, Instant now) {
  const uint64_t next = replica.seating.seats().of.at(slot).moves + 1;
  for (Slot wisher = 0; wisher < kReplicas; ++wisher) {
    const Introduction* peer = introduction_of(replica, wisher, now);
    if (!peer && wisher != replica.settings.slot) continue;
    const std::optional<Seat>& wish = (peer ? peer->wishes : replica.seating.wishes()).at(slot);
    if (wish && wish->moves == next) return wish->place;
  }
  return std::nullopt;
}

// One before 0.7.0 cannot say. It follows its file, and so never hears the old holder again.
bool a_gateway_knows(const ReplicaView& replica, Slot slot, bool is_dead) {
  const Seat& seat = replica.seating.seats().of.at(slot);
  const auto knows = [&](const auto& entry) {
    if (!may_know_of_move(replica, entry.first, is_dead)) return false;
    const std::optional<Seats>& seats = entry.second.report.seats.value;
    return seats ? seats->of.at(slot) >= seat.without_ruling() : is_too_old(entry.second);
  };
  return replica.gateways.all().empty() || std::ranges::any_of(replica.gateways.all(), knows);
}

}  // namespace

void SeatDesk::turn(Instant now) {
  if (replica_.node.leader()) led_at_ = now;
  seating_.follow_log(replica_.node.epoch(), now < led_at_ + kLongestInterregnum);
  const bool leads = replica_.node.role() == log::Role::kLeader;
  if (std::exchange(led_, leads) && !leads) seating_.forget_drafts();
  const Slot own = seating_.slot();
  const bool is_stored =
      seating_.is_stored((own + 1) % kReplicas) && seating_.is_stored((own + 2) % kReplicas);
  storing_since_ = is_stored ? kNever : std::min(storing_since_, now);
  seating_.set_stuck(now - kLongestWrite > storing_since_);
  act_on_own_wishes(now);
  for (const int step : {1, 2}) conclude((own + step) % kReplicas, now);
  if (!leads || !seating_.takes_part()) return;
  end_trial(now);
  for (Slot slot = 0; slot < kReplicas; ++slot) lead(slot, now);
}

// A replica of an earlier release follows only its own file. So until the roll has ended, an edit
// works as it did then. A replica that has itself been moved sees to its own seat first.
void SeatDesk::act_on_own_wishes(Instant now) {
  for (Slot step = 0; step < kReplicas; ++step) {
    const Slot slot = (seating_.slot() + step) % kReplicas;
    const std::optional<Seat> wish = seating_.wishes().at(slot);
    if (!wish || (step > 0 && !seating_.takes_part())) continue;
    const auto is_old = [&](Slot peer) { return is_too_old(replica_, peer, now); };
    const bool is_mixed = step == 0
                              ? is_old((slot + 1) % kReplicas) || is_old((slot + 2) % kReplicas)
                              : is_old(third_of(slot, seating_.slot())) ||
                                    is_old(replica_.node.leader().value_or(seating_.slot()));
    if (is_mixed || seating_.may_move_unled(slot)) move_unled(slot, wish->place);
  }
}

void SeatDesk::move_unled(Slot slot, const Place& to) {
  const Seat& seat = seating_.seats().of.at(slot);
  if (seat.place != to || seat.ruling() == Ruling::kRejected) seating_.begin_move(slot, to);
  if (!seat.settled) seating_.settle(slot);
}

// What both that stay can do with an unsettled move, with or without a primary.
void SeatDesk::conclude(Slot slot, Instant now) {
  const Seat& seat = seating_.seats().of.at(slot);
  const Introduction* stayer = introduction_of(replica_, third_of(slot, seating_.slot()), now);
  const bool both_have_it = !seat.settled && seating_.takes_part() && seating_.is_stored(slot) &&
                            stayer && stayer->stored.at(slot) && stayer->seats.of.at(slot) == seat;
  Instant& stalled_since = stalled_since_.at(slot);
  stalled_since = both_have_it && !replica_.node.leader() ? std::min(stalled_since, now) : kNever;
  if (!both_have_it) return;
  if (seat.ruling() == Ruling::kApproved) return seating_.settle(slot);
  if (!seating_.can_withdraw(slot) || !stayer->knows_rulings()) return;
  if (seat.ruling() == Ruling::kRejected) return seating_.withdraw(slot);
  if (now - kLongestStalledMove >= stalled_since) seating_.rule_on(slot, Ruling::kRejected);
}

void SeatDesk::lead(Slot slot, Instant now) {
  if (const Seat& seat = seating_.seats().of.at(slot); !seat.settled) {
    if (seat.is_draft() && may_approve(slot, now)) seating_.rule_on(slot, Ruling::kApproved);
    return;
  }
  const std::optional<Place> wish = wish_for(replica_, slot, now);
  if (!wish || !why_not_move(replica_, slot, *wish, false, now).empty()) return;
  if (slot != seating_.slot()) return begin(slot, *wish, now);
  if (!replica_.node.handing_over()) {
    review_.hand_over((slot + 1) % kReplicas, "its seat is to move", now);
  }
}

// A disk that has had nothing to write may be stuck without anyone's knowing.
void SeatDesk::begin(Slot slot, const Place& to, Instant now) {
  if (!holder_works(replica_, slot) || !leadership_.serving()) {
    trial_.reset();
    return seating_.begin_move(slot, to);
  }
  if (trial_) return;
  const log::Node& node = replica_.node;
  trial_ = {node.epoch(),       slot, seating_.seats().of.at(slot).moves, to, node.last().index + 1,
            now + kLongestWrite};
  leadership_.primary()->want_entry();
}

void SeatDesk::end_trial(Instant now) {
  if (!trial_) return;
  const log::Node& node = replica_.node;
  const auto [epoch, slot, moves, to, entry, ends_at] = *trial_;
  if (epoch != node.epoch() || moves != seating_.seats().of.at(slot).moves || now >= ends_at)
    return trial_.reset();
  if (std::min(node.durable(), node.peer(third_of(slot, seating_.slot())).matched) < entry) return;
  trial_.reset();
  if (why_not_move(replica_, slot, to, false, now).empty()) seating_.begin_move(slot, to);
}

// A peer that is in a later epoch may have voted for the old holder before it stored the move. One
// that does not count may yet go by a seal whose keeper is the old holder.
bool SeatDesk::may_approve(Slot slot, Instant now) {
  const log::Node& node = replica_.node;
  const Seat& seat = seating_.seats().of.at(slot);
  if (!draft_ || draft_->epoch != node.epoch() || draft_->seat != seat) {
    draft_ = {node.epoch(), seat, node.last().index};
  }
  const Slot other = third_of(slot, seating_.slot());
  const Introduction* stayer = introduction_of(replica_, other, now);
  if (!stayer || replica_.peers.find(other, now)->epoch != node.epoch()) return false;
  const bool both_have_stored_it =
      seating_.is_stored(slot) && stayer->stored.at(slot) && stayer->seats.of.at(slot) == seat;
  const bool both_hold_the_log =
      node.peer(other).counts && std::min(node.durable(), node.peer(other).matched) >= draft_->last;
  return both_have_stored_it && both_hold_the_log &&
         a_gateway_knows(replica_, slot, vouched_for_ == seat);
}

void SeatDesk::move(Slot slot, const Place& to, bool is_dead, Instant now) {
  const Slot own = seating_.slot();
  const Seat& seat = seating_.seats().of.at(slot);
  if (seat.place == to && seat.settled) return;
  if (const std::string why = why_taken(replica_, slot, to); !why.empty()) throw Error("{}", why);
  const std::optional<Slot> leader = replica_.node.leader();
  if (!leader && is_dead) return move_unled(slot, to);
  if (slot == own) throw Error("{} cannot move its own seat", name_of(replica_, own));
  if (!seating_.takes_part()) throw Error("{}", why_unseated(seating_));
  const auto has_old_gateway = std::ranges::any_of(
      replica_.gateways.all(), [](const auto& entry) { return is_too_old(entry.second); });
  if (has_old_gateway || is_too_old(replica_, third_of(slot, own), now)) {
    throw Error(
        "{} runs a release before 0.7.0, which knows nothing of seats: finish the upgrade first, "
        "or edit the file and reload every node",
        has_old_gateway ? "a gateway" : name_of(replica_, third_of(slot, own)));
  }
  if (leader != own) throw Error("{} is not the primary", name_of(replica_, own));
  if (seat.place != to) {
    if (!seat.settled) reject_earlier_move(slot, now);
    if (const std::string why = why_not_move(replica_, slot, to, is_dead, now); !why.empty())
      throw Error("{}", why);
    begin(slot, to, now);
  }
  if (is_dead && seat.place == to) vouched_for_ = seat;
}

// A second move would hide the place to which the seat goes back if that one is withdrawn.
void SeatDesk::reject_earlier_move(Slot slot, Instant now) {
  const Seat& seat = seating_.seats().of.at(slot);
  const Introduction* stayer = introduction_of(replica_, third_of(slot, seating_.slot()), now);
  if (!seating_.can_withdraw(slot) || (stayer && !stayer->knows_rulings())) return;
  if (stayer && seat.is_draft()) seating_.rule_on(slot, Ruling::kRejected);
  throw Error("its move to {} has yet to end", format_endpoint(seat.place.address));
}

std::string why_unseated(const Seating& seating) {
  const Seat& seat = seating.seats().of.at(seating.slot());
  const Place& own = seating.listed().at(seating.slot());
  if (seat.place != own) {
    return fmt::format(
        "the group does not list {}, but {}. If this replica has been replaced, stop it for good. "
        "If `move` or a repair has started it, it only has to wait. If it is a replacement that "
        "you started, give the other replicas its file, and reload them",
        describe_place(own), describe_place(seat.place));
  }
  if (seating.is_stuck()) return "its disk is stuck, and has yet to store a change of seats";
  if (!seat.settled) return "the move of its seat is not yet settled";
  if (seating.is_ousted() || (seat.holder != 0 && seat.holder != seating.holder())) {
    return fmt::format(
        "another state folder holds its seat, and no peer has found this one at {}. If this "
        "replica has been replaced, stop it for good",
        format_endpoint(own.address));
  }
  return "";
}

std::vector<std::string> notices_of_seats(const ReplicaView& replica, Instant now) {
  std::vector<std::string> notices;
  const Introduction own = replica.seating.introduction();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Seat& seat = own.seats.of.at(slot);
    if (replica.seating.edit_was_passed_over(slot)) {
      notices.push_back(fmt::format(
          "the edit that lists {} has moved nothing, since the file was out of date before it. "
          "List {} first, or use `understudy move`",
          describe_place(own.listed.at(slot)), describe_place(seat.place)));
    }
    const std::optional<Seat> move = seat.settled ? own.wishes.at(slot) : seat;
    if (!move || !own.is_stranded) continue;
    notices.push_back(
        fmt::format("the move of {} waits for {}. If the old machine will never run again, run "
                    "`understudy move {} --to {} --dead`",
                    describe_place(move->place), seat.settled ? "a primary" : "both other replicas",
                    move->place.name, format_endpoint(move->place.address)));
  }
  if (replica.node.role() != log::Role::kLeader) return notices;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Seat& seat = own.seats.of.at(slot);
    const std::optional<Place> wish = seat.settled ? wish_for(replica, slot, now) : seat.place;
    if (!wish) continue;
    const std::string why = seat.settled || a_gateway_knows(replica, slot, true)
                                ? why_not_move(replica, slot, *wish, false, now)
                                : "no gateway knows of it yet";
    if (why.empty()) continue;
    notices.push_back(fmt::format("the move of {} waits, since {}", describe_place(*wish), why));
  }
  return notices;
}

}  // namespace understudy::replica
