#include "tests/simulation/ledger.h"

#include <algorithm>
#include <bit>

namespace understudy::simulation {

EntryLedger::EntryLedger(std::function<void(Position, ByteView)> on_commit)
    : on_commit_(std::move(on_commit)) {
  entries_[kFounding] = {.held_by_two = true, .committed = true};
}

void EntryLedger::add(Position previous, const log::Entry& entry, Duration now,
                      Duration last_crash) {
  const Position position = entry.position;
  if (knows(position)) {
    if (is_next(previous, position, entry.payload)) return;
    if (is_committed(position) || last_crash < made_at(position)) {
      throw Violation("promise 1: epoch {} has two entries {}", position.epoch, position.index);
    }
    // An epoch that every replica has forgotten can be led again.
    entries_.erase(entries_.find(position), entries_.lower_bound({position.epoch + 1, 0}));
  }
  const bool opens = previous.epoch != position.epoch;
  entries_[position] = {previous, opens ? previous : entries_.at(previous).before_its_epoch,
                        entry.payload, now};
}

void EntryLedger::is_in_memory(Slot slot, Position last) {
  for (Position at = last; at.epoch == last.epoch && at != kFounding;) {
    Entry& entry = entries_.at(at);
    if (entry.memories & (1 << slot)) break;
    entry.memories |= 1 << slot;
    for (Entry* held = &entry; std::popcount(entry.memories) >= 2 && !held->held_by_two;
         held = &entries_.at(held->previous)) {
      held->held_by_two = true;
    }
    at = entry.previous;
  }
}

void EntryLedger::is_on_disk(Slot slot, Position position) {
  if (std::popcount(entries_.at(position).disks |= 1 << slot) >= 2) commit(position);
}

void EntryLedger::commit(Position position) {
  std::vector<Position> newly;
  for (Position at = position; !is_committed(at); at = entries_.at(at).previous)
    newly.push_back(at);
  std::ranges::reverse(newly);
  for (const Position at : newly) {
    Entry& entry = entries_.at(at);
    entry.committed = entry.held_by_two = true;
    on_commit_(at, entry.payload);
  }
}

bool EntryLedger::is_next(Position previous, Position position, ByteView payload) const {
  const auto found = entries_.find(position);
  if (found == entries_.end() || found->second.previous != previous) return false;
  return std::ranges::equal(ByteView(found->second.payload), payload);
}

bool EntryLedger::two_have_held(Position position) const {
  return knows(position) && entries_.at(position).held_by_two;
}

bool EntryLedger::is_committed(Position position) const {
  return knows(position) && entries_.at(position).committed;
}

bool EntryLedger::agree(Position one, Position other) const {
  const Position earlier = std::min(one, other);
  Position later = std::max(one, other);
  while (later.epoch > earlier.epoch) later = entries_.at(later).before_its_epoch;
  return later >= earlier;
}

void DigestLedger::add(uint64_t previous, DigestAt digest) {
  digests_.try_emplace({digest.index, digest.digest}, Digest{previous});
  if (logged_ahead_.erase({digest.index, digest.digest}) != 0) mark(digest, kLogged);
}

void DigestLedger::is_in_a_committed_entry(DigestAt digest) {
  if (!digests_.contains({digest.index, digest.digest}))
    logged_ahead_.emplace(digest.index, digest.digest);
  mark(digest, kLogged);
}

void DigestLedger::mark(DigestAt digest, uint8_t mark) {
  for (;;) {
    const auto found = digests_.find({digest.index, digest.digest});
    if (found == digests_.end() || (found->second.marks & mark) != 0) return;
    found->second.marks |= mark;
    digest = {digest.index - 1, found->second.previous};
  }
}

uint8_t DigestLedger::marks_of(DigestAt digest) const {
  if (digest.index <= kFounding.index) return kLogged;
  const auto found = digests_.find({digest.index, digest.digest});
  return found == digests_.end() ? 0 : found->second.marks;
}

bool DigestLedger::is_logged(DigestAt digest) const {
  return (marks_of(digest) & kLogged) != 0;
}

bool DigestLedger::is_on_two_disks(DigestAt digest) const {
  return is_logged(digest) || std::popcount(marks_of(digest)) >= 2;
}

}  // namespace understudy::simulation
