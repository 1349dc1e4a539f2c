// Runs the loop that its argument names once an hour, and prints the result. Each is hard to patch
// in its own way. With "once" it runs it only once. With "serving" it runs it for each byte from a
// client, in a fork. With "checking" too, but it and each fork first compare their code with the
// file. With "forking" it runs it once an hour in a fork.
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <map>
#include <string_view>
#include <thread>

extern "C" const char __executable_start[];  // NOLINT(bugprone-reserved-identifier)

namespace {

constexpr uint64_t kPasses = 400'000'000;
// Some processors add to memory in one cycle, and the runtime needs 100 ms to notice a loop.
constexpr uint64_t kPassesThroughMemory = 600'000'000;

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
  uint64_t left = total = kPassesThroughMemory;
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

// As the C library does when it has one thread, it jumps past the `lock`. Then it does not.
[[gnu::noinline]] uint64_t past_a_lock() {
  uint64_t left = kPassesThroughMemory;
  total = 0;
  asm volatile(
      "1: cmp $1, %0; jne 2f; lock\n"
      "2: addq $77, %1; dec %0; jnz 1b"
      : "+r"(left), "+m"(total)
      :
      : "cc");
  return total;
}

constexpr size_t kWords = 1 << 20;
std::array<uint64_t, 2 * kWords> words;

// Nearly all their time goes to one instruction. There is room for a jump after this one.
[[gnu::noinline]] uint64_t clearing() {
  uint64_t sum = 0;
  for (uint64_t pass = 0; pass < 1000; ++pass) {
    uint64_t *to = words.data(), left = kWords;
    asm volatile("stc; rep stosq; adc %%rax, %2; nop"
                 : "+D"(to), "+c"(left), "+d"(sum)
                 : "a"(pass)
                 : "cc", "memory");
    sum += words.at(pass) + left;
  }
  return sum;
}

[[gnu::noinline]] uint64_t copying() {
  for (uint64_t pass = 0; pass < 1000; ++pass) {
    uint64_t *from = words.data(), *to = from + kWords, left = kWords * sizeof(uint64_t);
    words.at(pass) = pass;
    asm volatile("rep movsb; jmp 1f; ud2; 1:" : "+S"(from), "+D"(to), "+c"(left) : : "memory");
  }
  return words.at(kWords + 999);
}

extern "C" const char slow_loops_load[], slow_loops_end[];
volatile uint64_t faulted_at = 0;

// As a language's runtime does, it ends its loop by a fault, and looks at the instruction.
[[gnu::noinline]] uint64_t faulting() {
  constexpr size_t kSize = 4096;
  static char* const page = [] {
    struct sigaction action {};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int, siginfo_t*, void* context) {
      greg_t& place = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
      faulted_at = place + *reinterpret_cast<const uint8_t*>(place);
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

void check_own_code() {
  const char* const code = reinterpret_cast<const char*>(short_instructions);
  std::array<char, 64> file{};
  const int program = open("/proc/self/exe", O_RDONLY);
  if (pread(program, file.data(), file.size(), code - __executable_start) < 0 ||
      std::memcmp(file.data(), code, file.size()) != 0) {
    abort();
  }
}

// A question mark asks for a check of the code.
[[noreturn]] void serve(uint64_t (*loop)(), bool checks) {
  if (checks) check_own_code();
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(7000)};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) abort();
  for (listen(listener, 9);;) {
    const int client = accept(listener, nullptr, nullptr);
    char asked = 0;
    if (checks && read(client, &asked, 1) != 1) abort();
    if (fork() != 0) continue;
    if (checks) check_own_code();
    while (read(client, &asked, 1) == 1) {
      if (asked == '?') check_own_code();
      dprintf(STDOUT_FILENO, "%lu\n", asked == '?' ? 0 : loop());
    }
    _exit(0);
  }
}

}  // namespace

int main(int count, char** arguments) {
  const std::map<std::string_view, uint64_t (*)()> loops{
      {"short", short_instructions}, {"distant", distant_operand}, {"midway", entered_midway},
      {"faulting", faulting},        {"locked", past_a_lock},      {"clearing", clearing},
      {"copying", copying},          {"waiting", waiting}};
  std::thread(pause).detach();
  const auto loop = loops.at(arguments[1]);
  const std::string_view how = count > 2 ? arguments[2] : "";
  if (how == "serving" || how == "checking") serve(loop, how == "checking");
  for (;; sleep(3600)) {
    if (how == "forking" && fork() != 0) continue;
    dprintf(STDOUT_FILENO, "%lu\n", loop());
    if (count > 2) return 0;
  }
}
