#include "base/buffer_pool.h"

#include <fcntl.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace understudy {
namespace {

constexpr size_t kExtentSize = 2 * kMiB;
// A pool that grows by less between two sweeps is left in small pages, which cost less memory.
constexpr size_t kBriskGrowth = kMiB;
constexpr size_t kMostExtentsAhead = 4;
constexpr int kMadviseCollapse = 25;  // Linux 6.1.

constexpr size_t extents_for(size_t size) {
  return (size + kExtentSize - 1) / kExtentSize;
}

// In blocks, the sizes are 1 to 8, and then four for each doubling: 10, 12, 14, 16, 20...
constexpr size_t shelf_for(size_t size) {
  const size_t last_block = (size - 1) / BufferPool::kBlockSize;
  const size_t shift = std::max<size_t>(std::bit_width(last_block), 3) - 3;
  return 4 * shift + (last_block >> shift);
}

constexpr size_t size_on(size_t shelf) {
  const size_t shift = std::max<size_t>(shelf / 4, 1) - 1;
  return ((shelf - 4 * shift + 1) << shift) * BufferPool::kBlockSize;
}

// A host that has no huge page to spare leaves the extent as it is.
void make_huge(uint8_t* extent) {
  madvise(extent, BufferPool::kBlockSize, MADV_POPULATE_READ);
  madvise(extent, kExtentSize, kMadviseCollapse);
}

size_t allowed_size() {
  rlimit addresses{};
  rlimit files{};
  getrlimit(RLIMIT_AS, &addresses);
  getrlimit(RLIMIT_FSIZE, &files);
  return std::clamp(std::min(addresses.rlim_cur / 4, files.rlim_cur), BufferPool::kBlockSize,
                    BufferPool::kSize) &
         -BufferPool::kBlockSize;
}

// Never closed.
int placed_file = -1;

}  // namespace

