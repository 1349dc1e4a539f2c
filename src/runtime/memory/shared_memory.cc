#include "runtime/memory/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/files.h"
#include "runtime/channel/runtime_files.h"
#include "runtime/memory/frozen_pages.h"

namespace understudy::runtime {
namespace {

// Never destroyed, because globals may hold objects until the very end.
auto& by_number = *new std::map<int32_t, SharedMemory*>;

}  // namespace

SharedMemory::SharedMemory(uint64_t size)
    : number_(static_cast<int32_t>(id() & INT32_MAX)), size_(size) {
  while (by_number.contains(number_)) number_ = (number_ + 1L) & INT32_MAX;
  create();
}

SharedMemory::~SharedMemory() {
  by_number.erase(number_);
}

const std::map<int32_t, SharedMemory*>& SharedMemory::all() {
  return by_number;
}

void SharedMemory::create() {
  memory_ = std::make_shared<Fd>(
      must(memfd_create(kSharedMemoryName, MFD_CLOEXEC), "cannot create shared memory"));
  must(ftruncate(memory_->get(), static_cast<off_t>(size_)), "cannot size shared memory");
  by_number[number_] = this;
}

size_t SharedMemory::read(uint64_t offset, MutableBytes into) const {
  return read_at(memory_->get(), into, offset);
}

void SharedMemory::punch_hole(uint64_t offset, uint64_t length) {
  thaw({offset, offset + length});
  must(fallocate(memory_->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length),
       "cannot free shared memory");
}

void SharedMemory::freeze() const {
  frozen_pages().freeze(number_, memory_, size_);
}

bool SharedMemory::is_frozen() const {
  return frozen_pages().has(number_);
}

AddressRange SharedMemory::thaw(AddressRange range) {
  return frozen_pages().thaw(number_, range);
}

void SharedMemory::fields(Reader& reader) {
  reader(number_, size_);
  create();
}

}  // namespace understudy::runtime
