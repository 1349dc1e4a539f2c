// The log on a disk whose sectors are larger than its blocks. This stands in for the C library's
// statx, since only Linux 6.15 and later can make such a disk.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>

#include "log/disk/frame.h"
#include "tests/log/scratch_store.h"

namespace {

std::atomic<uint32_t> sector_size = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int statx(int folder, const char* path, int flags, unsigned mask, struct statx* found) {
  const auto result = static_cast<int>(::syscall(SYS_statx, folder, path, flags, mask, found));
  if (sector_size != 0 && (mask & STATX_DIOALIGN) != 0) {
    found->stx_mask |= STATX_DIOALIGN;
    found->stx_dio_offset_align = sector_size;
  }
  return result;
}

namespace understudy::log::testing {
namespace {

class LargeSectors : public ::testing::Test {
 protected:
  LargeSectors() {
    sector_size = 16 * kKiB;
    store.reopen();
    store.write({Promise{.group = 9, .epoch = 1}});
  }
  ~LargeSectors() override { sector_size = 0; }

  ScratchStore store;
};

TEST_F(LargeSectors, AreReachedThroughTheCache) {
  for (const int flags : {O_RDONLY, O_WRONLY | O_DSYNC}) {
    const Fd file = open_segment(store.segments().front(), flags);
    EXPECT_EQ(::fcntl(file.get(), F_GETFL) & (O_DIRECT | O_DSYNC), flags & O_DSYNC);
  }
}

TEST_F(LargeSectors, TakeOneWriteAtATime) {
  store.submit({Entry{{1, 1}, SharedBytes(copy_of(bytes_of("first")))}});
  store.write({Entry{{1, 2}, SharedBytes(copy_of(bytes_of("second")))}});
  const auto [path, offset] = store.find(bytes_of("second"));
  const Bytes sectors = read_file(path);
  EXPECT_EQ(header_starting(ByteView(sectors).subspan(offset - sizeof(FrameHeader))).overlap, 0);
  EXPECT_EQ(store.reopen().entries.size(), 2);
}

}  // namespace
}  // namespace understudy::log::testing
