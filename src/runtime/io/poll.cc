// poll and select.
#include <bit>

#include "runtime/host/host.h"
#include "runtime/io/calls.h"
#include "runtime/io/timeouts.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

using Watches = boost::container::small_vector<pollfd, 8>;

int16_t events_of(Thread& thread, const pollfd& watch) {
  if (watch.fd < 0) return 0;
  const File* const file = find_file(thread, watch.fd);
  if (file == nullptr) return POLLNVAL;
  return static_cast<int16_t>(file->ready(thread) & (watch.events | POLLERR | POLLHUP));
}

Result block_on_all(Thread& thread, const Watches& watches) {
  for (const pollfd& watch : watches) {
    File* const file = find_file(thread, watch.fd);
    if (file == nullptr) continue;
    const uint32_t output = watch.events & kWritable;
    if (output != 0) file->writers().add(thread);
    if (output == 0 || output != static_cast<uint16_t>(watch.events)) file->readers().add(thread);
  }
  return kBlockedNoRestart;
}

// A pending signal interrupts even a call that was not to wait.
bool ends_quietly(Thread& thread, const Watches& watches, std::optional<Duration> timeout) {
  if (!timed_out(thread, timeout) || signal_pending(thread)) return false;
  const auto has_arrived = [&](const pollfd& watch) {
    const File* const file = find_file(thread, watch.fd);
    return file != nullptr && (watch.events & kReadable) != 0 && file->hides_input();
  };
  return std::ranges::none_of(watches, has_arrived) || !wait_longer(thread, timeout.value_or(0ns));
}

Result poll(Thread& thread, Address array, uint32_t size, std::optional<Duration> timeout) {
  if (size > thread.process->limits[RLIMIT_NOFILE].soft) return -EINVAL;
  const MutableBytes memory = guest::writable(array, size * sizeof(pollfd));
  Watches watches(size);
  const MutableBytes copy(reinterpret_cast<uint8_t*>(watches.data()), memory.size());
  std::copy(memory.begin(), memory.end(), copy.begin());

  Result count = 0;
  for (pollfd& watch : watches) {
    watch.revents = events_of(thread, watch);
    count += watch.revents != 0 ? 1 : 0;
  }
  std::copy(copy.begin(), copy.end(), memory.begin());
  charge_bytes(memory.size());
  return count > 0 || ends_quietly(thread, watches, timeout) ? count
                                                             : block_on_all(thread, watches);
}

// One of select's three bitmaps.
struct DescriptorSet {
  MutableBytes bits;
  int16_t asks;
  int16_t satisfied_by;

  bool has(int fd) const { return !bits.empty() && (bits[fd / 8] >> (fd % 8) & 1) != 0; }
  bool is_ready(const pollfd& watch) const {
    return (watch.events & asks) != 0 && (watch.revents & satisfied_by) != 0;
  }
};

using DescriptorSets = std::array<DescriptorSet, 3>;

Watches watches_of(Thread& thread, const DescriptorSets& sets, int end) {
  Watches watches;
  for (int fd = 0; fd < end; ++fd) {
    pollfd watch{.fd = fd};
    for (const DescriptorSet& set : sets) watch.events |= set.has(fd) ? set.asks : int16_t{0};
    if (watch.events == 0) continue;
    watch.revents = events_of(thread, watch);
    if (watch.revents == POLLNVAL) fail(EBADF);
    watches.push_back(watch);
  }
  return watches;
}

Result select(Thread& thread, int end, std::array<Address, 3> bitmaps,
              std::optional<Duration> timeout) {
  if (end < 0) return -EINVAL;
  // Linux looks no further than its table of descriptors, whose size is a power of two.
  const auto table_size = std::bit_ceil<uint32_t>(std::max(thread.process->descriptors.end(), 64));
  end = std::min(end, static_cast<int>(table_size));
  const auto bits_at = [&](Address bitmap) {
    return guest::writable(bitmap, bitmap == 0 ? 0 : (end + 63) / 64 * 8);
  };
  const DescriptorSets sets{{{bits_at(bitmaps[0]), POLLIN, POLLIN | POLLHUP | POLLERR},
                             {bits_at(bitmaps[1]), POLLOUT, POLLOUT | POLLERR},
                             {bits_at(bitmaps[2]), POLLPRI, POLLPRI}}};
  const Watches watches = watches_of(thread, sets, end);

  Result count = 0;
  for (const DescriptorSet& set : sets) {
    for (const pollfd& watch : watches) count += set.is_ready(watch) ? 1 : 0;
  }
  if (count == 0 && !ends_quietly(thread, watches, timeout)) return block_on_all(thread, watches);

  for (const DescriptorSet& set : sets) {
    std::fill(set.bits.begin(), set.bits.end(), 0);
    for (const pollfd& watch : watches) {
      if (set.is_ready(watch)) set.bits[watch.fd / 8] |= 1 << (watch.fd % 8);
    }
  }
  return count;
}

// Linux writes back the time that is left, unless the memory is read-only.
Result leave_time(Thread& thread, Result result, Address timeout, auto convert) {
  if (timeout == 0 || !thread.call.deadline) return result;
  if (is_blocked(result) && !signal_pending(thread)) return result;
  try {
    guest::write(timeout, convert(std::max(*thread.call.deadline - host.clocks.monotonic(), 0ns)));
  } catch (const CallEnded&) {
    return result;
  }
  return result;
}

}  // namespace

Result sys_poll(Thread& thread, Address array, uint32_t size, int milliseconds) {
  return poll(thread, array, size, timeout_of(milliseconds));
}

Result sys_ppoll(Thread& thread, Address array, uint32_t size, Address timeout, Address mask,
                 size_t mask_size) {
  const std::optional<Duration> limit = timeout_at<timespec>(timeout);
  use_signal_mask_for_call(thread, mask, mask_size);
  return leave_time(thread, poll(thread, array, size, limit), timeout, to_timespec);
}

Result sys_select(Thread& thread, int end, Address in, Address out, Address urgent,
                  Address timeout) {
  std::optional<Duration> limit;
  if (timeout != 0) {
    // select alone accepts more than a second of microseconds.
    const auto time = guest::read<timeval>(timeout);
    limit = to_duration(timeval{time.tv_sec, time.tv_usec % 1'000'000}) +
            std::chrono::seconds(std::clamp<int64_t>(time.tv_usec / 1'000'000, 0, INT32_MAX));
  }
  return leave_time(thread, select(thread, end, {in, out, urgent}, limit), timeout, to_timeval);
}

Result sys_pselect6(Thread& thread, int end, Address in, Address out, Address urgent,
                    Address timeout, Address mask_and_size) {
  const std::optional<Duration> limit = timeout_at<timespec>(timeout);
  if (mask_and_size != 0) {
    const auto [mask, size] = guest::read<std::array<uint64_t, 2>>(mask_and_size);
    use_signal_mask_for_call(thread, mask, size);
  }
  return leave_time(thread, select(thread, end, {in, out, urgent}, limit), timeout, to_timespec);
}

}  // namespace understudy::runtime
