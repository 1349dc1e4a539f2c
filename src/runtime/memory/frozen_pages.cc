#include "runtime/memory/frozen_pages.h"

#include "base/error.h"
#include "base/files.h"

namespace understudy::runtime {
namespace {

// Never destroyed, because globals may hold shared memory until the very end.
FrozenPages& instance = *new FrozenPages;

}  // namespace

FrozenPages& frozen_pages() {
  return instance;
}

void FrozenPages::freeze(int32_t memory, std::shared_ptr<const Fd> file, uint64_t size) {
  const std::lock_guard lock(mutex_);
  if (size != 0) memories_[memory] = {std::move(file), AddressSet(interval_of({0, size}))};
}

bool FrozenPages::has(int32_t memory) {
  const std::lock_guard lock(mutex_);
  return memories_.contains(memory);
}

AddressRange FrozenPages::thaw(int32_t memory, AddressRange range) {
  std::unique_lock lock(mutex_);
  for (;;) {
    const auto found = memories_.find(memory);
    if (found == memories_.end()) return {0, UINT64_MAX};
    const AddressSet& frozen = found->second.frozen;
    const auto above = frozen.lower_bound(interval_of(range));
    if (above == frozen.end() || above->lower() >= range.end) {
      return {above == frozen.begin() ? 0 : std::prev(above)->upper(),
              above == frozen.end() ? UINT64_MAX : above->lower()};
    }
    if (copied_bytes_ >= kMostCopied) {
      has_room_.wait(lock);
    } else {
      copy_piece(found, std::max(above->lower(), range.start & -kPieceSize));
    }
  }
}

std::optional<FrozenPages::Piece> FrozenPages::next() {
  const std::lock_guard lock(mutex_);
  if (copies_.empty()) {
    if (memories_.empty()) return std::nullopt;
    copy_piece(memories_.begin(), memories_.begin()->second.frozen.begin()->lower());
  }
  Piece piece = std::move(copies_.front());
  copies_.pop_front();
  copied_bytes_ -= piece.bytes.size();
  has_room_.notify_one();
  return piece;
}

void FrozenPages::copy_piece(Memories::iterator memory, uint64_t offset) {
  auto& [file, frozen] = memory->second;
  const uint64_t limit = frozen.find(offset)->upper();
  const off_t data = lseek(file->get(), static_cast<off_t>(offset), SEEK_DATA);
  const uint64_t hole_end =
      data < 0 && errno == ENXIO ? limit : must(data, "cannot scan shared memory") & -kPieceSize;
  Piece piece{memory->first, {offset, std::min(std::max(hole_end, offset + kPieceSize), limit)}};
  if (hole_end <= offset) {
    piece.bytes.resize(piece.range.size());
    read_at(file->get(), piece.bytes, offset);
  }
  frozen -= interval_of(piece.range);
  if (frozen.empty()) memories_.erase(memory);
  copied_bytes_ += piece.bytes.size();
  copies_.push_back(std::move(piece));
}

}  // namespace understudy::runtime
