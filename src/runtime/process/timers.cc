#include "runtime/process/timers.h"

#include <map>
#include <set>

#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/kernel/time_values.h"
#include "runtime/process/calls.h"

namespace understudy::runtime {
namespace {

using TimerName = std::pair<Pid, int32_t>;
using Expiry = std::pair<Duration, TimerName>;

// For each of setitimer's timers, whose ids count down from -1. alarm shares the first.
constexpr std::array kIntervalSignals{SIGALRM, SIGVTALRM, SIGPROF};
constexpr Pid kMonotonic = 0;
constexpr size_t kMostTimers = 65536;

struct Timer {
  int32_t clock = CLOCK_MONOTONIC;
  int32_t signal = SIGALRM;  // Or zero.
  Pid thread = 0;            // Or zero, for the process.
  uint64_t value = 0;
  std::optional<Duration> expiry;
  Duration interval{};
  int32_t overrun = 0;
  Duration not_before{};  // A time of day, which may fall behind while the timer runs.
  uint64_t ticket = 0;    // Of its last signal, unless that was ignored.
};

struct Setting {
  Duration delay{};  // Zero: disarmed.
  Duration interval{};
};

// The leading fields of sigevent.
struct Notification {
  uint64_t value = 0;
  int32_t signal = SIGALRM;
  int32_t how = SIGEV_SIGNAL;
  Pid thread = 0;
};

std::map<Pid, std::map<int32_t, Timer>> timers;
// Each starts with kMonotonic, or with the process whose processor time it counts.
std::set<std::pair<Pid, Expiry>> expiries;

Timer& timer_of(TimerName name) {
  return timers[name.first][name.second];
}

TimerName interval_timer(const Thread& thread, int which) {
  const TimerName name{thread.process->pid, -1 - which};
  if (which != ITIMER_REAL) timer_of(name).clock = CLOCK_PROCESS_CPUTIME_ID;
  return name;
}

// For a timer of the running process.
Duration now_for(const Timer& timer) {
  return counts_processor_time(timer.clock) ? read_clock(timer.clock) : host.clocks.monotonic();
}

void set_expiry(TimerName name, Timer& timer, std::optional<Duration> expiry) {
  const Pid counted = counts_processor_time(timer.clock) ? name.first : kMonotonic;
  if (timer.expiry) expiries.erase({counted, {*timer.expiry, name}});
  timer.expiry = expiry;
  if (expiry) expiries.insert({counted, {*expiry, name}});
}

Setting setting_of(const Timer& timer) {
  if (!timer.expiry) return {{}, timer.interval};
  return {std::max<Duration>(*timer.expiry - now_for(timer), 1us), timer.interval};
}

// Null if the thread that it signals has gone.
PendingSignals* queue_for(TimerName name, const Timer& timer) {
  Process& process = *find_process(name.first);
  if (timer.thread == 0) return &process.signals;
  const auto thread = process.threads.find(timer.thread);
  return thread == process.threads.end() ? nullptr : &thread->second->signals;
}

SignalInfo* queued_signal(TimerName name, const Timer& timer, PendingSignals& pending) {
  const auto queued = pending.queue.find({timer.signal, timer.ticket});
  const bool is_own = queued != pending.queue.end() && queued->second.code == SI_TIMER &&
                      queued->second.pid == name.second;
  return is_own ? &queued->second : nullptr;
}

// As from Linux 6.13 on.
void withdraw_signal(TimerName name, const Timer& timer) {
  PendingSignals* const pending = queue_for(name, timer);
  if (pending && queued_signal(name, timer, *pending)) pending->erase({timer.signal, timer.ticket});
}

Setting replace_setting(TimerName name, Setting setting) {
  Timer& timer = timer_of(name);
  withdraw_signal(name, timer);
  const Setting old = setting_of(timer);
  const bool armed = setting.delay != 0ns;
  set_expiry(name, timer, armed ? std::optional(now_for(timer) + setting.delay) : std::nullopt);
  timer.interval = armed ? setting.interval : 0ns;
  timer.overrun = 0;
  timer.not_before = {};
  return old;
}

void fire(TimerName name, Timer& timer, int64_t missed) {
  Process& process = *find_process(name.first);
  if (name.second < 0)
    return send_signal(process, {.number = kIntervalSignals.at(-1 - name.second)});
  if (timer.signal == 0) return;
  Thread* thread = find_thread(timer.thread);
  PendingSignals* const pending = queue_for(name, timer);
  if (!pending) return;
  const auto add_overrun = [&](int64_t before) {
    return timer.overrun = static_cast<int32_t>(std::min<int64_t>(before + missed, INT32_MAX));
  };
  if (SignalInfo* const queued = queued_signal(name, timer, *pending)) {
    queued->uid = add_overrun(int64_t{queued->uid} + 1);
    return;
  }
  const SignalInfo info{.number = timer.signal,
                        .code = SI_TIMER,
                        .pid = name.second,
                        .uid = static_cast<uint32_t>(add_overrun(0)),
                        .value = timer.value};
  timer.ticket = pending->last_ticket + 1;
  thread ? send_signal(*thread, info, Sender::kTimer) : send_signal(process, info, Sender::kTimer);
}

void delete_range(Pid pid, int32_t first, int32_t last) {
  auto& own = timers[pid];
  for (auto at = own.lower_bound(first); at != own.end() && at->first <= last; at = own.erase(at)) {
    withdraw_signal({pid, at->first}, at->second);
    set_expiry({pid, at->first}, at->second, {});
  }
  if (own.empty()) timers.erase(pid);
}

TimerName existing_timer(const Thread& thread, int id) {
  const TimerName name{thread.process->pid, id};
  if (id < 0 || !timers[name.first].contains(id)) fail(EINVAL);
  return name;
}

void write_setting(Address address, Setting setting) {
  guest::write(address, itimerspec{to_timespec(setting.interval), to_timespec(setting.delay)});
}

void write_coarse_setting(Address address, Setting setting) {
  guest::write(address, itimerval{to_timeval(setting.interval), to_timeval(setting.delay)});
}

std::optional<Expiry> first_expiry(Pid counted) {
  const auto first = expiries.lower_bound({counted, {Duration::min(), {}}});
  if (first == expiries.end() || first->first != counted) return {};
  return first->second;
}

void expire(Pid counted, Duration now) {
  const SignalBatch batch;
  while (const auto first = first_expiry(counted)) {
    const auto [expiry, name] = *first;
    if (expiry > now) return;
    Timer& timer = timer_of(name);
    if (const Duration early = timer.not_before - host.clocks.time_of_day(); early > 0ns) {
      set_expiry(name, timer, now + early);
      continue;
    }
    const bool repeats = timer.interval != 0ns;
    const int64_t missed = repeats ? (now - expiry) / timer.interval : 0;
    set_expiry(name, timer,
               repeats ? std::optional(expiry + (missed + 1) * timer.interval) : std::nullopt);
    fire(name, timer, missed);
  }
}

}  // namespace

void expire_timers(Duration now) {
  expire(kMonotonic, now);
}

void expire_processor_timers(const Process& process) {
  expire(process.pid, process.busy);
}

std::optional<Duration> next_timer_expiry() {
  const auto first = first_expiry(kMonotonic);
  return first ? std::optional(first->first) : std::nullopt;
}

void hasten_timers(Pid pid, Duration time) {
  const auto own = timers.find(pid);
  if (own == timers.end()) return;
  for (auto& [id, timer] : own->second) {
    if (timer.expiry && !counts_processor_time(timer.clock))
      set_expiry({pid, id}, timer, *timer.expiry - time);
  }
}

void delete_timers_for_exec(Pid pid) {
  delete_range(pid, 0, INT32_MAX);
}

void delete_timers(Pid pid) {
  delete_range(pid, INT32_MIN, INT32_MAX);
}

void save_timers(Writer& writer) {
  writer(timers, expiries);
}

void load_timers(Reader& reader) {
  reader(timers, expiries);
}

Result sys_alarm(Thread& thread, uint32_t seconds) {
  const Duration left = replace_setting(interval_timer(thread, ITIMER_REAL), {seconds * 1s}).delay;
  return left == 0ns ? 0 : std::max<Result>((left + 500ms) / 1s, 1);
}

Result sys_setitimer(Thread& thread, int which, Address wanted, Address old) {
  if (which < ITIMER_REAL || which > ITIMER_PROF) return -EINVAL;
  const itimerval value = wanted == 0 ? itimerval{} : guest::read<itimerval>(wanted);
  const Setting setting{to_duration(value.it_value), to_duration(value.it_interval)};
  const Setting previous = replace_setting(interval_timer(thread, which), setting);
  if (old != 0) write_coarse_setting(old, previous);
  return 0;
}

Result sys_getitimer(Thread& thread, int which, Address value) {
  if (which < ITIMER_REAL || which > ITIMER_PROF) return -EINVAL;
  write_coarse_setting(value, setting_of(timer_of(interval_timer(thread, which))));
  return 0;
}

Result sys_timer_create(Thread& thread, int clock, Address event, Address id_address) {
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME &&
      !counts_processor_time(clock)) {
    return unsupported(EINVAL, "timers on clock {}", clock);
  }
  auto& own = timers[thread.process->pid];
  if (own.size() - std::distance(own.begin(), own.lower_bound(0)) >= kMostTimers ||
      !may_make_objects())
    return -EAGAIN;
  // Ids count up, as on Linux.
  int32_t& next = thread.process->next_timer;
  int32_t id = 0;
  do {
    id = std::exchange(next, (next + 1L) & INT32_MAX);
  } while (own.contains(id));
  const Notification notification =
      event == 0 ? Notification{static_cast<uint64_t>(id)} : guest::read<Notification>(event);
  Timer timer{.clock = clock, .signal = 0, .value = notification.value};
  if (notification.how != SIGEV_NONE) {
    timer.signal = notification.signal;
    if (timer.signal < 1 || timer.signal > kLastSignal) return -EINVAL;
  }
  if (notification.how == SIGEV_THREAD_ID) {
    timer.thread = notification.thread;
    if (!thread.process->threads.contains(timer.thread)) return -EINVAL;
  }
  // Its signal will be queued whatever is pending.
  if (is_full(timer.thread != 0 ? find_thread(timer.thread)->signals : thread.process->signals)) {
    return -EAGAIN;
  }
  guest::write(id_address, id);
  own[id] = timer;
  return 0;
}

