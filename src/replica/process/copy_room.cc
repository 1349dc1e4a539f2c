#include "replica/process/copy_room.h"

#include "volume/manifest.h"

namespace understudy::replica {
namespace {

// A checkpoint keeps the blocks that have been overwritten since. DiskShare::volume_room() sets
// at least this part aside for them.
constexpr uint64_t kOverwrittenPart = 4;

}  // namespace

uint64_t room_to_leave(const DiskShare& share) {
  uint64_t room = kLeastFree + (share.sharers - 1) * kLeftForTheLog;
  for (const uint64_t files : share.others_files) room += files / kOverwrittenPart;
  return room;
}

CopyRoom::CopyRoom(Path volume, uint64_t at_least)
    : volume_(std::move(volume)),
      at_least_(at_least),
      to_leave_(room_to_leave(DiskShare::measure(volume_.parent_path()))) {}

void CopyRoom::require(uint64_t whole) const {
  whole = std::max(whole, at_least_);
  const uint64_t held = DiskShare::bytes_in(volume_);
  const uint64_t free = std::filesystem::space(volume_.parent_path()).available;
  const uint64_t spare = free - std::min(free, to_leave_);
  if (whole <= held + spare) return;
  throw NoRoom(
      "a copy of the group takes {} MiB, and the disk of {} can spare only {} MiB beside what its "
      "replicas need. Free some space, or use another disk",
      whole / kMiB + 1, volume_.parent_path().string(), (held + spare) / kMiB);
}

void CopyRoom::give_back() const {
  if (!volume::has_manifest(volume_)) erase_volume(volume_);
}

// A reader that still has a file open would keep its room.
void erase_volume(const Path& volume) {
  volume::forget_checkpoint(volume);
  for (const auto& file : std::filesystem::directory_iterator(volume)) {
    resize_file(file.path(), 0);
    remove(file.path());
  }
}

}  // namespace understudy::replica
