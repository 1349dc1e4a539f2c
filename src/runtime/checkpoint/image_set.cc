#include "runtime/checkpoint/image_set.h"

#include <algorithm>

#include "runtime/host/host.h"

namespace understudy::runtime {
namespace {

// Helpers wait while so much is copied and not yet attached.
constexpr uint64_t kMostCopied = kGiB;
constexpr uint64_t kCopiedShare = 16;  // Of the server's memory limit.

// Those are the largest, and as many as the host has descriptors for. Returns their number.
size_t put_favoured_first(std::vector<AddressSpace*>& spaces) {
  const size_t count = std::min(spaces.size(), host.limits.processes / kProcessesPerFavoured + 1);
  std::ranges::nth_element(spaces, spaces.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                           [](const AddressSpace* space) { return space->regions().data_bytes(); });
  return count;
}

}  // namespace

ImageSet::ImageSet(std::optional<uint64_t> seed, size_t helpers)
    : most_copied_(std::min(kMostCopied, host.limits.memory / kCopiedShare)), helpers_(helpers) {
  std::vector<AddressSpace*> spaces;
  for (const auto& [id, space] : AddressSpace::all()) spaces.push_back(space);
  if (spaces.size() > 1 && seed) pool_ = std::make_unique<PagePool>(*seed, spaces.size());
  const size_t favoured = put_favoured_first(spaces);
  for (AddressSpace* space : spaces) {
    MemoryImage& image = images_.emplace_back(*space, images_.size() < favoured);
    Carrier& carrier = space->carrier();
    unhurried_.emplace_back(carrier.last_turn(), &carrier);
    carrier.leave_errand([this, &image, space] { capture(image, *space); });
  }
  std::ranges::make_heap(unhurried_);
}

void ImageSet::capture(MemoryImage& image, AddressSpace& space) {
  image.capture(space, pool_.get());
  const std::lock_guard lock(mutex_);
  copied_bytes_ += image.copied_bytes();
  captured_.push_back(&image);
  has_news_.notify_one();
}

Carrier* ImageSet::next_to_hurry() {
  std::unique_lock lock(mutex_);
  has_room_.wait(lock, [this] { return unhurried_.empty() || copied_bytes_ <= most_copied_; });
  if (unhurried_.empty()) {
    --helpers_;
    has_news_.notify_one();
    return nullptr;
  }
  std::ranges::pop_heap(unhurried_);
  Carrier* const carrier = unhurried_.back().second;
  unhurried_.pop_back();
  return carrier;
}

void ImageSet::help() {
  while (Carrier* carrier = next_to_hurry()) carrier->finish_errand();
}

MemoryImage* ImageSet::next_captured(uint64_t freed_bytes) {
  std::unique_lock lock(mutex_);
  copied_bytes_ -= freed_bytes;
  if (copied_bytes_ <= most_copied_) has_room_.notify_all();
  has_news_.wait(lock, [this] { return !captured_.empty() || helpers_ == 0; });
  if (captured_.empty()) return nullptr;
  MemoryImage* const image = captured_.front();
  captured_.pop_front();
  return image;
}

// The forked ones take long, so they come after those whose copies keep the helpers waiting.
void ImageSet::attach_to(volume::Draft& draft) {
  for (uint64_t freed = 0; MemoryImage* image = next_captured(freed);) {
    freed = image->copied_bytes();
    if (!image->is_forked()) image->attach_to(draft);
  }
  // A server that forks once to save its heap is spared the pool's cost for each page.
  std::map<uint64_t, int> forked_in_family;
  for (MemoryImage& image : images_) forked_in_family[image.family()] += image.is_forked();
  for (MemoryImage& image : images_) {
    const bool has_many_relatives = image.family() != 0 && forked_in_family[image.family()] > 2;
    if (image.is_forked()) image.attach_to(draft, has_many_relatives ? pool_.get() : nullptr);
  }
  if (pool_) std::exchange(pool_, nullptr)->finish(draft);
}

}  // namespace understudy::runtime
