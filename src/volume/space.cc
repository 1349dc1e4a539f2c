#include "volume/space.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kMostBlocks = (uint64_t{1} << 32) - 64;
constexpr uint64_t kLeastGrowth = 256;

// The file grows until this share of it is free. With less, free runs are short and every write is
// scattered.
constexpr uint64_t kFreeShare = 8;
// Likewise, the search passes over a stretch that has less than this share free.
constexpr uint64_t kCrowdedShare = 32;
// Likewise, shorter runs are left to the search.
constexpr Address kShortestFreedRun = 8;
constexpr size_t kMostFreedRuns = 65536;

}  // namespace

bool Space::Cut::is_touched(uint32_t stretch) const {
  if (is_abandoned_) return true;
  return stretch < touched_.size() ? touched_[stretch].load() : stretch < untouched_from_;
}

void Space::Cut::touch(uint32_t stretch) {
  if (stretch < touched_.size()) {
    touched_[stretch] = true;
  } else if (untouched_from_ <= stretch) {
    untouched_from_ = stretch + 1;
  }
}

Space::Space(Bitmap committed, uint64_t blanks)
    : live_(committed),
      cut_(std::make_shared<Cut>(std::move(committed))),
      committed_(cut_),
      last_committed_(cut_),
      live_blocks_(live_.count()),
      blanks_(blanks),
      end_(live_.words() * 64) {}

Address Space::allocate() {
  notice_commit();
  if (const std::optional<Address> address = take_freed()) return *address;
  for (;;) {
    if (cursor_ == end_) wrap_or_grow();
    if (cursor_ % kStretchBlocks == 0) cursor_ = past_crowds(cursor_);
    if (cursor_ == end_) continue;
    const uint64_t free = free_in(cursor_ / 64) >> (cursor_ % 64);
    if (free == 0 || !enter_stretch()) {
      cursor_ += 64 - cursor_ % 64;
      continue;
    }
    const Address address = cursor_ + std::countr_zero(free);
    cursor_ = uint64_t{address} + 1;
    occupy(address);
    return address;
  }
}

void Space::remember_freed(Address address) {
  if (!freed_.empty()) {
    Run& last = freed_.back();
    if (last.end == address) return void(++last.end);
    if (last.end - last.first < kShortestFreedRun) freed_.pop_back();
  }
  if (freed_.size() < kMostFreedRuns) freed_.push_back({address, address + 1});
}

// Its stretch has been entered since the cut, so nobody can be borrowing it.
std::optional<Address> Space::take_freed() {
  if (freed_.empty()) return std::nullopt;
  const Address address = freed_.back().first++;
  if (freed_.back().first == freed_.back().end) freed_.pop_back();
  INVARIANT((free_in(address / 64) >> (address % 64) & 1) != 0);
  occupy(address);
  return address;
}

uint64_t Space::past_crowds(uint64_t start) const {
  const uint64_t most = kStretchBlocks - (end_ < kMostBlocks ? kStretchBlocks / kCrowdedShare : 1);
  uint64_t stretch = start / kStretchBlocks;
  while (live_.count_in(stretch) > most || committed_->reserved().count_in(stretch) > most) {
    if (live_.least_count_near(stretch) > most) stretch |= Bitmap::kChunkStretches - 1;
    ++stretch;
  }
  return std::min(stretch * kStretchBlocks, end_);
}

// Each side says what it wants before it looks at the other, so at least one of them gives way.
bool Space::enter_stretch() {
  const uint32_t stretch = cursor_ / kStretchBlocks;
  if (stretch == entered_stretch_) return true;
  cut_->touch(stretch);
  committed_->touch(stretch);
  if (borrowed_stretch_ == stretch) return false;
  entered_stretch_ = stretch;
  return true;
}

bool Space::with_stretch(const Cut& cut, uint32_t stretch, const std::function<void()>& work) {
  borrowed_stretch_ = stretch;
  const bool is_untouched = !cut.is_touched(stretch);
  if (is_untouched) work();
  borrowed_stretch_ = kNoStretch;
  return is_untouched;
}

void Space::occupy(Address address) {
  if (address == kLink) return;
  if (address == kBlank) return blanks_.store(blanks() + 1, std::memory_order_relaxed);
  INVARIANT(address != 0 && !live_.test(address));
  live_.set(address);
  ++live_blocks_;
}

void Space::release(Address address) {
  if (address == kLink) return;
  INVARIANT(address == kBlank ? blanks() > 0 : live_.test(address));
  if (address == kBlank) return blanks_.store(blanks() - 1, std::memory_order_relaxed);
  live_.clear(address);
  --live_blocks_;
  if (is_fresh(address)) remember_freed(address);
}

void Space::release_all() {
  live_ = {};
  freed_.clear();
  live_blocks_ = 0;
  blanks_ = 0;
}

std::vector<Address> Space::retired() const {
  std::vector<Address> addresses;
  const Bitmap& used = committed_->used;
  for (size_t word = 0; word < used.words(); ++word) {
    for (uint64_t bits = used.word(word) & ~live_.word(word); bits != 0; bits &= bits - 1) {
      addresses.push_back(word * 64 + std::countr_zero(bits));
    }
  }
  return addresses;
}

void Space::leave_alone(const Bitmap& blocks) {
  INVARIANT(cut_ == committed_ && freed_.empty());
  if (!committed_->with_kept) committed_->with_kept.emplace(committed_->used);
  committed_->with_kept->add(blocks);
  end_ = std::max(end_, blocks.words() * Bitmap::kWordBlocks);
}

std::shared_ptr<const Bitmap> Space::cut() {
  notice_commit();
  live_.pack_some();
  cut_ = std::make_shared<Cut>(live_);
  freed_.clear();
  cursor_ = 0;
  entered_stretch_ = kNoStretch;
  return {cut_, &cut_->used};
}

void Space::commit_cut(const Kept& kept) {
  if (!kept.empty()) cut_->with_kept.emplace(cut_->used);
  for (const auto& blocks : kept) cut_->with_kept->add(*blocks);
  const std::lock_guard lock(last_committed_mutex_);
  last_committed_ = cut_;
  cut_is_committed_ = true;
}

uint64_t Space::free_in(size_t word) const {
  const uint64_t header = word == 0 ? 1 : 0;
  return ~(header | live_.word(word) | cut_->used.word(word) | committed_->reserved().word(word));
}

void Space::notice_commit() {
  if (!cut_is_committed_) return;
  cut_is_committed_ = false;
  // A borrower may still hold the old cut, which is no longer kept up to date.
  std::exchange(committed_, cut_)->touch_all();
  cursor_ = 0;
}

void Space::wrap_or_grow() {
  const bool can_grow = end_ < kMostBlocks;
  const uint64_t enough = can_grow ? end_ / kFreeShare : 0;
  uint64_t free = 0;
  const uint32_t borrowed = borrowed_stretch_;
  for (uint64_t start = past_crowds(0); start < end_ && free <= enough;
       start = past_crowds(start + kStretchBlocks)) {
    if (start / kStretchBlocks == borrowed) continue;
    for (uint64_t at = start; at < std::min(start + kStretchBlocks, end_); at += 64) {
      free += std::popcount(free_in(at / 64));
    }
  }
  if (free > enough) {
    cursor_ = 0;
    return;
  }
  if (!can_grow) throw SystemError(EFBIG, "the volume has reached its largest size, 16 TiB");
  end_ = std::min(kMostBlocks, end_ + std::max(kLeastGrowth, end_ / 32) / 64 * 64);
}

}  // namespace understudy::volume
