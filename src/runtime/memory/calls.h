// The handlers of memory/calls.def.
#pragma once

#include "runtime/kernel/call.h"

namespace understudy::runtime {

Result sys_shmget(Thread& thread, int32_t key, uint64_t length, int flags);
Result sys_shmat(Thread& thread, int32_t number, Address start, int flags);
Result sys_shmdt(Thread& thread, Address start);
Result sys_shmctl(Thread& thread, int32_t number, int command, Address status);
Result sys_mmap(Thread& thread, Address hint, uint64_t size, int protection, int flags,
                int descriptor, uint64_t offset);
Result sys_munmap(Thread& thread, Address start, uint64_t size);
Result sys_mprotect(Thread& thread, Address start, uint64_t size, int protection);
Result sys_mremap(Thread& thread, Address start, uint64_t old_size, uint64_t size, int flags,
                  Address target);
Result sys_brk(Thread& thread, Address end);
Result sys_madvise(Thread& thread, Address start, uint64_t size, int advice);
Result sys_mincore(Thread& thread, Address start, uint64_t size, Address resident);
Result sys_msync(Thread& thread, Address start, uint64_t size, int flags);
Result sys_mlock(Thread& thread, Address start, uint64_t size);
Result sys_mlock2(Thread& thread, Address start, uint64_t size, int flags);
Result sys_munlock(Thread& thread, Address start, uint64_t size);
Result sys_mlockall(Thread& thread, int flags);
Result sys_munlockall(Thread& thread);

}  // namespace understudy::runtime
