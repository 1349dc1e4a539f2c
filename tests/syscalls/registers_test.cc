// A call, a switch of threads, a signal or a checkpoint must not disturb any register.
#include <cpuid.h>
#include <fmt/format.h>
#include <sys/auxv.h>
#include <sys/syscall.h>

#include <array>
#include <cfenv>
#include <csignal>
#include <numeric>
#include <thread>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

struct Values {
  std::array<uint64_t, 64> vectors{};
  long double x87 = 0;
  std::array<uint64_t, 7> general{};

  bool operator==(const Values&) const = default;
};

Values values_from(uint64_t seed, bool upper_halves) {
  Values values{.x87 = static_cast<long double>(seed) / 3};
  std::iota(values.general.begin(), values.general.end(), seed << 40);
  for (size_t i = 0; i < values.vectors.size(); ++i) {
    values.vectors[i] = i % 4 < 2 || upper_halves ? seed * 1000 + i : 0;
  }
  return values;
}

// The site has a shape that gets patched, or not.
template <bool kPatchable>
Values carry_through_call(Values values, int64_t number, uint64_t first, uint64_t second) {
  asm volatile(R"(
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
      vmovdqu 32*\n(%%rbx), %%ymm\n
      .endr
      fldt 512(%%rbx)
      .irp n, 8,9,10,12,13,14,15
      mov 528+8*(\n-8-(\n/12))(%%rbx), %%r\n
      .endr
      syscall
      .if %c[patchable]
      cmp $-4096, %%rax
      .endif
      .irp n, 8,9,10,12,13,14,15
      mov %%r\n, 528+8*(\n-8-(\n/12))(%%rbx)
      .endr
      fstpt 512(%%rbx)
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
      vmovdqu %%ymm\n, 32*\n(%%rbx)
      .endr
      vzeroupper)"
               : "+a"(number)
               : "b"(&values), "D"(first), "S"(second), [patchable] "i"(kPatchable)
               : "memory", "rcx", "r8", "r9", "r10", "r11", "r12", "r13", "r14", "r15", "xmm0",
                 "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10",
                 "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  return values;
}

void expect_kept(uint64_t seed, int64_t number, uint64_t first, uint64_t second) {
  for (const bool upper_halves : {true, false, true}) {
    const Values values = values_from(seed, upper_halves);
    EXPECT_TRUE(carry_through_call<true>(values, number, first, second) == values);
    EXPECT_TRUE(carry_through_call<false>(values, number, first, second) == values);
  }
}

void sleep_with_own_registers(uint64_t seed, int rounding) {
  std::fesetround(rounding);
  const timespec pause{.tv_nsec = 2'000'000};
  expect_kept(seed, SYS_nanosleep, reinterpret_cast<uint64_t>(&pause), 0);
  EXPECT_EQ(std::fegetround(), rounding);
  EXPECT_EQ((__builtin_ia32_stmxcsr() >> 3) & FE_TOWARDZERO, rounding);
}

TEST(Registers, SurviveOtherThreadsAndProcesses) {
  const pid_t child = spawn([] { sleep_with_own_registers(1, FE_TOWARDZERO); });
  std::thread other(sleep_with_own_registers, 2, FE_UPWARD);
  sleep_with_own_registers(3, FE_DOWNWARD);
  other.join();
  EXPECT_EQ(reap(child), 0);
}

TEST(Registers, SurviveASignalHandler) {
  signal(SIGUSR1, [](int) {
    EXPECT_EQ(std::fegetround(), FE_TONEAREST);
    sleep_with_own_registers(4, FE_UPWARD);
  });
  std::fesetround(FE_DOWNWARD);
  expect_kept(5, SYS_kill, getpid(), SIGUSR1);
  EXPECT_EQ(std::fegetround(), FE_DOWNWARD);
}

struct WideValues {
  std::array<uint64_t, 256> vectors{};
  std::array<uint64_t, 8> masks{};

  bool operator==(const WideValues&) const = default;
};

// Through a trapped instruction, and then a call.
[[gnu::target("avx512f,avx512bw")]] void carry_wide(WideValues& values, int64_t number,
                                                    uint64_t first, uint64_t second) {
  asm volatile(R"(
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
      vmovdqu64 64*\n(%%rbx), %%zmm\n
      .endr
      .irp n, 0,1,2,3,4,5,6,7
      kmovq 2048+8*\n(%%rbx), %%k\n
      .endr
      rdtsc
      mov %[number], %%rax
      syscall
      cmp $-4096, %%rax
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
      vmovdqu64 %%zmm\n, 64*\n(%%rbx)
      .endr
      .irp n, 0,1,2,3,4,5,6,7
      kmovq %%k\n, 2048+8*\n(%%rbx)
      .endr
      vzeroall)"
               :
               : "b"(&values), "D"(first), "S"(second), [number] "r"(number)
               : "memory", "rax", "rcx", "rdx", "r11", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4",
                 "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13",
                 "xmm14", "xmm15");
}

