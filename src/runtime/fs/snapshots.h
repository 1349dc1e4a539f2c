// Carries out `understudy snapshot`, and keeps to its schedules.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "runtime/channel/server_report.h"
#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

//   take: answers with its name, or refuses with kSecondIsUsed.
//   take NAME: after that refusal. One that a schedule has taken since will do.
//   drop NAME
//   schedule SECONDS KEEP: zero ends it, and leaves its snapshots as if taken by a command.
//   list: lines of "blocks COUNT", "schedule SECONDS KEEP" and "snapshot NAME KEEPER...".
std::string run_snapshot_command(std::span<const std::string> words);

// A server's own rules go by path, so it gets this second path to its files only if it asks.
bool sees_snapshots(const Thread& thread);
// The folder in which the server sees a directory's snapshots. Null if it has nothing to show.
Ref<VolumeNode> snapshots_of(const VolumeNode& directory, bool with_rescued);
// Rescued files have left their folders' guards behind, so the server never sees them.
inline constexpr std::string_view kRescuedName = "rescued";
bool sees_rescued(const Thread& thread);
bool shows_rescued(const Thread& thread, const VolumeNode& directory);
// Once `data` is mounted, which may have become wider or narrower since they were taken.
void show_snapshots_in_data();
// Only those have a `.snapshots`, and nothing can be given that name there.
bool is_data_folder(const VolumeNode& directory);
// An import, or an earlier runtime, may have left something of that name.
void tell_of_hidden_snapshots();
// The file as it is now, for as long as the result is held. It must have a name.
Ref<VolumeNode> frozen(const VolumeNode& file);

// Call it in each entry.
void keep_schedules();
// When that next needs one, in monotonic time.
std::optional<Duration> next_snapshot();
SnapshotTimes snapshot_times();

}  // namespace understudy::runtime::fs
