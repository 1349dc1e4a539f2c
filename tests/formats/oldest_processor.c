// Preloaded into a replica, makes it believe that its processor has only the features of x86-64-v3.
// A group shows its server what all members have, so its checkpoints then run on any machine.
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void answer_cpuid(int signal, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  if (*(unsigned short*)registers[REG_RIP] != 0xa20f) abort();
  const unsigned leaf = registers[REG_RAX];
  unsigned eax, ebx, ecx, edx;
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
  __cpuid_count(leaf, registers[REG_RCX], eax, ebx, ecx, edx);
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  if (leaf == 1) ecx &= ~(bit_AES | bit_PCLMUL);
  if (leaf == 7) ebx &= bit_BMI | bit_AVX2 | bit_BMI2, ecx = edx = 0;
  if (leaf == 0x80000001) ecx &= ~bit_PRFCHW;
  registers[REG_RAX] = eax;
  registers[REG_RBX] = ebx;
  registers[REG_RCX] = ecx;
  registers[REG_RDX] = edx;
  registers[REG_RIP] += 2;
}

__attribute__((constructor)) static void trap_cpuid(void) {
  unsetenv("LD_PRELOAD");
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = answer_cpuid, .sa_flags = SA_SIGINFO}, 0);
  if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0) != 0) abort();
}