void expect_wide_kept(uint64_t seed, int64_t number, uint64_t first, uint64_t second) {
  for (int round = 0; round < 20; ++round) {
    WideValues values;
    std::iota(values.vectors.begin(), values.vectors.end(), seed << 40 | round << 20);
    std::iota(values.masks.begin(), values.masks.end(), seed << 48 | round << 20);
    WideValues carried = values;
    carry_wide(carried, number, first, second);
    ASSERT_TRUE(carried == values) << seed << " in round " << round;
  }
}

void sleep_with_wide_registers(uint64_t seed) {
  const timespec pause{.tv_nsec = 2'000'000};
  expect_wide_kept(seed, SYS_nanosleep, reinterpret_cast<uint64_t>(&pause), 0);
}

// The runtime does not show AVX-512, so only trying tells whether the processor has it.
bool can_run_wide() {
  return 0 == reap(spawn([] {
           signal(SIGILL, [](int) { _exit(1); });
           WideValues values;
           carry_wide(values, SYS_getpid, 0, 0);
         }));
}

TEST(Registers, ThoseOfAvx512SurviveThoughItWasNotOffered) {
  if (!OBSERVE(can_run_wide())) return;
  const pid_t child = spawn([] { sleep_with_wide_registers(1); });
  std::thread other(sleep_with_wide_registers, 2);
  sleep_with_wide_registers(3);
  other.join();
  EXPECT_EQ(reap(child), 0);
  signal(SIGUSR1, [](int) { expect_wide_kept(4, SYS_getpid, 0, 0); });
  expect_wide_kept(5, SYS_kill, getpid(), SIGUSR1);
}

TEST(Registers, ThoseOfAvx512FitOnTheSmallestStackForSignals) {
  if (!can_run_wide()) return;
  constexpr size_t kForHandler = 64;
  std::vector<char> room(getauxval(AT_MINSIGSTKSZ) + kForHandler);
  const stack_t stack{.ss_sp = room.data(), .ss_size = room.size()};
  ASSERT_EQ(sigaltstack(&stack, nullptr), 0);
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_ONSTACK;
  sigaction(SIGUSR1, &action, nullptr);
  expect_wide_kept(1, SYS_kill, getpid(), SIGUSR1);
}

TEST(Registers, AnyOneWordOfAvx512sSurvivesAlone) {
  if (!can_run_wide()) return;
  const WideValues zeros;
  for (size_t word = 0; word < zeros.vectors.size() + zeros.masks.size(); ++word) {
    WideValues values;
    const size_t vectors = values.vectors.size();
    (word < vectors ? values.vectors[word] : values.masks[word - vectors]) = uint64_t{1} << 63;
    WideValues carried = values;
    carry_wide(carried, SYS_sched_yield, 0, 0);
    ASSERT_TRUE(carried == values) << word;
    carried = zeros;
    carry_wide(carried, SYS_sched_yield, 0, 0);
    ASSERT_TRUE(carried == zeros) << word;
  }
}

// The real XRSTOR must understand what the runtime saves in XSAVE's place.
template <bool kCompact>
Values carry_through_save(Values values, uint32_t mask) {
  alignas(64) std::array<uint8_t, 11008> area{};
  asm volatile(R"(
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
      vmovdqu 32*\n(%%rbx), %%ymm\n
      .endr
      fldt 512(%%rbx)
      .if %c[compact]
      xsavec64 (%%rdi)
      .else
      xsave64 (%%rdi)
      .endif
      fstp %%st(0)
      fldpi
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
      vpcmpeqb %%ymm\n, %%ymm\n, %%ymm\n
      .endr
      xrstor64 (%%rdi)
      fstpt 512(%%rbx)
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
      vmovdqu %%ymm\n, 32*\n(%%rbx)
      .endr
      vzeroupper)"
               :
               : "a"(mask), "d"(0), "b"(&values), "D"(area.data()), [compact] "i"(kCompact)
               : "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
                 "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  return values;
}

bool has_xsavec() {
  uint32_t forms = 0, ebx = 0, ecx = 0, edx = 0;
  __cpuid_count(0xd, 1, forms, ebx, ecx, edx);
  return forms & bit_XSAVEC;
}

TEST(Registers, ComeBackFromASaveAsItsMaskSays) {
  for (const auto carry : {carry_through_save<false>, carry_through_save<true>}) {
    for (const bool upper_halves : {true, false}) {
      const Values values = values_from(1, upper_halves);
      EXPECT_TRUE(carry(values, 0xe00ff) == values);
      for (uint32_t mask = 0; mask < 8; ++mask) {
        const Values carried = carry(values, mask);
        OBSERVE(fmt::format("{} {}", carried.x87, fmt::join(carried.vectors, " ")));
      }
    }
    if (!has_xsavec()) break;
  }
}

