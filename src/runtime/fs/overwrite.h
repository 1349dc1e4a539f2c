// Follows what one descriptor writes, since a program may save a file by overwriting it from its
// start, as `scp` does.
//
// If it has read nothing, that is taken for a save, and is admitted or refused as a whole. A
// database or a disk image is read first. Its writes are never refused ahead, but may copy shared
// blocks beyond the limit for as long as they look like a save.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

class Overwrite {
 public:
  void note_read();
  // Before a write. It ends the call if that is refused, or must wait.
  void admit(Thread& thread, VolumeNode& file, uint64_t start, uint64_t length, bool may_read);
  // A client sends the rest of its save, and then cuts the file, before it hears of a refusal.
  void require_not_refused() const;
  bool is_under_way() const { return written_ > 0; }

  void fields(auto& archive) { archive(is_unused_, refusal_, written_); }

 private:
  void begin(Thread& thread, VolumeNode& file, uint64_t length, bool may_read);

  bool is_unused_ = true;  // It has neither read, nor written the start.
  int32_t refusal_ = 0;
  uint64_t written_ = 0;  // From the start on.
};

}  // namespace understudy::runtime::fs
