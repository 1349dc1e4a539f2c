// Timers that send signals: alarm, setitimer and timer_create.
#pragma once

#include <optional>

#include "base/codec.h"
#include "base/time.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

// Times are monotonic.
void expire_timers(Duration now);
std::optional<Duration> next_timer_expiry();
void hasten_timers(Pid pid, Duration time);
void expire_processor_timers(const Process& process);

void delete_timers_for_exec(Pid pid);
void delete_timers(Pid pid);

void save_timers(Writer& writer);
void load_timers(Reader& reader);

}  // namespace understudy::runtime
