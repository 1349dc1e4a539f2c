#include "runtime/loop/vsyscall.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>

#include "base/error.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/signals.h"

namespace understudy::runtime {
namespace {

constexpr Address kPage = 0xffff'ffff'ff60'0000;
constexpr Address kSpacing = 0x400;
constexpr std::array<uint32_t, 3> kCalls{SYS_gettimeofday, SYS_time, SYS_getcpu};

}  // namespace

// The number comes first, so that Linux need not run the filter for other calls.
void trap_vsyscalls() {
  auto code = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kCalls[0], 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kCalls[1], 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kCalls[2], 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, instruction_pointer) + 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kPage >> 32, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_TRAP),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  });
  const sock_fprog filter{code.size(), code.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  must(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter),
       "cannot trap calls into the vsyscall page");
}

bool take_vsyscall(const siginfo_t& signal, GeneralRegisters& registers) {
  if (signal.si_signo == SIGSYS && signal.si_code == kFromSeccomp) {
    registers.rax = signal.si_syscall;  // Linux has returned to the caller already.
    return true;
  }
  const Address offset = registers.rip - kPage;
  if (signal.si_signo != SIGSEGV || offset % kSpacing != 0 || offset / kSpacing >= kCalls.size() ||
      !current_space().allows(registers.rsp, sizeof(Address), PROT_READ)) {
    return false;
  }
  registers.rax = kCalls[offset / kSpacing];
  registers.rip = guest::read<Address>(registers.rsp);
  registers.rsp += sizeof(Address);
  return true;
}

}  // namespace understudy::runtime
