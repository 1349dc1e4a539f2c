#include "runtime/fs/snapshots.h"

#include <fmt/ranges.h>

#include "runtime/fs/mapping.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/old_versions.h"
#include "runtime/host/host.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/refusal.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::History;
using volume::Interval;
using volume::kByCommand;
using volume::SnapshotNumber;

const History& history() {
  return store().history();
}

// Periods begin anew at each midnight, unless they are longer than a day.
struct Periods {
  int64_t now() const {
    const int64_t second = host.clocks.real() / 1s;
    return second / cycle * in_a_cycle + second % cycle / interval;
  }
  std::chrono::seconds start_of(int64_t period) const {
    return std::chrono::seconds(period / in_a_cycle * cycle + period % in_a_cycle * interval);
  }

  Interval interval;
  int64_t cycle = std::max<int64_t>(interval, 24h / 1s);
  int64_t in_a_cycle = (cycle + interval - 1) / interval;
};

int64_t period_of(Interval interval) {
  return Periods{interval}.now();
}

// The reverse of volume::snapshot_name().
int64_t second_of(std::string_view name) {
  using namespace std::chrono;
  constexpr std::string_view kShape = "@GMT-YYYY.MM.DD-hh.mm.ss";
  const auto part = [&](std::string_view letters) {
    const std::string_view digits = name.substr(kShape.find(letters), letters.size());
    int number = 0;
    std::from_chars(digits.begin(), digits.end(), number);
    return number;
  };
  const sys_days date = year(part("YYYY")) / part("MM") / part("DD");
  return (date.time_since_epoch() + 1h * part("hh") + 1min * part("mm")) / 1s + part("ss");
}

bool has_folders() {
  return mounts().still_planned() == 0 && !mounts().data_folders().empty();
}

SnapshotNumber take(std::set<Interval> keepers) {
  const std::vector<Inode> tops = mounts().data_folders();
  const std::vector<Inode> scratch = Mapping::prepare_snapshot();
  const SnapshotNumber number =
      store().take_snapshot({tops.begin(), tops.end()}, std::move(keepers), host.clocks.real());
  for (const Inode file : scratch) store().leave_out(file);
  return number;
}

void require_place_for(size_t more) {
  size_t count = more + history().kept_by(kByCommand).size();
  for (const auto& [interval, schedule] : history().schedules) count += schedule.keep;
  if (count <= History::kMostSnapshots) return;
  throw Refusal{fmt::format(
      "a group can have {} snapshots, with those that its schedules will keep: drop some first",
      History::kMostSnapshots)};
}

// A name is the time, so it must neither lie ahead nor have been another's.
std::string take_by_command(std::span<const std::string> refused_at) {
  if (!has_folders())
    throw Refusal{"the group has no `data` folders, or its server has yet to start"};
  require_place_for(1);
  keep_schedules();
  const int64_t second = host.clocks.real() / 1s;
  if (history().changed.to_timespec().tv_sec != second)
    return history().snapshots.at(take({kByCommand})).name;
  std::string name = volume::snapshot_name(second);
  if (const auto number = history().named(name);
      number && !refused_at.empty() && name > refused_at[0]) {
    std::set<Interval> keepers = history().snapshots.at(*number).keepers;
    if (keepers.insert(kByCommand).second) {
      store().set_keepers(*number, std::move(keepers), host.clocks.real());
      return name;
    }
  }
  throw Refusal{std::string(volume::kSecondIsUsed) + name};
}

// Takes all but the last so many from a schedule.
void let_go(Interval interval, size_t keep, std::optional<Interval> new_keeper = {}) {
  const std::vector<SnapshotNumber> numbers = history().kept_by(interval);
  for (size_t i = 0; i + keep < numbers.size(); ++i) {
    std::set<Interval> keepers = history().snapshots.at(numbers[i]).keepers;
    keepers.erase(interval);
    if (new_keeper) keepers.insert(*new_keeper);
    store().set_keepers(numbers[i], std::move(keepers), host.clocks.real());
  }
}

void set_schedule(Interval interval, uint32_t keep) {
  auto& schedules = store().schedules_to_change();
  const uint32_t before = schedules.contains(interval) ? schedules.at(interval).keep : 0;
  if (interval <= 0 || keep + before == 0)
    throw Refusal{
        "the group has no such schedule: `understudy snapshot list` shows those that it has"};
  if (keep == 0) {
    schedules.erase(interval);
    return let_go(interval, 0, kByCommand);
  }
  require_place_for(keep - std::min(keep, before));
  schedules.try_emplace(interval, History::Schedule{.period = period_of(interval)})
      .first->second.keep = keep;
  let_go(interval, keep);
}

