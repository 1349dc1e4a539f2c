#include "replica/process/state_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/codec.h"
#include "base/report.h"
#include "replica/process/disk_share.h"
#include "replica/process/state_version.h"
#include "volume/manifest.h"
#include "volume/stored.h"

namespace understudy::replica {

namespace fs = std::filesystem;

Fd StateFolder::try_lock(const Path& path) {
  Fd lock = open_file(path, O_RDONLY | O_DIRECTORY);
  // A process that was just killed may need a moment to let go.
  for (const Instant limit = Clock::now() + 2s; flock(lock.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (Clock::now() > limit) return {};
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

StateFolder::StateFolder(const Path& path) : path_(fs::weakly_canonical(fs::absolute(path))) {
  if (create_durable_folder(path_)) fs::permissions(path_, fs::perms::owner_all);
  lock_ = try_lock(path_);
  if (!lock_) {
    throw Error("{} is in use by another replica; give each its own --state", path_.string());
  }
  refuse_old_state(path_);
  stamp_state(path_);
  // It also keeps the servers of other groups on this machine out.
  marker_ = DiskShare::announce(path_);
}

std::optional<CheckpointNote> StateFolder::checkpoint() const {
  try {
    const std::optional<volume::Committed> committed = volume::read_committed(volume());
    if (committed) return decode<CheckpointNote>(committed->note);
  } catch (const volume::Damaged& damage) {
    report_error("{}", damage.what());
  }
  return std::nullopt;
}

bool StateFolder::is_marked_damaged() const {
  return volume::known_damage(volume()).has_value();
}

bool StateFolder::draining() const {
  return fs::exists(path_ / "draining");
}

void StateFolder::set_draining(bool draining) const {
  if (draining) return replace_file(path_ / "draining", {});
  fs::remove(path_ / "draining");
  sync_directory(path_);
}

}  // namespace understudy::replica
