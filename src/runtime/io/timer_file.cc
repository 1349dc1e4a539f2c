#include "runtime/io/timer_file.h"

#include <sys/timerfd.h>

#include <map>

#include "runtime/host/host.h"
#include "runtime/io/calls.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/time_values.h"

namespace understudy::runtime {
namespace {

class TimerFile;

// Timers that have nothing to be read yet, by time and then by id. One that has expired needs no
// further entries until it is read, however short its interval.
std::map<std::pair<Duration, uint64_t>, TimerFile*> armed;

class TimerFile : public Saved<TimerFile, File> {
 public:
  static constexpr std::string_view kKind = "timerfd";

  TimerFile() = default;
  TimerFile(int clock, int flags, JobId job)
      : Saved(O_RDWR | (flags & TFD_NONBLOCK)), clock_(clock), job_(job) {}
  ~TimerFile() override { set_due(std::nullopt); }

  void set(const itimerspec& setting, bool is_absolute) {
    const Duration value = to_duration(setting.it_value);
    interval_ = to_duration(setting.it_interval);
    not_before_ = is_absolute && clock_ == CLOCK_REALTIME ? value : 0ns;
    if (value == 0ns) return set_due(std::nullopt);
    set_due(host.clocks.monotonic() + value - (is_absolute ? read_clock(clock_) : 0ns));
    if (expirations() > 0) expire();
  }

  itimerspec get() const {
    const std::optional<Duration> next = next_due();
    return {to_timespec(interval_),
            to_timespec(next ? std::max(*next - host.clocks.monotonic(), 1ns) : 0ns)};
  }

  void expire() {
    if (const Duration early = not_before_ - host.clocks.time_of_day(); early > 0ns) {
      return set_due(host.clocks.monotonic() + early);
    }
    armed.erase({*due_, id()});
    has_notified_ = true;
    notify(kReadable);
  }

  void hasten(JobId job, Duration time) {
    if (job == job_) set_due(*due_ - time);
  }

  Result read(Thread&, Buffers& into, Offset) override {
    const uint64_t count = expirations();
    if (into.size() < sizeof count) return -EINVAL;
    if (count == 0) return -EAGAIN;
    set_due(next_due());
    return static_cast<Result>(into.fill_with(count));
  }

  uint32_t ready(const Thread&) const override { return expirations() > 0 ? POLLIN : 0; }
  bool is_pollable() const override { return true; }

  void fields(auto& archive) { archive(clock_, job_, due_, not_before_, interval_, has_notified_); }
  void restored() override {
    if (!has_notified_) set_due(due_);
  }

 private:
  uint64_t expirations() const {
    if (!due_ || *due_ > host.clocks.monotonic() || not_before_ > host.clocks.time_of_day())
      return 0;
    return interval_ == 0ns ? 1 : 1 + (host.clocks.monotonic() - *due_) / interval_;
  }

  std::optional<Duration> next_due() const {
    const auto count = static_cast<int64_t>(expirations());
    if (!due_ || (count > 0 && interval_ == 0ns)) return std::nullopt;
    return *due_ + count * interval_;
  }

  void set_due(std::optional<Duration> due) {
    if (due_) armed.erase({*due_, id()});
    due_ = due;
    has_notified_ = false;
    if (due_) armed[{*due_, id()}] = this;
  }

  int clock_ = CLOCK_MONOTONIC;
  JobId job_ = kServer;
  std::optional<Duration> due_;  // Monotonic: the first expiry that has not been read.
  Duration not_before_{};        // A time of day, which may fall behind while the timer runs.
  Duration interval_{};
  bool has_notified_ = false;
};

TimerFile& find_timer(Thread& thread, int fd) {
  auto* const timer = dynamic_cast<TimerFile*>(&file_for_call(thread, fd));
  if (timer == nullptr) fail(EINVAL);
  return *timer;
}

}  // namespace

void expire_timer_files() {
  while (!armed.empty() && next_timer_file() <= host.clocks.monotonic()) {
    armed.begin()->second->expire();
  }
}

void hasten_timer_files(JobId job, Duration time) {
  for (const auto& [due, timer] : std::map(armed)) timer->hasten(job, time);
}

std::optional<Duration> next_timer_file() {
  if (armed.empty()) return std::nullopt;
  return armed.begin()->first.first;
}

Result sys_timerfd_create(Thread& thread, int clock, int flags) {
  if (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME && clock != CLOCK_BOOTTIME)
    return -EINVAL;
  if ((flags & ~(TFD_CLOEXEC | TFD_NONBLOCK)) != 0) return -EINVAL;
  return install_file(thread, make<TimerFile>(clock, flags, thread.process->job),
                      (flags & TFD_CLOEXEC) != 0);
}

Result sys_timerfd_settime(Thread& thread, int fd, int flags, Address setting, Address old) {
  if ((flags & ~(TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET)) != 0) return -EINVAL;
  TimerFile& timer = find_timer(thread, fd);
  const itimerspec before = timer.get();
  timer.set(guest::read<itimerspec>(setting), (flags & TFD_TIMER_ABSTIME) != 0);
  guest::write_if_asked(old, before);
  return 0;
}

Result sys_timerfd_gettime(Thread& thread, int fd, Address setting) {
  guest::write(setting, find_timer(thread, fd).get());
  return 0;
}

}  // namespace understudy::runtime