std::string list() {
  std::string lines = fmt::format("blocks {}\n", history().blocks);
  for (const auto& [interval, schedule] : history().schedules)
    lines += fmt::format("schedule {} {}\n", interval, schedule.keep);
  for (const SnapshotNumber number : history().kept_by()) {
    const volume::Snapshot& snapshot = history().snapshots.at(number);
    lines += fmt::format("snapshot {} {}\n", snapshot.name, fmt::join(snapshot.keepers, " "));
  }
  return lines;
}

}  // namespace

void keep_schedules() {
  std::set<Interval> due;
  for (const auto& [interval, schedule] : history().schedules) {
    if (schedule.period == period_of(interval) || !has_folders()) continue;
    store().schedules_to_change().at(interval).period = period_of(interval);
    due.insert(interval);
  }
  if (due.empty()) return;
  take(due);
  for (const Interval interval : due) let_go(interval, history().schedules.at(interval).keep);
}

std::string run_snapshot_command(std::span<const std::string> words) {
  const auto is = [&](std::string_view verb, size_t arguments) {
    return words.size() == 1 + arguments && words[0] == verb;
  };
  if (is("list", 0)) return list();
  if (is("take", 0) || is("take", 1)) return take_by_command(words.subspan(1));
  if (is("drop", 1)) {
    const std::optional<SnapshotNumber> number = history().named(words[1]);
    if (!number) throw Refusal{volume::describe_missing_snapshot(words[1])};
    store().set_keepers(*number, {}, host.clocks.real());
  } else if (is("schedule", 2)) {
    set_schedule(number_in<int32_t>(words[1]), number_in<uint16_t>(words[2]));
  } else {
    throw Refusal{"the group's runtime does not know that request"};
  }
  return "";
}

bool sees_snapshots(const Thread& thread) {
  return thread.process->job != kServer || !host.server.hides_snapshots.value;
}

bool is_data_folder(const VolumeNode& directory) {
  return std::ranges::count(mounts().data_folders(), directory.inode()) > 0;
}

void tell_of_hidden_snapshots() {
  for (const Inode top : mounts().data_folders()) {
    if (store().lookup(top, volume::kSnapshotsName) < 0) continue;
    notice(
        "{}/.snapshots is stored there, and hides the group's snapshots and rescued files: rename "
        "it",
        VolumeNode::of(top, false)->path());
  }
}

Ref<VolumeNode> snapshots_of(const VolumeNode& directory, bool with_rescued) {
  const auto is_kept = [](const auto& each) { return !each.second.is_dropped(); };
  const bool has_some = std::ranges::any_of(history().snapshots, is_kept) ||
                        (with_rescued && old_versions().rescued_files() > 0);
  if (!has_some || !is_data_folder(directory)) return nullptr;
  return VolumeNode::of(directory.inode() | volume::kListTag, false);
}

bool sees_rescued(const Thread& thread) {
  return thread.process->job != kServer;
}

bool shows_rescued(const Thread& thread, const VolumeNode& directory) {
  return volume::tag_of(directory.inode()) == volume::kListTag && sees_rescued(thread) &&
         old_versions().rescued_files() > 0;
}

void show_snapshots_in_data() try {
  store().add_tops(mounts().data_folders());
  tell_of_hidden_snapshots();
} catch (const volume::Lost&) {
  notice("some snapshots are damaged on every replica, and `.snapshots` may lack them");
}

Ref<VolumeNode> frozen(const VolumeNode& file) {
  if (history().snapshots.size() >= 2 * History::kMostSnapshots) fail(EAGAIN);
  if (file.mapping()) Mapping::close_pages_of({{file.inode(), file.mapping()}});
  return VolumeNode::of(store().freeze(file.inode(), host.clocks.real()), false);
}

SnapshotTimes snapshot_times() {
  SnapshotTimes times;
  if (const auto last = history().last_within(0, history().next))
    times.latest = second_of(history().snapshots.at(*last).name);
  if (!history().schedules.empty()) times.shortest_interval = history().schedules.begin()->first;
  return times;
}

std::optional<Duration> next_snapshot() {
  if (history().schedules.empty() || !has_folders()) return std::nullopt;
  Duration next = Duration::max();
  for (const auto& [interval, schedule] : history().schedules) {
    next = std::min<Duration>(next, Periods{interval}.start_of(schedule.period + 1));
  }
  return host.clocks.monotonic() + (next - host.clocks.real());
}

}  // namespace understudy::runtime::fs
