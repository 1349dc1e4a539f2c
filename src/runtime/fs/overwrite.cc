#include "runtime/fs/overwrite.h"

#include "runtime/fs/growth.h"

namespace understudy::runtime::fs {
namespace {

// A server's threads may carry out a client's writes in another order.
constexpr uint64_t kMostOutOfOrder = 16 * kMiB;

}  // namespace

bool Overwrite::follow(const VolumeNode& file, uint64_t start, uint64_t length) {
  if (start == 0) {
    written_ = file.attributes().size > 0 && has_room_to_write(file, 0, 1) ? length : 0;
  } else if (written_ > 0) {
    const bool goes_on = written_ < file.attributes().size &&
                         std::max(start, written_) - std::min(start, written_) <= kMostOutOfOrder;
    written_ = goes_on ? written_ + length : 0;
  }
  return written_ > 0;
}

}  // namespace understudy::runtime::fs
