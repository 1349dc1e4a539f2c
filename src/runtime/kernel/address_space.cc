#include "runtime/kernel/address_space.h"

#include "runtime/carrier/host_memory.h"
#include "runtime/carrier/page_map.h"
#include "runtime/host/aside.h"
#include "runtime/host/failure.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/first_faults.h"
#include "runtime/kernel/paged_content.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
// A change to one range can split a mapping at each of its ends.
constexpr uint64_t kEnds = 2;

bool host_marks_guards = true;              // Until it refuses.
std::atomic<uint64_t> all_grown_bytes = 0;  // Other threads measure beside it.
// Never destroyed, because globals may hold spaces until the very end.
auto& by_id = *new boost::container::flat_map<uint32_t, AddressSpace*>;

bool may_be_marked(const Region& region) {
  return region.kind == Region::kStack && region.untouched;
}

void map_on_host(const Region& region, int protection) {
  void* start = pointer_to(region.range.start);
  const bool file = static_cast<bool>(region.content);
  const int flags = MAP_FIXED | MAP_NORESERVE | (region.shared ? MAP_SHARED : MAP_PRIVATE) |
                    (file ? 0 : MAP_ANONYMOUS);
  expect_of_host(mmap(start, region.range.size(), effective(protection), flags,
                      file ? region.content->descriptor() : -1,
                      file ? static_cast<off_t>(region.offset) : 0) == start,
                 "map");
  // Only memory that has proved dense gets huge pages: see checkpoint/huge_page_repair.h.
  if (!file) madvise(start, region.range.size(), MADV_NOHUGEPAGE);
}

// A mould's untouched regions are not mapped on the host.
bool are_backed_alike(const Region& of_mould, const Region& other) {
  return !of_mould.untouched && of_mould.content == other.content &&
         (!other.content || of_mould.offset_of(0) == other.offset_of(0));
}

bool is_read_only_file(const Region& region) {
  return region.content && !region.shared && !region.paged() && region.protection != PROT_NONE &&
         !(region.protection & PROT_WRITE);
}

// Stacks and their guards are filled as one mapping, so that they can merge again.
int while_filling(const Region& region) {
  if (region.may_fold()) return kReadWrite;
  return region.shared || region.untouched || is_read_only_file(region) ? region.protection
                                                                        : kReadWrite;
}

bool may_be_moulded(const Region& region) {
  return !region.shared && while_filling(region) != PROT_NONE;
}

bool is_inherited(const Region& of_mould, const Region& region) {
  return may_be_moulded(region) && !region.paged() && of_mould.range.end >= region.range.end &&
         are_backed_alike(of_mould, region) && while_filling(of_mould) == while_filling(region);
}

AddressRange run_of_stacks(const Regions& regions, AddressRange run) {
  const Region* next = nullptr;
  while ((next = regions.find(run.start - 1)) && next->may_fold()) run.start = next->range.start;
  while ((next = regions.find(run.end)) && next->may_fold()) run.end = next->range.end;
  return run;
}

// Under each thread's stack lies an inaccessible page. Where the host can mark it in the page table
// instead, all stacks merge into one mapping. That nearly halves the time to fork thousands of
// them, and keeps them from exhausting vm.max_map_count.
bool mark_if_guard(const Region* region) {
  if (!host_marks_guards || !region || !may_be_marked(*region) ||
      region->range.size() > kLargestGuard)
    return false;
  protect_on_host(region->range, kReadWrite);
  if (madvise(pointer_to(region->range.start), region->range.size(), kMadviseInstallGuard) == 0) {
    return true;
  }
  host_marks_guards = false;
  protect_on_host(region->range, PROT_NONE);
  return false;
}

