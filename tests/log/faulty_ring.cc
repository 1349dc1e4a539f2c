#include "tests/log/faulty_ring.h"

#include <fmt/format.h>
#include <liburing.h>

namespace understudy::log::testing {
namespace {

FaultyRing* faults = nullptr;

int take_next(std::deque<int>& errors) {
  if (errors.empty()) return 0;
  const int error = errors.front();
  errors.pop_front();
  return error;
}

void note(const io_uring_sqe& request) {
  const Path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", request.fd));
  faults->synced_sizes[path] = std::filesystem::file_size(path);
  faults->syncs += request.opcode == IORING_OP_FSYNC ? 1 : 0;
}

int submit(io_uring& ring) {
  if (!faults) return io_uring_submit_and_wait(&ring, 0);
  if (const int refusal = take_next(faults->refusals)) return -refusal;
  io_uring_sqe& request = ring.sq.sqes[(ring.sq.sqe_tail - 1) & *ring.sq.kring_mask];
  const int failure = take_next(faults->failures);
  if (failure == 0) {
    note(request);
    return io_uring_submit_and_wait(&ring, 0);
  }
  io_uring_prep_nop(&request);
  const int submitted = io_uring_submit_and_wait(&ring, 1);
  if (io_uring_cqe* done = nullptr; io_uring_wait_cqe(&ring, &done) == 0) done->res = -failure;
  return submitted;
}

}  // namespace

FaultyRing::FaultyRing() {
  faults = this;
}

FaultyRing::~FaultyRing() {
  faults = nullptr;
}

void FaultyRing::drop_unsynced_sizes() {
  for (const auto& [path, size] : std::exchange(synced_sizes, {})) {
    if (exists(path)) std::filesystem::resize_file(path, size);
  }
}

}  // namespace understudy::log::testing

extern "C" int io_uring_submit(io_uring* ring) {
  return understudy::log::testing::submit(*ring);
}
