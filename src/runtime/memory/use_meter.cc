#include "runtime/memory/use_meter.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <thread>

#include "base/buffer_pool.h"
#include "base/host_resources.h"
#include "runtime/carrier/shared_heap.h"
#include "runtime/channel/runtime_files.h"
#include "runtime/host/aside.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/memory/process_sizes.h"
#include "runtime/memory/shared_memory.h"

namespace understudy::runtime {
namespace {

constexpr Duration kShortestInterval = 5ms;
constexpr Duration kLongestInterval = 1s;
constexpr uint64_t kFastestGrowthPerMillisecond = 4 * kMiB;
constexpr int kRestPerWork = 10;
// Slowly, because what the next checkpoint or burst would only fetch again should stay.
constexpr Duration kSweepInterval = 15s;
// A smaller change in what is mapped can wait for the next measurement.
constexpr uint64_t kNoticedShare = 32;
constexpr uint64_t kMostUnnoticed = 256 * kMiB;
constexpr uint64_t kMostUnnoticedGrowth = 16 * kMiB;
constexpr uint64_t kLastFreeMemory = 256 * kMiB;

// What the meter's thread knows of the server.
struct Brief {
  Index entry = 0;
  HostLimits limits;
  uint64_t granted = 0;
  uint64_t mapped = 0;
  std::vector<Subject> subjects;
  bool has_shared_memory = false;
};

std::mutex mutex;
std::condition_variable changed;
Brief brief;
bool is_news = false;
std::atomic<Index> last_entry = 0;
boost::unordered_flat_map<Pid, Subject> census;  // Of the processes that have memory.

// Leaves one for each address space, in the order of their pids.
void sort_out(std::vector<Subject>& subjects) {
  std::ranges::sort(subjects, {},
                    [](const Subject& one) { return std::pair(one.carrier, one.borrows); });
  const auto are_alike = [](const Subject& one, const Subject& other) {
    return one.carrier == other.carrier;
  };
  subjects.erase(std::unique(subjects.begin(), subjects.end(), are_alike), subjects.end());
  std::ranges::sort(subjects, {}, &Subject::pid);
  std::map<uint64_t, size_t> sizes;
  for (const Subject& subject : subjects) sizes[subject.family] += subject.family != 0 ? 1 : 0;
  for (Subject& subject : subjects) subject.has_relatives = sizes[subject.family] > 1;
}

std::string describe(const Subject& subject, std::string_view file) {
  return read_kernel_file(fmt::format("/proc/{}/{}", subject.carrier, file));
}

void sweep() {
  sweep_heap();
  process_pool().sweep();
}

// The primary's verdict cannot reach a process that fills the machine within one entry. It is
// killed here as the kernel soon would, but before the replica has been starved.
void spare_the_host(const Subject& largest, uint64_t used) {
  const HostResources machine = HostResources::measure();
  if (machine.free_memory + machine.free_swap > std::min(used / 16, kLastFreeMemory)) return;
  if (getpgid(largest.carrier) == getpid()) kill(largest.carrier, SIGKILL);
}

ServerUse measure(Brief known, ProcessSizes& sizes) {
  const uint64_t limit = known.limits.memory;
  const uint64_t mapped = AddressSpace::grown_bytes_of_all();
  sizes.measure(known.subjects);
  if (bytes_of_all(known.subjects) > limit / 4)
    known.entry = sizes.discount(known.subjects, known.entry);
  uint64_t used = bytes_of_all(known.subjects);
  RuntimeFiles files = measure_runtime_files(getpid());
  if (used + sum(files.in_memory) > limit && sum(files.in_memory) > limit / 4) {
    for (int sweeps = 2; sweeps > 0; --sweeps) sweep();
    files = measure_runtime_files(getpid());
  }
  used += sum(files.in_memory);
  const bool may_kill = used > limit || vitals().seeks_largest;
  if (may_kill && known.has_shared_memory && known.subjects.size() > 1) {
    sizes.charge_shared_memory(known.subjects, std::move(files.shared));
  }

  ServerUse use{.entry = known.entry,
                .memory = {used, mapped},
                .processes = known.subjects.size(),
                .limits = known.limits,
                .granted = known.granted};
  if (known.subjects.empty()) return use;
  const Subject largest = std::ranges::max(known.subjects, {}, &Subject::bytes);
  use.largest_process = largest.pid;
  if (is_beyond_grant(used, known.granted)) spare_the_host(largest, used);
  return use;
}

class Growth {
 public:
  // Whether the server is larger than it was last seen to be in an earlier entry.
  bool goes_on(const ServerUse& use, Index entry) {
    if (entry_ == 0) latest_ = use.memory.used;
    if (std::exchange(entry_, entry) != entry) earlier_ = latest_;
    latest_ = use.memory.used;
    return latest_ > earlier_ + std::min(use.granted / kNoticedShare, kMostUnnoticedGrowth);
  }

