// Tells the processes that serve from start scripts, wrappers and clients' sessions, by what they
// hold and have done.
#pragma once

#include <vector>

#include "runtime/kernel/process.h"

namespace understudy::runtime {

// It has a client's connection that another process accepted.
bool is_session(const Process& process);
// Whether it began after the first client of its server or daemon, and listens on none of that
// one's ports.
// What a start script runs beside an earlier server has not.
bool has_left_service(const Process& process);

// The orphan in which a server lives on that has put itself in the background, or null. It is
// the oldest whose family listens, if any does.
Process* find_successor();

// The nearest at or below `first` that would act on a signal to reload.
std::vector<Process*> find_handlers(Process& first, int signal);

}  // namespace understudy::runtime
