#include "runtime/driver/host_recheck.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "base/codec.h"
#include "base/files.h"
#include "base/hash.h"
#include "base/mount_table.h"
#include "base/originals.h"
#include "base/paths.h"

namespace understudy::runtime {
namespace {

// For hosts' clocks, and for the time that an answer takes to be logged.
constexpr Duration kSlack = 2s;
// It says that its own machine is shutting down, and has PAM refuse every user.
constexpr const char* kNoLogin = "/run/nologin";

// Never looks into a view: that would have its group write checkpoints, and could wait for them.
class Inspector {
 public:
  bool is_covered(const Path& path) {
    const std::optional<Path>& folder = uncovered_name_of(path.parent_path());
    return !folder || original_of(*folder / path.filename());
  }

  bool inspect(const Path& path, struct stat& status) {
    return !is_covered(path) && lstat(path.c_str(), &status) == 0;
  }

 private:
  // None if the way there passes a cover.
  const std::optional<Path>& uncovered_name_of(const Path& folder) {
    const auto [known, is_new] = names_.try_emplace(folder);
    if (!is_new) return known->second;
    const auto is_original = [](const Path& place) { return is_within(place, kOriginalsFolder); };
    try {
      bool passes_cover = false;
      const Uncovered end =
          beneath_covers(folder, [&](const Path& link) { passes_cover |= is_original(link); });
      if (!passes_cover && !is_original(end.location)) known->second = end.name;
    } catch (const SystemError&) {
      known->second.reset();  // A loop of links leads nowhere either.
    }
    return known->second;
  }

  std::map<Path, std::optional<Path>> names_;
};

// The kernel does not say when a mount came or went, so this notes when it has found out.
class MountChanges {
 public:
  static MountChanges& of_this_host() {
    static MountChanges changes;
    return changes;
  }

  void look() {
    const std::lock_guard lock(mutex_);
    if (!watch_.has_changed()) return;
    const Table before = std::exchange(table_, read_table());
    std::vector<Table::value_type> changed;
    std::ranges::set_symmetric_difference(before, table_, std::back_inserter(changed));
    for (const auto& [point, device, root] : changed) noticed_at_[point] = observer_time();
    while (noticed_at_.size() > kMostPoints) {
      const auto oldest =
          std::ranges::min_element(noticed_at_, {}, [](const auto& each) { return each.second; });
      noticed_at_.erase(oldest);
    }
  }

  bool has_one_at(const Path& point, FileTime since) {
    const std::lock_guard lock(mutex_);
    const auto found = noticed_at_.find(point);
    return found != noticed_at_.end() && FileTime(found->second) >= since;
  }

 private:
  using Table = std::set<std::tuple<Path, std::string, Path>>;
  // A host of containers has new ones all the time.
  static constexpr size_t kMostPoints = 4096;

  static Table read_table() {
    Table table;
    for (const Mount& mount : list_mounts()) table.emplace(mount.point, mount.device, mount.root);
    return table;
  }

  std::mutex mutex_;
  MountWatch watch_;
  Table table_ = read_table();
  std::map<Path, Duration> noticed_at_;
};

// A name that this host never had stays remembered. One that it has lost has moved the change time
// of its nearest folder, or else those of a higher folder, which was moved there, and its parent.
// Or a mount has come or gone on the way to it.
bool may_have_lost(Inspector& host, Path path, FileTime since) {
  if (host.is_covered(path) || path == kNoLogin) return true;
  for (bool child_is_new = true;; path = path.parent_path()) {
    if (MountChanges::of_this_host().has_one_at(path, since)) return true;
    if (struct stat status{}; host.inspect(path, status)) {
      const bool has_changed = FileTime(status.st_ctim) >= since;
      if (has_changed && child_is_new) return true;
      child_is_new = has_changed;
    }
    if (!path.has_relative_path()) return false;
  }
}

}  // namespace

uint64_t identity_of(const struct stat& status) {
  return hash_of(encode(std::array<int64_t, 5>{static_cast<int64_t>(status.st_dev),
                                               static_cast<int64_t>(status.st_ino), status.st_size,
                                               status.st_ctim.tv_sec, status.st_ctim.tv_nsec}));
}

uint64_t this_observer() {
  static const uint64_t observer = [] {
    std::random_device source;
    return std::uniform_int_distribution<uint64_t>()(source);
  }();
  return observer;
}

Duration observer_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

void watch_mounts() {
  MountChanges::of_this_host().look();
}

RecheckAnswer recheck(const RecheckQuestion& question) {
  watch_mounts();
  RecheckAnswer answer{this_observer(), observer_time()};
  Inspector host;
  for (uint32_t place = 0; place < question.names.size(); ++place) {
    const auto& [path, seen] = question.names[place];
    struct stat status {};
    const uint64_t identity = host.inspect(path, status) ? identity_of(status) : 0;
    if (identity == seen.identity && (identity == 0 || seen.observer == answer.observer)) continue;
    // The other host's clock may be ahead, and the server's monotonic one leaves out outages.
    const Duration since = std::min(seen.time, answer.time - (question.monotonic - seen.monotonic));
    // No time says whether this host's file is like the other's, so it is fetched again.
    const bool changed =
        identity != seen.identity && (seen.observer == answer.observer || identity != 0 ||
                                      may_have_lost(host, path, since - kSlack));
    answer.news.push_back({place, identity, changed});
  }
  return answer;
}

}  // namespace understudy::runtime
