// A state folder on its way from the old release to this one.
//
//   old       The old release can run it.
//   prepared  Still so. Its checkpoint holds the group's last files, and its log nothing more.
//   upgraded  It belongs to a new group, whose first checkpoint is those files.
//
// Each step is durable, and one that was cut short can be taken again.
#pragma once

#include <optional>

#include "base/files.h"
#include "base/position.h"
#include "runtime/channel/program_id.h"

namespace understudy::cli {

// The id that a prepared folder proposes for the new group stands for the old group and the files.
// Folders propose the same one if they hold the same, and related ones if only the files differ.
bool descends_from(GroupId proposal, GroupId old_group);

class OldFolder {
 public:
  // Throws if it is in use. Finishes a switch that was cut short.
  explicit OldFolder(Path state);

  // For what the upgrade needs until its end.
  static Path work_folder(const Path& state) { return state / "upgrade"; }
  // Whether it is this release's, and no peer can be waiting for an upgrade to run here.
  static bool is_finished(const Path& state);

  GroupId old_group() const { return record_.old_group; }
  // Nothing unless it is prepared.
  std::optional<GroupId> proposal() const;
  // Nothing unless it is upgraded.
  std::optional<GroupId> new_group() const;

  // Lets the old replica have it. It is no longer prepared.
  void hand_to_old_replica();
  // Once that has stopped, with the last checkpoint written.
  void prepare(GroupId old_group);
  // Unless that is its own proposal, the replica will copy the difference from a peer.
  void switch_to(GroupId group);

 private:
  struct Record {
    GroupId old_group = 0;
    GroupId proposal = 0;
    uint64_t fingerprint = 0;  // It changes if the old release runs here again.
    GroupId new_group = 0;     // Chosen, though the switch may not have begun.
  };

  void lock();
  static Path record_file(const Path& state) { return work_folder(state) / "prepared"; }
  Bytes first_note(const runtime::ProgramId& program) const;
  bool is_first_note(const Bytes& note) const;
  uint64_t fingerprint() const;
  void finish_switch();

  Path state_;
  Fd upgrade_lock_;
  Fd replica_lock_;
  Record record_;
};

}  // namespace understudy::cli