Result sys_timer_settime(Thread& thread, int id, int flags, Address wanted, Address old) {
  const TimerName name = existing_timer(thread, id);
  const auto value = guest::read<itimerspec>(wanted);
  Setting setting{to_duration(value.it_value), to_duration(value.it_interval)};
  if ((flags & TIMER_ABSTIME) && setting.delay != 0ns) {
    // A time in the past stays so, since the later expiries count from it.
    setting.delay -= read_clock(timer_of(name).clock);
    if (setting.delay == 0ns) setting.delay = -1ns;
  }
  const Setting previous = replace_setting(name, setting);
  if (Timer& timer = timer_of(name); (flags & TIMER_ABSTIME) && timer.clock == CLOCK_REALTIME) {
    timer.not_before = to_duration(value.it_value);
  }
  if (setting.delay < 0ns) {
    expire_timers(host.clocks.monotonic());
    expire_processor_timers(*thread.process);
  }
  if (old != 0) write_setting(old, previous);
  return 0;
}

Result sys_timer_gettime(Thread& thread, int id, Address value) {
  write_setting(value, setting_of(timer_of(existing_timer(thread, id))));
  return 0;
}

Result sys_timer_getoverrun(Thread& thread, int id) {
  return timer_of(existing_timer(thread, id)).overrun;
}

Result sys_timer_delete(Thread& thread, int id) {
  delete_range(existing_timer(thread, id).first, id, id);
  return 0;
}

}  // namespace understudy::runtime
