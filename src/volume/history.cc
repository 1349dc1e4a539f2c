#include "volume/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>

namespace understudy::volume {

// gmtime() would read the host's zone files.
std::string snapshot_name(int64_t second) {
  const std::chrono::sys_seconds time{std::chrono::seconds(second)};
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const std::chrono::hh_mm_ss clock(time - day);
  return fmt::format("@GMT-{}.{:02}.{:02}-{:02}.{:02}.{:02}", int{date.year()},
                     unsigned{date.month()}, unsigned{date.day()}, clock.hours().count(),
                     clock.minutes().count(), clock.seconds().count());
}

std::optional<SnapshotNumber> History::snapshot_of(Inode inode) const {
  const auto found = std::find_if(snapshots.rbegin(), snapshots.rend(), [&](const auto& each) {
    return tag_for(each.first) == tag_of(inode);
  });
  return found != snapshots.rend() ? std::optional(found->first) : std::nullopt;
}

std::vector<SnapshotNumber> History::kept_by(std::optional<Interval> keeper) const {
  std::vector<SnapshotNumber> numbers;
  for (const auto& [number, snapshot] : snapshots) {
    if (keeper ? snapshot.keepers.contains(*keeper) : !snapshot.is_dropped())
      numbers.push_back(number);
  }
  return numbers;
}

std::optional<SnapshotNumber> History::named(std::string_view name) const {
  for (const auto& [number, snapshot] : snapshots) {
    if (snapshot.name == name && !snapshot.is_dropped()) return number;
  }
  return std::nullopt;
}

std::optional<SnapshotNumber> History::last_within(SnapshotNumber first, SnapshotNumber end) const {
  for (auto found = snapshots.lower_bound(end);
       found != snapshots.begin() && (--found)->first >= first;) {
    if (!found->second.is_dropped()) return found->first;
  }
  return std::nullopt;
}

SnapshotNumber History::add(std::set<Inode> tops, std::set<Interval> keepers, FileTime now) {
  int64_t second = now.to_timespec().tv_sec;
  while (named(snapshot_name(second))) ++second;
  while (snapshot_of(tag_for(next))) ++next;
  snapshots[next] = {snapshot_name(second), std::move(tops), std::move(keepers)};
  return next++;
}

std::string describe_missing_snapshot(std::string_view name) {
  return fmt::format(
      "the group has no snapshot \"{}\": `understudy snapshot list` shows their names", name);
}

}  // namespace understudy::volume
