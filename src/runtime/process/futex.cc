#include "runtime/process/futex.h"

#include <linux/futex.h>

#include <boost/intrusive/set.hpp>

#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/kernel/time_values.h"
#include "runtime/process/calls.h"

namespace understudy::runtime {
namespace {

namespace intrusive = boost::intrusive;

struct KeyOfThread {
  using type = FutexKey;
  const FutexKey& operator()(const Thread& thread) const { return thread.futex.key; }
};

// Threads with the same key are in the order in which they came.
intrusive::multiset<
    Thread, intrusive::constant_time_size<false>, intrusive::key_of_value<KeyOfThread>,
    intrusive::member_hook<Thread, decltype(Thread::futex_hook), &Thread::futex_hook>>
    waiters;

constexpr uint64_t kWoken = 1;  // In CallState::progress.

// A waiter for a priority-inheriting lock has no bits, so that only the lock's owner can wake it.
constexpr uint32_t kAwaitsLock = 0;
WaitQueue owner_ended;

FutexKey key_at(Address address, bool may_be_shared) {
  if (address % sizeof(uint32_t) != 0) fail(EINVAL);
  const AddressSpace& space = current_space();
  if (may_be_shared) {
    const Region* region = space.regions().find(address);
    if (!region) fail(EFAULT);
    if (region->shared) {
      return {true, region->content->id(), region->offset + address - region->range.start};
    }
  }
  return {false, space.id(), address};
}

void end_wait(Thread& waiter) {
  waiter.futex_hook.unlink();
  waiter.call.progress = kWoken;
  wake(waiter);
}

int wake_waiters_of(const FutexKey& key, int most, uint32_t bits = FUTEX_BITSET_MATCH_ANY) {
  int count = 0;
  for (auto at = waiters.lower_bound(key); at != waiters.end() && at->futex.key == key;) {
    Thread& waiter = *at++;
    if (!(waiter.futex.bits & bits)) continue;
    end_wait(waiter);
    if (++count >= most) break;
  }
  return count;
}

std::optional<Duration> read_timeout(Thread& thread, int operation, Address timeout) {
  if (timeout == 0) return {};
  const Duration time = to_duration(guest::read<timespec>(timeout));
  if ((operation & FUTEX_CMD_MASK) == FUTEX_WAIT) return time;
  thread.call.deadline.reset();  // The time of day may have fallen behind since the wait began.
  const bool is_real =
      (operation & FUTEX_CLOCK_REALTIME) || (operation & FUTEX_CMD_MASK) == FUTEX_LOCK_PI;
  return time - read_clock(is_real ? CLOCK_REALTIME : CLOCK_MONOTONIC);
}

// The thread stays among the waiters until it is woken or stopped, or its call ends.
Result wait(Thread& thread, const FutexWait& wait, Address address, uint32_t expected,
            std::optional<Duration> timeout) {
  if (!thread.futex_hook.is_linked()) {
    if (guest::read<uint32_t>(address) != expected) return -EAGAIN;
    thread.futex = wait;
    waiters.insert(thread);
  }
  if (timed_out(thread, timeout)) return -ETIMEDOUT;
  return timeout ? kBlockedNoRestart : kBlocked;
}

Thread* next_owner(const FutexKey& key) {
  const auto [first, end] = waiters.equal_range(key);
  const auto found =
      std::find_if(first, end, [](const Thread& each) { return each.futex.bits == kAwaitsLock; });
  return found == end ? nullptr : &*found;
}

Pid owner_in(uint32_t word) {
  return static_cast<Pid>(word & FUTEX_TID_MASK);
}

// Threads have no priorities here, so all that such a lock adds is an owner, who hands it on.
Result try_lock(Thread& thread, const FutexKey& key, Address address) {
  const auto word = guest::read<uint32_t>(address);
  const Pid owner = owner_in(word);
  if (owner == thread.tid) return -EDEADLK;
  if (find_thread(owner)) {
    guest::write<uint32_t>(address, word | FUTEX_WAITERS);
    return -EAGAIN;
  }
  if (owner != 0 && !thread.call.has_blocked) return -ESRCH;
  thread.futex_hook.unlink();
  const uint32_t died = owner != 0 ? FUTEX_OWNER_DIED : word & FUTEX_OWNER_DIED;
  guest::write<uint32_t>(address, thread.tid | died | (next_owner(key) ? FUTEX_WAITERS : 0));
  return 0;
}

Result lock(Thread& thread, const FutexKey& key, Address address, std::optional<Duration> timeout) {
  if (const Result result = try_lock(thread, key, address); result != -EAGAIN) return result;
  if (timed_out(thread, timeout)) return -ETIMEDOUT;
  if (!thread.futex_hook.is_linked()) {
    thread.futex = {key, kAwaitsLock};
    waiters.insert(thread);
  }
  return block_on(thread, owner_ended, kBlockedAlwaysRestart);
}

Result unlock(const Thread& thread, const FutexKey& key, Address address) {
  if (owner_in(guest::read<uint32_t>(address)) != thread.tid) return -EPERM;
  Thread* next = next_owner(key);
  guest::write<uint32_t>(address, next ? FUTEX_WAITERS | next->tid : 0);
  if (next) end_wait(*next);
  return 0;
}

Result requeue(const FutexKey& from, const FutexKey& to, int most_woken, int most_moved) {
  if (most_woken < 0 || most_moved < 0) return -EINVAL;
  const int woken = most_woken > 0 ? wake_waiters_of(from, most_woken) : 0;
  std::vector<Thread*> moved;
  for (auto [at, end] = waiters.equal_range(from); at != end && std::ssize(moved) < most_moved;) {
    moved.push_back(&*at++);
  }
  for (Thread* waiter : moved) {
    waiter->futex_hook.unlink();
    waiter->futex.key = to;
    waiters.insert(*waiter);
  }
  return woken + std::ssize(moved);
}

// Changes the word as FUTEX_WAKE_OP's `code` says, and returns its test of the old value.
bool apply_operation(Address address, uint32_t code) {
  const uint32_t operation = (code >> 28) & 7;
  const uint32_t test = (code >> 24) & 15;
  if (operation > FUTEX_OP_XOR || test > FUTEX_OP_CMP_GE) fail(ENOSYS);
  auto argument = static_cast<uint32_t>(static_cast<int32_t>(code << 8) >> 20);
  if (code >> 31) argument = 1U << (argument & 31);
  const int32_t limit = static_cast<int32_t>(code << 20) >> 20;
  const auto old = guest::read<int32_t>(address);
  const std::array results{argument, old + argument, old | argument, old & ~argument,
                           old ^ argument};
  guest::write(address, results[operation]);
  return std::array{old == limit, old != limit,  (old < limit),
                    old <= limit, (old > limit), old >= limit}[test];
}

void abandon_robust_lock(const Thread& thread, Address address, bool pending) {
  const auto word = guest::read<uint32_t>(address);
  const bool owned = (word & FUTEX_TID_MASK) == static_cast<uint32_t>(thread.tid);
  if (owned) guest::write<uint32_t>(address, (word & FUTEX_WAITERS) | FUTEX_OWNER_DIED);
  if (owned || (pending && word == 0)) wake_waiters_of(key_at(address, true), 1);
}

// `reach` comes before each access.
void walk_robust_list(const Thread& thread, const Reach& reach, const auto& visit) {
  struct Head {
    Address first;
    uint64_t offset;
    Address pending;
  };
  constexpr Address kPointerBits = ~Address{1};
  reach(thread.robust_list, sizeof(Head));
  const auto head = guest::read<Head>(thread.robust_list);
  const Address pending = head.pending & kPointerBits;
  Address link = head.first & kPointerBits;
  for (int count = 0; link != thread.robust_list && count < ROBUST_LIST_LIMIT; ++count) {
    if (link != pending) visit(link + head.offset, false);
    reach(link, sizeof(Address));
    link = guest::read<Address>(link) & kPointerBits;
  }
  if (pending != 0) visit(pending + head.offset, true);
}

template <class Work>
void ignoring_bad_addresses(const Work& work) {
  try {
    work();
  } catch (const CallEnded&) {
  }
}

}  // namespace

Result sys_futex(Thread& thread, Address address, int operation, uint32_t value, uint64_t fourth,
                 Address second, uint32_t third) {
  const bool may_be_shared = !(operation & FUTEX_PRIVATE_FLAG);
  const int command = operation & FUTEX_CMD_MASK;
  // Its memory, or that of its timeout, may have been unmapped since the wait began.
  if (thread.call.progress == kWoken) return 0;
  const FutexKey key =
      thread.futex_hook.is_linked() ? thread.futex.key : key_at(address, may_be_shared);
  const bool has_bits = command == FUTEX_WAIT_BITSET || command == FUTEX_WAKE_BITSET;
  const uint32_t bits = has_bits ? third : FUTEX_BITSET_MATCH_ANY;
  if (bits == 0) return -EINVAL;
  const auto count = static_cast<int>(value);
  switch (command) {
    case FUTEX_WAIT:
    case FUTEX_WAIT_BITSET:
      return wait(thread, {key, bits}, address, value, read_timeout(thread, operation, fourth));
    case FUTEX_WAKE:
    case FUTEX_WAKE_BITSET:
      return wake_waiters_of(key, count, bits);
    case FUTEX_CMP_REQUEUE:
      if (guest::read<uint32_t>(address) != third) return -EAGAIN;
      [[fallthrough]];
    case FUTEX_REQUEUE:
      return requeue(key, key_at(second, may_be_shared), count, static_cast<int>(fourth));
    case FUTEX_WAKE_OP: {
      const FutexKey other = key_at(second, may_be_shared);
      const bool both = apply_operation(second, third);
      const int woken = wake_waiters_of(key, count);
      return woken + (both ? wake_waiters_of(other, static_cast<int>(fourth)) : 0);
    }
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
      return lock(thread, key, address, read_timeout(thread, operation, fourth));
    case FUTEX_TRYLOCK_PI:
      return try_lock(thread, key, address);
    case FUTEX_UNLOCK_PI:
      return unlock(thread, key, address);
    default:
      return unsupported(ENOSYS, "futex operation {}", command);
  }
}

Result sys_set_robust_list(Thread& thread, Address head, size_t size) {
  if (size != sizeof(robust_list_head)) return -EINVAL;
  thread.robust_list = head;
  return 0;
}

Result sys_get_robust_list(Thread& thread, Pid tid, Address head, Address size) {
  const Thread* target = tid == 0 ? &thread : find_thread(tid);
  if (!target) return -ESRCH;
  if (target->process != thread.process) return -EPERM;
  guest::write(head, target->robust_list);
  guest::write(size, sizeof(robust_list_head));
  return 0;
}

Result sys_set_tid_address(Thread& thread, Address address) {
  thread.clear_tid = address;
  return thread.tid;
}

void release_futexes(Thread& thread) {
  if (thread.robust_list != 0) {
    ignoring_bad_addresses([&] {
      walk_robust_list(
          thread, [](Address, size_t) {},
          [&](Address lock, bool pending) { abandon_robust_lock(thread, lock, pending); });
    });
  }
  if (thread.clear_tid != 0) {
    ignoring_bad_addresses([&] {
      guest::write<uint32_t>(thread.clear_tid, 0);
      wake_waiters_of(key_at(thread.clear_tid, true), 1);
    });
  }
  thread.robust_list = thread.clear_tid = 0;
  owner_ended.wake_all();
}

void reach_futexes(const Thread& thread, const Reach& reach) {
  reach(thread.clear_tid, sizeof(uint32_t));
  ignoring_bad_addresses([&] {
    walk_robust_list(thread, reach, [&](Address lock, bool) { reach(lock, sizeof(uint32_t)); });
  });
}

void save_futexes(Writer& writer) {
  std::vector<Pid> order;
  for (const Thread& thread : waiters) order.push_back(thread.tid);
  writer(order, owner_ended);
}

void load_futexes(Reader& reader) {
  for (const Pid tid : reader.read<std::vector<Pid>>()) waiters.insert(*kernel.threads.at(tid));
  reader(owner_ended);
}

}  // namespace understudy::runtime
