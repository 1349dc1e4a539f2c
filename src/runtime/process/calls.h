// The handlers of process/calls.def.
#pragma once

#include <cstddef>

#include "runtime/kernel/call.h"

namespace understudy::runtime {

// Threads and processes.
Result sys_clone(Thread& thread, uint64_t flags, Address stack, Address parent_tid,
                 Address child_tid, Address tls);
Result sys_fork(Thread& thread);
Result sys_vfork(Thread& thread);
Result sys_execveat(Thread& thread, int directory, Address path, Address arguments,
                    Address environment, int flags);
Result sys_execve(Thread& thread, Address path, Address arguments, Address environment);
Result sys_exit_group(Thread& thread, int status);
Result sys_exit(Thread& thread, int status);
Result sys_wait4(Thread& thread, Pid pid, Address status_address, int options, Address usage);
Result sys_waitid(Thread& thread, int type, Pid id, Address info, int options, Address usage);
Result sys_futex(Thread& thread, Address address, int operation, uint32_t value, uint64_t fourth,
                 Address second, uint32_t third);
Result sys_set_robust_list(Thread& thread, Address head, size_t size);
Result sys_get_robust_list(Thread& thread, Pid tid, Address head, Address size);
Result sys_set_tid_address(Thread& thread, Address address);

// Signals.
Result sys_rt_sigaction(Thread& thread, int number, Address wanted, Address old, size_t size);
Result sys_rt_sigprocmask(Thread& thread, int how, Address wanted, Address old, size_t size);
Result sys_rt_sigpending(Thread& thread, Address set, size_t size);
Result sys_rt_sigsuspend(Thread& thread, Address mask, size_t size);
Result sys_pause(Thread& thread);
Result sys_rt_sigtimedwait(Thread& thread, Address set, Address info, Address timeout, size_t size);
Result sys_sigaltstack(Thread& thread, Address wanted, Address old);
Result sys_kill(Thread& thread, Pid pid, int number);
Result sys_tkill(Thread& thread, Pid tid, int number);
Result sys_tgkill(Thread& thread, Pid pid, Pid tid, int number);
Result sys_rt_sigqueueinfo(Thread& thread, Pid pid, int number, Address info);
Result sys_rt_tgsigqueueinfo(Thread& thread, Pid pid, Pid tid, int number, Address info);
Result sys_rt_sigreturn(Thread& thread);

// Time.
Result sys_clock_gettime(Thread& thread, int clock, Address time);
Result sys_clock_getres(Thread& thread, int clock, Address resolution);
Result sys_gettimeofday(Thread& thread, Address time, Address zone);
Result sys_time(Thread& thread, Address time);
Result sys_clock_nanosleep(Thread& thread, int clock, int flags, Address time, Address left);
Result sys_nanosleep(Thread& thread, Address time, Address left);
Result sys_times(Thread& thread, Address times);
Result sys_getrusage(Thread& thread, int who, Address address);
Result sys_alarm(Thread& thread, uint32_t seconds);
Result sys_setitimer(Thread& thread, int which, Address wanted, Address old);
Result sys_getitimer(Thread& thread, int which, Address value);
Result sys_timer_create(Thread& thread, int clock, Address event, Address id_address);
Result sys_timer_settime(Thread& thread, int id, int flags, Address wanted, Address old);
Result sys_timer_gettime(Thread& thread, int id, Address value);
Result sys_timer_getoverrun(Thread& thread, int id);
Result sys_timer_delete(Thread& thread, int id);

// Credentials.
Result sys_getuid(Thread& thread);
Result sys_geteuid(Thread& thread);
Result sys_getgid(Thread& thread);
Result sys_getegid(Thread& thread);
Result sys_getresuid(Thread& thread, Address real, Address effective, Address saved);
Result sys_getresgid(Thread& thread, Address real, Address effective, Address saved);
Result sys_setuid(Thread& thread, uint32_t id);
Result sys_setgid(Thread& thread, uint32_t id);
Result sys_setreuid(Thread& thread, uint32_t real, uint32_t effective);
Result sys_setregid(Thread& thread, uint32_t real, uint32_t effective);
Result sys_setresuid(Thread& thread, uint32_t real, uint32_t effective, uint32_t saved);
Result sys_setresgid(Thread& thread, uint32_t real, uint32_t effective, uint32_t saved);
Result sys_setfsuid(Thread& thread, uint32_t id);
Result sys_setfsgid(Thread& thread, uint32_t id);
Result sys_getgroups(Thread& thread, int room, Address list);
Result sys_setgroups(Thread& thread, uint32_t count, Address list);
Result sys_capget(Thread& thread, Address header, Address data);
Result sys_capset(Thread& thread, Address header, Address data);

// Attributes of a process.
Result sys_getpid(Thread& thread);
Result sys_gettid(Thread& thread);
Result sys_getppid(Thread& thread);
Result sys_getpgrp(Thread& thread);
Result sys_getpgid(Thread& thread, Pid pid);
Result sys_getsid(Thread& thread, Pid pid);
Result sys_setpgid(Thread& thread, Pid pid, Pid group);
Result sys_setsid(Thread& thread);
Result sys_prlimit64(Thread& thread, Pid pid, uint32_t resource, Address wanted, Address old);
Result sys_getrlimit(Thread& thread, uint32_t resource, Address limit);
Result sys_setrlimit(Thread& thread, uint32_t resource, Address limit);
Result sys_getpriority(Thread& thread, int which, Pid who);
Result sys_setpriority(Thread& thread, int which, Pid who, int niceness);
Result sys_arch_prctl(Thread& thread, int option, Address address);
Result sys_prctl(Thread& thread, int option, uint64_t value, Address extra);
Result sys_seccomp(Thread& thread, uint32_t operation, uint32_t flags, Address argument);

// The machine.
Result sys_uname(Thread& thread, Address address);
Result sys_sysinfo(Thread& thread, Address address);
Result sys_getrandom(Thread& thread, Address buffer, size_t size, uint32_t flags);
Result sys_getcpu(Thread& thread, Address processor, Address node);
Result sys_membarrier(Thread& thread, int command, uint32_t flags);
Result sys_sched_yield(Thread& thread);
Result sys_sched_getaffinity(Thread& thread, Pid tid, uint32_t size, Address mask);
Result sys_sched_setaffinity(Thread& thread, Pid tid, uint32_t size, Address mask);
Result sys_sched_getscheduler(Thread& thread, Pid tid);
Result sys_sched_setscheduler(Thread& thread, Pid tid, int policy, Address parameters);
Result sys_sched_getparam(Thread& thread, Pid tid, Address parameters);
Result sys_sched_setparam(Thread& thread, Pid tid, Address parameters);
Result sys_sched_get_priority_max(Thread& thread, int policy);
Result sys_sched_get_priority_min(Thread& thread, int policy);

}  // namespace understudy::runtime
