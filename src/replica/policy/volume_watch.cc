#include "replica/policy/volume_watch.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// A smaller part of the room is not worth an entry.
constexpr uint64_t kNoticedShare = 64;

bool is_news(uint64_t room, uint64_t logged) {
  return room != 0 && std::max(room, logged) - std::min(room, logged) > room / kNoticedShare;
}

}  // namespace

runtime::VolumeRoom VolumeWatch::measure(Instant now) const {
  std::array<uint64_t, kReplicas> rooms{};
  rooms.at(group_.settings.slot) = group_.settings.volume_room;
  group_.peers.for_each(
      now, [&](Slot slot, const Condition& peer) { rooms.at(slot) = peer.host.volume_room; });
  std::ranges::sort(rooms);
  return {.configured = group_.settings.volume_limit,
          .on_every_disk = rooms.front(),
          .on_two_disks = rooms[kReplicas / 2]};
}

// The server cannot wait for a replica that is away.
runtime::VolumeRoom VolumeWatch::at_start(Instant now) {
  logged_ = measure(now);
  logged_->on_every_disk =
      group_.peers.least(&HostFacts::volume_room, group_.settings.volume_room, now);
  if (logged_->on_every_disk < logged_->configured) {
    host_.report(
        Severity::kInfo,
        fmt::format("the server may store {} MiB, which is what the smallest disk has room for",
                    logged_->on_every_disk / kMiB));
  }
  return *logged_;
}

std::optional<runtime::VolumeRoom> VolumeWatch::follow(Instant now) {
  const runtime::VolumeRoom room = measure(now);
  if (logged_ && room.configured == logged_->configured &&
      !is_news(room.on_every_disk, logged_->on_every_disk) &&
      !is_news(room.on_two_disks, logged_->on_two_disks)) {
    return std::nullopt;
  }
  return logged_ = room;
}

void VolumeWatch::report(const runtime::VolumeUse& use) {
  const uint64_t rescued = use.rescued_files.value;
  if (!std::exchange(reported_rescue_, rescued > 0) && rescued > 0)
    host_.report(Severity::kWarning, runtime::describe_rescued(rescued));
  if (reported_full_ ? use.is_nearly_full() : !use.is_full()) return;
  reported_full_ = !reported_full_;
  host_.report(reported_full_ ? Severity::kWarning : Severity::kInfo,
               reported_full_ ? describe_full(use, group_.settings.volume_limit)
                              : fmt::format("the volume has room again: {} MiB", use.free / kMiB));
}

}  // namespace understudy::replica
