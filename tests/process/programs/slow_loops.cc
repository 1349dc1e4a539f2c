// Runs the loop that its argument names once an hour, and prints the result. Each is hard to patch
// in its own way. With a second argument it runs it only once.
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <map>
#include <string_view>
#include <thread>

namespace {

constexpr uint64_t kPasses = 400'000'000;

// No instruction has five bytes. A carry, %rcx and the red zone live across every one.
[[gnu::noinline]] uint64_t short_instructions() {
  uint64_t sum = 0, left = kPasses, step = 0x9e37'79b9'7f4a'7c15;
  asm volatile(
      "mov %2, -8(%%rsp); clc\n"
      "1: adc %2, %0; dec %1; jnz 1b\n"
      "add -8(%%rsp), %0"
      : "+a"(sum), "+c"(left)
      : "d"(step)
      : "cc", "memory");
  return sum;
}

uint64_t total = 0;

// Its only long instruction has a distance, and after that a constant.
[[gnu::noinline]] uint64_t distant_operand() {
  uint64_t left = total = kPasses / 2;
  asm volatile("1: addq $77, %1; dec %0; jnz 1b" : "+r"(left), "+m"(total) : : "cc");
  return total;
}

// The loop is begun at each of its instructions, so some jumps land within the patch.
[[gnu::noinline]] uint64_t entered_midway() {
  uint64_t sum = 0;
  for (uint64_t way = 0; way < 4; ++way) {
    uint32_t left = way == 0 ? kPasses : 1000, one = 1, other = 2;
    asm volatile(
        "cmp $1, %3; je 2f; cmp $2, %3; je 3f; cmp $3, %3; je 4f\n"
        "1: add %1, %2\n"
        "2: add %2, %1\n"
        "3: dec %0\n"
        "4: jmp 5f\n"
        "5: test %0, %0; jnz 1b"
        : "+c"(left), "+a"(one), "+d"(other)
        : "r"(way)
        : "cc");
    sum = sum * 31 + one + other;
  }
  return sum;
}

extern "C" const char slow_loops_load[], slow_loops_end[];
volatile uint64_t faulted_at = 0;

// As a language's runtime does, it ends its loop by a fault, and goes by the instruction's address.
[[gnu::noinline]] uint64_t faulting() {
  constexpr size_t kSize = 4096;
  static char* const page = [] {
    struct sigaction action {};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int, siginfo_t*, void* context) {
      greg_t& place = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
      faulted_at = place;
      place = reinterpret_cast<greg_t>(slow_loops_end);
    };
    sigaction(SIGSEGV, &action, nullptr);
    auto* both =
        static_cast<char*>(mmap(nullptr, 2 * kSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    mprotect(both + kSize, kSize, PROT_NONE);
    return both;
  }();
  uint64_t count = 0, index = 0;
  asm volatile(
      "1: inc %0; mov %0, %1; shr $17, %1\n"
      "slow_loops_load: cmpb $0, 1000(%2,%1); jmp 1b\n"
      "slow_loops_end:"
      : "+r"(count), "+r"(index)
      : "r"(page)
      : "cc", "memory");
  return count + (faulted_at - reinterpret_cast<uint64_t>(slow_loops_load));
}

// It counts as it waits for another thread, and so would never end by itself.
uint64_t waiting() {
  static volatile bool is_set = false;
  is_set = false;
  std::jthread other([] { is_set = true; });
  for (volatile uint64_t count = 0; !is_set;) count = count + 1;
  return 1;
}

}  // namespace

int main(int count, char** arguments) {
  const std::map<std::string_view, uint64_t (*)()> loops{{"short", short_instructions},
                                                         {"distant", distant_operand},
                                                         {"midway", entered_midway},
                                                         {"faulting", faulting},
                                                         {"waiting", waiting}};
  std::thread(pause).detach();
  for (;; sleep(3600)) {
    dprintf(STDOUT_FILENO, "%lu\n", loops.at(arguments[1])());
    if (count > 2) return 0;
  }
}
