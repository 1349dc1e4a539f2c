// Where replicas go, and when. These take values and return values, so a simulation runs them too.
// None of it decides who counts in a group: a wrong choice costs a copy, and nothing else.
#pragma once

#include <optional>
#include <vector>

#include "fleet/machine_folder.h"

namespace understudy::machine {

using Machines = std::vector<const config::Machine*>;

// What a replica says of itself and of its group.
struct Sight {
  struct Seat {
    Duration missing{};      // For so long the group has had a leader, and not that holder.
    bool drained = false;    // When it was last heard.
    bool has_files = false;  // Only a primary can tell.
    bool settled = true;
  };

  Slot slot = 0;
  bool is_serving = false;
  bool is_ready = false;
  bool is_copying = false;
  bool is_forming = false;
  bool reaches_a_gateway = false;
  uint64_t bytes = 0;  // Of the server's files.
  uint64_t memory = 0;
  uint64_t memory_limit = UINT64_MAX;  // What its machines allow.
  fleet::Whereabouts whereabouts;
  std::array<Seat, kReplicas> seats;
};

// What a machine is asked to take.
struct Need {
  std::string group;
  Slot slot = 0;
  Slot home = 0;
  fleet::Whereabouts seats;  // As they are. A new group has no id.
  uint64_t bytes = 0;
  uint64_t memory = 0;
  uint64_t memory_limit = UINT64_MAX;  // 0.7.0 leaves it out.
  bool is_repair = false;              // Nobody has ordered it.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Need, group, slot, home, seats, bytes, memory,
                                                memory_limit, is_repair)

// How many bytes of files one more replica may bring, before its share of the disk leaves a
// neighbour less room than that group's files take.
struct Leeway {
  uint64_t bytes = UINT64_MAX;
  std::string neighbour;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Leeway, bytes, neighbour)

// What a machine has to give to one group.
struct Capacity {
  bool is_retired = false;
  bool is_drained = false;
  bool receives_a_copy = false;
  Duration steady_for{};  // That it has been up, and in touch with other zones.
  uint64_t room = 0;      // For files.
  uint64_t free_memory = 0;
  uint64_t spare_disk = UINT64_MAX;  // What a copy may take.
  Leeway leeway;
};

// A machine's answer.
struct Offer {
  std::string refusal;
  Endpoint address;
  size_t replicas = 0;  // That it has already.
  Leeway leeway;
};

// The seat whose holder that replica has missed for long enough.
std::optional<Slot> lost_seat(const Sight& sight, Duration replace_after);
// The same, of one that was drained. Only its own machine may fill that again.
std::optional<Slot> drained_seat(const Sight& sight, Duration replace_after);
Need need_of(const std::string& group, const Sight& primary, Slot slot, Slot home);

// Why the seat may not go to that machine. Empty if the group would then outlive any one zone.
std::string why_too_close(const config::Config& config, const Need& need,
                          const config::Machine& machine);
// Those of the seat's own zone, in an order that differs from group to group.
Machines candidates_for(const config::Config& config, const Need& need);

// Empty if a machine with that much free would leave the server room to grow.
std::string why_short_of_memory(uint64_t free_memory, const Need& need);
// Empty if the machine takes it.
std::string why_not_taken(const Capacity& capacity, const Need& need, Duration replace_after);

// Whether the group can do without a replica, by what its primary says.
bool is_displaced(const fleet::Assignment& assignment, const Sight& primary, Duration replace_after,
                  bool may_take_lost_seat = false);
// Whether the primary's group has all that this replica of it may have confirmed. Another history
// has not, and neither has one that `trust` began without this replica.
bool is_contained_in(const Sight& own, const Sight& primary);

}  // namespace understudy::machine
