// A nameless file for the private memory that a restore or a replay has no room for.
//
// A server that no longer fits its machines can then still replay the log, and so keeps all that it
// confirmed. Only the pages that it writes again need memory.
#pragma once

#include "base/fd.h"
#include "base/files.h"
#include "runtime/carrier/page_map.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {

// Of the 512 in a slice, which is the unit that goes to the disk.
inline constexpr size_t kLeastPagesForDisk = 32;

// Whether that slice is private and anonymous throughout.
bool is_plain_memory(const AddressSpace& space, Address slice);

class Overflow {
 public:
  explicit Overflow(Path folder) : folder_(std::move(folder)) {}

  // Whether that many more bytes would leave this machine too little.
  static bool is_needed_for(uint64_t bytes);
  // Whether that is far from so, even for several small processes at once. It seldom asks the host.
  bool has_plenty_for(uint64_t bytes);

  // In the space's carrier, for a slice that is writable. The pages that are not `used` become
  // holes.
  void take(AddressSpace& space, Address start, ByteView pages, const PageMap::Pages& used);

 private:
  Path folder_;
  Fd file_;
  uint64_t size_ = 0;
  uint64_t unsynced_ = 0;
  uint64_t plenty_ = 0;
};

}  // namespace understudy::runtime
