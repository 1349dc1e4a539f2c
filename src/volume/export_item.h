// Makes one item of an export, on any thread. What the target refuses costs only that item.
#pragma once

#include <shared_mutex>

#include "volume/export_attributes.h"

namespace understudy::volume {

struct ItemToMake {
  std::string name;
  Attributes attributes;
  bool is_at_top = false;  // Only the target itself has anything to hand down.
  std::string target;      // Of a symbolic link.
  // Of a regular file. It returns the target's errno, or zero.
  std::function<int(const Fd&)> write_data;
  std::vector<Extent> reserved;  // Past its end.
};

struct Made {
  int error = 0;          // Why it is missing.
  std::string cut_short;  // What a regular file lacks, if anything.
};

// Returns the target's errno, or zero.
int write_piece(const Fd& file, uint64_t offset, ByteView piece);

// The item is open to its owner alone. If this throws Damaged, nothing is left of it.
Made make_alone(int directory, const ItemToMake& item);
// Another item, which will not fit, may have the room just now. So one that finds none tries again
// alone.
Made make_beside_others(int directory, const ItemToMake& item, std::shared_mutex& room);

}  // namespace understudy::volume