// Giving back part of a huge page would split it, and allocators do that all the time. So the part
// is only cleared, until half of the page is zeros. Clearing a shared page would copy it.
void discard_within_huge_page(AddressRange part, AddressRange region) {
  const Address start = part.start & -kHugePageSize;
  const AddressRange whole{start, start + kHugePageSize};
  if (whole.start < region.start || whole.end > region.end ||
      PageMap().count_unshared(start) < kHugePageSize / kPageSize) {
    return discard_on_host(part);
  }
  std::memset(pointer_to(part.start), 0, part.size());
  PageMap::Pages zeros;
  for (size_t page = 0; page < zeros.size(); ++page) {
    zeros[page] = is_zero_page(start + page * kPageSize);
  }
  if (zeros.count() >= zeros.size() / 2) for_each_run(zeros, start, discard_on_host);
}

void discard_keeping_huge_pages(AddressRange range, AddressRange region) {
  const Address first = std::min((range.start + kHugePageSize - 1) & -kHugePageSize, range.end);
  const Address last = std::max(range.end & -kHugePageSize, first);
  if (range.start < first) discard_within_huge_page({range.start, first}, region);
  if (first < last) discard_on_host({first, last});
  if (last < range.end) discard_within_huge_page({last, range.end}, region);
}

// Pages wholly past the end of a mapped file raise SIGBUS.
Address usable_end(const Region& region) {
  if (!region.content) return region.range.end;
  const uint64_t file_end = page_ceiling(region.content->size());
  return region.range.start +
         std::min(region.range.size(), file_end - std::min(file_end, region.offset));
}

}  // namespace

AddressSpace::AddressSpace(uint32_t id, Carrier::Handle carrier)
    : id_(id), carrier_(std::move(carrier)) {
  if (carrier_) carrier_->space = this;
  if (id_ != 0) by_id[id_] = this;
}

const boost::container::flat_map<uint32_t, AddressSpace*>& AddressSpace::all() {
  return by_id;
}

std::shared_ptr<AddressSpace> AddressSpace::create(uint32_t id, Address mappings_end) {
  std::shared_ptr<AddressSpace> space(new AddressSpace(id, Carrier::spawn()));
  space->regions_ = Regions(mappings_end);
  return space;
}

std::shared_ptr<AddressSpace> AddressSpace::create_for_loading(uint32_t id) {
  return std::shared_ptr<AddressSpace>(new AddressSpace(id, nullptr));
}

uint64_t AddressSpace::grown_bytes_of_all() {
  return all_grown_bytes;
}

AddressSpace::~AddressSpace() {
  if (carrier_) carrier_->await_errand();
  or_fail([this] { pager_.detach(kAllOfGuest); });
  by_id.erase(id_);
  all_grown_bytes -= grown_bytes_;
  if (family_) family_->leave(id_);
  if (parked_) or_fail([this] { parked_->copy_all(); });
}

void AddressSpace::fork_ahead() {
  unpark(kAllOfGuest);
  Carrier::fork_ahead(plan_first_faults(*this));
}

std::shared_ptr<AddressSpace> AddressSpace::fork(uint32_t id, Carrier::Handle copy) {
  unpark(kAllOfGuest);
  std::shared_ptr<AddressSpace> child(
      new AddressSpace(id, copy ? std::move(copy) : Carrier::fork()));
  if (!family_) family_ = make<Family>(id_);
  family_->fork(id_, id);
  child->family_ = family_;
  child->regions_ = regions_;
  child->inherited_bytes_ = regions_.charged_bytes();
  child->host_mappings_ = host_mappings_;
  child->live_code_.inherit(live_code_);
  child->on_disk_ = on_disk_;
  child->barrier_.inherit(barrier_);
  child->heap = heap;
  child->patches_ = patches_;
  child->points = {.are_due = true, .has_forked = true};
  if (pager_.is_used()) child->attach_paged_regions();
  for (const auto& entry : regions_.all()) {
    const Region& region = entry.second;
    if (region.locked) {
      Region unlocked = region;
      unlocked.locked = false;
      child->regions_.put(std::move(unlocked));
    }
    if (region.on_fork == Region::kWipe) child->carrier_->call([&] { child->discard(region); });
    if (region.on_fork & Region::kDrop) child->carrier_->call([&] { child->unmap(region.range); });
  }
  return child;
}

