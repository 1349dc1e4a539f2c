#include "runtime/carrier/shared_heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/buffer_pool.h"
#include "base/error.h"
#include "runtime/carrier/arena.h"

namespace understudy::runtime {
namespace {

// Up to this size, blocks are packed into huge pages. Larger ones are often touched only in part.
constexpr uint32_t kLargestDenseClass = class_for(320 * kKiB);
// But each of a crowd would take a fault for each small page of a large table.
constexpr uint32_t kLargestInCrowd = class_for(5 * kMiB);

struct alignas(16) Header {
  uint32_t size_class;
  uint32_t padding;  // Of an aligned block: how far back the block really starts.
};

constinit Arena dense(kRuntimeHeap, Arena::Pages::kHuge);
constinit Arena sparse(kRuntimeHeap + Arena::kSize, Arena::Pages::kSmall);

constinit thread_local LocalBlocks* local_blocks = nullptr;

Arena& arena_for(uint32_t size_class) {
  return size_class <= (dense.is_crowded() ? kLargestInCrowd : kLargestDenseClass) ? dense : sparse;
}

Header* header_of(void* memory) {
  return static_cast<Header*>(memory) - 1;
}

void* allocate(size_t size, bool is_sparse = false) {
  if (size < Arena::kSize / 2) {
    const uint32_t size_class = class_for(size + sizeof(Header));
    void* block = local_blocks && !is_sparse ? local_blocks->take(size_class) : nullptr;
    if (!block) block = (is_sparse ? sparse : arena_for(size_class)).take(size_class);
    if (block) return new (block) Header{size_class, 0} + 1;
  }
  errno = ENOMEM;
  return nullptr;
}

void* allocate_aligned(size_t alignment, size_t size) {
  if (alignment <= alignof(Header) || size >= Arena::kSize) return allocate(size);
  auto* start = static_cast<uint8_t*>(allocate(size + alignment));
  if (!start) return nullptr;
  const auto padding = static_cast<uint32_t>(-reinterpret_cast<Address>(start) % alignment);
  *header_of(start + padding) = {header_of(start)->size_class, padding};
  return start + padding;
}

}  // namespace

LocalBlocks::LocalBlocks() {
  INVARIANT(!local_blocks);
  local_blocks = this;
}

LocalBlocks::~LocalBlocks() {
  disown();
  for (uint32_t size_class = 0; size_class < lists_.size(); ++size_class) {
    while (void* block = pop(size_class)) dense.give_back(block, size_class);
  }
}

void LocalBlocks::disown() {
  local_blocks = nullptr;
}

void* LocalBlocks::take(uint32_t size_class) {
  constexpr uint32_t kMissesBeforeBatches = 2048;
  if (size_class >= lists_.size()) return nullptr;
  if (!lists_[size_class] && ++misses_[size_class] > kMissesBeforeBatches) take_batch(size_class);
  return pop(size_class);
}

void* LocalBlocks::pop(uint32_t size_class) {
  void*& list = lists_[size_class];
  return list ? std::exchange(list, *static_cast<void**>(list)) : nullptr;
}

// A class's size times a power of two is another's, so nothing is left over.
void LocalBlocks::take_batch(uint32_t size_class) {
  constexpr size_t kLargestBatch = 64 * kKiB;
  const size_t size = size_of_class(size_class);
  const size_t count = std::bit_floor(kLargestBatch / size);
  auto* const batch = static_cast<uint8_t*>(dense.take(class_for(count * size)));
  for (size_t left = batch ? count : 0; left > 0; --left)
    keep(batch + (left - 1) * size, size_class);
}

bool LocalBlocks::keep(void* block, uint32_t size_class) {
  if (size_class >= lists_.size() || !dense.holds(block)) return false;
  new (block) void*(std::exchange(lists_[size_class], block));
  return true;
}

void map_heap() {
  for (const uint32_t size_class : {kLargestDenseClass, kLargestDenseClass + 1}) {
    void* block = arena_for(size_class).take(size_class);
    if (!block) throw SystemError(errno, "cannot map the runtime's heap");
    arena_for(size_class).give_back(block, size_class);
  }
}

void* allocate_sparsely(size_t size) {
  if (void* memory = allocate(size, true)) return memory;
  throw std::bad_alloc();
}

void give_back_pages(ByteView unwanted) {
  if (dense.is_crowded() && dense.holds(unwanted.data())) return;
  const auto start = reinterpret_cast<Address>(unwanted.data());
  const AddressRange pages{page_ceiling(start), page_floor(start + unwanted.size())};
  if (pages.start < pages.end) madvise(pointer_to(pages.start), pages.size(), MADV_REMOVE);
}

void grow_heap_ahead() {
  for (;;) dense.grow_ahead();
}

void set_heap_sharers(size_t processes) {
  dense.set_crowded(processes > kMostSharersForJoining);
  process_pool().set_sharers(processes);
}

void sweep_heap() {
  dense.sweep();
  sparse.sweep();
}

}  // namespace understudy::runtime

using namespace understudy::runtime;

extern "C" {

void* malloc(size_t size) noexcept {
  return allocate(size);
}

void free(void* memory) noexcept {
  if (!memory) return;
  Header* block = header_of(static_cast<uint8_t*>(memory) - header_of(memory)->padding);
  if (local_blocks && local_blocks->keep(block, block->size_class)) return;
  (dense.holds(block) ? dense : sparse).give_back(block, block->size_class);
}

size_t malloc_usable_size(void* memory) noexcept {
  if (!memory) return 0;
  return size_of_class(header_of(memory)->size_class) - sizeof(Header) - header_of(memory)->padding;
}

void* calloc(size_t count, size_t size) noexcept {
  size_t total = 0;
  void* memory = allocate(__builtin_mul_overflow(count, size, &total) ? SIZE_MAX : total);
  return memory ? std::memset(memory, 0, total) : nullptr;
}

void* realloc(void* memory, size_t size) noexcept {
  const size_t old_size = malloc_usable_size(memory);
  if (memory && size <= old_size) return memory;
  void* larger = allocate(size);
  if (!larger || !memory) return larger;
  std::memcpy(larger, memory, old_size);
  free(memory);
  return larger;
}

void* aligned_alloc(size_t alignment, size_t size) noexcept {
  return allocate_aligned(alignment, size);
}

void* memalign(size_t alignment, size_t size) noexcept {
  return allocate_aligned(alignment, size);
}

int posix_memalign(void** memory, size_t alignment, size_t size) noexcept {
  *memory = allocate_aligned(alignment, size);
  return *memory ? 0 : ENOMEM;
}

}  // extern "C"
