#include "base/buffer_pool.h"

#include <fcntl.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace understudy {
namespace {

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

uint8_t* BufferPool::map(int fd, int protection) {
  void* memory = mmap(nullptr, kSize, protection, MAP_SHARED, fd, 0);
  if (memory == MAP_FAILED) throw SystemError(errno, "cannot map buffers (set LimitAS=infinity)");
  madvise(memory, kSize, MADV_DONTDUMP);
  return static_cast<uint8_t*>(memory);
}

BufferPool::BufferPool(Fd file)
    : file_(std::move(file)),
      start_(map(file_.get(), PROT_READ | PROT_WRITE)),
      shelves_(shelf_for(kSize) + 1) {}

BufferPool::~BufferPool() {
  ASAN_UNPOISON_MEMORY_REGION(start_, used_);
  munmap(start_, kSize);
}

MutableBytes BufferPool::take(size_t size) {
  INVARIANT(0 < size && size <= kSize);
  const size_t index = shelf_for(size);
  const std::lock_guard lock(mutex_);
  Shelf& shelf = shelves_[index];
  if (shelf.runs.empty()) return grow(size_on(index));
  const MutableBytes run(shelf.runs.back(), size_on(index));
  shelf.runs.pop_back();
  shelf.cold = std::min(shelf.cold, shelf.runs.size());
  shelf.idle = std::min(shelf.idle, shelf.runs.size());
  ASAN_UNPOISON_MEMORY_REGION(run.data(), run.size());
  return run;
}

MutableBytes BufferPool::grow(size_t size) {
  if (size > kSize - used_) throw std::bad_alloc();
  must(ftruncate(file_.get(), static_cast<off_t>(used_ + size)), "cannot make room for buffers");
  return {start_ + std::exchange(used_, used_ + size), size};
}

void BufferPool::give_back(MutableBytes run) {
  ASAN_POISON_MEMORY_REGION(run.data(), run.size());
  const std::lock_guard lock(mutex_);
  shelves_[shelf_for(run.size())].runs.push_back(run.data());
}

// The lock is not held while the kernel works.
void BufferPool::sweep() {
  for (size_t index = 0; index < shelves_.size(); ++index) {
    Shelf& shelf = shelves_[index];
    std::unique_lock lock(mutex_);
    const auto at = [&](size_t place) { return shelf.runs.begin() + static_cast<long>(place); };
    const std::vector<uint8_t*> idle(at(shelf.cold), at(shelf.idle));
    shelf.runs.erase(at(shelf.cold), at(shelf.idle));
    shelf.idle = shelf.cold;
    lock.unlock();
    for (uint8_t* run : idle) madvise(run, size_on(index), MADV_REMOVE);
    lock.lock();
    shelf.runs.insert(at(shelf.cold), idle.begin(), idle.end());
    shelf.cold += idle.size();
    shelf.idle = shelf.runs.size();
  }
}

std::optional<uint64_t> BufferPool::offset_of(ByteView bytes) const {
  const uint64_t offset =
      reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(start_);
  return offset < kSize ? std::optional(offset) : std::nullopt;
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
