#include "runtime/checkpoint/memory_hash.h"

#include <fcntl.h>

#include "base/files.h"
#include "base/hash.h"
#include "runtime/carrier/page_map.h"

namespace understudy::runtime {
namespace {

constexpr Duration kRegionCost = 300ns;
constexpr Duration kCensusCost = 2us;
constexpr Duration kPageCost = 600ns;
// Pages of zeros have to be read on some hosts only. Stacks have few of them.
constexpr Duration kPlaceCost = 40ns;

Duration cost_of_places(uint64_t bytes) {
  return static_cast<int64_t>(bytes / kPageSize) * kPlaceCost;
}

void add_page(MemoryHash& hash, const uint8_t* page, uint64_t place, bool zeros_count = false) {
  if (!zeros_count && is_zero_page(reinterpret_cast<Address>(page))) return;
  hash.sum += hash_of({page, kPageSize}) * (place | 1);
  hash.cost += kPageCost;
}

// The host may refuse that, and the hash then only differs from other hosts'.
void add_inaccessible(MemoryHash& hash, AddressRange run, bool zeros_count) {
  Bytes pages(run.size());
  const Fd memory = open_file("/proc/self/mem", O_RDONLY);
  if (pread(memory.get(), pages.data(), pages.size(), static_cast<off_t>(run.start)) < 0) return;
  for (size_t at = 0; at < pages.size(); at += kPageSize) {
    add_page(hash, &pages[at], run.start + at, zeros_count);
  }
}

// A program's libraries are hundreds of small regions, and one census serves dozens of them.
class OwnPages {
 public:
  explicit OwnPages(const AddressSet& on_disk) : page_map_(on_disk) {}

  void forget() { known_ = {}; }

  // The piece lies within one huge page, and above the last.
  void for_each_run(AddressRange piece, const auto& visit) {
    if (piece.end > known_.end) {
      known_ = {piece.start, (piece.start & -kHugePageSize) + kHugePageSize};
      pages_ = page_map_.own_pages(known_);
    }
    const auto is_own = [&](Address page) { return pages_[(page - known_.start) / kPageSize]; };
    for (Address page = piece.start; page < piece.end; page += kPageSize) {
      const Address first = page;
      while (page < piece.end && is_own(page)) page += kPageSize;
      if (page != first) visit(AddressRange{first, page});
    }
  }

 private:
  PageMap page_map_;
  AddressRange known_;
  PageMap::Pages pages_;
};

void add_piece(MemoryHash& hash, AddressSpace& space, OwnPages& own, const Region& region,
               AddressRange piece) {
  hash.cost += kCensusCost + cost_of_places(region.kind == Region::kStack ? 0 : piece.size());
  if (space.unpark(piece)) own.forget();
  const bool over_file = static_cast<bool>(region.content);
  const bool is_readable = region.protection != PROT_NONE && !space.is_folded(piece);
  own.for_each_run(piece, [&](AddressRange run) {
    if (!is_readable) return add_inaccessible(hash, run, over_file);
    for (Address page = run.start; page < run.end; page += kPageSize) {
      add_page(hash, pointer_to(page), page, over_file);
    }
  });
}

}  // namespace

MemoryHash hash_private_memory(AddressSpace& space, Address from, Duration budget) {
  MemoryHash hash;
  OwnPages own(space.on_disk());
  const Regions& regions = space.regions();
  Bytes encoded;
  for (auto next = regions.first_ending_after(from); next != regions.all().end(); ++next) {
    const Region& region = next->second;
    encoded.clear();
    Writer{encoded}(region);
    hash.sum += hash_of(encoded);
    hash.cost += kRegionCost;
    const Address start = std::max(from, region.range.start);
    for (AddressRange piece{start, start}; (piece.start = piece.end) < region.range.end;) {
      piece.end = region.range.end;
      if (!region.shared && !region.untouched) {
        piece.end = std::min(piece.end, (piece.start & -kHugePageSize) + kHugePageSize);
        add_piece(hash, space, own, region, piece);
      }
      if (hash.cost < budget) continue;
      hash.rest = piece.end;
      return hash;
    }
  }
  return hash;
}

MemoryHash hash_shared_memory(SharedMemory& memory, uint64_t from) {
  std::array<uint8_t, 64 * kPageSize> pages;
  const uint64_t end = from + pages.size();
  MemoryHash hash{.cost = cost_of_places(pages.size())};
  if (end < memory.size()) hash.rest = end;
  const off_t data = lseek(memory.descriptor(), static_cast<off_t>(from), SEEK_DATA);
  if (data < 0 || static_cast<uint64_t>(data) >= end) return hash;
  std::ranges::fill(MutableBytes(pages).subspan(memory.read(from, pages)), 0);
  for (size_t at = 0; at < pages.size(); at += kPageSize) add_page(hash, &pages[at], from + at);
  return hash;
}

}  // namespace understudy::runtime