void AddressSpace::attach_paged_regions() {
  carrier_->call([this] {
    for (const auto& [start, region] : regions_.all()) {
      if (region.paged()) pager_.attach(region);
    }
  });
}

void AddressSpace::begin_paging(const Region& region) {
  windows_.clear();
  pager_.attach(region);
}

bool AddressSpace::look_up(Address start, uint64_t size, int protection) {
  if (!is_guest_range(start, size)) return false;
  unpark({start, start + size});
  if ((protection & PROT_WRITE) && live_code_.is_used())
    live_code_.let_store({start, start + size});
  for (const Address end = start + size; start < end;) {
    const Region* region = regions_.find(start);
    if (!region || !(effective(region->protection) & protection)) return false;
    const Address usable = usable_end(*region);
    if (start >= usable) return false;
    if (region->paged() &&
        !prepare_pages(region->part({start, std::min(end, usable)}), protection)) {
      return false;
    }
    if ((protection & PROT_WRITE) && region->is_view()) {
      const uint64_t call = vitals().calls.load(std::memory_order_relaxed);
      const bool is_first = std::exchange(last_storing_call_, call) != call;
      const AddressRange part{start, std::min(end, usable)};
      if (barrier_.is_closed(*region, part)) open_view(*region, part, is_first);
    }
    if (region->kind == Region::kStack && (parked_ || has_folded_stacks())) {
      unfold(*region);
    } else if (!region->shared && !region->paged() && !region->is_writable_code()) {
      const Window window{region->range.start, usable - region->range.start,
                          effective(region->protection), region->may_be_paged()};
      if (windows_.size() < windows_.capacity()) {
        windows_.push_back(window);
      } else {
        windows_[next_window_++ % windows_.size()] = window;
      }
    }
    start = usable;
  }
  return true;
}

// The runtime cannot take SIGBUS, nor load a page while the volume reads it. See guest::is_paged().
bool AddressSpace::prepare_pages(const Region& part, int protection) {
  PagedContent& file = *part.paged();
  const AddressRange range{part.offset, part.offset + part.range.size()};
  if (file.is_lost(range)) return false;
  if (protection & PROT_WRITE) {
    pager_.expect_stores();
    return !part.shared || file.can_fill_holes(range);
  }
  if (range.size() <= PagedContent::kChunkSize) {
    file.bring_in(range.start);
    file.bring_in(range.end - 1);
  }
  return true;
}

bool AddressSpace::may_be_paged(Address start, uint64_t size) const {
  if (const Window* const window = window_around(start, size)) return window->may_be_paged;
  for (auto next = regions_.first_ending_after(start);
       next != regions_.all().end() && next->first < start + size; ++next) {
    if (next->second.may_be_paged()) return true;
  }
  return false;
}

Result AddressSpace::await_pages(Thread& thread, AddressRange range) const {
  for (const Region& part : regions_.within(range)) {
    if (!part.paged()) continue;
    if (const Result parked = part.paged()->await_pages(thread, part.offsets())) return parked;
  }
  return 0;
}

void AddressSpace::map_afresh(const Region& region, int protection) {
  pager_.detach(region.range);
  live_code_.forget(region.range);
  on_disk_ -= interval_of(region.range);
  map_on_host(region, protection);
  if (region.paged()) pager_.attach(region);
}

void AddressSpace::record(Region region) {
  charge_work(kMappingWork);
  if (region.paged() && (region.is_data() || (region.protection & PROT_EXEC)))
    region.paged()->admit_all();
  barrier_.cover(region);
  regions_.put(std::move(region));
  regions_changed();
}

void AddressSpace::regions_changed() {
  windows_.clear();
  const uint64_t grown = std::max(regions_.charged_bytes(), inherited_bytes_) - inherited_bytes_;
  all_grown_bytes += grown - std::exchange(grown_bytes_, grown);
}

void AddressSpace::make_room_on_host(uint64_t mappings) {
  if (!host_mappings_.has_room(mappings)) {
    unpark(kAllOfGuest);
    windows_.clear();
    host_mappings_.make_room(regions_, on_disk_,
                             [this](const Region& part) { map_afresh(part, kReadWrite); });
  }
  host_mappings_.expect_more(mappings);
}

