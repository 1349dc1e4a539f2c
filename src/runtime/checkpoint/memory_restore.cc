#include "runtime/checkpoint/memory_restore.h"

#include <deque>

#include "runtime/checkpoint/fork_tree.h"
#include "runtime/checkpoint/shared_image.h"
#include "runtime/checkpoint/space_restore.h"
#include "runtime/kernel/kernel.h"
#include "runtime/process/futex.h"

namespace understudy::runtime {
namespace {

// Keeps a few spaces filling themselves side by side.
class Restores {
 public:
  explicit Restores(const Path& state) : overflow_(state) {
    for (const auto& [pid, process] : kernel.processes) owners_[process->memory.get()] = pid;
  }

  // `stored` must last until finish().
  void begin(const StoredPages& stored, AddressSpace* mould, const Moulded& moulded) {
    finish(kSideBySide - 1);
    under_way_.emplace_back(stored, moulded).begin(mould, owners_.at(&stored.space()), overflow_);
  }

  void finish(size_t all_but = 0) {
    for (; under_way_.size() > all_but; under_way_.pop_front()) under_way_.front().finish();
  }

 private:
  static constexpr size_t kSideBySide = 8;

  Overflow overflow_;
  std::map<const AddressSpace*, Pid> owners_;
  std::deque<SpaceRestore> under_way_;
};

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
  FamilyRestore(const Family& family, std::vector<const StoredPages*> members, Restores& restores)
      : tree_(partings_in(family)), members_(std::move(members)), restores_(restores) {}

  void run() {
    std::map<Address, std::vector<Node>> holders;
    for (Node member = 0; member < members_.size(); ++member) {
      for (const auto& [slice, pages] : members_[member]->slices())
        holders[slice].push_back(member);
    }
    for (const auto& [slice, members] : holders) {
      if (members.size() > 1) plan(slice, members);
    }
    descend(tree_.root(), *AddressSpace::create_mould(members_.front()->space().regions()), {});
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
      for_each_run(stored.slices().at(slice), slice, [&](AddressRange run) {
        for (const Region& part : stored.space().regions().within(run)) {
          const uint64_t backing = part.content ? part.content->id() + part.offset_of(0) : 0;
          for (Address at = part.range.start; at < part.range.end; at += kPageSize) {
            holdings[StoredPages::number_of(at)].push_back({member, stored.hash_at(at) + backing});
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
  void descend(Node node, AddressSpace& mould, Moulded moulded) {
    while (!tree_.is_member(node)) {
      write(before_fork_[node], mould, moulded);
      auto [small, large] = tree_.fork(node);
      if (tree_.members_under(small) > tree_.members_under(large)) std::swap(small, large);
      if (tree_.is_member(small)) {
        restores_.begin(*members_[small], &mould, moulded);
      } else {
        descend(small, *mould.copy_mould(), moulded);
      }
      node = large;
    }
    restores_.begin(*members_[node], &mould, moulded);
  }

  void write(const std::vector<Run>& runs, AddressSpace& mould, Moulded& moulded) {
    if (runs.empty()) return;
    mould.carrier().call([&] {
      for (const auto& [member, range] : runs) {
        const StoredPages& stored = *members_[member];
        const Regions& regions = stored.space().regions();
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
  Restores& restores_;
  std::map<Node, std::vector<Run>> before_fork_;
};

}  // namespace

void restore_memory_for_kill(volume::Volume& volume) {
  for (const auto& [number, memory] : SharedMemory::all()) {
    if (memory->outlives_processes()) restore_shared_memory(*memory, volume);
  }
  StoredPool pool(volume);
  for (const auto& [id, space] : AddressSpace::all()) space->cast_from(nullptr);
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
  std::map<uint32_t, StoredPages> stored;
  for (const auto& [id, space] : AddressSpace::all()) stored.try_emplace(id, *space, pool);
  pool.read_ahead();
  Restores restores(state);
  for (const auto& [id, pages] : stored) {
    if (!pages.space().has_relatives()) {
      restores.begin(pages, nullptr, {});
    } else if (const Family& family = *pages.space().family();
               family.members().front().space == id) {
      std::vector<const StoredPages*> members;
      for (const Family::Member& member : family.members())
        members.push_back(&stored.at(member.space));
      FamilyRestore(family, std::move(members), restores).run();
    }
  }
  restores.finish();
}

}  // namespace understudy::runtime
