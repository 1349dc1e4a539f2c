#include "replica/policy/rationing.h"

#include <algorithm>

namespace understudy::replica {
namespace {

using runtime::HostLimits;

// A smaller part of a limit is not worth logging.
constexpr uint64_t kNoticedShare = 32;
constexpr uint64_t kMostUnnoticedMemory = 64 * kMiB;

uint64_t what_two_have(const HostRooms& rooms, uint64_t HostRoom::*amount) {
  std::array<uint64_t, kReplicas> amounts{};
  std::ranges::transform(rooms, amounts.begin(), [&](const std::optional<HostRoom>& room) {
    return room ? (*room).*amount : UINT64_MAX;
  });
  std::ranges::sort(amounts);
  const bool all_known = std::ranges::all_of(rooms, &std::optional<HostRoom>::has_value);
  return amounts[all_known ? kReplicas / 2 : 0];
}

HostLimits what_all_allow(const HostRooms& rooms) {
  std::optional<HostLimits> least;
  for (const std::optional<HostRoom>& room : rooms) {
    if (!room) continue;
    if (!least) least = room->most;
    for (const auto limit :
         {&HostLimits::mappings, &HostLimits::processes, &HostLimits::mapped_objects,
          &HostLimits::memory, &HostLimits::machine_memory}) {
      (*least).*limit = std::min((*least).*limit, room->most.*limit);
    }
    least->may_swap |= room->most.may_swap;
  }
  return least.value();
}

uint64_t distance(uint64_t one, uint64_t other) {
  return std::max(one, other) - std::min(one, other);
}

uint64_t steadied(uint64_t now, uint64_t logged) {
  return distance(now, logged) <= now / kNoticedShare ? logged : now;
}

}  // namespace

void Rationing::add_controls(const HostRooms& rooms, const runtime::ServerUse& use, Index index,
                             std::vector<runtime::Control>& controls) {
  if (measured_after_ == kUnproposed) measured_after_ = index;
  if (std::ranges::any_of(controls, [](const runtime::Control& control) {
        return std::holds_alternative<runtime::Start>(control);
      })) {
    measured_after_ = index;
    logged_memory_.emplace();
  }

  HostLimits limits = what_all_allow(rooms);
  limits.memory = std::min(limits.memory, what_two_have(rooms, &HostRoom::memory));
  limits.processes = std::min(limits.processes, what_two_have(rooms, &HostRoom::processes));
  if (logged_) {
    limits.memory = steadied(limits.memory, logged_->memory);
    limits.processes = steadied(limits.processes, logged_->processes);
  }
  if (std::exchange(logged_, limits) != limits) controls.emplace(controls.begin(), limits);

  if (use.entry < measured_after_) return;
  const uint64_t unnoticed = std::min(limits.memory / kNoticedShare, kMostUnnoticedMemory);
  if (logged_memory_ && distance(use.memory.used, logged_memory_->used) < unnoticed &&
      distance(use.memory.mapped, logged_memory_->mapped) < unnoticed) {
    return;
  }
  logged_memory_ = use.memory;
  controls.emplace_back(use.memory);
}

std::optional<runtime::OutOfMemory> Rationing::choose_victim(const HostRooms& rooms,
                                                             const runtime::ServerUse& use) {
  if (use.entry < measured_after_ || use.largest_process == 0 ||
      use.memory.used <= what_two_have(rooms, &HostRoom::fatal_memory)) {
    return std::nullopt;
  }
  measured_after_ = kUnproposed;
  return runtime::OutOfMemory{use.largest_process};
}

}  // namespace understudy::replica
