#include "runtime/checkpoint/memory_restore.h"

#include <deque>

#include "runtime/checkpoint/fork_tree.h"
#include "runtime/checkpoint/shared_image.h"
#include "runtime/checkpoint/side_by_side.h"
#include "runtime/checkpoint/space_restore.h"
#include "runtime/host/failure.h"
#include "runtime/kernel/kernel.h"
#include "runtime/process/futex.h"

namespace understudy::runtime {
namespace {

// Linux enters each mapping of a new process in a tree that holds all its relatives', under one
// lock. So a large family of small processes is restored in branches that share nothing.
constexpr size_t kMostBranches = 24;
constexpr size_t kLeastInBranch = 100;

// Keeps a few spaces filling themselves side by side.
class Restores {
 public:
  explicit Restores(RestoreCommons& commons) : commons_(commons) {}

  // `stored` must last until finish().
  void begin(const StoredPages& stored, AddressSpace* mould, const Moulded& moulded) {
    stored.space().move_into(mould ? mould->carrier().fork_there() : Carrier::fork());
    finish(kSideBySide - 1);
    under_way_.emplace_back(stored, moulded, commons_).begin(mould);
  }

  void finish(size_t all_but = 0) {
    for (; under_way_.size() > all_but; under_way_.pop_front()) under_way_.front().finish();
  }

 private:
  static constexpr size_t kSideBySide = 4;

  RestoreCommons& commons_;
  std::deque<SpaceRestore> under_way_;
};

using Members = std::span<const Family::Member>;
using AllStored = std::map<uint32_t, StoredPages>;

std::vector<uint64_t> partings_in(Members members) {
  std::vector<uint64_t> parted;
  for (const Family::Member& member : members.subspan(1)) {
    parted.push_back(member.parted);
  }
  return parted;
}

// A mould goes down the tree of forks. Before each, it is given the pages that both sides share.
class FamilyRestore {
 public:
  FamilyRestore(Members family, const AllStored& stored, RestoreCommons& commons)
      : tree_(partings_in(family)), commons_(commons), restores_(commons) {
    for (const Family::Member& member : family) members_.push_back(&stored.at(member.space));
    uint64_t largest = 0;
    for (const StoredPages* member : members_)
      largest = std::max(largest, member->space().regions().mapping_cost());
    most_regions_ = HostMappings::room_beside(largest) / 2;
  }

  void run() {
    std::map<Address, std::vector<Node>> holders;
    for (Node member = 0; member < members_.size(); ++member) {
      for (const auto& [slice, pages] : members_[member]->slices())
        holders[slice].push_back(member);
    }
    for (const auto& [slice, members] : holders) {
      if (members.size() > 1) plan(slice, members);
    }
    const Regions& typical = members_[members_.size() / 2]->space().regions();
    descend(tree_.root(),
            commons_.alone([&] { return AddressSpace::create_mould(typical, most_regions_); }), {});
    restores_.finish();
  }

 private:
  using Node = ForkTree::Node;

  struct Run {
    Node member = 0;
    AddressRange range;
  };