bool AddressSpace::unfold(const Region& region) {
  if (!has_folded_stacks()) return false;
  host_mappings_.keep_open(region);
  if (!host_mappings_.is_folded(region.range)) return false;
  make_room_on_host(kEnds);
  host_mappings_.unfold(region);
  return true;
}

bool AddressSpace::bring_back_stack(Address address) {
  const Aside aside;
  if (unpark({address, address + 1})) return true;
  const Region* region = regions_.find(address);
  return region && region->protection != PROT_NONE && unfold(*region);
}

// The runtime may give the host a buffer that it has checked, so that must stay open for the call.
void AddressSpace::open_view(const Region& view, AddressRange part, bool has_no_other_open) {
  if (has_no_other_open) barrier_.limit_openings();
  make_room_on_host(kEnds);
  barrier_.open(view, part);
}

bool AddressSpace::pass_barrier(Address address, bool by_server) {
  const Region* const region = regions_.find(address);
  if (!region || !barrier_.is_closed(*region, {address, address + 1})) return false;
  open_view(*region, {address, address + 1}, by_server);
  return true;
}

void AddressSpace::map(Region region) {
  undo_patches_in(region.range);
  make_room_on_host(kEnds);
  unpark(region.range);
  host_mappings_.forget(region.range);
  region.untouched = region.protection == PROT_NONE && !region.content;
  map_afresh(region, region.protection);
  if (may_be_marked(region)) HostMappings::prepare_for_folding(regions_, region.range);
  record(std::move(region));
}

void AddressSpace::unmap(AddressRange range) {
  undo_patches_in(range);
  make_room_on_host(kEnds);
  unpark(range);
  host_mappings_.forget(range);
  pager_.detach(range);
  live_code_.forget(range);
  on_disk_ -= interval_of(range);
  expect_of_host(munmap(pointer_to(range.start), range.size()) == 0, "unmap");
  charge_work(kMappingWork);
  regions_.remove(range);
  regions_changed();
}

void AddressSpace::protect(Region part, uint8_t protection) {
  INVARIANT(part.kind != Region::kTrampolines);
  if (part.protection == protection) return;
  undo_patches_in(part.range);
  const Address start = part.range.start;
  make_room_on_host(kEnds + 1);  // The guard below it may change too.
  unpark({start - kLargestGuard, part.range.end});
  host_mappings_.forget(part.range);
  live_code_.forget(part.range);
  if (may_be_marked(part)) madvise(pointer_to(start), part.range.size(), kMadviseRemoveGuard);
  const bool stored_to_file = part.stores_to_file();
  part.protection = protection;
  if (stored_to_file || part.stores_to_file()) {
    map_afresh(part, protection);
  } else {
    protect_on_host(part.range, protection);
  }
  part.untouched = false;
  record(std::move(part));
  mark_if_guard(regions_.find(start - 1));
}

void AddressSpace::relabel(Region part) {
  unfold(part);
  record(std::move(part));
}

void AddressSpace::discard(const Region& part) {
  INVARIANT(part.kind != Region::kTrampolines);
  if (part.shared) return;
  undo_patches_in(part.range);
  unpark(part.range);
  live_code_.let_store(part.range);
  if (intersects(on_disk_, interval_of(part.range))) {
    make_room_on_host(kEnds);
    return map_afresh(part, part.protection);
  }
  if (part.content || !part.is_charged()) return discard_on_host(part.range);
  // Clearing looks at the rest of a huge page too, and could not discard what is on disk.
  const AddressRange region = regions_.find(part.range.start)->range;
  if (intersects(on_disk_, interval_of(region))) return discard_on_host(part.range);
  discard_keeping_huge_pages(part.range, region);
}

