#include "replica/server/runtime_choice.h"

namespace understudy::replica {

RuntimeChoice choose_runtime(const GroupView& group, const runtime::ProgramId& running) {
  const runtime::ProgramId& own = group.settings.installed;
  RuntimeChoice choice{running, own != running && running.can_be_run()};
  for (Slot slot = 0; slot < kReplicas && choice.another_waits; ++slot) {
    const std::optional<runtime::ProgramId>& other = group.peers.last_installed(slot);
    if (slot == group.settings.slot) continue;
    if (!other) {
      choice.obstacle =
          fmt::format("{} has not heard which release {} has",
                      group.settings.names.at(group.settings.slot), group.settings.names.at(slot));
    } else if (other->release != own.release || other->version != own.version) {
      choice.obstacle = fmt::format("{} has release {}, and {} has {}",
                                    group.settings.names.at(group.settings.slot), own.release,
                                    group.settings.names.at(slot), other->release);
    } else if (other == running) {
      // Each machine may have built the release for itself.
      return {running};
    }
  }
  return choice;
}

bool a_backup_has_checkpoint(const GroupView& group, Index at_least, Instant now) {
  bool found = false;
  group.peers.for_each(now, [&](Slot, const Condition& peer) {
    found |= peer.health.sound && peer.epoch == group.node.epoch() &&
             peer.health.checkpoints.latest >= at_least;
  });
  return found;
}

}  // namespace understudy::replica