  // Pages can be shared only if they are backed alike, so that counts as part of them.
  void plan(Address slice, const std::vector<Node>& members) {
    std::vector<std::vector<ForkTree::Holding>> holdings(kHugePageSize / kPageSize);
    for (const Node member : members) {
      const StoredPages& stored = *members_[member];
      std::unique_lock for_volume(commons_.mutex, std::defer_lock);
      if (stored.pooled_bytes() == 0) for_volume.lock();
      for_each_run(stored.slices().at(slice), slice, [&](AddressRange run) {
        const Region* region = nullptr;
        for (Address at = run.start; at < run.end; at += kPageSize) {
          if (!region || at >= region->range.end) region = stored.space().regions().find(at);
          const uint64_t backing =
              region->content ? region->content->id() + region->offset_of(0) : 0;
          holdings[StoredPages::number_of(at)].push_back({member, stored.hash_at(at) + backing});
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

  // The smaller first.
  std::pair<Node, Node> sides_of(Node fork) const {
    const auto [left, right] = tree_.fork(fork);
    if (tree_.members_under(left) > tree_.members_under(right)) return {right, left};
    return {left, right};
  }

  // Only the smaller side needs a mould of its own, so there are few at a time.
  void descend(Node node, std::shared_ptr<AddressSpace> mould, Moulded moulded) {
    for (; !tree_.is_member(node); node = sides_of(node).second) {
      write(before_fork_[node], *mould, moulded);
      if (const Node small = sides_of(node).first; tree_.is_member(small)) {
        restores_.begin(*members_[small], mould.get(), moulded);
      } else {
        descend(small, commons_.alone([&] { return mould->copy_mould(); }), moulded);
      }
    }
    restores_.begin(*members_[node], mould.get(), moulded);
    commons_.alone([&] { mould.reset(); });
  }

  void write(const std::vector<Run>& runs, AddressSpace& mould, Moulded& moulded) {
    if (runs.empty()) return;
    mould.carrier().call([&] {
      const std::lock_guard lock(commons_.mutex);
      for (const auto& [member, range] : runs) {
        const StoredPages& stored = *members_[member];
        const Regions& regions = stored.space().regions();
        if (mould.regions().all().size() >= most_regions_) return;
        for (const Region& part : regions.within(range)) mould.mould_like(regions, part.range);
        for (const Region& part : mould.regions().within(range))
          write_stored(stored, part.range, mould);
        moulded.slices.insert(range.start & -kHugePageSize);
        for (Address at = range.start; at < range.end; at += kPageSize) {
          if (const volume::Pointer* block = stored.in_pool(at)) {
            moulded.pooled[at] = block;
          } else {
            moulded.pooled.erase(at);
          }
        }
      }
    });
  }

  ForkTree tree_;
  std::vector<const StoredPages*> members_;
  RestoreCommons& commons_;
  Restores restores_;
  std::map<Node, std::vector<Run>> before_fork_;
  // Of a mould. A member holds its own mappings too, and each of the mould's may split one in
  // three.
  uint64_t most_regions_ = 0;
};

// Large members may share much, and each branch would have its own copy.
size_t branches_for(Members family, const AllStored& stored) {
  const auto is_large = [&](const Family::Member& member) {
    const uint64_t pooled = stored.at(member.space).pooled_bytes();
    return pooled == 0 || pooled > kLargestSmallSpace;
  };
  if (std::ranges::count_if(family, is_large) > 1) return 1;
  return std::min({family.size() / kLeastInBranch, 2 * CoreBinding::usable_cores(), kMostBranches});
}

// Brings the pool into the host's cache, in a few runs that spare the disk its seeks.
void read_ahead(const StoredPool& pool) {
  constexpr size_t kMostRuns = 8;
  constexpr size_t kLeastInRun = 64 * kMiB / kPageSize;
  const auto read = [&](std::span<const volume::Pointer> run) {
    Bytes page(kPageSize);
    for (const volume::Pointer& block : run) pool.volume().read_attached(block, page);
  };
  const std::vector<volume::Pointer> blocks = pool.found_in_order();
  side_by_side(std::span(blocks), std::min(blocks.size() / kLeastInRun, kMostRuns), read);
}

// A bad block turns a file into a paged one, and that must be known before anything is planned.
void make_descriptors() {
  for (const auto& [id, space] : AddressSpace::all()) {
    for (const auto& [start, region] : space->regions().all()) {
      if (region.content) region.content->descriptor();
    }
  }
}

}  // namespace

void restore_memory_for_kill(volume::Volume& volume) {
  for (const auto& [number, memory] : SharedMemory::all()) {
    if (memory->outlives_processes()) restore_shared_memory(*memory, volume);
  }
  StoredPool pool(volume);
  for (const auto& [id, space] : AddressSpace::all()) space->move_into(Carrier::spawn());
  for (const auto& [pid, process] : kernel.processes) {
    if (!process->memory) continue;
    AddressSpace& space = *process->memory;
    const StoredPages stored(space, pool);
    std::set<Address> restored;
    const auto reach = [&](Address start, size_t size) {
      if (!is_guest_range(start, size)) return;
      for (Address page = page_floor(start); page < start + size; page += kPageSize) {
        const Region* region = space.regions().find(page);
        if (!region || !restored.insert(page).second) continue;
        const Region part = region->part({page, page + kPageSize});
        space.restore_part(part);
        if (stored.has(page)) {
          std::array<uint8_t, kPageSize> bytes;
          stored.read(page, bytes);
          std::ranges::copy(bytes, pointer_to(page));
        }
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
  for (const auto& [number, memory] : SharedMemory::all()) restore_shared_memory(*memory, volume);
  StoredPool pool(volume);
  AllStored stored;
  for (const auto& [id, space] : AddressSpace::all()) stored.try_emplace(id, *space, pool);
  read_ahead(pool);
  make_descriptors();
  RestoreCommons commons{.overflow = Overflow(state)};
  for (const auto& [pid, process] : kernel.processes) commons.owners[process->memory.get()] = pid;
  Restores loners(commons);
  for (const auto& [id, pages] : stored) {
    if (!pages.space().has_relatives()) {
      loners.begin(pages, nullptr, {});
    } else if (const Members family = pages.space().family()->members();
               family.front().space == id) {
      side_by_side(family, branches_for(family, stored),
                   [&](Members branch) { FamilyRestore(branch, stored, commons).run(); });
    }
  }
  loners.finish();
}

}  // namespace understudy::runtime
