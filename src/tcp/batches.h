// What passes between a Stack and Streams for one entry. messages.h has what is encoded in them.
#pragma once

#include "base/bytes.h"

namespace understudy::tcp {

struct Events {
  SharedBytes encoded;
  // Lies just before `encoded`, in the same memory, and is the taker's to fill with the rest of the
  // entry. It starts on a block boundary if there is much data.
  MutableBytes head_room;
};

struct Actions {
  SharedBytes encoded;
  std::vector<SharedBytes> outputs;  // One for each action::LargeOutput, in order.

  bool empty() const { return encoded.empty(); }
};

}  // namespace understudy::tcp
