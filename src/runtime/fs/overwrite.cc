#include "runtime/fs/overwrite.h"

#include "runtime/fs/growth.h"
#include "runtime/fs/saves.h"
#include "runtime/fs/truncation.h"

namespace understudy::runtime::fs {
namespace {

// A server's threads may carry out a client's writes in another order.
constexpr uint64_t kMostOutOfOrder = 16 * kMiB;
// A short first write is rather a change to a header, or a page that another process of a database
// has read.
constexpr uint64_t kMoreThanAPage = 32'000;

}  // namespace

void Overwrite::note_read() {
  is_unused_ = false;
  refusal_ = 0;
}

void Overwrite::admit(Thread& thread, VolumeNode& file, uint64_t start, uint64_t length,
                      bool may_read) {
  if (start == 0) return begin(thread, file, length, may_read);
  require_not_refused();
  if (!is_under_way()) return;
  const bool goes_on = written_ < file.attributes().size &&
                       std::max(start, written_) - std::min(start, written_) <= kMostOutOfOrder;
  written_ = goes_on ? written_ + length : 0;
}

void Overwrite::require_not_refused() const {
  if (refusal_ != 0) fail(refusal_);
}

void Overwrite::begin(Thread& thread, VolumeNode& file, uint64_t length, bool may_read) try {
  refusal_ = 0;
  written_ = 0;
  if (const Attributes facts = file.attributes(); facts.size > 0 && facts.blocks > 0) {
    const uint64_t least = may_read ? kMoreThanAPage : volume::kBlockSize;
    const bool is_save = is_unused_ && length >= std::min(least, facts.size);
    if (const Growth growth(file); !store().has_room_to_write(file.inode(), 0, 1)) {
      if (is_save) fail(-store().lack_of_room(file.inode()));
      return;
    }
    if (is_save) admit_save_in_place(thread, file);
    if (is_save || (is_unused_ && !may_read)) saves().begin_in_place(file);
    written_ = length;
  }
  is_unused_ = false;
} catch (const CallEnded& ended) {
  if (!is_blocked(ended.result)) refusal_ = static_cast<int32_t>(-ended.result);
  throw;
}

}  // namespace understudy::runtime::fs
