// Tells which of the files that the runtime remembers have changed on this host.
#pragma once

#include <sys/stat.h>

#include "runtime/channel/host_questions.h"

namespace understudy::runtime {

// As in HostFacts.
uint64_t identity_of(const struct stat& status);
// Identities can be compared only if they have the same observer. Each process is another.
uint64_t this_observer();
Duration observer_time();

// A mount moves no file's change time, so recheck() knows only of those since this was first
// called.
void watch_mounts();
RecheckAnswer recheck(const RecheckQuestion& question);

}  // namespace understudy::runtime
