#include "machine/policy.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "runtime/channel/memory_steps.h"

namespace understudy::machine {
namespace {

using Holders = std::array<const config::Machine*, kReplicas>;

// Null for one that the file no longer lists.
Holders holders_of(const config::Config& config, const Need& need) {
  Holders holders{};
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    holders.at(slot) = config.machine_at(need.seats.addresses.at(slot).address);
  }
  return holders;
}

const config::Machine* stayer_beside(const Holders& holders, Slot leaving,
                                     const config::Machine& machine) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const config::Machine* stayer = holders.at(slot);
    if (slot != leaving && stayer != nullptr && stayer->fails_with(machine)) return stayer;
  }
  return nullptr;
}

std::optional<Slot> overdue_seat(const Sight& sight, Duration replace_after, bool drained) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Sight::Seat& seat = sight.seats.at(slot);
    if (seat.missing >= replace_after && seat.drained == drained) return slot;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Slot> lost_seat(const Sight& sight, Duration replace_after) {
  return overdue_seat(sight, replace_after, false);
}

std::optional<Slot> drained_seat(const Sight& sight, Duration replace_after) {
  return overdue_seat(sight, replace_after, true);
}

Need need_of(const std::string& group, const Sight& primary, Slot slot, Slot home) {
  return {
      group, slot, home, primary.whereabouts, primary.bytes, primary.memory, primary.memory_limit};
}

std::string why_too_close(const config::Config& config, const Need& need,
                          const config::Machine& machine) {
  const config::Machine* stayer = stayer_beside(holders_of(config, need), need.slot, machine);
  if (stayer == nullptr) return "";
  if (stayer->name == machine.name) return "it has another replica of the group";
  return fmt::format("{} has another replica of the group in the zone {}", stayer->name,
                     stayer->zone);
}

Machines candidates_for(const config::Config& config, const Need& need) {
  const Holders holders = holders_of(config, need);
  const config::Machine* old = holders.at(need.slot);
  const bool keeps_zone = old != nullptr && stayer_beside(holders, need.slot, *old) == nullptr;
  const uint64_t seed = hash_of(bytes_of(need.group));
  std::vector<std::pair<uint64_t, const config::Machine*>> ranked;
  for (const config::Machine& machine : config.machines) {
    if (keeps_zone && machine.zone != old->zone) continue;
    if (stayer_beside(holders, need.slot, machine) != nullptr) continue;
    ranked.emplace_back(hash_of(bytes_of(machine.name), seed), &machine);
  }
  std::ranges::sort(ranked);
  Machines candidates;
  for (const auto& [rank, machine] : ranked) candidates.push_back(machine);
  return candidates;
}

std::string why_short_of_memory(uint64_t free_memory, const Need& need) {
  const uint64_t wanted = runtime::memory_for_seat(need.memory, need.memory_limit);
  if (free_memory >= wanted) return "";
  return fmt::format("it has {} MiB of free memory, and a server that uses {} needs {}",
                     free_memory / kMiB, need.memory / kMiB + 1, wanted / kMiB + 1);
}

// The first machine of a zone to return must not be given the seats of those that follow it.
std::string why_not_taken(const Capacity& capacity, const Need& need, Duration replace_after) {
  if (capacity.is_retired) return "it is retired";
  if (capacity.is_drained) return "it is drained";
  if (capacity.spare_disk <= need.bytes + need.memory) {
    return fmt::format("its disk can spare {} MiB, and a copy of the group takes {}",
                       capacity.spare_disk / kMiB, (need.bytes + need.memory) / kMiB + 1);
  }
  if (capacity.room < need.bytes) {
    return fmt::format("it has room for {} MiB of files, and the group has {}",
                       capacity.room / kMiB, need.bytes / kMiB + 1);
  }
  if (std::string why = why_short_of_memory(capacity.free_memory, need); !why.empty()) return why;
  // A group that is short of a copy comes before a neighbour's room.
  if (!need.is_repair) {
    return capacity.leeway.bytes > need.bytes
               ? ""
               : fmt::format("that would leave {} no room", capacity.leeway.neighbour);
  }
  if (capacity.steady_for < replace_after) return "it has only lately started or come back";
  return capacity.receives_a_copy ? "it is receiving another copy" : "";
}

// If another holder is lost too, this may be the only machine left to take its place, and a new
// replica needs an empty folder.
bool is_displaced(const fleet::Assignment& assignment, const Sight& primary, Duration replace_after,
                  bool may_take_lost_seat) {
  const fleet::Whereabouts& now = primary.whereabouts;
  const Slot slot = assignment.slot;
  if (!primary.is_serving || now.group != assignment.seats.group) return false;
  if (now.addresses.at(slot) == assignment.address() || !primary.seats.at(slot).settled)
    return false;
  if (now.moves.at(slot) < assignment.seats.moves.at(slot)) return false;
  const auto copies = std::ranges::count(primary.seats, true, &Sight::Seat::has_files);
  const std::optional<Slot> lost = lost_seat(primary, replace_after);
  return copies == kReplicas ||
         (copies == kReplicas - 1 && lost && (lost == slot || may_take_lost_seat));
}

bool is_contained_in(const Sight& own, const Sight& primary) {
  return own.whereabouts.history && primary.whereabouts.history &&
         !own.whereabouts.is_of_another_history_than(primary.whereabouts);
}

}  // namespace understudy::machine
