// A program may save a file by overwriting it from its start, as `scp` does. A database makes the
// same first call, so nothing is refused ahead. But for as long as one descriptor's writes look
// like such a save, they may copy shared blocks beyond the limit.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

class Overwrite {
 public:
  // Before each write. Returns whether it is part of one.
  bool follow(const VolumeNode& file, uint64_t start, uint64_t length);

  void fields(auto& archive) { archive(written_); }

 private:
  uint64_t written_ = 0;  // From the start on.
};

}  // namespace understudy::runtime::fs
