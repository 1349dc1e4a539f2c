// Reading stored state from a disk that has lost sectors. That is damage, like a bad checksum, and
// no reason to stop.
#pragma once

#include <optional>

#include "base/error.h"
#include "base/files.h"

namespace understudy {

bool is_unreadable(const SystemError& error);

struct PartlyRead {
  size_t count = 0;
  std::optional<uint64_t> first_loss;  // An offset in the file.
};

// As read_at() from the file's start, with zeros for each 4 KiB that cannot be read.
PartlyRead read_around_losses(int fd, MutableBytes into);

struct Remains {
  Bytes content;
  bool is_whole = true;
};

// Likewise for all of a small file. If it is not whole, a warning names it.
Remains read_remains(const Path& path);

}  // namespace understudy
