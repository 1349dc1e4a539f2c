#include "runtime/channel/peer_pool.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "base/buffer_pool.h"
#include "base/codec.h"

namespace understudy::runtime {

PeerPool::PeerPool(Fd file)
    : file_(std::move(file)), start_(BufferPool::map(file_.get(), PROT_READ)) {}

PeerPool::~PeerPool() {
  munmap(start_, BufferPool::kSize);
}

ByteView PeerPool::at(uint64_t offset, uint64_t size) {
  const auto is_there = [&] { return offset <= known_size_ && size <= known_size_ - offset; };
  if (!is_there()) {
    struct stat status {};
    must(fstat(file_.get(), &status), "cannot measure shared buffers");
    known_size_ = status.st_size;
    if (!is_there()) throw DecodeError("a position is garbled");
  }
  return {start_ + offset, size};
}

}  // namespace understudy::runtime
