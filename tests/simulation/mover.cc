#include "tests/simulation/mover.h"

namespace understudy::simulation {

Mover::Mover(Cluster& cluster, Nemesis& nemesis) : cluster_(cluster), nemesis_(nemesis) {
  if (is_rash_) nemesis_.spare_the_gateways();
}

void Mover::begin(Slot slot) {
  ReplicaMachine& old = cluster_.replicas[slot];
  ReplicaMachine& newcomer = cluster_.spares[slot];
  nemesis_.notice_repair();
  if (moving_ || nemesis_.has_lost_a_disk() || !nemesis_.may_lose_disk(old)) return;
  const Way way = random_.one_of(
      {Way::kPlanned, Way::kPlanned, Way::kDead, Way::kEditedFile, Way::kSameAddress});
  constexpr std::array kWords{"planned", "dead", "by an edited file", "at the same address"};
  const std::string what = fmt::format("move begun: {}", kWords.at(static_cast<size_t>(way)));
  world_.trace("{}, from {} to {}", what, old.name(), newcomer.name());
  world_.count(what);
  nemesis_.back_up(any_stayer(slot));
  const bool needs_no_word = way == Way::kPlanned || way == Way::kEditedFile;
  if (!needs_no_word && (!is_rash_ || random_.one_in(4))) destroy(old);

  Place place = newcomer.file[slot];
  const bool can_go_back = newcomer.is_at_its_place() && way != Way::kSameAddress;
  if (way == Way::kSameAddress) {
    place = old.file[slot];
    old.address = {};
    cluster_.network.sever_links_of(old);
  } else if (!can_go_back || random_.one_in(2)) {
    place.address = {0x0a000100U + ++addresses_, 7400};
  }
  prepare(newcomer, place, !can_go_back || place != newcomer.file[slot]);
  cluster_.swap_with_spare(slot);
  nemesis_.note_newcomer(newcomer);
  moving_ = {slot, way, world_.now()};
  press_on();
}

void Mover::destroy(ReplicaMachine& machine) {
  machine.is_destroyed = true;
  machine.crash();
}

// A seat may come back to a holder that never learnt that it had gone.
void Mover::prepare(ReplicaMachine& newcomer, const Place& place, bool must_be_empty) {
  if (must_be_empty || newcomer.disk.image.promise.group == 0 || random_.one_in(2)) {
    newcomer.crash();
    cluster_.auditor.order.replica_crashes(newcomer.number());
    newcomer.disk.image = {};
    newcomer.checkpoint.reset();
    // As after `prefill`.
    if (random_.one_in(2)) newcomer.checkpoint = any_stayer(newcomer.slot()).checkpoint;
    newcomer.file = cluster_.places();
    newcomer.file[newcomer.slot()] = place;
    newcomer.address = place.address;
    newcomer.is_destroyed = false;
  } else {
    world_.count("seat moved back to an earlier holder");
  }
  world_.after(nemesis_.any_span(), [&newcomer] { newcomer.start(); });
}

void Mover::press_on() {
  const Slot slot = moving_->slot;
  const Way way = moving_->way;
  const ReplicaMachine& newcomer = cluster_.replicas[slot];
  const Place place = newcomer.file[slot];
  const auto names_it = [&](const ReplicaMachine& replica) {
    if (!replica.is_up() || !newcomer.is_up()) return false;
    const Seat& seat = replica.core().seating().seats().of[slot];
    return seat.is_held_by(newcomer.core().seating().holder(), place) &&
           replica.core().node().counts();
  };
  if (std::ranges::all_of(cluster_.replicas, names_it)) {
    world_.count("move ended");
    return moving_.reset();
  }
  const auto ask = [slot, place, is_dead = way == Way::kDead](replica::Core& core, Instant now) {
    if (core.seating().slot() != slot) return core.requests().move(slot, place, is_dead, now);
    if (core.serving()) core.requests().switch_over({}, now);
  };
  // To the log, the seat's holder restarts at some moment of this.
  if (way == Way::kDead || way == Way::kSameAddress) cluster_.auditor.order.seat_changes_hands();
  if (way == Way::kEditedFile) spread_file(4);
  // An edit needs a primary, a file that lagged may have had that address all along, and a wiped
  // disk forgets an edit.
  if (way == Way::kEditedFile && world_.now() > moving_->began + 8s) {
    moving_->way = Way::kDead;
    if (!is_rash_) destroy(cluster_.spares[slot]);
  }
  if (way == Way::kPlanned || way == Way::kDead) {
    any_stayer(slot).order(ask);
    if (!cluster_.spares[slot].is_destroyed) cluster_.spares[slot].order(ask);
  }
  world_.after(random_.spread(1ms, 500ms), [this] { press_on(); });
}

void Mover::spread_file(uint64_t odds) {
  const Places places = cluster_.places();
  const auto give_to = [&](auto& node) {
    if (node.file == places || !random_.one_in(odds)) return;
    world_.trace("{} is given the file", node.name());
    node.file = places;
    node.reload();
  };
  std::ranges::for_each(cluster_.replicas, give_to);
  std::ranges::for_each(cluster_.gateways, give_to);
}

ReplicaMachine& Mover::any_stayer(Slot moved) {
  return cluster_.replicas[(moved + random_.between(1, 2)) % kReplicas];
}

ReplicaMachine* Mover::any_displaced() {
  const uint64_t first = random_.below(kReplicas);
  for (Slot step = 0; step < kReplicas; ++step) {
    ReplicaMachine& spare = cluster_.spares[(first + step) % kReplicas];
    if (spare.is_up() && !spare.is_destroyed) return &spare;
  }
  return nullptr;
}

// Those two are a majority of the seats as they were.
void Mover::side_with(const ReplicaMachine& displaced, const ReplicaMachine& stayer) {
  std::vector<const Machine*> inside{&displaced, &stayer};
  for (const GatewayMachine& gateway : cluster_.gateways) {
    if (random_.one_in(2)) inside.push_back(&gateway);
  }
  const Duration span = std::max(nemesis_.any_span(), nemesis_.any_span());
  for (const Machine* other : cluster_.machines()) {
    if (std::ranges::count(inside, other) != 0) continue;
    for (const Machine* one : inside) {
      cluster_.network.cut(*one, *other, span);
      cluster_.network.cut(*other, *one, span);
    }
  }
}

std::vector<Nemesis::Fault> Mover::faults() {
  const Nemesis::Fault move = [this](ReplicaMachine& replica) { begin(replica.slot()); };
  const Nemesis::Fault split = [this](ReplicaMachine&) {
    const ReplicaMachine* displaced = any_displaced();
    if (!displaced) return;
    ReplicaMachine& stayer = any_stayer(displaced->slot());
    side_with(*displaced, stayer);
    // It may forget the move.
    if (!is_rash_ && random_.one_in(2)) nemesis_.lose_disk(stayer);
  };
  return {move,
          move,
          split,
          split,
          [this](ReplicaMachine& replica) {
            side_with(replica, any_stayer(replica.slot()));
            world_.run_for(random_.spread(100us, 200ms));
            begin(replica.slot());
          },
          [this](ReplicaMachine&) {
            if (ReplicaMachine* displaced = any_displaced()) nemesis_.restart(*displaced);
          },
          [this](ReplicaMachine&) {
            if (!moving_) spread_file(2);
          }};
}

}  // namespace understudy::simulation
