// A process's memory: its list of mappings, and the carrier that holds them.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>
#include <memory>
#include <set>
#include <vector>

#include "runtime/carrier/carrier.h"
#include "runtime/carrier/load_meter.h"
#include "runtime/channel/counting_point.h"
#include "runtime/kernel/call.h"
#include "runtime/kernel/family.h"
#include "runtime/kernel/host_mappings.h"
#include "runtime/kernel/live_code.h"
#include "runtime/kernel/pager.h"
#include "runtime/kernel/parked_stacks.h"
#include "runtime/kernel/patches.h"
#include "runtime/kernel/regions.h"
#include "runtime/kernel/store_barrier.h"

namespace understudy::runtime {

// Whatever changes memory must run in this space's carrier, and expects valid, whole pages. If the
// host refuses, that is this machine's failure and never a result for the server: callers first
// check the logged limits (memory/allowance.h).
class AddressSpace {
 public:
  // Empty, in a new carrier.
  static std::shared_ptr<AddressSpace> create(uint32_t id, Address mappings_end);
  // Without a carrier, until move_into().
  static std::shared_ptr<AddressSpace> create_for_loading(uint32_t id);
  // It takes what Carrier::take_child() gave, which may be null.
  std::shared_ptr<AddressSpace> fork(uint32_t id, Carrier::Handle copy);
  void fork_ahead();
  ~AddressSpace();

  // By id. Moulds are left out.
  static const boost::container::flat_map<uint32_t, AddressSpace*>& all();

  // No two living spaces have the same id. It names the memory in checkpoints.
  uint32_t id() const { return id_; }
  Carrier& carrier() const { return *carrier_; }
  const Regions& regions() const { return regions_; }
  Pager& pager() { return pager_; }
  StoreBarrier& barrier() { return barrier_; }
  LiveCode& live_code() { return live_code_; }

  // Whether the host may share its private pages with another living space.
  bool has_relatives() const { return family_ && family_->members().size() > 1; }
  Family* family() const { return family_.get(); }

  // The sum over all spaces of what each is charged beyond what it inherited from a fork.
  static uint64_t grown_bytes_of_all();

  // Whether touching the range in that way would not fault. To read a paged file, that may admit
  // chunks of it, which no Aside may do.
  bool allows(Address start, uint64_t size, int protection) {
    const Window* const window = window_around(start, size);
    return window ? (window->protection & protection) != 0 : look_up(start, size, protection);
  }
  // Whether any of the range is of a file that is paged, here or perhaps on another replica.
  bool may_be_paged(Address start, uint64_t size) const;
  // As PagedContent::await_pages().
  Result await_pages(Thread& thread, AddressRange range) const;

  void map(Region region);
  void unmap(AddressRange range);
  // These take a part of one region, as Regions::within() gives it.
  void protect(Region part, uint8_t protection);
  // It differs in `on_fork` or `locked`, of which the host knows nothing.
  void relabel(Region part);
  void discard(const Region& part);
  void move(Region part, Address to);

  // Its file, which was held whole, is paged from now on.
  void begin_paging(const Region& region);
  void overwrite_code(Address address, ByteView code);

  std::span<const Patch> patches() const { return patches_ ? patches_->all : std::span<Patch>(); }
  // Whether the server has mapped nothing there. Trampolines make way for whatever it asks for.
  bool is_vacant(AddressRange range) const;
  bool is_in_place(const Patch& patch);
  bool is_patched(AddressRange range);
  // Its trampoline is ready. This changes the site.
  void add_patch(Patch patch);
  // Threads that stand in their trampolines go on from the sites.
  void undo_patches(const std::function<bool(const Patch&)>& is_meant);

  // For a checkpoint, from any carrier. Null if there is nothing to gain. The methods above bring
  // back what they concern, so the server cannot tell.
  std::shared_ptr<ParkedStacks> park_stacks(bool allowed);
  bool unpark(AddressRange range) { return parked_ && parked_->bring_back(range); }
  // After a fault. If a stack had been parked or folded there, it is back, and this returns true.
  bool bring_back_stack(Address address);
  // After a fault. If the barrier caused it, a store may now go on, and this returns true.
  bool pass_barrier(Address address, bool by_server);
  bool has_folded_stacks() const { return host_mappings_.has_folded(); }
  bool is_folded(AddressRange range) const { return host_mappings_.is_folded(range); }
  void between_entries();

