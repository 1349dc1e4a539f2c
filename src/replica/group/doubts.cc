#include "replica/group/doubts.h"

#include <algorithm>

#include "log/protocol/peers.h"

namespace understudy::replica {
namespace {

void lift(Position& position, Position to) {
  position = std::max(position, to);
}

}  // namespace

Slots Doubts::all() const {
  Slots slots = 0;
  for (Slot slot = 0; slot < kReplicas; ++slot) slots |= has(slot) ? only(slot) : 0;
  return slots;
}

bool Doubts::server_varies() const {
  return std::ranges::all_of(of, [&](const Record& each) { return each.agreed < no_two_agreed; });
}

bool Doubts::raised_since(Slots slots, Position position) const {
  lift(position, no_two_agreed);
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if ((slots & only(slot)) != 0 && of[slot].raised > position) return true;
  }
  return false;
}

bool Doubts::has_replayed(const Specimen& specimen) const {
  return !has(specimen.slot) || specimen.replayed_for == of.at(specimen.slot).raised.index;
}

void Doubts::raise(Slots slots, Position position) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    Record& record = of[slot];
    if ((slots & only(slot)) == 0 || (has(slot) && position.index <= record.raised.index)) continue;
    lift(record.raised, std::max(position, {record.cleared.epoch, record.cleared.index + 1}));
  }
}

void Doubts::clear(Slots slots, Position position) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if ((slots & only(slot)) != 0) lift(of[slot].cleared, std::max(position, of[slot].raised));
  }
}

// A difference in a later entry still stands.
void Doubts::pass(Slot slot, Position position) {
  lift(of.at(slot).agreed, position);
  lift(of.at(slot).cleared, position);
}

void Doubts::blame_server(Position position) {
  clear(kEverySlot, position);
  for (const Record& record : of) lift(no_two_agreed, record.cleared);
}

void Doubts::merge(const Doubts& others) {
  lift(no_two_agreed, others.no_two_agreed);
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    lift(of[slot].raised, others.of[slot].raised);
    lift(of[slot].cleared, others.of[slot].cleared);
    lift(of[slot].agreed, others.of[slot].agreed);
    lift(of[slot].outvoted, others.of[slot].outvoted);
  }
}

// Of two findings the later one counts, so one that clears must follow the one that it answers.
Comparisons as_comparisons(const Doubts& doubts) {
  Comparisons findings;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const auto& [raised, cleared, agreed, outvoted] = doubts.of[slot];
    if (doubts.has(slot)) {
      findings[slot] = {raised.index, true, {raised.epoch}, {agreed}};
    } else if (cleared != Position()) {
      findings[slot] = {cleared.index + 1, false, {cleared.epoch}, {agreed}};
    }
  }
  return findings;
}

// They doubted only the backup. The leader owns the epoch, or in 0.5.0 is the only one to tell.
Doubts as_doubts(const Comparisons& findings, Slot teller) {
  Doubts doubts;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Comparison& finding = findings[slot];
    const Epoch epoch = finding.epoch.value;
    doubts.pass(slot, finding.agreed.value);
    if (finding.differed) {
      const Slot leader = epoch != 0 ? log::owner_of(epoch) : teller;
      for (const Slot each : {slot, leader})
        lift(doubts.of[each].raised, {epoch, finding.ended_after});
    } else if (finding.ended_after != 0) {
      lift(doubts.of[slot].cleared, {epoch, finding.ended_after - 1});
    }
  }
  return doubts;
}

}  // namespace understudy::replica