 private:
  Index entry_ = 0;
  uint64_t earlier_ = 0;
  uint64_t latest_ = 0;
};

// The soonest that the server could reach its limit, then outgrow its grant, then fill the
// machines.
Duration interval_after(const ServerUse& use) {
  const uint64_t limit = use.limits.memory;
  const uint64_t next = use.memory.used <= limit                         ? limit
                        : !is_beyond_grant(use.memory.used, use.granted) ? use.granted / 4 * 5
                                                                         : limit / 4 * 7;
  const uint64_t room = next - std::min(next, use.memory.used);
  return std::min<uint64_t>(room / kFastestGrowthPerMillisecond, kLongestInterval / 1ms) * 1ms;
}

Brief await_brief(Instant earliest, Instant latest) {
  std::unique_lock lock(mutex);
  changed.wait_until(lock, latest, [] { return is_news; });
  lock.unlock();
  std::this_thread::sleep_until(earliest);
  lock.lock();
  is_news = false;
  brief.entry = last_entry;
  Brief known = brief;
  known.subjects.reserve(census.size());
  for (const auto& [pid, subject] : census) known.subjects.push_back(subject);
  lock.unlock();
  sort_out(known.subjects);
  return known;
}

}  // namespace

void tell_use_meter() {
  const Aside aside;
  const bool has_shared_memory = !SharedMemory::all().empty();
  const uint64_t mapped = AddressSpace::grown_bytes_of_all();
  const bool urgent = last_entry == 0 || host.limits != brief.limits ||
                      host.granted_memory != brief.granted ||
                      std::max(mapped, brief.mapped) - std::min(mapped, brief.mapped) >
                          std::min(host.limits.memory / kNoticedShare, kMostUnnoticed);
  if (urgent || has_shared_memory != brief.has_shared_memory) {
    const std::lock_guard lock(mutex);
    brief.has_shared_memory = has_shared_memory;
    last_entry = host.entry;
    if (!urgent) return;
    brief.limits = host.limits;
    brief.granted = host.granted_memory;
    brief.mapped = mapped;
    is_news = true;
    changed.notify_one();
  }
  last_entry.store(host.entry, std::memory_order_release);
}

void tell_use_meter_of(const Process& process) {
  const std::lock_guard lock(mutex);
  if (const AddressSpace* space = process.memory.get()) {
    census[process.pid] = {.pid = process.pid,
                           .carrier = space->carrier().pid(),
                           .family = space->family() ? space->family()->id() : 0,
                           .borrows = process.holds_parent};
  } else {
    census.erase(process.pid);
  }
  set_heap_sharers(census.size());
}

void run_use_meter() {
  Instant swept = Clock::now();
  ProcessSizes sizes(describe);
  Growth growth;
  bool was_swelling = false;
  for (Instant earliest = swept, latest = swept + kLongestInterval;;) {
    Brief known = await_brief(earliest, latest);
    const Instant start = Clock::now();
    const Index entry = known.entry;
    ServerUse use = or_fail([&] { return measure(std::move(known), sizes); });
    if (growth.goes_on(use, entry) && is_beyond_grant(use.memory.used, use.granted)) {
      use.swelling = vitals().moment;
    }
    vitals().use.write(use);
    if (std::exchange(was_swelling, use.swelling.has_value()) || use.swelling) wake_replica();
    const Instant end = Clock::now();
    earliest =
        end + std::max(kShortestInterval, (end - start - sizes.take_time_walking()) * kRestPerWork);
    latest = earliest + interval_after(use);
    if (start < swept + kSweepInterval) continue;
    swept = start;
    or_fail(sweep);
  }
}

}  // namespace understudy::runtime
