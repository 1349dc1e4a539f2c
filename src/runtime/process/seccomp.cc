#include "runtime/process/seccomp.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <sys/syscall.h>

#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/memory/patch.h"
#include "runtime/process/calls.h"
#include "runtime/process/lifecycle.h"
#include "runtime/process/signal_delivery.h"

namespace understudy::runtime {
namespace {

// Linux's bounds: on all of a thread's filters, where each counts for a few more, and on an errno.
constexpr size_t kMostInstructions = 32768;
constexpr size_t kInstructionsPerFilter = 4;
constexpr uint32_t kLastError = 4095;

// As sock_fprog.
struct ProgramPlace {
  uint16_t size = 0;
  Address start = 0;
};

CallFilter::Program read_program(const Thread& thread, Address address) {
  const auto [size, start] = guest::read<ProgramPlace>(address);
  if (size == 0 || size > BPF_MAXINSNS) fail(EINVAL);
  if (!thread.confinement.no_new_privileges && !thread.credentials.can(CAP_SYS_ADMIN)) fail(EACCES);
  if (start == 0) fail(EINVAL);
  CallFilter::Program program(size);
  const ByteView bytes = guest::readable(start, size * sizeof(CallFilter::Instruction));
  std::memcpy(program.data(), bytes.data(), bytes.size());
  if (!CallFilter::is_valid(program)) fail(EINVAL);
  return program;
}

bool has_room_for(const CallFilter::Program& program, const Confinement& confinement) {
  size_t total = program.size();
  for (const CallFilter* each = confinement.filter.get(); each; each = each->previous()) {
    total += each->size() + kInstructionsPerFilter;
  }
  return total <= kMostInstructions && may_make_objects();
}

// Whether the other thread would lose no restriction if it took the filters of the first.
bool includes(const Confinement& first, const Confinement& other) {
  const CallFilter* filter = first.filter.get();
  while (filter && filter != other.filter.get()) filter = filter->previous();
  return !other.is_strict && filter == other.filter.get();
}

Result add_filter(Thread& thread, uint32_t flags, Address address) {
  if (flags & SECCOMP_FILTER_FLAG_NEW_LISTENER) return unsupported(EINVAL, "seccomp listeners");
  if (flags & ~(SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
                SECCOMP_FILTER_FLAG_LOG | SECCOMP_FILTER_FLAG_SPEC_ALLOW)) {
    return -EINVAL;
  }
  Confinement& own = thread.confinement;
  CallFilter::Program program = read_program(thread, address);
  if (!has_room_for(program, own)) return -ENOMEM;
  const bool is_for_all = (flags & SECCOMP_FILTER_FLAG_TSYNC) != 0;
  const auto& threads = thread.process->threads;
  for (auto other = threads.begin(); is_for_all && other != threads.end(); ++other) {
    if (includes(own, other->second->confinement)) continue;
    return flags & SECCOMP_FILTER_FLAG_TSYNC_ESRCH ? -ESRCH : other->first;
  }
  own.filter = make<CallFilter>(std::move(program), own.filter);
  if (!is_for_all) return 0;
  for (const auto& [tid, other] : threads) {
    other->confinement.filter = own.filter;
    other->confinement.no_new_privileges |= own.no_new_privileges;
  }
  return 0;
}

bool is_available(uint32_t action) {
  return action == SECCOMP_RET_KILL_PROCESS || action == SECCOMP_RET_KILL_THREAD ||
         action == SECCOMP_RET_TRAP || action == SECCOMP_RET_ERRNO || action == SECCOMP_RET_TRACE ||
         action == SECCOMP_RET_LOG || action == SECCOMP_RET_ALLOW;
}

// On Linux the vDSO answers these, so no filter sees them, and many do not list them.
bool is_for_the_vdso(uint32_t number, uint64_t first_argument) {
  if (number != SYS_clock_gettime && number != SYS_clock_getres) {
    return number == SYS_gettimeofday || number == SYS_time || number == SYS_getcpu;
  }
  const auto clock = static_cast<clockid_t>(first_argument);
  return clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID;
}

Result kill_for(uint32_t number, Thread& thread, int signal, bool whole_process) {
  notice("thread '{}' of {} was killed for system call {}, which its seccomp mode forbids",
         thread.name, thread.process->image.path, number);
  if (whole_process || thread.process->threads.size() == 1) {
    exit_process(*thread.process, signal);
  } else {
    exit_thread(thread);
  }
  return -ENOSYS;
}

// The handler finds the registers as the call left them, with its number for a result.
Result trap(Thread& thread, const seccomp_data& call, uint32_t data) {
  const auto number = static_cast<uint32_t>(call.nr);
  force_signal(thread, {.number = SIGSYS,
                        .error = static_cast<int32_t>(data),
                        .code = kFromSeccomp,
                        .pid = static_cast<int32_t>(call.instruction_pointer),
                        .uid = static_cast<uint32_t>(call.instruction_pointer >> 32),
                        .value = uint64_t{call.arch} << 32 | number});
  thread.registers.general.rip = thread.registers.general.rcx = call.instruction_pointer;
  return number;
}

}  // namespace

std::optional<Result> screen_call(Thread& thread, uint32_t number,
                                  const std::array<uint64_t, 6>& arguments) {
  if (is_for_the_vdso(number, arguments[0])) return std::nullopt;
  if (thread.confinement.is_strict) {
    const bool is_allowed = number == SYS_read || number == SYS_write || number == SYS_exit ||
                            number == SYS_rt_sigreturn;
    return is_allowed ? std::nullopt : std::optional(kill_for(number, thread, SIGKILL, false));
  }
  seccomp_data call{.nr = static_cast<int>(number),
                    .arch = AUDIT_ARCH_X86_64,
                    .instruction_pointer =
                        unpatched_address(*thread.process->memory, thread.registers.general.rip)};
  std::ranges::copy(arguments, call.args);
  const uint32_t answer = thread.confinement.filter->judge(call);
  const uint32_t action = answer & SECCOMP_RET_ACTION_FULL;
  const uint32_t data = answer & SECCOMP_RET_DATA;
  switch (action) {
    case SECCOMP_RET_ALLOW:
    case SECCOMP_RET_LOG:
      return std::nullopt;
    case SECCOMP_RET_ERRNO:
      return -Result{std::min(data, kLastError)};
    case SECCOMP_RET_TRACE:  // There is never a tracer, or a listener.
    case SECCOMP_RET_USER_NOTIF:
      return -ENOSYS;
    case SECCOMP_RET_TRAP:
      return trap(thread, call, data);
    default:
      return kill_for(number, thread, SIGSYS, action != SECCOMP_RET_KILL_THREAD);
  }
}

Result sys_seccomp(Thread& thread, uint32_t operation, uint32_t flags, Address argument) {
  if (operation == SECCOMP_SET_MODE_FILTER) return add_filter(thread, flags, argument);
  if (flags != 0) return -EINVAL;
  if (operation == SECCOMP_GET_ACTION_AVAIL) {
    return is_available(guest::read<uint32_t>(argument)) ? 0 : -EOPNOTSUPP;
  }
  if (operation != SECCOMP_SET_MODE_STRICT || argument != 0 || thread.confinement.filter) {
    return -EINVAL;
  }
  thread.confinement.is_strict = true;
  return 0;
}

}  // namespace understudy::runtime
