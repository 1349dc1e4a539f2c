// Keeps on the disk the memory of a process that a later entry will kill.
//
// A host's OOM killer is noticed late, so clients may have been answered after the server outgrew
// its machines. The Kill must then follow that growth, and a replay has to get through it with less
// memory than the first run took. The server cannot tell.
#pragma once

#include "base/files.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {

void keep_doomed_memory_in(Path folder);
// Between entries. It acts only if the process has touched much since the last time.
void put_memory_on_disk(const Process& doomed);

}  // namespace understudy::runtime
