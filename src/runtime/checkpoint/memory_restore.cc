#include "runtime/checkpoint/memory_restore.h"

#include "base/hash.h"
#include "runtime/carrier/blame.h"
#include "runtime/carrier/host_memory.h"
#include "runtime/checkpoint/attachments.h"
#include "runtime/checkpoint/fork_tree.h"
#include "runtime/checkpoint/huge_page_repair.h"
#include "runtime/checkpoint/overflow.h"
#include "runtime/checkpoint/shared_image.h"
#include "runtime/kernel/kernel.h"
#include "runtime/memory/new_code.h"
#include "runtime/process/futex.h"

namespace understudy::runtime {
namespace {

using Pages = PageMap::Pages;

// Calls `visit` for each part of the range that lies within one huge page.
void for_each_slice(AddressRange range, const auto& visit) {
  for (AddressRange slice{0, range.start}; (slice.start = slice.end) < range.end;) {
    slice.end = std::min(range.end, (slice.start & -kHugePageSize) + kHugePageSize);
    visit(slice);
  }
}

// One address space's pages in the checkpoint.
class StoredPages {
 public:
  StoredPages(AddressSpace& space, volume::Volume& volume) : space_(space), volume_(volume) {
    for (const auto& [start, size] : volume.attachment_extents(attachment_of(space))) {
      if (!is_guest_range(start, size) || !space.regions().covers({start, start + size})) {
        throw volume::Damaged("the checkpoint has memory at {:#x}, which is not mapped", start);
      }
      for_each_slice({start, start + size}, [this](AddressRange run) {
        Pages& pages = slices_[run.start & -kHugePageSize];
        for (Address at = run.start; at < run.end; at += kPageSize) pages.set(number_of(at));
      });
    }
  }

  static size_t number_of(Address page) { return page % kHugePageSize / kPageSize; }

  AddressSpace& space() const { return space_; }
  // By the starts of the huge pages that have any.
  const std::map<Address, Pages>& slices() const { return slices_; }

  bool has(Address page) const {
    const auto slice = slices_.find(page & -kHugePageSize);
    return slice != slices_.end() && slice->second[number_of(page)];
  }

  // It is valid until the next call.
  ByteView read(AddressRange run) const {
    static Bytes buffer;
    buffer.resize(std::max(buffer.size(), run.size()));
    const MutableBytes bytes = MutableBytes(buffer).first(run.size());
    volume_.read_attachment(attachment_of(space_), run.start, bytes);
    return bytes;
  }

  // Into the calling carrier. The run lies within one huge page.
  void write(AddressRange run) const {
    for (const Region& part : space_.regions().within(run)) {
      const MutableBytes place(pointer_to(part.range.start), part.range.size());
      if (part.paged()) {
        std::memcpy(place.data(), read(part.range).data(), place.size());
      } else {
        volume_.read_attachment(attachment_of(space_), part.range.start, place);
      }
    }
  }

 private:
  AddressSpace& space_;
  volume::Volume& volume_;
  std::map<Address, Pages> slices_;
};

bool is_plain_memory(const AddressSpace& space, Address slice) {
  const Region* region = space.regions().find(slice);
  return region && !region->content && region->kind == Region::kPlain &&
         region->range.end >= slice + kHugePageSize;
}

// What came from a mould stays shared only where it is the very page that was stored.
void fill(const StoredPages& stored, const std::set<Address>& moulded_slices, Overflow& overflow) {
  constexpr size_t kLeastPagesForDisk = 32;
  std::map<Address, Pages> inherited;
  if (!moulded_slices.empty()) {
    const PageMap page_map;
    for (const Address slice : moulded_slices) {
      const Pages own = page_map.own_pages({slice, slice + kHugePageSize});
      const auto wanted = stored.slices().find(slice);
      inherited[slice] = wanted == stored.slices().end() ? Pages() : own & wanted->second;
      for_each_run(own & ~inherited[slice], slice, discard_on_host);
    }
  }
  uint64_t missing = 0;
  for (const auto& [slice, pages] : stored.slices()) missing += (pages & ~inherited[slice]).count();
  const bool is_short =
      missing >= kLeastPagesForDisk && Overflow::is_needed_for(missing * kPageSize);
  for (const auto& [slice, pages] : stored.slices()) {
    const Pages held = inherited[slice];
    const bool is_own = held.none() && is_plain_memory(stored.space(), slice);
    if (is_short && is_own && pages.count() >= kLeastPagesForDisk) {
      overflow.take(stored.space(), slice, stored.read({slice, slice + kHugePageSize}));
      continue;
    }
    for_each_run(held, slice, [&](AddressRange run) {
      const uint8_t* wanted = stored.read(run).data();
      for (Address at = run.start; at < run.end; at += kPageSize, wanted += kPageSize) {
        if (std::memcmp(pointer_to(at), wanted, kPageSize) == 0) continue;
        std::memcpy(pointer_to(at), wanted, kPageSize);
      }
    });
    const bool huge = is_own && pages.count() >= kLeastPagesForHuge;
    if (huge) madvise(pointer_to(slice), kHugePageSize, MADV_HUGEPAGE);
    for_each_run(pages & ~held, slice, [&](AddressRange run) { stored.write(run); });
    if (huge) madvise(pointer_to(slice), kHugePageSize, MADV_NOHUGEPAGE);
  }
}

void restore_space(const StoredPages& stored, AddressSpace* mould,
                   const std::set<Address>& moulded_slices, Overflow& overflow) {
  AddressSpace& space = stored.space();
  if (mould) space.cast_from(*mould);
  for (const auto& [pid, process] : kernel.processes) {
    if (process->memory.get() == &space) blame.note_owner(space.carrier().pid(), pid);
  }
  space.carrier().call([&] {
    space.restore(mould, [&] { fill(stored, moulded_slices, overflow); });
    prepare_restored_code(space);
  });
}

std::vector<uint64_t> partings_in(const Family& family) {
  std::vector<uint64_t> parted;
  for (const Family::Member& member : std::span(family.members()).subspan(1)) {
    parted.push_back(member.parted);
  }
  return parted;
}

// A mould goes down the tree of forks. Before each, it is given the pages that both sides share.
class FamilyRestore {
 public:
  FamilyRestore(const Family& family, std::vector<StoredPages> members, Overflow& overflow)
      : tree_(partings_in(family)), members_(std::move(members)), overflow_(overflow) {}