// Were it to shrink, those who map it would die of SIGBUS.
Fd BufferPool::create_file() {
  Fd file(
      must(memfd_create("understudy-buffers", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  must(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK), "cannot seal a memory file");
  return file;
}

// Huge pages need an aligned address, which the kernel would not choose.
uint8_t* BufferPool::map(int fd, int protection, size_t size) {
  void* room = mmap(nullptr, size + kExtentSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) throw SystemError(errno, "cannot find addresses for buffers");
  const size_t before = -reinterpret_cast<uintptr_t>(room) % kExtentSize;
  uint8_t* const start = static_cast<uint8_t*>(room) + before;
  if (mmap(start, size, protection, MAP_SHARED | MAP_FIXED, fd, 0) == MAP_FAILED) {
    throw SystemError(errno, "cannot map buffers");
  }
  munmap(room, before);
  munmap(start + size, kExtentSize - before);
  madvise(start, size, MADV_DONTDUMP);
  return start;
}

BufferPool::BufferPool(Fd file)
    : file_(std::move(file)),
      size_(allowed_size()),
      start_(map(file_.get(), PROT_READ | PROT_WRITE, size_)),
      shelves_(shelf_for(kSize) + 1) {}

BufferPool::~BufferPool() {
  ASAN_UNPOISON_MEMORY_REGION(start_, extents_.size() * kExtentSize);
  munmap(start_, size_);
}

MutableBytes BufferPool::take(size_t size) {
  INVARIANT(0 < size && size <= kSize);
  const size_t index = shelf_for(size);
  const std::lock_guard lock(mutex_);
  Shelf& shelf = shelves_[index];
  if (shelf.runs.empty()) shelf.runs.push_back(cut(size_on(index)).data());
  const MutableBytes run(shelf.runs.back(), size_on(index));
  shelf.runs.pop_back();
  shelf.idle = std::min(shelf.idle, shelf.runs.size());
  ASAN_UNPOISON_MEMORY_REGION(run.data(), run.size());
  return run;
}

void BufferPool::give_back(MutableBytes run) {
  ASAN_POISON_MEMORY_REGION(run.data(), run.size());
  const std::lock_guard lock(mutex_);
  shelves_[shelf_for(run.size())].runs.push_back(run.data());
}

// Calls `visit(index, bytes)` for each extent that has some of the run.
void BufferPool::for_each_extent(MutableBytes run, const auto& visit) {
  const size_t end = run.data() - start_ + run.size();
  for (size_t at = run.data() - start_, next = 0; at < end; at = next) {
    next = std::min(end, (at / kExtentSize + 1) * kExtentSize);
    visit(at / kExtentSize, next - at);
  }
}

// Straight after the last cut if possible, and otherwise in the first extents that are free.
size_t BufferPool::place_for(size_t size) const {
  const auto are_free = [this](size_t from, size_t to) {
    for (; from < std::min(to, extents_.size()); ++from) {
      if (extents_[from].in_runs != 0) return false;
    }
    return true;
  };
  if (last_cut_end_ % kExtentSize != 0 &&
      are_free(extents_for(last_cut_end_), extents_for(last_cut_end_ + size))) {
    return last_cut_end_;
  }
  size_t first = 0;
  while (!are_free(first, first + extents_for(size))) ++first;
  return first * kExtentSize;
}

MutableBytes BufferPool::cut(size_t size) {
  const size_t place = place_for(size);
  reach(extents_for(place + size));
  const MutableBytes run(start_ + place, size);
  last_cut_end_ = place + size;
  cut_since_sweep_ += size;
  for_each_extent(run, [this](size_t index, size_t bytes) {
    Extent& extent = extents_[index];
    if (extent.in_runs == 0 && extent.pages != Extent::Pages::kHuge) {
      extent.pages = is_crowded_ ? Extent::Pages::kHuge : Extent::Pages::kSmall;
      if (is_crowded_) make_huge(start_ + index * kExtentSize);
    }
    const bool is_news = extent.in_runs == 0 || extent.pages == Extent::Pages::kSmall;
    if (is_news && (is_crowded_ || cut_since_sweep_ >= kBriskGrowth)) grew_.notify_one();
    extent.in_runs += bytes;
  });
  return run;
}

void BufferPool::reach(size_t extents) {
  if (extents <= extents_.size()) return;
  if (extents > size_ / kExtentSize) {
    throw Error("buffers need more than {} MiB: raise LimitAS or LimitFSIZE", size_ / kMiB);
  }
  must(ftruncate(file_.get(), static_cast<off_t>(extents * kExtentSize)),
       "cannot make room for buffers");
  extents_.resize(extents);
}

// A huge page is broken up only if that frees most of it, and never among many sharers. Those
// leave small pages instead, since each takes a fault for each.
std::vector<MutableBytes> BufferPool::take_idle_runs() {
  std::vector<size_t> idle_in(extents_.size());
  for (size_t index = 0; index < shelves_.size(); ++index) {
    for (uint8_t* run : std::span(shelves_[index].runs).first(shelves_[index].idle)) {
      for_each_extent({run, size_on(index)},
                      [&](size_t at, size_t bytes) { idle_in[at] += bytes; });
    }
  }
  std::vector<MutableBytes> taken;
  for (size_t index = 0; index < shelves_.size(); ++index) {
    Shelf& shelf = shelves_[index];
    std::vector<uint8_t*> kept;
    for (size_t place = 0; place < shelf.runs.size(); ++place) {
      const MutableBytes run(shelf.runs[place], size_on(index));
      bool stays = false;
      bool is_on_small_pages = false;
      for_each_extent(run, [&](size_t at, size_t) {
        if (is_crowded_ && extents_[at].pages != Extent::Pages::kHuge) is_on_small_pages = true;
        const size_t least = is_crowded_ ? extents_[at].in_runs : extents_[at].in_runs / 4 * 3;
        stays |= extents_[at].pages == Extent::Pages::kHuge && idle_in[at] < least;
      });
      stays |= place >= shelf.idle && !is_on_small_pages;
      stays ? kept.push_back(run.data()) : taken.push_back(run);
    }
    shelf.idle = kept.size();
    shelf.runs = std::move(kept);
  }
  return taken;
}

// The lock is not held while the kernel works.
void BufferPool::sweep() {
  std::unique_lock lock(mutex_);
  cut_since_sweep_ = 0;
  const std::vector<MutableBytes> idle_runs = take_idle_runs();
  const size_t last = last_cut_end_ / kExtentSize;
  bool goes_on = is_crowded_ && last < extents_.size() && extents_[last].pages == Extent::Pages::kHuge;
  for (const MutableBytes run : idle_runs) {
    for_each_extent(run, [&](size_t index, size_t) { goes_on &= index != last; });
  }
  if (!goes_on) last_cut_end_ = 0;
  for (const MutableBytes run : idle_runs) {
    lock.unlock();
    madvise(run.data(), run.size(), MADV_REMOVE);
    lock.lock();
    for_each_extent(run, [this](size_t index, size_t bytes) {
      extents_[index].in_runs -= bytes;
      extents_[index].pages = Extent::Pages::kWithHoles;
    });
  }
  for (size_t index = 0; index < extents_.size(); ++index) {
    if (extents_[index].in_runs != 0 || extents_[index].pages == Extent::Pages::kNone) continue;
    extents_[index].in_runs = kExtentSize;
    lock.unlock();
    madvise(start_ + index * kExtentSize, kExtentSize, MADV_REMOVE);
    lock.lock();
    extents_[index] = {};
  }
}

// Those that will be cut next come first, because nobody waits while an empty one is changed.
std::optional<size_t> BufferPool::next_to_make_huge() {
  if (cut_since_sweep_ < (is_crowded_ ? kBlockSize : kBriskGrowth)) return std::nullopt;
  const size_t wanted = is_crowded_
                            ? kMostExtentsAhead
                            : std::min(cut_since_sweep_ / (2 * kExtentSize), kMostExtentsAhead);
  for (size_t index = 0, ahead = 0; ahead < wanted && index < size_ / kExtentSize; ++index) {
    reach(index + 1);
    if (extents_[index].in_runs != 0) continue;
    if (extents_[index].pages != Extent::Pages::kHuge) return index;
    ++ahead;
  }
  if (is_crowded_) return std::nullopt;
  const auto small = std::ranges::find(extents_, Extent::Pages::kSmall, &Extent::pages);
  return small == extents_.end() ? std::nullopt : std::optional(small - extents_.begin());
}

void BufferPool::make_huge_pages_until(Instant end) {
  for (std::unique_lock lock(mutex_); Clock::now() < end;) {
    const std::optional<size_t> index = next_to_make_huge();
    if (!index) {
      grew_.wait_until(lock, end);
      continue;
    }
    extents_[*index].pages = Extent::Pages::kHuge;
    lock.unlock();
    make_huge(start_ + *index * kExtentSize);
    lock.lock();
  }
}

void BufferPool::set_sharers(size_t processes) {
  const std::lock_guard lock(mutex_);
  is_crowded_ = processes > kMostSharersForJoining;
}

std::optional<uint64_t> BufferPool::offset_of(ByteView bytes) const {
  const uint64_t offset =
      reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(start_);
  return offset < size_ ? std::optional(offset) : std::nullopt;
}

BufferPool& process_pool() {
  static auto* const pool = placed_file < 0 ? new BufferPool : new BufferPool(Fd(placed_file));
  return *pool;
}

void place_process_pool(Fd file) {
  placed_file = file.release();
  INVARIANT(process_pool().fd() == placed_file);
}

}  // namespace understudy
