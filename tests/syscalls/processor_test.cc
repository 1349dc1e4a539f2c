// Under the runtime, nothing of the host's processor shows, whether or not the host can trap cpuid.
// What the cases write to files goes into the digests, which the second run must repeat.
#include <cpuid.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include <csignal>
#include <cstring>
#include <random>
#include <set>

#include "tests/syscalls/file_support.h"

// Each function returns the first four letters of the processor's name.
asm(R"(
    .macro ask_name
      push %rbx
      mov $0x80000002, %eax
      cpuid
      pop %rbx
      ret
    .endm

    .pushsection .text
    .balign 4096
  name_without_unwind_information:
    ask_name
  table_among_code:
    mov $0x80000002, %eax
    cpuid
    rdrand %rax
    ret
  name_from_a_switch:
    .cfi_startproc
    jmp *%rdi
  case_of_the_switch:
    ask_name
    .cfi_endproc
    .balign 4096
  .Lname_that_nothing_leads_to:
    mov $39, %eax
    syscall
    ask_name
  operand_like_cpuid:
    .cfi_startproc
    mov $0xa20fa20f, %eax
    ret
  table_in_a_function:
    cpuid
    ret
    .cfi_endproc
    .balign 16
  absent_instructions:
    .irp instruction, "xbegin .+6", "tpause %ecx", "umwait %ecx", mwaitx, rdpru, rdpkru, wrpkru
      .cfi_startproc
      \instruction
      ret
      .cfi_endproc
      .balign 16
    .endr
  absent_end:
    .popsection

    .pushsection .data
  name_through_a_pointer:
    .quad .Lname_that_nothing_leads_to
    .popsection

    .pushsection .rodata
  generated_name:
    ask_name
  generated_flags:
    pushfq
    mov $39, %eax
    syscall
    pop %rax
    or %r11, %rax
    ret
  generated_end:
    .popsection)");

extern "C" {
uint32_t name_without_unwind_information();
uint32_t name_from_a_switch(const void* target);
uint32_t operand_like_cpuid();
extern uint32_t (*name_through_a_pointer)();
extern const char case_of_the_switch[], table_among_code[], table_in_a_function[];
extern const char absent_instructions[], absent_end[];
extern const char generated_name[], generated_flags[], generated_end[];
}