  void run() {
    std::map<Address, std::vector<Node>> holders;
    for (Node member = 0; member < members_.size(); ++member) {
      for (const auto& [slice, pages] : members_[member].slices()) holders[slice].push_back(member);
    }
    for (const auto& [slice, members] : holders) {
      if (members.size() > 1) plan(slice, members);
    }
    descend(tree_.root(), *AddressSpace::create_mould(), {});
  }

 private:
  using Node = ForkTree::Node;

  struct Run {
    Node member = 0;
    AddressRange range;
  };

  // Pages can be shared only if they are backed alike, so that counts as part of them.
  void plan(Address slice, const std::vector<Node>& members) {
    std::vector<std::vector<ForkTree::Holding>> holdings(Pages().size());
    for (const Node member : members) {
      const StoredPages& stored = members_[member];
      for_each_run(stored.slices().at(slice), slice, [&](AddressRange run) {
        for (const Region& part : stored.space().regions().within(run)) {
          const uint64_t backing = part.content ? part.content->id() + part.offset_of(0) : 0;
          const ByteView bytes = stored.read(part.range);
          for (size_t at = 0; at < bytes.size(); at += kPageSize) {
            holdings[StoredPages::number_of(part.range.start + at)].push_back(
                {member, hash_of(bytes.subspan(at, kPageSize), backing)});
          }
        }
      });
    }
    for (size_t number = 0; number < holdings.size(); ++number) {
      const Address page = slice + number * kPageSize;
      for (const auto [fork, member] : tree_.place(holdings[number])) {
        std::vector<Run>& runs = before_fork_[fork];
        if (number == 0 || runs.empty() || runs.back().member != member ||
            runs.back().range.end != page) {
          runs.push_back({member, {page, page}});
        }
        runs.back().range.end += kPageSize;
      }
    }
  }

  // Only the smaller side needs a mould of its own, so there are few at a time.
  void descend(Node node, AddressSpace& mould, std::set<Address> slices) {
    while (!tree_.is_member(node)) {
      write(before_fork_[node], mould, slices);
      auto [small, large] = tree_.fork(node);
      if (tree_.members_under(small) > tree_.members_under(large)) std::swap(small, large);
      if (tree_.is_member(small)) {
        restore_space(members_[small], &mould, slices, overflow_);
      } else {
        descend(small, *mould.copy_mould(), slices);
      }
      node = large;
    }
    restore_space(members_[node], &mould, slices, overflow_);
  }

  void write(const std::vector<Run>& runs, AddressSpace& mould, std::set<Address>& slices) {
    if (runs.empty()) return;
    mould.carrier().call([&] {
      for (const auto& [member, range] : runs) {
        const Regions& regions = members_[member].space().regions();
        for (const Region& part : regions.within(range)) mould.mould_like(regions, part.range);
        members_[member].write(range);
        slices.insert(range.start & -kHugePageSize);
      }
    });
  }

  ForkTree tree_;
  std::vector<StoredPages> members_;
  Overflow& overflow_;
  std::map<Node, std::vector<Run>> before_fork_;
};

}  // namespace

void restore_memory_for_kill(volume::Volume& volume) {
  for (const auto& [number, memory] : SharedMemory::all()) {
    if (memory->outlives_processes()) restore_shared_memory(*memory, volume);
  }
  for (const auto& [pid, process] : kernel.processes) {
    if (!process->memory) continue;
    AddressSpace& space = *process->memory;
    const StoredPages stored(space, volume);
    std::set<Address> restored;
    const auto reach = [&](Address start, size_t size) {
      if (!is_guest_range(start, size)) return;
      for (Address page = page_floor(start); page < start + size; page += kPageSize) {
        const Region* region = space.regions().find(page);
        if (!region || !restored.insert(page).second) continue;
        const Region part = region->part({page, page + kPageSize});
        space.restore_part(part);
        if (stored.has(page)) stored.write(part.range);
        auto* shared = dynamic_cast<SharedMemory*>(part.content.get());
        if (shared && part.offset < shared->size())
          restore_shared_memory(*shared, volume, {part.offset, kPageSize});
      }
    };
    space.carrier().call([&, &threads = process->threads] {
      for (const auto& [tid, thread] : threads) reach_futexes(*thread, reach);
    });
  }
}

void restore_memory(volume::Volume& volume, const Path& state) {
  Overflow overflow(state);
  for (const auto& [number, memory] : SharedMemory::all()) restore_shared_memory(*memory, volume);
  std::map<uint32_t, AddressSpace*> spaces;
  for (AddressSpace* space : all_address_spaces()) spaces[space->id()] = space;
  for (const auto& [id, space] : spaces) {
    if (!space->has_relatives()) {
      restore_space({*space, volume}, nullptr, {}, overflow);
    } else if (const Family& family = *space->family(); family.members().front().space == id) {
      std::vector<StoredPages> members;
      for (const Family::Member& member : family.members()) {
        members.emplace_back(*spaces.at(member.space), volume);
      }
      FamilyRestore(family, std::move(members), overflow).run();
    }
  }
}

}  // namespace understudy::runtime