  // A mould holds pages that restored spaces are to share. It is no part of the server. It begins
  // with the model's read-only files, which are quicker inherited than mapped. The caller must hold
  // no server memory.
  static std::shared_ptr<AddressSpace> create_mould(const Regions& model, uint64_t most_regions);
  std::shared_ptr<AddressSpace> copy_mould();
  // In a mould's carrier, for a part of one of the model's regions. Afterwards it is backed alike.
  void mould_like(const Regions& model, AddressRange part);

  void load_regions(ByteView encoded) { regions_.load(encoded); }
  // After loading. A fork of a mould keeps its pages wherever both are backed alike.
  void move_into(Carrier::Handle carrier);
  // Where a fork of the mould is not yet as it should be. This may run beside other carriers.
  struct Differences {
    std::vector<AddressRange> gaps;
    std::vector<const Region*> regions;
  };
  Differences differences_from(const AddressSpace* mould) const;
  // The steps map those. The saved pages are then written, and the next call protects them. Both
  // are for the carrier, and may run beside others, but the steps may not be destroyed there.
  using Steps = std::vector<std::function<void()>>;
  Steps plan_restore(const AddressSpace* mould, const Differences& differences);
  void protect_restored() const;
  // In the carrier, alone.
  void end_restore();
  // Between those, and in a mould: the region at that address is writable while `write` runs. It
  // may run beside other carriers.
  void fill(Address address, const std::function<void()>& write) const;
  // Likewise between them, on a host that is short of memory. The file holds this range of
  // anonymous memory, whose pages the host may then drop until they are written. The server cannot
  // tell.
  void keep_on_disk(AddressRange range, int file, uint64_t offset);
  const AddressSet& on_disk() const { return on_disk_; }
  // Instead of those two, for a space that will never run: maps a part of one
  // region, writable if it is private.
  void restore_part(const Region& part);

  void fields(auto& archive) {
    archive(family_, inherited_bytes_, heap, trapped_sites, locks_new_mappings, patches_, points);
  }

  AddressRange heap;                // What brk has given.
  std::set<Address> trapped_sites;  // Of calls, since the fork.
  bool locks_new_mappings = false;

  // Which counting points it is to get: see memory/counting.h.
  struct Points {
    bool are_due = false;  // Before its code next runs, for one of the next three or for new code.
    bool has_forked = false;
    Pid reader = 0;                    // A thread that has read from a client.
    std::vector<CountingPoint> found;  // In this process.
    Pid loader = 0;                    // The thread that last mapped code.
    uint64_t seen = 0;                 // Kernel::points_added, while it has them all.
  } points;

 private:
  // A recently used region that is private and not paged, and holds no live code.
  struct Window {
    Address start = 0;
    uint64_t size = 0;
    int protection = PROT_NONE;
    bool may_be_paged = false;  // On another replica.
  };

  AddressSpace(uint32_t id, Carrier::Handle carrier);
  const Window* window_around(Address start, uint64_t size) const {
    for (const Window& window : windows_) {
      if (start - window.start < window.size && size <= window.size - (start - window.start)) {
        return &window;
      }
    }
    return nullptr;
  }
  bool look_up(Address start, uint64_t size, int protection);
  bool prepare_pages(const Region& part, int protection);
  void map_afresh(const Region& region, int protection);
  void attach_paged_regions();
  void plan_over(const AddressSpace& mould, const Region& region, Steps& steps);
  void record(Region region);
  std::vector<Patch>& own_patches();
  void undo_patches_in(AddressRange range);
  void rewrite(Address address, ByteView code);
  void regions_changed();
  bool unfold(const Region& region);
  void open_view(const Region& view, AddressRange part, bool has_no_other_open);
  // Precedes whatever may add that many to the host's mappings.
  void make_room_on_host(uint64_t mappings);

  uint32_t id_;
  Carrier::Handle carrier_;
  Ref<Family> family_;  // Null until it has a part in a fork.
  Regions regions_;
  Ref<Patches> patches_;  // May be null.
  Pager pager_{carrier_};
  StoreBarrier barrier_{regions_};
  uint64_t last_storing_call_ = 0;  // The count of calls when a view was last checked for that.
  LiveCode live_code_{regions_, barrier_};
  uint64_t inherited_bytes_ = 0;
  uint64_t grown_bytes_ = 0;
  HostMappings host_mappings_;
  AddressSet on_disk_;
  std::shared_ptr<ParkedStacks> parked_;
  LoadMeter load_;
  // Enough for a pool of threads, each with its own stack and heap.
  boost::container::static_vector<Window, 32> windows_;
  size_t next_window_ = 0;
};

inline AddressSpace& current_space() {
  return *Carrier::self().space;
}

}  // namespace understudy::runtime
