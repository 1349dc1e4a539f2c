#include "runtime/checkpoint/memory_restore.h"

#include <deque>
#include <list>

#include "runtime/checkpoint/fork_tree.h"
#include "runtime/checkpoint/shared_image.h"
#include "runtime/checkpoint/space_restore.h"
#include "runtime/host/failure.h"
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
  void begin(const StoredPages& stored, Carrier::Handle carrier, const AddressSpace* mould,
             const Moulded& moulded) {
    stored.space().move_into(std::move(carrier));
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
    while (!lanes_.empty()) advance_first_lane();
  }

 private:
  using Node = ForkTree::Node;

  struct Run {
    Node member = 0;
    AddressRange range;
  };

  // A fork takes longer than all the rest, and a mould makes one at a time. So a row of forks that
  // each part one member from the others goes to a copy of the mould, beside other such rows.
  struct Lane {
    ~Lane() {
      if (is_forking) or_fail([this] { mould->carrier().finish_call(); });
    }

    std::shared_ptr<AddressSpace> mould;
    Moulded moulded;
    Node fork = 0;
    size_t forks_left = 0;
    bool is_forking = false;
    Carrier::Handle child;
  };

  static constexpr size_t kLanes = 8;
  static constexpr size_t kForksInLane = 32;
  // What is written within a row is written to both moulds, and so takes twice the memory.
  static constexpr uint64_t kMostWrittenTwice = 4 * kMiB;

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

  // The smaller first.
  std::pair<Node, Node> sides_of(Node fork) const {
    const auto [left, right] = tree_.fork(fork);
    if (tree_.members_under(left) > tree_.members_under(right)) return {right, left};
    return {left, right};
  }

  // Only the smaller side needs a mould of its own, so there are few at a time.
  void descend(Node node, AddressSpace& mould, Moulded moulded) {
    const auto cast = [&](Node member) {
      restores_.begin(*members_[member], mould.carrier().fork_there(), &mould, moulded);
    };
    for (size_t in_lane = 0; !tree_.is_member(node); node = sides_of(node).second) {
      write(before_fork_[node], mould, moulded);
      if (in_lane == 0) in_lane = open_lane(node, mould, moulded);
      if (const Node small = sides_of(node).first; in_lane > 0) {
        --in_lane;
      } else if (tree_.is_member(small)) {
        cast(small);
      } else {
        descend(small, *mould.copy_mould(), moulded);
      }
    }
    cast(node);
  }

  size_t length_of_row(Node fork) {
    size_t length = 0;
    for (uint64_t written = 0; length < kForksInLane && written <= kMostWrittenTwice &&
                               !tree_.is_member(fork) && tree_.is_member(sides_of(fork).first);
         ++length) {
      fork = sides_of(fork).second;
      for (const Run& run : before_fork_[fork]) written += run.range.size();
    }
    return length;
  }

  // Returns how many forks, from that one on, it has given to a lane.
  size_t open_lane(Node fork, AddressSpace& mould, const Moulded& moulded) {
    const size_t length = length_of_row(fork);
    if (length < kForksInLane / 8) return 0;
    while (lanes_.size() == kLanes) advance_first_lane();
    Lane& lane = lanes_.emplace_back();
    lane.mould = mould.copy_mould();
    lane.moulded = moulded;
    lane.fork = fork;
    lane.forks_left = length;
    begin_fork(lane);
    return length;
  }

  static void begin_fork(Lane& lane) {
    lane.mould->carrier().begin_fork_there(lane.child);
    lane.is_forking = true;
  }

  void advance_first_lane() {
    Lane& lane = lanes_.front();
    lane.is_forking = false;
    lane.mould->carrier().finish_call();
    const auto [member, next] = sides_of(lane.fork);
    restores_.begin(*members_[member], std::move(lane.child), lane.mould.get(), lane.moulded);
    if (--lane.forks_left == 0) return lanes_.pop_front();
    lane.fork = next;
    write(before_fork_[next], *lane.mould, lane.moulded);
    begin_fork(lane);
    lanes_.splice(lanes_.end(), lanes_, lanes_.begin());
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
  std::list<Lane> lanes_;
};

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
  std::map<uint32_t, StoredPages> stored;
  for (const auto& [id, space] : AddressSpace::all()) stored.try_emplace(id, *space, pool);
  pool.read_ahead();
  Restores restores(state);
  for (const auto& [id, pages] : stored) {
    if (!pages.space().has_relatives()) {
      restores.begin(pages, Carrier::spawn(), nullptr, {});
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
