// Lets a call that adds to the volume use its account's reserve: see reserves.h. Each data, scratch
// or logs folder has two accounts, for root's files and for everyone else's. In a data folder, each
// directory at the top is a part.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// While it lives. Without one, only the common room can be used. One within another adds nothing.
class Growth {
 public:
  // `place` is the file, or the directory of a new one, whose `owner` is then given. It will grow
  // by about `bytes`.
  explicit Growth(const VolumeNode& place, uint64_t bytes = 0,
                  std::optional<uint32_t> owner = std::nullopt);
  ~Growth();
  Growth(const Growth&) = delete;
  Growth& operator=(const Growth&) = delete;

  // Shared blocks may then be copied up to the ceiling, as those of a file with an earmark always
  // may.
  void allow_copies() const;

 private:
  std::optional<Reserves::Account> account_;
  uint64_t blocks_before_ = 0;
  uint64_t room_ = 0;
};

// Frees the room that was kept for the file's content, and perhaps that for its attributes.
void end_earmark(const VolumeNode& file, bool with_xattrs);
// Releases the inode of a node that is ending, and settles what that frees.
void release_file(const VolumeNode& file);

bool has_room_to_write(const VolumeNode& file, uint64_t offset, uint64_t length);
// For a call that takes several turns, so that it is refused before the first. It will fill so many
// holes, of which one in `for_each_stored` takes room on the volume. Returns how many of them the
// file's earmark does not cover.
uint64_t require_room(const VolumeNode& file, uint64_t holes, uint64_t for_each_stored = 1);
// Keeps those for it, up to the byte `end`, so that no other writer stops it part way. Blocks that
// will be shared take next to no room, so only quotas count them.
void keep_room(const VolumeNode& file, uint64_t end, uint64_t blocks, bool are_links = false);
// Its attributes have just lost so many blocks, and can regain them for as long as it is open.
void keep_room_for_xattrs(const VolumeNode& file, uint64_t blocks);
// For a file that has an earmark: from now on, for so many of its shared blocks.
void keep_room_for_copies(const VolumeNode& file, uint64_t blocks);
// How many bytes that user could add there.
uint64_t room_at(const VolumeNode& place, uint32_t owner);

}  // namespace understudy::runtime::fs
