#include "runtime/checkpoint/staging.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <climits>

#include "base/error.h"
#include "base/files.h"
#include "runtime/carrier/host_memory.h"

namespace understudy::runtime {

Staging::Staging() {
  for (File& file : files_) {
    file.descriptor = Fd(must(memfd_create("staging", MFD_CLOEXEC), "cannot make a memory file"));
  }
}

Staging::Parcel Staging::put(std::span<const iovec> pages) {
  File& file = files_[parcels_++ % files_.size()];
  const uint64_t size = pages.size() * kPageSize;
  const Parcel parcel{file.descriptor.get(), file.size.fetch_add(size), size};
  for (size_t done = 0; done < pages.size();) {
    const ssize_t written = pwritev(
        parcel.file, &pages[done], static_cast<int>(std::min<size_t>(pages.size() - done, IOV_MAX)),
        static_cast<off_t>(parcel.offset + done * kPageSize));
    expect_of_host(written >= static_cast<ssize_t>(kPageSize), "copy");
    done += written / kPageSize;
  }
  return parcel;
}

void Staging::take(Parcel& parcel, MutableBytes into) {
  const size_t count = read_at(parcel.file, into, parcel.offset);
  INVARIANT(count == into.size() && count <= parcel.size);
  must(fallocate(parcel.file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, parcel.offset, count),
       "cannot free copied memory");
  parcel.offset += count;
  parcel.size -= count;
}

}  // namespace understudy::runtime