template <bool kCompact>
[[gnu::target("avx512f,avx512bw")]] WideValues carry_wide_through_save(WideValues values,
                                                                       uint32_t mask) {
  alignas(64) std::array<uint8_t, 11008> area{};
  asm volatile(R"(
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
      vmovdqu64 64*\n(%%rbx), %%zmm\n
      .endr
      .irp n, 0,1,2,3,4,5,6,7
      kmovq 2048+8*\n(%%rbx), %%k\n
      .endr
      .if %c[compact]
      xsavec64 (%%rdi)
      .else
      xsave64 (%%rdi)
      .endif
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
      vpxorq %%zmm\n, %%zmm\n, %%zmm\n
      .endr
      .irp n, 0,1,2,3,4,5,6,7
      kxorq %%k\n, %%k\n, %%k\n
      .endr
      xrstor64 (%%rdi)
      .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
      vmovdqu64 %%zmm\n, 64*\n(%%rbx)
      .endr
      .irp n, 0,1,2,3,4,5,6,7
      kmovq %%k\n, 2048+8*\n(%%rbx)
      .endr
      vzeroall)"
               :
               : "a"(mask), "d"(0), "b"(&values), "D"(area.data()), [compact] "i"(kCompact)
               : "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
                 "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  return values;
}

TEST(Registers, ThoseOfAvx512ComeBackFromASaveToo) {
  if (!can_run_wide()) return;
  WideValues values;
  std::iota(values.vectors.begin(), values.vectors.end(), 1);
  std::iota(values.masks.begin(), values.masks.end(), 1000);
  for (const auto carry : {carry_wide_through_save<false>, carry_wide_through_save<true>}) {
    EXPECT_TRUE(carry(values, 0xee) == values);
    for (const uint32_t mask : {0x06, 0x22, 0x46, 0x82, 0xc6}) {
      const WideValues carried = carry(values, mask);
      OBSERVE(fmt::format("{} {}", fmt::join(carried.masks, " "), fmt::join(carried.vectors, " ")));
    }
    if (!has_xsavec()) break;
  }
}

// Returns whether the comparison found an error, having reached it through the call or around it.
bool compare_after(int64_t value, bool call) {
  bool error = false;
  asm volatile("test %2, %2; jz 1f; syscall; 1: cmp $-4096, %%rax; seta %1"
               : "+a"(value), "=q"(error)
               : "r"(call)
               : "rcx", "r11", "memory");
  return error;
}

TEST(Registers, AJumpIntoAPatchedSiteStillWorks) {
  bool (*volatile const one_site)(int64_t, bool) = compare_after;
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(one_site(SYS_getpid, true));
    EXPECT_TRUE(one_site(-1, false));
    EXPECT_FALSE(one_site(7, false));
  }
}

// As Go reads the clock. `site` is set to where the call's instruction lies.
template <int kCopy = 0>
[[gnu::noinline]] int64_t ask_pid_after_long_move(const uint8_t*& site) {
  int64_t result = 0;
  asm volatile("lea 1f(%%rip), %1; movq $39, %%rax; 1: syscall"
               : "=&a"(result), "=&r"(site)
               : "i"(kCopy)
               : "rcx", "r11", "memory");
  return result;
}

TEST(Registers, ASiteWithALongMoveIsPatched) {
  constexpr uint8_t kJump = 0xe9;
  const uint8_t* site = nullptr;
  for (int i = 0; i < 4; ++i) EXPECT_EQ(ask_pid_after_long_move(site), getpid());
  EXPECT_EQ(site[-5] == kJump, is_hosted());
}

// Each instruction before a call ends in the bytes of a mov of its number. The last follows data,
// which hides its start from whoever decodes through that.
extern "C" int64_t store_before_call(), move_elsewhere_before_call(), store_behind_data();
asm(R"(
    .pushsection .text
store_before_call:
    .cfi_startproc
    mov $39, %eax; movq $0, -0x48(%rsp)
    movq $39, -0x48(%rsp); syscall
    mov -0x48(%rsp), %rax; ret
    .cfi_endproc
move_elsewhere_before_call:
    mov $39, %eax; xor %r8d, %r8d
    movq $39, %r8; syscall
    mov %r8, %rax; ret
store_behind_data:
    mov $39, %eax; movq $0, -0x48(%rsp); jmp 1f
    .byte 0xb8
1:  movq $39, -0x48(%rsp); syscall
    mov -0x48(%rsp), %rax; ret
    .popsection)");

TEST(Registers, AnInstructionThatEndsLikeAMoveIsLeftAlone) {
  for (int i = 0; i < 4; ++i) {
    EXPECT_EQ(store_before_call(), 39);
    EXPECT_EQ(move_elsewhere_before_call(), 39);
    EXPECT_EQ(store_behind_data(), 39);
  }
}

TEST(Registers, AChildInheritsThePatchesThatItsSiblingsNeeded) {
  constexpr uint8_t kJump = 0xe9;
  for (const bool is_first : {true, false}) {
    const pid_t child = spawn([&] {
      const uint8_t* site = nullptr;
      const bool works = ask_pid_after_long_move<1>(site) == getpid();
      _exit(works && (site[-5] == kJump) == (is_hosted() && !is_first) ? 0 : 1);
    });
    EXPECT_EQ(reap(child), 0) << is_first;
  }
}

TEST(Registers, TheTimeStampCounterAdvances) {
  const uint64_t first = __builtin_ia32_rdtsc();
  let_others_block();
  EXPECT_GT(__builtin_ia32_rdtsc(), first);
}

}  // namespace
}  // namespace understudy::syscalls
