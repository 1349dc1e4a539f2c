// What a machine's service stores, beside the state folders of its replicas. Those read it too, so
// that they start without the service. src/machine/README.md lists the files.
#pragma once

#include "fleet/applied.h"

namespace understudy::fleet {

// A machine's promise to run one replica.
struct Assignment {
  enum class Stage : uint8_t {
    kWaiting,  // For the seat to move here.
    kCopying,  // It has the seat, and has yet to be ready for the first time.
    kHolding,
  };

  std::string name;
  std::string group;
  Slot slot = 0;
  Slot home = 0;  // Where the group's primary belongs.
  // As they were then, but for its own. They never change, since an edit would move a seat.
  Whereabouts seats;
  Stage stage = Stage::kWaiting;

  bool is_superseded_in(const Applied& file) const {
    return !file.founding_of(group).admits(seats);
  }
  // The only group that the replica may belong to. Zero if nobody has chosen its id.
  GroupId group_id(const Applied& file) const {
    return seats.group != 0 ? seats.group : file.founding_of(group).group;
  }
  Endpoint address() const { return seats.addresses.at(slot); }
};
NLOHMANN_JSON_SERIALIZE_ENUM(Assignment::Stage, {{Assignment::Stage::kHolding, "holding"},
                                                 {Assignment::Stage::kCopying, "copying"},
                                                 {Assignment::Stage::kWaiting, "waiting"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Assignment, name, group, slot, home, seats, stage)

// In a state folder that `promote` has made for a placed group, until a machine has taken it. It
// holds the new group's id.
inline constexpr const char* kPromotedFile = "promoted";

// Nothing if there is no such file. Throws if it cannot be read.
std::optional<Applied> read_applied(const Path& file);

class MachineFolder {
 public:
  // The folder that holds the replicas' state folders.
  explicit MachineFolder(const Path& root) : root_(root) {}

  const Path& root() const { return root_; }
  // No replica's name starts with a dot.
  Path own() const { return root_ / ".machine"; }
  Path state_of(const std::string& replica) const { return root_ / replica; }
  // Such as "pid".
  Path file_of(const std::string& replica, std::string_view kind) const;

  // These are empty if there is no such file, and throw if it cannot be read.
  std::optional<Applied> applied() const;
  std::optional<Assignment> assignment(const std::string& replica) const;
  std::optional<GroupId> promoted_group(const std::string& replica) const;
  std::vector<std::string> assigned_replicas() const;
  // The names of all state folders that has_files() holds for, with or without a record.
  std::vector<std::string> folders_with_files() const;

  // Whether that state folder has a whole checkpoint, and whether it has any part of one.
  bool has_checkpoint(const std::string& replica) const;
  bool has_files(const std::string& replica) const;
  // The state folders that set_aside() has moved, and that are still there.
  std::vector<Path> folders_aside() const;

  // Durably.
  void store(const Applied& applied, const Path& key_file) const;
  // A folder that was promoted is that replica's from then on.
  void store(const Assignment& assignment) const;
  // Takes only the record.
  void forget(const std::string& replica) const;
  // Both take the record too.
  void erase(const std::string& replica) const;
  void set_aside(const std::string& replica) const;

  // The applied file may hold passwords. Whoever has the key could ask for it, and replicas must
  // read both.
  void guard_applied_like(const Path& key_file) const;

 private:
  Path root_;
};

}  // namespace understudy::fleet
