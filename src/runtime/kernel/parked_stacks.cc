#include "runtime/kernel/parked_stacks.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>

#include "base/files.h"
#include "runtime/carrier/host_memory.h"

namespace understudy::runtime {
namespace {

// Each takes about 10 µs from the server.
constexpr int kRunsAtATime = 4;

// Free addresses that lie within their gigabytes as `range` does.
std::optional<Address> reserve_place_for(AddressRange range) {
  const uint64_t size = range.size() + kGiB;
  void* reserved = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return std::nullopt;
  munmap(reserved, size);
  const auto start = reinterpret_cast<Address>(reserved);
  if (start < kGuestEnd) return std::nullopt;
  return start + (range.start - start) % kGiB;
}

}  // namespace

ParkedStacks::ParkedStacks(std::shared_ptr<const RegionsSnapshot> regions)
    : regions_(std::move(regions)), memory_(open("/proc/self/mem", O_RDONLY | O_CLOEXEC)) {}

std::shared_ptr<ParkedStacks> ParkedStacks::park(std::shared_ptr<const RegionsSnapshot> regions) {
  std::shared_ptr<ParkedStacks> parked(new ParkedStacks(std::move(regions)));
  if (parked->memory_.get() < 0) return nullptr;
  for (const AddressRange home : parked->regions_->stack_spans) parked->park_span(home);
  return parked;
}

// The carrier has one thread, so nothing else can map the place meanwhile.
void ParkedStacks::park_span(AddressRange home) {
  const std::optional<Address> place = reserve_place_for(home);
  if (!place) return;
  move_on_host(home.start, home.size(), *place);
  madvise(pointer_to(*place), home.size(), MADV_DONTFORK);
  spans_[home.end] = {home, *place - home.start,
                      std::vector<std::atomic<State>>(home.size() / kHugePageSize)};
}

void ParkedStacks::include_in_forks() {
  for (const auto& [end, span] : spans_) {
    uint8_t* place = pointer_to(span.home.start + span.shift);
    expect_of_host(madvise(place, span.home.size(), MADV_DOFORK) == 0, "move");
  }
}

bool ParkedStacks::covers(Address address) const {
  const auto span = spans_.upper_bound(address);
  return span != spans_.end() && span->second.home.start <= address;
}

// The page map counts guard pages as own, so only the stretches between them are looked at.
ParkedStacks::Copy ParkedStacks::read(const Span& span, Address slice) const {
  const auto& stretches = regions_->private_memory;
  const Address slice_end = slice + kHugePageSize;
  Copy copy;
  for (auto stretch = std::partition_point(stretches.begin(), stretches.end(),
                                           [&](const auto& one) { return one.range.end <= slice; });
       stretch != stretches.end() && stretch->range.start < slice_end; ++stretch) {
    const Address start = std::max(slice, stretch->range.start) + span.shift;
    const Address end = std::min(slice_end, stretch->range.end) + span.shift;
    for_each_run(page_map_.own_pages({start, end}), start, [&](AddressRange run) {
      Bytes& bytes = copy.emplace_back(run.start - span.shift, Bytes(run.size())).second;
      if (read_at(memory_.get(), bytes, run.start) != bytes.size()) fail_to_read_memory();
    });
  }
  return copy;
}

void ParkedStacks::copy(Span& span, Address slice) {
  std::atomic<State>& state = span.state(slice);
  if (State away = State::kAway; state.compare_exchange_strong(away, State::kBeingCopied)) {
    if (Copy pages = read(span, slice); !pages.empty()) {
      const std::lock_guard lock(mutex_);
      copies_[slice] = std::move(pages);
    }
    state = State::kCopied;
  }
  while (state == State::kBeingCopied) sched_yield();
}

ParkedStacks::Copy ParkedStacks::take_copy(Address address) {
  const Address slice = address & -kHugePageSize;
  copy(spans_.upper_bound(slice)->second, slice);
  const std::lock_guard lock(mutex_);
  auto taken = copies_.extract(slice);
  return taken ? std::move(taken.mapped()) : Copy();
}

void ParkedStacks::copy_all() {
  for (auto& [end, span] : spans_) {
    for (Address slice = span.home.start; slice < end; slice += kHugePageSize) copy(span, slice);
  }
}

// Returns the run's end.
Address ParkedStacks::bring_back_run(Span& span, Address first, Address limit) {
  Address end = first;
  for (; end < limit && span.state(end) == State::kCopied; end += kHugePageSize) {
    span.state(end) = State::kBack;
  }
  move_on_host(first + span.shift, end - first, first);
  ++runs_back_;
  return end;
}

bool ParkedStacks::bring_back(AddressRange range) {
  if (runs_back_ >= kMostScatteredRuns) range = kAllOfGuest;
  bool any = false;
  for (auto at = spans_.upper_bound(range.start);
       at != spans_.end() && at->second.home.start < range.end; ++at) {
    Span& span = at->second;
    const Address first = std::max(range.start & -kHugePageSize, span.home.start);
    const Address limit = std::min(range.end, span.home.end);
    for (Address slice = first; slice < limit; slice += kHugePageSize) copy(span, slice);
    for (Address slice = first; slice < limit; slice += kHugePageSize) {
      if (span.state(slice) == State::kBack) continue;
      bring_back_run(span, slice, limit);
      any = true;
    }
  }
  if (range.size() == kAllOfGuest.size()) {
    runs_back_ = 0;
    all_back_below_ = kGuestEnd;
  }
  return any;
}

// In order of address, so each run joins the mappings on both its sides.
bool ParkedStacks::bring_back_some() {
  int runs = 0;
  for (auto at = spans_.upper_bound(all_back_below_); at != spans_.end(); ++at) {
    Span& span = at->second;
    Address& next = all_back_below_ = std::max(all_back_below_, span.home.start);
    while (next < span.home.end) {
      const State state = span.state(next);
      if (state == State::kBack) {
        next += kHugePageSize;
      } else if (state == State::kCopied && runs++ < kRunsAtATime) {
        next = bring_back_run(span, next, span.home.end);
        runs_back_ -= std::min<size_t>(runs_back_, 2);
      } else {
        return false;
      }
    }
  }
  return true;
}

}  // namespace understudy::runtime
