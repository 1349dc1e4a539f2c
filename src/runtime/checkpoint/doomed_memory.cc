#include "runtime/checkpoint/doomed_memory.h"

#include "base/host_resources.h"
#include "runtime/checkpoint/overflow.h"
#include "runtime/host/aside.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {
namespace {

// Each pass may write all of it again, so the next waits for this much, and for this share of that.
constexpr uint64_t kLeastGain = 8 * kMiB;
constexpr uint64_t kLeastShare = 4;

Path state_folder;
std::map<Pid, uint64_t> left_in_memory;

uint64_t touched_bytes(const AddressSpace& space) {
  const Path status = fmt::format("/proc/{}/status", space.carrier().pid());
  return labelled_number(read_kernel_file(status), "RssAnon:") * kKiB;
}

// Pages that relatives share would stay in memory all the same.
void put_slices_on_disk(AddressSpace& space) {
  Overflow overflow(state_folder);
  const PageMap page_map(space.on_disk());
  for (const auto& [start, region] : space.regions().all()) {
    if (region.protection != (PROT_READ | PROT_WRITE)) continue;
    for (Address slice = (start + kHugePageSize - 1) & -kHugePageSize;
         slice < region.range.end && is_plain_memory(space, slice); slice += kHugePageSize) {
      auto [used, unshared, of_files] = page_map.census({slice, slice + kHugePageSize});
      if (unshared.count() < kLeastPagesForDisk) continue;
      for (size_t page = 0; page < used.size(); ++page) {
        if (used[page] && is_zero_page(slice + page * kPageSize)) used.reset(page);
      }
      overflow.take(space, slice, {pointer_to(slice), kHugePageSize}, used);
    }
  }
}

}  // namespace

void keep_doomed_memory_in(Path folder) {
  state_folder = std::move(folder);
}

void put_memory_on_disk(const Process& doomed) {
  if (!doomed.memory) return;
  const Aside aside;
  AddressSpace& space = *doomed.memory;
  const uint64_t touched = touched_bytes(space);
  const uint64_t on_disk = boost::icl::length(space.on_disk());
  uint64_t& left = left_in_memory[doomed.pid];
  left = std::min(left, touched);
  if (touched - left < std::max(kLeastGain, on_disk / kLeastShare)) return;
  // The log must keep room to grow.
  if (2 * (touched + on_disk) < std::filesystem::space(state_folder).available) {
    space.carrier().call([&] { put_slices_on_disk(space); });
  }
  left = touched_bytes(space);
}

}  // namespace understudy::runtime
