// What the sectors say at a place where a frame might start, and no intact one does.
#pragma once

#include "log/disk/frame.h"

namespace understudy::log {

class Remnant {
 public:
  // `rest` was read from that address. The file is known to have been sealed up to `sealed`.
  Remnant(ByteView rest, const Address& address, uint64_t sealed);

  // Whether a frame for this place may have been written whole, and harmed since. A tear alone
  // never makes it so. Nor does harm to a frame that was torn, or to what an earlier one left
  // there.
  bool may_be_damaged_frame(uint32_t place) const {
    return may_be_damaged() && (!tag_ || tag_->place == place);
  }
  // The same, for the first frame of any later segment than this.
  bool may_be_damaged_opening_after(uint64_t sequence) const;

 private:
  bool may_be_damaged() const { return has_broken_sector_ && !is_torn_; }

  std::optional<Tag> tag_;  // Of the sound sectors.
  bool is_torn_ = false;    // Their tags differ, or a sector may never have been written.
  bool has_broken_sector_ = false;
};

}  // namespace understudy::log
