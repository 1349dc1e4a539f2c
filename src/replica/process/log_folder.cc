#include "replica/process/log_folder.h"

#include <fcntl.h>

#include <random>
#include <sstream>

#include "base/report.h"
#include "base/unreadable.h"
#include "replica/process/disk_share.h"
#include "replica/process/state_folder.h"
#include "runtime/driver/host_fetch.h"

namespace understudy::replica {

namespace fs = std::filesystem;

namespace {

constexpr const char* kLog = "log";
constexpr const char* kId = "log-id";
// In the log's folder: the path of its state folder, and its own, each on a line.
constexpr const char* kOwner = "log-owner";
// In both folders of a move, each with its own path. A later move replaces no log that lacks it.
constexpr const char* kSpare = "log-spare";
// A move makes the first, and then renames the log to the second and the first to the log.
constexpr const char* kNewLog = "log.new";
constexpr const char* kOldLog = "log.old";

bool is_named(const Path& path) {
  return exists(symlink_status(path));
}

bool belongs_to(const Path& state, const Path& folder) {
  return exists(state / kId) && exists(folder / kId) &&
         read_file(state / kId) == read_file(folder / kId);
}

// Without an id, a link is the operator's own, and is followed as it is.
std::optional<Path> recorded_in(const Path& state) {
  if (!is_symlink(state / kLog) || !exists(state / kId)) return std::nullopt;
  return state / read_symlink(state / kLog).parent_path();
}

bool is_same(const Path& one, const Path& other) {
  std::error_code missing;
  return equivalent(one, other, missing);
}

std::string text_in(const Path& file) {
  return std::string(exists(file) ? text_of(read_remains(file).content) : "");
}

// The state folder whose log this is, unless that is `state`. A copy of a log is nobody's yet.
std::optional<Path> other_owner(const Path& state, const Path& folder) {
  std::istringstream lines(text_in(folder / kOwner));
  std::string owner;
  std::string place;
  std::getline(std::getline(lines, owner), place);
  return is_same(place, folder) && !is_same(owner, state) ? std::optional<Path>(owner)
                                                          : std::nullopt;
}

void claim(const Path& state, const Path& folder) {
  const std::string record = fmt::format("{}\n{}\n", state.string(), folder.string());
  if (text_in(folder / kOwner) != record) replace_file(folder / kOwner, bytes_of(record));
}

bool holds_log_of(const Path& state, const Path& folder) {
  return belongs_to(state, folder) && exists(folder / kLog);
}

bool holds_own_log(const Path& state, const Path& folder) {
  return holds_log_of(state, folder) && !other_owner(state, folder);
}

void mark_as_spare(const Path& folder) {
  replace_file(folder / kSpare, bytes_of(folder.string()));
}

// The folder that a log leaves may be read-only by now. The move does not depend on it.
void prepare_to_leave(const Path& folder) try {
  mark_as_spare(folder);
} catch (const std::exception& error) {
  report_warning("{}", error.what());
}

void delete_old_log(const Path& folder) try {
  for (const char* name : {kLog, runtime::kStateMarker, kOwner, kSpare, kId}) {
    remove_all(folder / name);
  }
} catch (const fs::filesystem_error& error) {
  report_warning(
      "the log has moved, but its old copy in {} cannot be deleted: {}. Empty that folder, since "
      "it holds what clients sent",
      folder.string(), error.code().message());
}

void require_unused(const Path& state, const Path& folder) {
  if (!is_directory(exists(folder) ? folder : folder.parent_path())) {
    throw Error("{} is no folder. Mount the log's device, or name another with --log",
                (exists(folder) ? folder : folder.parent_path()).string());
  }
  if (std::ranges::mismatch(state, folder).in1 == state.end()) {
    throw Error("{} lies in the state folder; name one on another device", folder.string());
  }
  if (!exists(folder)) return;
  if (belongs_to(state, folder) && !other_owner(state, folder)) {
    if (!exists(folder / kLog) || is_same(text_in(folder / kSpare), folder)) return;
    throw Error(
        "{} and {} both hold a log of {}, so one is a copy. To go on from the first, move the "
        "second away. Otherwise name the second with --log, or empty the first",
        (folder / kLog).string(), (state / kLog).string(), state.string());
  }
  if (exists(folder / kId)) {
    throw Error(
        "{} holds the log of another state folder than {}. Name another with --log, or empty it if "
        "that state folder is gone for good",
        folder.string(), state.string());
  }
  for (const Path& item : fs::directory_iterator(folder)) {
    if (item.filename() == "lost+found") continue;
    throw Error("{} is not empty: it holds {}. Give the log a folder of its own", folder.string(),
                item.filename().string());
  }
}

void copy_durably(const Path& from, const Path& to) {
  report_info("moving the log to {}", to.parent_path().string());
  create_directory(to);
  permissions(to, fs::perms::owner_all);
  if (exists(from)) copy(from / "", to, fs::copy_options::recursive);
  for (const Path& item : fs::recursive_directory_iterator(to)) {
    must(fsync(open_file(item, O_RDONLY).get()), "cannot sync {}", item.string());
  }
  sync_directory(to);
  sync_directory(to.parent_path());
}

// The new log is whole before the old one is renamed, so any start can finish or undo a move.
void finish_move(const Path& state) {
  if (!is_named(state / kNewLog) && !is_named(state / kOldLog)) return;
  if (!is_named(state / kLog) && is_named(state / kNewLog)) rename(state / kNewLog, state / kLog);
  sync_directory(state);
  remove_all(state / kNewLog);
  remove_all(state / kOldLog);
}

void take_new_log(const Path& state) {
  sync_directory(state);
  if (is_named(state / kLog)) rename(state / kLog, state / kOldLog);
  finish_move(state);
}

}  // namespace

std::optional<Path> LogFolder::find(const Path& state) {
  std::optional<Path> folder = recorded_in(state);
  if (!folder || holds_own_log(state, *folder)) return folder;
  if (holds_log_of(state, *folder)) {
    throw Error(
        "the link {} leads to the log of {}. If this folder is a copy of that one, point the link "
        "at the copy of the log, or name that copy's folder with --log. If it has taken that one's "
        "place for good, delete {}",
        (state / kLog).string(), other_owner(state, *folder).value_or("").string(),
        (*folder / kOwner).string());
  }
  throw Error(
      "the log of {} is in {}, which {}. Mount its device, or name its new place with --log. If "
      "it is lost for good, delete the link {}, and the replica gets a new log from its peers",
      state.string(), folder->string(),
      exists(*folder / kId) && !belongs_to(state, *folder) ? "now holds another state folder's"
                                                           : "does not hold it now",
      (state / kLog).string());
}

Fd LogFolder::hold(const Path& state) {
  const std::optional<Path> folder = find(state);
  Fd lock = folder ? StateFolder::try_lock(*folder) : Fd();
  if (folder && !lock) throw Error("a replica is running on the log in {}", folder->string());
  return lock;
}

LogFolder::LogFolder(const Path& state, const std::optional<Path>& wanted) try {
  finish_move(state);
  std::optional<Path> target;
  if (wanted) target = (weakly_canonical(absolute(*wanted)) / "").parent_path();
  if (target && target != state && holds_log_of(state, *target)) take_up(state, *target);
  const std::optional<Path> present = path_ = find(state);
  if (present) lock(*present);
  if (target && !is_same(*target, present.value_or(state))) {
    if (target != state) require_unused(state, *target);
    if (present) prepare_to_leave(*present);
    if (target == state) {
      copy_durably(state / kLog, state / kNewLog);
      take_new_log(state);
      path_.reset();
    } else {
      move_out(state, *target);
    }
    if (present) {
      delete_old_log(*present);
      locks_.erase(locks_.begin());
    }
  }
  if (!path_) return;
  claim(state, *path_);
  if (remove(*path_ / kSpare)) sync_directory(*path_);
  // It also keeps servers out.
  marker_ = DiskShare::announce(*path_);
} catch (const fs::filesystem_error& error) {
  throw Error("cannot use {} for the log: {}", error.path1().string(), error.code().message());
}

void LogFolder::lock(const Path& folder) {
  if (!locks_.emplace_back(StateFolder::try_lock(folder))) {
    throw Error("{} is in use by another replica; give each its own --log", folder.string());
  }
}

// Either folder may be mounted elsewhere now, or be a copy. Were the log an old one, the restart
// rule would show it.
void LogFolder::take_up(const Path& state, const Path& folder) {
  const std::optional<Path> recorded = recorded_in(state);
  if (recorded ? holds_own_log(state, *recorded) : is_named(state / kLog)) return;
  const std::optional<Path> owner = other_owner(state, folder);
  if (owner && is_same(*owner / kLog, folder / kLog)) return;
  lock(folder);
  claim(state, folder);
  create_directory_symlink(folder / kLog, state / kNewLog);
  take_new_log(state);
  locks_.clear();
}

void LogFolder::move_out(const Path& state, const Path& folder) {
  if (create_durable_folder(folder)) permissions(folder, fs::perms::owner_all);
  lock(folder);
  require_unused(state, folder);
  if (DiskShare::device_of(folder) == DiskShare::device_of(state)) {
    report_warning("{} is on the state folder's device. Is the log's mounted?", folder.string());
  }
  if (!exists(state / kId)) {
    std::random_device entropy;
    replace_file(state / kId, bytes_of(fmt::format("{:08x}{:08x}\n", entropy(), entropy())));
  }
  replace_file(folder / kId, read_file(state / kId));
  mark_as_spare(folder);
  // Either is left from a move that was cut short.
  remove_all(folder / kLog);
  remove_all(folder / kNewLog);
  try {
    copy_durably(state / kLog, folder / kNewLog);
  } catch (const std::exception&) {
    remove_all(folder / kNewLog);
    throw;
  }
  rename(folder / kNewLog, folder / kLog);
  sync_directory(folder);
  create_directory_symlink(folder / kLog, state / kNewLog);
  take_new_log(state);
  path_ = folder;
}

}  // namespace understudy::replica
