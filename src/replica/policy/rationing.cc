#include "replica/policy/rationing.h"

#include <algorithm>

namespace understudy::replica {
namespace {

using runtime::HostLimits;

// A smaller part of a limit is not worth logging.
constexpr uint64_t kNoticedShare = 32;
constexpr uint64_t kMostUnnoticedMemory = 64 * kMiB;

bool are_all_known(const HostRooms& rooms) {
  return std::ranges::all_of(rooms, &std::optional<HostRoom>::has_value);
}

uint64_t what_two_have(const HostRooms& rooms, uint64_t HostRoom::*amount) {
  std::array<uint64_t, kReplicas> amounts{};
  std::ranges::transform(rooms, amounts.begin(), [&](const std::optional<HostRoom>& room) {
    return room ? (*room).*amount : UINT64_MAX;
  });
  std::ranges::sort(amounts);
  return amounts[are_all_known(rooms) ? kReplicas / 2 : 0];
}

// The limits that are in force stand for a machine that this replica has never heard.
HostLimits what_all_allow(const HostRooms& rooms, const HostLimits& in_force) {
  std::optional<HostLimits> least;
  if (!are_all_known(rooms) && in_force != HostLimits{}) {
    least = in_force;
    least->memory = in_force.machine_memory;
  }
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

uint64_t most_unnoticed(const HostLimits& limits) {
  return std::min(limits.memory / kNoticedShare, kMostUnnoticedMemory);
}

}  // namespace

void Rationing::note(const runtime::ServerUse& use) {
  if (use.entry < measured_after_) return void(history_ = {});
  history_.add({use.entry, use.memory.used});
  if (!first_entry_ || use.entry + 1 < *first_entry_) return;
  if (!legacy_) legacy_ = {use.limits, use.memory.used};
  legacy_->memory = std::min(legacy_->memory, use.memory.used);
}

std::array<uint64_t, kReplicas> Rationing::sizes(const HostRooms& rooms,
                                                 const runtime::ServerUse& use) const {
  std::array<uint64_t, kReplicas> all{};
  std::ranges::transform(rooms, all.begin(), [&](const std::optional<HostRoom>& room) {
    return room ? history_.size_now(room->server.value, use.memory.used) : use.memory.used;
  });
  std::ranges::sort(all);
  return all;
}

HostLimits Rationing::choose_limits(const HostRooms& rooms) const {
  HostLimits limits = what_all_allow(rooms, legacy_.value_or(Legacy()).limits);
  limits.memory = std::min(limits.memory, what_two_have(rooms, &HostRoom::memory));
  limits.processes = std::min(limits.processes, what_two_have(rooms, &HostRoom::processes));
  if (logged_) {
    limits.memory = steadied(limits.memory, logged_->memory);
    limits.processes = steadied(limits.processes, logged_->processes);
  }
  return limits;
}

void Rationing::add_controls(const HostRooms& rooms, const runtime::ServerUse& use, Index index,
                             std::vector<runtime::Control>& controls) {
  if (!first_entry_) first_entry_ = index;
  if (measured_after_ == kUnproposed) measured_after_ = index;
  note(use);
  const bool starts = std::ranges::any_of(controls, [](const runtime::Control& control) {
    return std::holds_alternative<runtime::Start>(control);
  });
  if (starts) {
    measured_after_ = index;
    logged_memory_.emplace();
    history_ = {};
    legacy_ = {legacy_ ? legacy_->limits : use.limits, 0};
  }

  if (!legacy_ && !are_all_known(rooms)) return;
  const HostLimits limits = choose_limits(rooms);
  if (std::exchange(logged_, limits) != limits) controls.emplace(controls.begin(), limits);

  if (use.entry < measured_after_) return;
  const runtime::MeasuredMemory memory{sizes(rooms, use).back(), use.memory.mapped};
  if (logged_memory_ && distance(memory.used, logged_memory_->used) < most_unnoticed(limits) &&
      distance(memory.mapped, logged_memory_->mapped) < most_unnoticed(limits)) {
    return;
  }
  logged_memory_ = memory;
  controls.emplace_back(memory);
}

// An earlier primary may have seen less of the server, and so have granted all that it holds.
std::optional<runtime::OutOfMemory> Rationing::choose_victim(const HostRooms& rooms,
                                                             const runtime::ServerUse& use) {
  note(use);
  if (use.entry < measured_after_ || use.largest_process == 0 || !legacy_ ||
      use.memory.used - legacy_->memory < most_unnoticed(use.limits) ||
      sizes(rooms, use)[kReplicas / 2] <= what_two_have(rooms, &HostRoom::fatal_memory)) {
    return std::nullopt;
  }
  measured_after_ = kUnproposed;
  return runtime::OutOfMemory{use.largest_process};
}

}  // namespace understudy::replica