void AddressSpace::move(Region part, Address to) {
  INVARIANT(part.kind != Region::kTrampolines);
  undo_patches_in(part.range);
  undo_patches_in({to, to + part.range.size()});
  make_room_on_host(2 * kEnds);
  unfold(part);
  unpark(part.range);
  unpark({to, to + part.range.size()});
  host_mappings_.forget({to, to + part.range.size()});
  pager_.detach({to, to + part.range.size()});
  live_code_.let_store(part.range);
  live_code_.forget({to, to + part.range.size()});
  barrier_.lift(part);
  if (part.paged()) {
    pager_.move(part, to);
  } else {
    move_on_host(part.range.start, part.range.size(), to);
  }
  const AddressSet moved = on_disk_ & interval_of(part.range);
  on_disk_ -= moved;
  on_disk_ -= interval_of({to, to + part.range.size()});
  const Address shift = to - part.range.start;
  for (const auto& run : moved) on_disk_ += interval_of({run.lower() + shift, run.upper() + shift});
  regions_.remove(part.range);
  part.range = {to, to + part.range.size()};
  record(std::move(part));
}

void AddressSpace::overwrite_code(Address address, ByteView code) {
  charge_work(kMappingWork);
  make_room_on_host(kEnds);
  const AddressRange pages{page_floor(address), page_ceiling(address + code.size())};
  protect_on_host(pages, kReadWrite);
  std::memcpy(pointer_to(address), code.data(), code.size());
  protect_on_host(pages, regions_.find(address)->protection);
}

// Where each guard is a mapping of its own, moving the stacks would take longer than the fork. And
// bringing one back costs ten times what forking it does, which only a server with time to spare
// can spread out unnoticed.
std::shared_ptr<ParkedStacks> AddressSpace::park_stacks(bool allowed) {
  const bool may_have_spans = allowed && regions_.mapped_bytes() >= kShortestStackSpan;
  const size_t spans = may_have_spans ? regions_.snapshot()->stack_spans.size() : 0;
  const bool worthwhile = host_marks_guards && load_.mostly_idle() && spans != 0;
  if (!worthwhile && !parked_) return nullptr;
  carrier_->call([&] {
    unpark(kAllOfGuest);
    windows_.clear();
    parked_ = nullptr;
    if (!worthwhile) return;
    make_room_on_host(kEnds * (ParkedStacks::kMostScatteredRuns + 2 * spans));
    if (host_mappings_.has_room(0) && !has_folded_stacks()) {
      parked_ = ParkedStacks::park(regions_.snapshot());
    }
  });
  return parked_;
}

void AddressSpace::between_entries() {
  const Aside aside;
  load_.count_entry();
  if (parked_ && parked_->bring_back_some()) parked_.reset();
}

std::shared_ptr<AddressSpace> AddressSpace::create_mould(const Regions& model,
                                                         uint64_t most_regions) {
  std::shared_ptr<AddressSpace> mould(new AddressSpace(0, Carrier::fork()));
  mould->regions_.put({.range = {kGuestStart, kGuestEnd}, .untouched = true});
  mould->carrier_->call([&] {
    for (const auto& [start, region] : model.all()) {
      if (!is_read_only_file(region) || mould->regions_.all().size() >= most_regions / 2) continue;
      mould->map_afresh(region, region.protection);
      mould->regions_.put(region);
    }
  });
  return mould;
}

std::shared_ptr<AddressSpace> AddressSpace::copy_mould() {
  std::shared_ptr<AddressSpace> copy(new AddressSpace(0, carrier_->fork_there()));
  copy->regions_ = regions_;
  copy->attach_paged_regions();
  return copy;
}

void AddressSpace::mould_like(const Regions& model, AddressRange part) {
  Region wanted = *model.find(part.start);
  const auto is_alike = [&](const Region& held) { return are_backed_alike(held, wanted); };
  if (std::ranges::all_of(regions_.within(part), is_alike)) return;
  if (wanted.may_fold()) wanted.range = run_of_stacks(model, wanted.range);
  for (const Region& held : regions_.within(wanted.range)) {
    if (is_alike(held)) continue;
    const Region like = wanted.part(held.range);
    map_afresh(like, kReadWrite);
    regions_.put({.range = like.range, .content = like.content, .offset = like.offset});
  }
}

