# Seccomp filters

**Problem.** A server that sandboxes itself installs a filter on its system calls, and [some now give up if they cannot](bugs/sshd-needs-seccomp.md). The server's calls never reach the host's kernel.

| Way | Why not |
|---|---|
| Say yes, and enforce nothing | The server would believe in a sandbox that it lacks. Some also rely on a filter's errors or traps to steer a library |
| Give the filter to the host's kernel | It would see the runtime's calls and not the server's, and a restore could not take it back |
| Run it with libpcap's interpreter | That one reads packets, in the network's byte order, and takes other instructions than seccomp does. The check would still be ours |
| **Check and run it in the runtime, at dispatch** | Chosen, and the only one built |

A filter is an object of the runtime's, which threads share and checkpoints hold like any other. It runs once as a call begins, and not again when a blocked call is retried.
It sees the address of the original instruction, even where the call's site has been patched, and so does a handler of SIGSYS. `no_new_privs` moved from the process to the thread, where Linux has it.

## Where it differs from Linux

- **Calls that the vDSO would answer pass every filter.** The runtime has no vDSO, so `clock_gettime`, `gettimeofday`, `time`, `getcpu` and `clock_getres` are real calls here. On Linux a filter never sees them,
  so one that does not list them works there, and would kill the server here. The price is that a program which makes these calls directly is not filtered either. Clocks of processor time are filtered, as on Linux.
- There are no listeners and no tracers, so those actions give ENOSYS. `SECCOMP_RET_LOG` logs nothing.
- Linux bounds a thread's filters by their length after it has translated them. We count the instructions as given, so a few more fit.
- A 32-bit call fails with ENOSYS before any filter sees it.

A filter is no defence against code that has taken the server over, since the runtime lies in the same address space. That limit of the runtime's is unchanged.

## How it was checked

`tests/syscalls/seccomp_test.cc` runs on Linux and under the runtime. It offers both every opcode up to 300 with six operands, and runs 300 random programs, of which the two must accept the same and compute the same.
