// Maps copies of some of its own code all over an arena, runs them, and changes their mappings and
// the holes between, as its argument's seed says. It prints a hash of all results, and how much
// executable memory is left around the arena. With no argument it lists that code's instructions.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <random>
#include <string>
#include <utility>

// Two pages, with the loop across their border. It is long(long passes, void* scratch).
asm(R"(
  .macro step instruction:vararg
    9: \instruction
    .pushsection .rodata
    .long 9b - remapping_code
    .popsection
  .endm
  .section .rodata
  .balign 4
remapping_steps:
  .text
  .balign 4096
remapping_code:
  .fill 4096 - 14, 1, 0xcc
remapping_entry:
  step mov %rdi, %r8
  step xor %edx, %edx
1:step lea (%rdx,%rdx,2), %rdx
  step add $0x1234, %rdx
remapping_term:
  step mov %rsi, %rdi
  step mov $100, %ecx
  step mov %edx, %eax
  step rep stosb
  step add 50(%rsi), %dl
  step dec %r8
  step jnz 1b
  step push $24
  step pop %rax
  step syscall
  step cmp $-4096, %rax
  step add %rdx, %rax
  step ret
  .balign 4096, 0xcc
  .section .rodata
remapping_steps_end:
  .text
)");

extern "C" {
extern const char __executable_start[];  // NOLINT(bugprone-reserved-identifier)
extern const char remapping_code[], remapping_entry[], remapping_term[];
extern const uint32_t remapping_steps[], remapping_steps_end[];
}

namespace {

constexpr size_t kPage = 4096, kCodeSize = 2 * kPage, kSlotSize = 16 * kPage, kSlots = 64;
constexpr uintptr_t kArena = 0x2000'0000'0000;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS, kRunnable = PROT_READ | PROT_EXEC;
const off_t kOffset = remapping_code - __executable_start;

enum class Slot : uint8_t { kHole, kData, kCode };

class Arena {
 public:
  explicit Arena(uint64_t seed) : random_(seed) {}

  void step() {
    const size_t slot = random_() % kSlots;
    switch (slots_.at(slot)) {
      case Slot::kHole:
        return fill(slot);
      case Slot::kData:
        note(place(slot)[random_() % kSlotSize]);
        return clear(slot);
      case Slot::kCode:
        return change(slot);
    }
  }

  void run_all() {
    for (size_t slot = 0; slot < kSlots; ++slot) {
      if (slots_.at(slot) != Slot::kCode) continue;
      using Function = long(long, void*);
      char* const entry = place(slot) + (remapping_entry - remapping_code);
      note(reinterpret_cast<Function*>(entry)(random_() % 100 == 0 ? 2000 : 3, scratch_.data()));
      saw_patches |= *entry == '\xe9';
    }
  }

  // Slot by slot, so that it unmaps nothing but what it has mapped.
  void clear_all() {
    for (size_t slot = 0; slot < kSlots; ++slot) clear(slot);
  }

  uint64_t hash = 0;
  bool saw_patches = false;

 private:
  static char* place(size_t slot) { return reinterpret_cast<char*>(kArena + slot * kSlotSize); }
  void note(long result) { hash = hash * 1'000'003 + (result == -1 ? errno : result); }
  void note(void* result) { note(reinterpret_cast<long>(result)); }

  void clear(size_t slot) {
    const Slot held = std::exchange(slots_.at(slot), Slot::kHole);
    if (held != Slot::kHole) note(munmap(place(slot), held == Slot::kCode ? kCodeSize : kSlotSize));
  }

  void map_code(size_t slot, int flags) {
    note(mmap(place(slot), kCodeSize, kRunnable, MAP_PRIVATE | flags, file_, kOffset));
    slots_.at(slot) = Slot::kCode;
  }

  void fill(size_t slot) {
    const int flags = std::array{0, MAP_FIXED, MAP_FIXED_NOREPLACE}.at(random_() % 3);
    const uint64_t way = random_() % 6;
    if (way < 2) return map_code(slot, flags);
    if (way == 2) return note(munmap(place(slot), kSlotSize));
    const size_t size = way == 3 ? kPage : kSlotSize;
    note(mmap(place(slot), size, PROT_READ | PROT_WRITE, kAnonymous | flags, -1, 0));
    note(mremap(place(slot), size, kSlotSize, 0));
    std::memset(place(slot), static_cast<int>(slot), kSlotSize);
    slots_.at(slot) = Slot::kData;
  }

  void change(size_t slot) {
    char* const code = place(slot);
    char* const page = code + random_() % 2 * kPage;
    const size_t other = random_() % kSlots;
    switch (random_() % 7) {
      case 0:
        return clear(slot);
      case 1:
        return map_code(slot, MAP_FIXED);
      case 2:
        return note(madvise(page, kPage, MADV_DONTNEED));
      case 3:
        note(mprotect(code, kCodeSize, PROT_READ | PROT_WRITE));
        for (size_t at = kPage - 32; at < kPage + 64; ++at) note(code[at] & 0x7f);
        code[remapping_term - remapping_code - 4] = static_cast<char>(random_());
        return note(mprotect(code, kCodeSize, kRunnable));
      case 4:
        if (slots_.at(other) != Slot::kHole) return;
        for (const size_t at : {size_t{0}, kPage})
          note(mremap(code + at, kPage, kPage, MREMAP_MAYMOVE | MREMAP_FIXED, place(other) + at));
        return std::swap(slots_.at(slot), slots_.at(other));
      case 5:
        return note(
            mmap(page, kPage, kRunnable, MAP_PRIVATE | MAP_FIXED, file_, kOffset + (page - code)));
      default:
        if (fork() == 0) run_all(), _exit(static_cast<int>(hash % 256));
        int status = 0;
        wait(&status);
        return note(status);
    }
  }

  std::mt19937_64 random_;
  const int file_ = open("/proc/self/exe", O_RDONLY);
  std::array<Slot, kSlots> slots_{};
  std::array<char, 128> scratch_{};
};

int count_mappings_around_arena() {
  std::ifstream maps("/proc/self/maps");
  int count = 0;
  for (std::string line; std::getline(maps, line);)
    count += std::stoull(line, nullptr, 16) - (kArena - (1UL << 32)) < 1UL << 33;
  return count;
}

}  // namespace

int main(int count, char** arguments) {
  if (count == 1) {
    for (const uint32_t* step = &remapping_steps[0]; step != &remapping_steps_end[0]; ++step)
      std::printf("%ld ", kOffset + *step);
    return 0;
  }
  Arena arena(std::stoull(arguments[1]));
  for (int step = 0; step < 300; ++step) {
    arena.step();
    arena.run_all();
  }
  arena.clear_all();
  std::printf("%lx, %d left\n%s", arena.hash, count_mappings_around_arena(),
              arena.saw_patches ? "saw patches\n" : "");
}
