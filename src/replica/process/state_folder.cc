#include "replica/process/state_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include "base/codec.h"
#include "base/hash.h"
#include "base/process.h"
#include "base/report.h"
#include "base/unreadable.h"
#include "replica/process/disk_share.h"
#include "replica/process/state_version.h"
#include "volume/manifest.h"
#include "volume/stored.h"
#include "volume/whole_extents.h"

namespace understudy::replica {

namespace fs = std::filesystem;

namespace {

// No two processes have one id, however a disk was copied: with the same boot, device and inode,
// they would need the same lock. A new id costs only a roll call, so damage needs no care.
HolderId holder_in(const Path& file) {
  if (!exists(file)) {
    std::random_device entropy;
    replace_file(file, bytes_of(fmt::format("{:08x}{:08x}\n", entropy(), entropy())));
  }
  struct stat status {};
  must(stat(file.c_str(), &status), "cannot read the state folder");
  const std::array<uint64_t, 3> where{identify_machine(), status.st_dev, status.st_ino};
  return hash_of(read_remains(file).content, hash_of(encode(where))) | 1;
}

}  // namespace

Fd StateFolder::try_lock(const Path& path) {
  Fd lock = open_file(path, O_RDONLY | O_DIRECTORY);
  // A process that was just killed may need a moment to let go.
  for (const Instant limit = Clock::now() + 2s; flock(lock.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (Clock::now() > limit) return {};
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

StateFolder::StateFolder(const Path& path, const std::string& group, const std::optional<Path>& log)
    : path_(fs::weakly_canonical(fs::absolute(path))) {
  if (create_durable_folder(path_)) fs::permissions(path_, fs::perms::owner_all);
  lock_ = try_lock(path_);
  if (!lock_) {
    throw Error("{} is in use by another replica; give each its own --state", path_.string());
  }
  refuse_old_state(path_);
  claim_for(group);
  stamp_state(path_);
  log_folder_.emplace(path_, log);
  volume::make_extents_whole(volume());
  holder_ = holder_in(path_ / "holder");
  // It also keeps the servers of other groups on this machine out.
  marker_ = DiskShare::announce(path_);
}

// The name is there twice, so that a damaged file does not pass for another group's.
void StateFolder::claim_for(const std::string& group) const {
  const Path file = path_ / "group";
  const std::string found(exists(file) ? text_of(read_remains(file).content) : "");
  const std::string owner = found.substr(0, found.find('\n'));
  const auto stamp_of = [](const std::string& name) { return fmt::format("{0}\n{0}\n", name); };
  if (found == stamp_of(group)) return;
  if (found == stamp_of(owner) && holds_files()) {
    throw Error(
        "{} holds the state of group \"{}\", not of \"{}\": give this replica its own folder. If "
        "the group was renamed, delete {}",
        path_.string(), owner, group, file.string());
  }
  replace_file(file, bytes_of(stamp_of(group)));
}

std::optional<CheckpointNote> StateFolder::checkpoint() const {
  try {
    const std::optional<volume::Committed> committed = volume::read_committed(volume());
    if (committed) return decode_note<CheckpointNote>(committed->note);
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

bool StateFolder::is_drained_for_roll() const {
  return draining() && !fs::is_empty(path_ / "draining");
}

void StateFolder::set_draining(bool on, bool for_roll) const {
  if (for_roll && draining() && !is_drained_for_roll()) return;
  if (on) return replace_file(path_ / "draining", bytes_of(for_roll ? "roll" : ""));
  fs::remove(path_ / "draining");
  sync_directory(path_);
}

}  // namespace understudy::replica
