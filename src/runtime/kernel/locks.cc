#include "runtime/kernel/locks.h"

#include <algorithm>

namespace understudy::runtime {
namespace {

bool exclude_each_other(LockType first, LockType second) {
  return first != LockType::kNone && second != LockType::kNone &&
         (first == LockType::kExclusive || second == LockType::kExclusive);
}

bool overlap(const RangeLock& first, const RangeLock& second) {
  return first.start < second.end && second.start < first.end;
}

}  // namespace

bool Locks::try_whole(uint64_t file, LockType type) {
  if (whole_holders_.contains(file)) {
    if (type == whole_type_) return true;
    whole_holders_.erase(file);
    if (whole_holders_.empty()) {
      whole_type_ = LockType::kNone;
      whole_waiters_.wake_all();
    }
  }
  if (type == LockType::kNone) return true;
  if (exclude_each_other(type, whole_type_)) return false;
  whole_type_ = type;
  whole_holders_.insert(file);
  return true;
}

void Locks::file_closed(uint64_t file) {
  try_whole(file, LockType::kNone);
  release_ranges({.file = file});
}

void Locks::release_ranges(LockOwner owner) {
  if (owners_.erase(owner) == 0) return;
  released_.insert(owner);
  range_waiters_.wake_all();
}

std::vector<RangeLock>& Locks::held_ranges() {
  if (released_.empty()) return ranges_;
  std::erase_if(ranges_, [this](const RangeLock& one) { return released_.contains(one.owner); });
  released_.clear();
  return ranges_;
}

const RangeLock* Locks::conflict_with(const RangeLock& wanted) {
  const RangeLock* lowest = nullptr;
  for (const RangeLock& held : held_ranges()) {
    const bool conflicts = overlap(held, wanted) && held.owner != wanted.owner &&
                           exclude_each_other(held.type, wanted.type);
    if (conflicts && (!lowest || held.start < lowest->start)) lowest = &held;
  }
  return lowest;
}

void Locks::set_range(const RangeLock& wanted) {
  RangeLock merged = wanted;
  std::vector<RangeLock> remnants;
  bool weakened = false;
  std::erase_if(held_ranges(), [&](const RangeLock& held) {
    if (held.owner != wanted.owner) return false;
    if (held.type == wanted.type && held.start <= wanted.end && wanted.start <= held.end) {
      merged.start = std::min(merged.start, held.start);
      merged.end = std::max(merged.end, held.end);
      return true;
    }
    if (!overlap(held, wanted)) return false;
    if (held.start < wanted.start) {
      remnants.push_back({held.owner, held.type, held.start, wanted.start});
    }
    if (held.end > wanted.end) remnants.push_back({held.owner, held.type, wanted.end, held.end});
    weakened |= wanted.type != LockType::kExclusive;
    return true;
  });
  ranges_.insert(ranges_.end(), remnants.begin(), remnants.end());
  if (wanted.type != LockType::kNone) {
    ranges_.push_back(merged);
    owners_.insert(wanted.owner);
  }
  if (weakened) range_waiters_.wake_all();
}

}  // namespace understudy::runtime