namespace understudy::syscalls {
namespace {

constexpr size_t kPage = 4096;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;

uint32_t processor_name() {
  uint32_t name = 0, ebx = 0, ecx = 0, edx = 0;
  __cpuid(0x80000002, name, ebx, ecx, edx);
  return name;
}

void expect_shown(uint32_t name) {
  EXPECT_EQ(name, processor_name());
  EXPECT_EQ(std::memcmp(&name, "Unde", sizeof name) == 0, is_hosted());
}

char* page_of(const char* address) {
  return const_cast<char*>(address) - reinterpret_cast<uintptr_t>(address) % kPage;
}

char* map_code(int protection, int flags = kAnonymous, int file = -1) {
  return static_cast<char*>(mmap(nullptr, kPage, protection, flags, file, 0));
}

void generate(char* at) {
  std::memcpy(at, generated_name, generated_end - generated_name);
}

uint32_t run(char* code) {
  return reinterpret_cast<uint32_t (*)()>(code)();
}

TEST(Processor, ShowsItsProfileHoweverTheCodeIsReached) {
  expect_shown(name_without_unwind_information());
  expect_shown(name_from_a_switch(case_of_the_switch));
  EXPECT_FALSE(is_hosted() && __builtin_cpu_supports("avx512f"));
}

TEST(Processor, ShowsItsProfileToCodeThatOnlyRunningCanFind) {
  for (int round = 0; round < 5; ++round) {
    expect_shown(name_through_a_pointer());
    let_others_block();
  }
}

TEST(Processor, StillDoesAfterTheCodeIsReadAfresh) {
  OBSERVE(madvise(page_of(table_among_code), kPage, MADV_DONTNEED));
  expect_shown(name_without_unwind_information());
  OBSERVE(mprotect(page_of(table_among_code), kPage, PROT_READ));
  OBSERVE(madvise(page_of(table_among_code), kPage, MADV_DONTNEED));
  OBSERVE(mprotect(page_of(table_among_code), kPage, PROT_READ | PROT_EXEC));
  expect_shown(name_without_unwind_information());
}

TEST(Processor, DataAmongCodeAndTheFileAreLeftAlone) {
  OBSERVE(std::string_view(table_among_code, 12));
  OBSERVE(std::string_view(table_in_a_function, 3));
  OBSERVE(operand_like_cpuid());
  const Fd program(open("/proc/self/exe", O_RDONLY));
  const std::string_view mapped(
      static_cast<char*>(mmap(nullptr, 64 << 20, PROT_READ, MAP_PRIVATE, program.get(), 0)),
      lseek(program.get(), 0, SEEK_END));
  OBSERVE(std::hash<std::string_view>()(mapped));
  EXPECT_TRUE(text_at(program.get(), 0, mapped.size()) == mapped);
}

TEST(Processor, ShowsItsProfileToCodeThatIsGeneratedAndThenProtected) {
  char* const code = map_code(PROT_READ | PROT_WRITE);
  generate(code);
  OBSERVE(mprotect(code, kPage, PROT_READ | PROT_EXEC));
  for (int round = 0; round < 10; ++round) {
    expect_shown(run(code));
    let_others_block();
  }
  EXPECT_EQ(reap(spawn([&] { expect_shown(run(code)); })), 0);
  EXPECT_EQ(std::memcmp(code, generated_name, generated_end - generated_name), 0);
}

TEST(Processor, ShowsItsProfileToCodeThatIsWrittenWhileExecutable) {
  char* const code = map_code(PROT_READ | PROT_WRITE | PROT_EXEC);
  code[0] = '\xc3';
  run(code);
  generate(code + 1);
  expect_shown(run(code + 1));

  constexpr uint32_t kTrapFlag = 0x100;
  EXPECT_EQ(run(code + 1 + (generated_flags - generated_name)) & kTrapFlag, 0);
}

TEST(Processor, ShowsItsProfileToCodeThatIsWrittenThroughAnotherMapping) {
  const Fd file(open("code", O_RDWR | O_CREAT, 0700));
  ASSERT_EQ(ftruncate(file.get(), kPage), 0);
  char* const code = map_code(PROT_READ | PROT_EXEC, MAP_SHARED, file.get());
  generate(map_code(PROT_READ | PROT_WRITE, MAP_SHARED, file.get()));
  expect_shown(run(code));
}

TEST(Processor, GeneratedCodeThatRunsLongIsNotHeldUp) {
  // mov $100000000, %ecx; 1: dec %ecx; jnz 1b; mov $7, %eax; ret
  constexpr std::string_view kLoop("\xb9\x00\xe1\xf5\x05\xff\xc9\x75\xfc\xb8\x07\0\0\0\xc3", 15);
  char* const code = map_code(PROT_READ | PROT_WRITE | PROT_EXEC);
  kLoop.copy(code, kLoop.size());
  OBSERVE(run(code));
}

char* generate_and_protect(std::string_view code, size_t offset = 0) {
  char* const page = map_code(PROT_READ | PROT_WRITE);
  code.copy(page + offset, code.size());
  EXPECT_EQ(mprotect(page, kPage, PROT_READ | PROT_EXEC), 0);
  return page + offset;
}

TEST(Processor, ShowsItsProfileToGeneratedCodeThatAsksLate) {
  // mov $15000, %ecx; 1: dec %ecx; jnz 1b
  const std::string loop("\xb9\x98\x3a\0\0\xff\xc9\x75\xfc", 9);
  char* const code = generate_and_protect(loop + std::string(generated_name, generated_flags));
  for (int round = 0; round < 3; ++round) {
    expect_shown(run(code));
    let_others_block();
    if (round == 1) mprotect(code, kPage, PROT_READ | PROT_WRITE | PROT_EXEC);
  }
}

TEST(Processor, RandomNumbersInProtectedCodeComeFromTheLog) {
  if (!is_hosted()) return;
  std::string numbers;
  for (const size_t offset : {0, 1001}) {
    char* const code = generate_and_protect("\x48\x0f\xc7\xf0\xc3", offset);  // rdrand %rax; ret
    for (int round = 0; round < 5; ++round) {
      numbers += fmt::format("{} ", run(code));
      let_others_block();
    }
  }
  put_file("numbers", numbers);
}

constexpr std::string_view kDraw = "\x48\x0f\xc7\xf0\xc3";   // rdrand %rax; ret
constexpr std::string_view kSeven("\xb8\x07\0\0\0\xc3", 6);  // mov $7, %eax; ret
constexpr int kAllRights = PROT_READ | PROT_WRITE | PROT_EXEC;

// The numbers go to a file, which a second run must repeat.
void draw_from_changing_code(char* code, const std::function<void(std::string_view)>& write) {
  std::string numbers;
  for (int round = 0; round < 3; ++round) {
    write(kSeven);
    EXPECT_EQ(run(code), 7);
    if (!is_hosted()) continue;
    write(kDraw);
    numbers += fmt::format("{} ", run(code));
    let_others_block();
    numbers += fmt::format("{} ", run(code));
  }
  put_file("numbers", numbers);
}

auto storing_at(char* place) {
  return [place](std::string_view code) { code.copy(place, code.size()); };
}

TEST(Processor, RandomNumbersInWritableCodeComeFromTheLog) {
  for (const int sharing : {MAP_PRIVATE, MAP_SHARED}) {
    char* const pages =
        static_cast<char*>(mmap(nullptr, 2 * kPage, kAllRights, sharing | MAP_ANONYMOUS, -1, 0));
    for (const size_t offset : {size_t{0}, size_t{1001}, kPage - 3, kPage - 2, kPage - 1}) {
      std::fill_n(pages, 2 * kPage, 0);
      draw_from_changing_code(pages + offset, storing_at(pages + offset));
    }
  }
}

TEST(Processor, RandomNumbersInCodeThatIsWrittenThroughAnotherMappingComeFromTheLog) {
  const Fd file(open("code", O_RDWR | O_CREAT, 0700));
  ASSERT_EQ(ftruncate(file.get(), kPage), 0);
  char* const code = map_code(PROT_READ | PROT_EXEC, MAP_SHARED, file.get());
  const auto map_for_writing = [&] {
    return map_code(PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
  };
  draw_from_changing_code(code, storing_at(map_for_writing()));
  draw_from_changing_code(code, [&](auto bytes) { storing_at(map_for_writing())(bytes); });
}

TEST(Processor, RandomNumbersInAFileThatIsNoProgramComeFromTheLog) {
  if (!is_hosted()) return;
  put_file("code", std::string(kDraw));
  const Fd file(open("code", O_RDONLY));
  put_file("numbers",
           std::to_string(run(map_code(PROT_READ | PROT_EXEC, MAP_PRIVATE, file.get()))));
}

void keep_draw(char* code) {
  static std::string numbers;
  if (!is_hosted()) return;
  numbers += fmt::format("{} ", run(code));
  put_file("numbers", numbers);
}

TEST(Processor, RandomNumbersRightBehindDataComeFromTheLog) {
  for (int data = 0; data < 256; ++data) {
    // jmp 1f; data; 1: rdrand %eax; ret
    const std::string code = fmt::format("\xeb\x01{}\x0f\xc7\xf0\xc3", static_cast<char>(data));
    keep_draw(generate_and_protect(code, 100));
    char* const writable = map_code(kAllRights);
    storing_at(writable)(code);
    keep_draw(writable);
  }
}

TEST(Processor, RandomNumbersAfterALongRunBehindDataComeFromTheLog) {
  // mov $15000, %ecx; 1: dec %ecx; jnz 1b; jmp 2f; data; 2: rdrand %eax; ret
  keep_draw(
      generate_and_protect({"\xb9\x98\x3a\0\0\xff\xc9\x75\xfc\xeb\x01\xb8\x0f\xc7\xf0\xc3", 16}));
}

TEST(Processor, RandomNumbersThatAStoreToTheNextPageCompletesComeFromTheLog) {
  char* const pages = static_cast<char*>(mmap(nullptr, 2 * kPage, kAllRights, kAnonymous, -1, 0));
  char* const code = pages + kPage - 1;
  storing_at(code)("\x0f\xb6\xc0\xc3");  // movzbl %al, %eax; ret
  run(code);
  storing_at(code + 1)("\xc7\xf0\xc3");
  keep_draw(code);
}

TEST(Processor, RandomNumbersThatAnotherProcessStoresComeFromTheLog) {
  const Fd file(open("code", O_RDWR | O_CREAT, 0700));
  ASSERT_EQ(ftruncate(file.get(), kPage), 0);
  for (char* const code : {map_code(kAllRights, MAP_SHARED | MAP_ANONYMOUS),
                           map_code(kAllRights, MAP_SHARED, file.get())}) {
    std::array<int, 2> requests{}, replies{};
    ASSERT_EQ(pipe(requests.data()) | pipe(replies.data()), 0);
    // It has its mapping from before the code first ran. It stores, and has a call store, in turn.
    const pid_t writer = spawn([&] {
      close(requests[1]);
      std::array<char, 16> buffer{};
      for (int round = 0;; ++round) {
        char* const into = round % 4 == 3 ? code : buffer.data();
        const ssize_t size = read(requests[0], into, buffer.size());
        if (size <= 0) break;
        std::memmove(code, into, into == code ? 0 : size);
        EXPECT_EQ(write(replies[1], "", 1), 1);
      }
    });
    draw_from_changing_code(code, [&](std::string_view bytes) {
      char reply = 0;
      EXPECT_EQ(write(requests[1], bytes.data(), bytes.size()), bytes.size());
      EXPECT_EQ(read(replies[0], &reply, 1), 1);
    });
    close(requests[1]);
    EXPECT_EQ(reap(writer), 0);
  }
}

TEST(Processor, RandomNumbersThatAreStoredThroughANewAttachmentComeFromTheLog) {
  const int segment = shmget(IPC_PRIVATE, kPage, 0700);
  char* const code = static_cast<char*>(shmat(segment, nullptr, 0));
  shmctl(segment, IPC_RMID, nullptr);
  ASSERT_EQ(mprotect(code, kPage, PROT_READ | PROT_EXEC), 0);
  draw_from_changing_code(
      code, [&](auto bytes) { storing_at(static_cast<char*>(shmat(segment, nullptr, 0)))(bytes); });
}

TEST(Processor, RandomNumbersAmongManyChangesOfAnotherProcessComeFromTheLog) {
  constexpr size_t kPages = 2400;
  char* const pages = static_cast<char*>(
      mmap(nullptr, kPages * kPage, kAllRights, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const auto change_every_other = [&] {
    for (size_t page = 0; page < kPages; page += 2) {
      storing_at(pages + page * kPage)(kSeven);
      EXPECT_EQ(run(pages + page * kPage), 7);
    }
  };
  change_every_other();
  char* const last = pages + (kPages - 2) * kPage;
  EXPECT_EQ(reap(spawn([&] {
              change_every_other();
              storing_at(last)(kDraw);
              for (int round = 0; round < 300; ++round) {
                storing_at(pages)(kSeven);
                run(pages);
              }
            })),
            0);
  keep_draw(last);
}

TEST(Processor, RandomNumbersThatAreWrittenToTheFileComeFromTheLog) {
  const Fd file(open("code", O_RDWR | O_CREAT, 0700));
  ASSERT_EQ(ftruncate(file.get(), kPage), 0);
  for (const int sharing : {MAP_SHARED, MAP_PRIVATE}) {
    char* const code = map_code(PROT_READ | PROT_EXEC, sharing, file.get());
    draw_from_changing_code(code, [&](std::string_view bytes) {
      EXPECT_EQ(pwrite(file.get(), bytes.data(), bytes.size(), 0), bytes.size());
    });
    draw_from_changing_code(code, storing_at(map_code(PROT_WRITE, MAP_SHARED, file.get())));
  }
}

TEST(Processor, ACallMayWriteToCodeThatHasRun) {
  char* const code = map_code(kAllRights);
  draw_from_changing_code(code, [&](std::string_view bytes) {
    put_file("code", std::string(bytes));
    const Fd file(open("code", O_RDONLY));
    EXPECT_EQ(read(file.get(), code, kPage), bytes.size());
  });
}

TEST(Processor, CodeThatHasRunCanBeMovedInheritedAndDiscarded) {
  char* const first = map_code(kAllRights);
  storing_at(first)(kSeven);
  OBSERVE(run(first));
  char* const code = static_cast<char*>(
      mremap(first, kPage, kPage, MREMAP_MAYMOVE | MREMAP_FIXED, map_code(PROT_NONE)));
  code[1] = 8;
  OBSERVE(run(code));
  OBSERVE(reap(spawn([&] {
    code[1] = 9;
    _exit(static_cast<int>(run(code)));
  })));
  OBSERVE(madvise(code, kPage, MADV_DONTNEED));
  draw_from_changing_code(code, storing_at(code));
}

TEST(Processor, CodeMayCountInItsOwnPage) {
  // mov $100000000, %ecx; 1: incl 2040(%rip); dec %ecx; jnz 1b; mov 2030(%rip), %eax; ret
  constexpr std::string_view kLoop(
      "\xb9\x00\xe1\xf5\x05\xff\x05\xf8\x07\0\0\xff\xc9\x75\xf6\x8b\x05\xee\x07\0\0\xc3", 22);
  char* const code = map_code(kAllRights);
  storing_at(code)(kLoop);
  EXPECT_EQ(OBSERVE(run(code)), 100'000'000);
}

TEST(Processor, AnOperandLikeRdrandDoesNotHoldProtectedCodeUp) {
  // mov $100000000, %ecx; 1: mov $0xf0c70f, %eax; dec %ecx; jnz 1b; ret
  OBSERVE(run(
      generate_and_protect({"\xb9\x00\xe1\xf5\x05\xb8\x0f\xc7\xf0\0\xff\xc9\x75\xf7\xc3", 15})));
}

TEST(Processor, AJumpLikeRdseedDoesNotHoldItsNeighboursUp) {
  constexpr size_t kAt = 4 * kPage;
  // mov $100000000, %ecx; 1: dec %ecx; jnz 1b; mov $7, %eax; ret; jmp .-14572
  constexpr std::string_view kCode(
      "\xb9\x00\xe1\xf5\x05\xff\xc9\x75\xfc\xb8\x07\0\0\0\xc3\xe9\x0f\xc7\xff\xff", 20);
  char* const pages = static_cast<char*>(mmap(nullptr, kAt + kPage, kAllRights, kAnonymous, -1, 0));
  storing_at(pages + kAt)(kCode);
  OBSERVE(run(pages + kAt));
}

void expect_not_held_up_beside(const std::string& unused) {
  // mov $100000000, %ecx; 1: dec %ecx; jnz 1b; mov $7, %eax; ret
  const std::string loop("\xb9\x00\xe1\xf5\x05\xff\xc9\x75\xfc\xb8\x07\0\0\0\xc3", 15);
  const std::string code = loop + unused;
  for (const int protection : {PROT_READ | PROT_EXEC, kAllRights}) {
    char* const pages = static_cast<char*>(mmap(nullptr, 2 * kPage, kAllRights, kAnonymous, -1, 0));
    for (char* const page : {pages, pages + kPage}) storing_at(page)(code);
    ASSERT_EQ(mprotect(pages, 2 * kPage, protection), 0);
    EXPECT_EQ(run(pages), 7);
    // Nor may the two pages take turns at being guarded.
    constexpr size_t kAfterLoop = 9;
    for (int call = 0; call < 10'000'000; ++call) run(pages + call % 2 * kPage + kAfterLoop);
  }
}

TEST(Processor, AConstantLikeRdrandThatNeverRunsDoesNotHoldItsPageUp) {
  expect_not_held_up_beside({"\xb8\x0f\xc7\xf1\0\xc3", 6});  // mov $0xf1c70f, %eax; ret
}

// Java's notes for its debugger had such bytes, with `hlt` for padding.
TEST(Processor, DataLikeRdrandDoesNotHoldItsPageUp) {
  expect_not_held_up_beside(std::string(20, '\x06') + "\x0f\xc7\xf5\x3c\xd9\x10\x40\xf4\xf4");
}

TEST(Processor, DataLikeCpuidDoesNotHoldItsPageUp) {
  expect_not_held_up_beside(std::string(20, '\x06') + "\x0f\xa2\xf4");
}

TEST(Processor, RandomNumbersComeFromTheLogAfterAConstantHasSpentTheBudget) {
  // mov $15000, %ecx; 1: dec %ecx; jnz 1b; ret; mov $0xf1c70f, %eax; ret
  constexpr std::string_view kSpend("\xb9\x98\x3a\0\0\xff\xc9\x75\xfc\xc3\xb8\x0f\xc7\xf1\0\xc3",
                                    16);
  run(generate_and_protect(kSpend));
  // call 1f; jmp 2f; data; 2: rdrand %eax; ret; 1: as above
  keep_draw(generate_and_protect(std::string("\xe8\x07\0\0\0\xeb\x01\xb8\x0f\xc7\xf0\xc3", 12) +
                                 std::string(kSpend)));
  // One that is plain to see stays guarded, whatever else runs in its page.
  char* const code = generate_and_protect(std::string(kSpend) + std::string(kDraw));
  run(code);
  keep_draw(code + kSpend.size());
}

TEST(Processor, StoresItsX87StateWithoutPointers) {
  struct {
    std::array<uint32_t, 7> environment{};
    std::array<uint32_t, 27> state{};
    long double square = 0;
    uint16_t control_afterwards = 0;
  } stored;
  const uint16_t unmasked = 0x37b;
  asm volatile(
      "fldcw %[control]; fld1; fldpi; fmul %%st(0), %%st(0); mov %[stored], %%r13; mov $2, %%r9d;"
      "fnstenv -8(%%r13, %%r9, 4); fnstcw %[afterwards]; fnsave 28(%%r13); frstor 28(%%r13);"
      "fstpt %[square]; fninit"
      : [square] "=m"(stored.square), [afterwards] "=m"(stored.control_afterwards)
      : [stored] "r"(&stored), [control] "m"(unmasked)
      : "r9", "r13", "memory");
  for (const size_t word : {0, 1, 2}) {
    OBSERVE(stored.environment.at(word));
    OBSERVE(stored.state.at(word));
  }
  OBSERVE(stored.control_afterwards);
  OBSERVE(static_cast<int64_t>(stored.square * 1e15L));
  if (is_hosted()) {
    EXPECT_EQ(stored.environment[3] | stored.state[3], 0);
  }
}

// The host need not have these instructions.
TEST(Processor, RandomNumbersComeFromTheLog) {
  if (!is_hosted()) return;
  std::set<uint64_t> numbers{std::random_device()()};
  for (int round = 0; round < 10; ++round) {
    uint64_t wide = 0, seed = 0, narrow = UINT64_MAX, half = UINT64_MAX;
    bool valid = false;
    asm volatile("rdrand %%r11; mov %%r11, %0; rdrand %k2; rdrand %w3; clc; rdseed %1"
                 : "=&r"(wide), "=&r"(seed), "+r"(narrow), "+r"(half), "=@ccc"(valid)
                 :
                 : "r11");
    EXPECT_TRUE(valid);
    EXPECT_EQ(narrow >> 32, 0);
    EXPECT_EQ(half | UINT16_MAX, UINT64_MAX);
    numbers.insert({wide, seed, narrow});
  }
  EXPECT_EQ(numbers.size(), 31);
  put_file("numbers", fmt::format("{}", fmt::join(numbers, " ")));
}

TEST(Processor, HasOneCoreAndNoStateBeyondAvx) {
  if (!is_hosted()) return;
  uint64_t core = 1, limit = 1;
  uint32_t parts = 0, high = 1;
  asm volatile("rdpid %0; lsl %k2, %k1" : "=&r"(core), "+r"(limit) : "r"(0x7b) : "cc");
  asm volatile("xgetbv" : "=a"(parts), "=d"(high) : "c"(0));
  EXPECT_EQ(core, 0);
  EXPECT_EQ(limit, 0);
  EXPECT_EQ(parts, 0b111);
  EXPECT_EQ(high, 0);
}

// A host with UMIP would give the same answers, so the marks are checked too.
TEST(Processor, ItsDescriptorTablesAreTheSameOnEveryHost) {
  if (!is_hosted()) return;
  struct [[gnu::packed]] Table {
    uint16_t limit = 1;
    uint64_t base = 1;
  } global, interrupts;
  const uint8_t* code = nullptr;
  asm volatile("lea 1f(%%rip), %0; 1: sgdt (%%rsi); sidt (%%rdi)"
               : "=&r"(code)
               : "S"(&global), "D"(&interrupts)
               : "memory");
  EXPECT_EQ(global.limit + interrupts.limit, 0);
  EXPECT_EQ(+global.base, 0xffff'ffff'fffe'0000);
  EXPECT_EQ(+interrupts.base, 0xffff'ffff'ffff'0000);
  EXPECT_NE(code[0], 0x0f);
  EXPECT_NE(code[3], 0x0f);
}

// A signal's return and a switch of tasks change which parts the processor takes for unused.
TEST(Processor, WhatItSavesFollowsFromTheRegistersAlone) {
  if (!is_hosted()) return;
  constexpr size_t kMaskOfMxcsr = 7, kParts = 128, kCompactParts = 130;
  alignas(64) std::array<uint32_t, 3000> legacy{}, standard{}, compact{};
  asm volatile("fninit; vzeroall; fxsave %0; xsave %1; xsavec %2"
               : "+m"(legacy), "+m"(standard), "+m"(compact)
               : "a"(-1), "d"(-1)
               : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
                 "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  EXPECT_EQ(legacy[kMaskOfMxcsr], 0xffff);
  EXPECT_EQ(standard[kParts], 0b011);
  EXPECT_EQ(compact[kCompactParts], 0b111);
  legacy[kParts] = 0b011;
  EXPECT_TRUE(standard == legacy);
  legacy[kCompactParts] = 0b111;
  legacy[kCompactParts + 1] = 1U << 31;
  EXPECT_TRUE(compact == legacy);
}

int signal_from(void (*body)()) {
  return WTERMSIG(reap(spawn(body)));
}

TEST(Processor, SavingFaultsWhereTheRealInstructionWould) {
  static char* const closed = map_code(PROT_READ);
  OBSERVE(signal_from([] {
    asm volatile("xsave 16(%0)" : : "r"(map_code(PROT_WRITE)), "a"(7), "d"(0));
  }));
  OBSERVE(reap(spawn([] {
    struct sigaction action {};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int, siginfo_t* info, void*) {
      _exit(page_of(static_cast<char*>(info->si_addr)) == closed ? info->si_code : 0);
    };
    sigaction(SIGSEGV, &action, nullptr);
    asm volatile("xsave (%0)" : : "r"(closed), "a"(7), "d"(0));
  })));
  OBSERVE(signal_from([] {
    char* const past_end = map_code(PROT_WRITE, MAP_SHARED, open("empty", O_RDWR | O_CREAT, 0600));
    asm volatile("xsave (%0)" : : "r"(past_end), "a"(7), "d"(0));
  }));
}

TEST(Processor, LacksWhatWouldShowTheHostsTiming) {
  if (!is_hosted()) return;
  constexpr size_t kSpacing = 16;
  for (const char* code = absent_instructions; code < absent_end; code += kSpacing) {
    EXPECT_EQ(signal_from(reinterpret_cast<void (*)()>(const_cast<char*>(code))), SIGILL);
    // Or that would hold only on a host that lacks it too.
    EXPECT_TRUE(code[0] == '\xfa' || code[1] == '\xfa') << (code - absent_instructions) / kSpacing;
  }
}

TEST(Processor, LibrariesRecogniseTheModelAndItsCaches) {
  if (!is_hosted()) return;
  EXPECT_TRUE(__builtin_cpu_is("haswell"));
  EXPECT_EQ(sysconf(_SC_LEVEL1_DCACHE_LINESIZE), 64);
  EXPECT_EQ(sysconf(_SC_LEVEL1_DCACHE_SIZE), 32 << 10);
  EXPECT_EQ(sysconf(_SC_LEVEL2_CACHE_SIZE), 512 << 10);
  EXPECT_EQ(sysconf(_SC_LEVEL3_CACHE_SIZE), 16 << 20);
}

TEST(Processor, AnnouncesRoomForAllThatXsaveWrites) {
  uint32_t eax = 0, size = 0, ecx = 0, edx = 0;
  __cpuid_count(0xd, 0, eax, size, ecx, edx);
  constexpr char kUntouched = 0x55;
  alignas(64) static std::array<char, 1 << 16> area;
  std::fill(area.begin() + size, area.end(), kUntouched);
  // xor %edx, %edx; mov $-1, %eax; xsave64 (%rdi); ret
  const char* code = generate_and_protect("\x31\xd2\xb8\xff\xff\xff\xff\x48\x0f\xae\x27\xc3");
  reinterpret_cast<void (*)(void*)>(const_cast<char*>(code))(area.data());
  EXPECT_EQ(std::count(area.begin() + size, area.end(), kUntouched), area.size() - size);

  uint32_t forms = 0, compact_size = 0;
  __cpuid_count(0xd, 1, forms, compact_size, ecx, edx);
  if (OBSERVE(forms & bit_XSAVEC) && is_hosted()) {
    EXPECT_GE(size, 11008);
  }
}

}  // namespace
}  // namespace understudy::syscalls
