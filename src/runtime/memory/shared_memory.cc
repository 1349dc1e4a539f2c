#include "runtime/memory/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/files.h"

namespace understudy::runtime {

void SharedMemory::create(uint64_t size) {
  size_ = size;
  memory_ = Fd(must(memfd_create("shared", MFD_CLOEXEC), "cannot create shared memory"));
  must(ftruncate(memory_.get(), static_cast<off_t>(size)), "cannot size shared memory");
}

size_t SharedMemory::read(uint64_t offset, MutableBytes into) const {
  return read_at(memory_.get(), into, offset);
}

void SharedMemory::punch_hole(uint64_t offset, uint64_t length) {
  must(fallocate(memory_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length),
       "cannot free shared memory");
}

// The size, then pieces and their offsets, then an empty piece.
void SharedMemory::fields(Writer& writer) const {
  writer(size_);
  Bytes piece;
  for (off_t start = 0; (start = lseek(memory_.get(), start, SEEK_DATA)) >= 0;) {
    const off_t end = must(lseek(memory_.get(), start, SEEK_HOLE), "cannot scan shared memory");
    while (start < end) {
      piece.resize(std::min<uint64_t>(end - start, 256 * kKiB));
      read(start, piece);
      writer(piece, start);
      start += static_cast<off_t>(piece.size());
    }
  }
  writer(ByteView{});
}

void SharedMemory::fields(Reader& reader) {
  create(reader.read<uint64_t>());
  for (ByteView piece; !(piece = reader.read<ByteView>()).empty();) {
    write_at(memory_.get(), piece, reader.read<off_t>());
  }
}

}  // namespace understudy::runtime
