#include "runtime/checkpoint/overflow.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/host_resources.h"
#include "base/report.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kMostKeptFree = 256 * kMiB;
// Pages that have yet to reach the disk cannot be dropped.
constexpr uint64_t kSyncEvery = 8 * kMiB;
constexpr const char* kCannotWrite = "cannot write the server's memory to the disk";

}  // namespace

bool is_plain_memory(const AddressSpace& space, Address slice) {
  const Region* region = space.regions().find(slice);
  return region && !region->content && region->kind == Region::kPlain &&
         region->range.end >= slice + kHugePageSize;
}

bool Overflow::is_needed_for(uint64_t bytes) {
  const HostResources host = HostResources::measure();
  return bytes + std::min(host.memory / 8, kMostKeptFree) > host.free_memory + host.free_swap;
}

bool Overflow::has_plenty_for(uint64_t bytes) {
  constexpr uint64_t kBetweenQuestions = 64 * kMiB;
  if (plenty_ < bytes)
    plenty_ = is_needed_for(kMostKeptFree + kBetweenQuestions) ? 0 : kBetweenQuestions;
  if (plenty_ < bytes) return false;
  plenty_ -= bytes;
  return true;
}

void Overflow::take(AddressSpace& space, Address start, ByteView pages,
                    const PageMap::Pages& used) {
  if (!file_) {
    report_warning(
        "this machine has too little memory for the server, so part of it stays on the disk, which "
        "is slow");
    file_ = open_file(folder_, O_TMPFILE | O_RDWR);
  }
  must(ftruncate(file_.get(), static_cast<off_t>(size_ + pages.size())), kCannotWrite);
  for_each_run(used, 0, [&](AddressRange run) {
    write_at(file_.get(), pages.subspan(run.start, run.size()), size_ + run.start);
    unsynced_ += run.size();
  });
  space.keep_on_disk({start, start + pages.size()}, file_.get(), size_);
  size_ += pages.size();
  if (unsynced_ < kSyncEvery) return;
  must(fdatasync(file_.get()), kCannotWrite);
  unsynced_ = 0;
}

}  // namespace understudy::runtime