void AddressSpace::move_into(Carrier::Handle carrier) {
  carrier_ = std::move(carrier);
  carrier_->space = this;
}

void AddressSpace::plan_over(const AddressSpace& mould, const Region& region, Steps& steps) {
  for (const Region& held : mould.regions_.within(region.range)) {
    const Region part = region.part(held.range);
    if (!are_backed_alike(held, part)) {
      steps.emplace_back([this, part] { map_afresh(part, while_filling(part)); });
      continue;
    }
    if (part.paged()) steps.emplace_back([this, part] { pager_.attach(part); });
    if (while_filling(held) != while_filling(part))
      steps.emplace_back([part] { protect_on_host(part.range, while_filling(part)); });
  }
}

void AddressSpace::keep_on_disk(AddressRange range, int file, uint64_t offset) {
  expect_of_host(
      mmap(pointer_to(range.start), range.size(), kReadWrite,
           MAP_FIXED | MAP_NORESERVE | MAP_PRIVATE, file, static_cast<off_t>(offset)) != MAP_FAILED,
      "map");
  host_mappings_.expect_more(kEnds);
  on_disk_ += interval_of(range);
}

void AddressSpace::restore_part(const Region& part) {
  map_afresh(part, part.shared ? part.protection : kReadWrite);
}

// A mould's regions cover all addresses. No region is copied, since that would count references.
AddressSpace::Differences AddressSpace::differences_from(const AddressSpace* mould) const {
  Differences found;
  if (!mould) {
    for (const auto& [start, region] : regions_.all()) found.regions.push_back(&region);
    return found;
  }
  auto next = mould->regions_.all().begin();
  const auto held_at = [&](Address address) -> const Region& {
    while (next->second.range.end <= address) ++next;
    return next->second;
  };
  const auto look_at_gap = [&](AddressRange gap) {
    Address at = gap.start;
    while (at < gap.end && held_at(at).untouched) at = held_at(at).range.end;
    if (at < gap.end) found.gaps.push_back(gap);
  };
  Address mapped = kGuestStart;
  for (const auto& [start, region] : regions_.all()) {
    look_at_gap({std::exchange(mapped, region.range.end), start});
    if (!is_inherited(held_at(start), region)) found.regions.push_back(&region);
  }
  look_at_gap({mapped, kGuestEnd});
  return found;
}

AddressSpace::Steps AddressSpace::plan_restore(const AddressSpace* mould,
                                               const Differences& differences) {
  regions_changed();
  Steps steps;
  for (const AddressRange gap : differences.gaps) {
    steps.emplace_back(
        [gap] { expect_of_host(munmap(pointer_to(gap.start), gap.size()) == 0, "unmap"); });
  }
  for (const Region* region : differences.regions) {
    barrier_.cover(*region);
    if (mould && may_be_moulded(*region)) {
      plan_over(*mould, *region, steps);
    } else {
      steps.emplace_back([this, region] { map_afresh(*region, while_filling(*region)); });
    }
  }
  if (mould) host_mappings_.expect_more(kEnds * mould->regions_.all().size());
  return steps;
}

void AddressSpace::fill(Address address, const std::function<void()>& write) const {
  const Region& region = *regions_.find(address);
  if (!is_read_only_file(region)) return write();
  protect_on_host(region.range, kReadWrite);
  write();
  protect_on_host(region.range, region.protection);
}

void AddressSpace::protect_restored() const {
  for (const auto& [start, region] : regions_.all()) {
    if (!region.may_fold() && region.protection != while_filling(region)) {
      protect_on_host(region.range, region.protection);
    }
  }
}

void AddressSpace::end_restore() {
  host_mappings_.expect_more(regions_.mapping_cost());
  for (const auto& [start, region] : regions_.all()) {
    if (!region.may_fold() || region.protection != PROT_NONE || mark_if_guard(&region)) continue;
    protect_on_host(region.range, PROT_NONE);
    make_room_on_host(kEnds);
  }
}

}  // namespace understudy::runtime
