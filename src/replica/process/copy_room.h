// Whether a copy of a checkpoint fits on its disk, beside the replicas that are already there.
#pragma once

#include "base/error.h"
#include "replica/process/disk_share.h"

namespace understudy::replica {

class NoRoom : public Error {
 public:
  using Error::Error;
};

// With less free space than the smallest log takes, a disk is full.
inline constexpr uint64_t kLeastFree = 16 * kMiB;

// The free space that a copy must leave, for the replica's own log and for its neighbours.
uint64_t room_to_leave(const DiskShare& share);

class CopyRoom {
 public:
  // The volume must have room for `at_least` bytes, however small the checkpoint is.
  explicit CopyRoom(Path volume, uint64_t at_least = 0);

  // Throws NoRoom unless what the volume lacks of `whole` bytes would fit now. Call it all through
  // the copy: of several that each fit alone, the one that lacks most then gives way.
  void require(uint64_t whole) const;
  // Deletes what has been copied, unless the volume has a checkpoint. No sink may be open.
  void give_back() const;

 private:
  Path volume_;
  uint64_t at_least_;
  uint64_t to_leave_;
};

// Deletes the checkpoint too.
void erase_volume(const Path& volume);

}  // namespace understudy::replica
