#include "runtime/code/finder.h"

#include <gmock/gmock.h>

#include <cstring>
#include <random>

#include "runtime/code/unsteady.h"
#include "tests/code/support.h"

namespace understudy::runtime::code {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kText = 4096;

// With no unwind information and no symbols. It starts at its first byte.
Bytes program_of(ByteView text) {
  const struct {
    Elf64_Ehdr file;
    Elf64_Phdr segment;
  } headers{{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64},
             .e_machine = EM_X86_64,
             .e_entry = 0x400000 + kText,
             .e_phoff = sizeof(Elf64_Ehdr),
             .e_phnum = 1},
            {.p_type = PT_LOAD,
             .p_flags = PF_R | PF_X,
             .p_offset = kText,
             .p_vaddr = 0x400000 + kText,
             .p_filesz = text.size()}};
  Bytes bytes(kText);
  std::memcpy(bytes.data(), &headers, sizeof headers);
  append(bytes, text);
  return bytes;
}

std::vector<uint64_t> found_in(const Bytes& bytes) {
  CodeFile file = as_code(bytes);
  return find_unsteady(file).certain;
}

TEST(Finder, FollowsBranchesAndCallsButNotIntoData) {
  const Bytes text{0x74, 0x02,                    // jz over the next
                   0x0f, 0xa2,                    // cpuid
                   0xe8, 0x09, 0x00, 0x00, 0x00,  // call the last
                   0xb8, 0x0f, 0xa2, 0x00, 0x01,  // mov
                   0xc3,                          // ret
                   0x0f, 0xa2, 0xc3,              // Data.
                   0x48, 0x0f, 0xc7, 0xf0, 0xc3};
  EXPECT_THAT(found_in(program_of(text)), ElementsAre(kText + 2, kText + 19));
}

TEST(Finder, FindsThemAtAnyAlignmentAndAtTheVeryEnd) {
  for (const size_t base : {size_t{0}, 128 * kKiB - 50}) {
    for (size_t at = base + 5; at < base + 100; ++at) {
      Bytes text(at, 0xcc);
      const auto distance = static_cast<int32_t>(at - 5);
      text[0] = 0xe9;
      std::memcpy(&text[1], &distance, sizeof distance);
      append(text, Bytes{0x0f, 0xa2, 0xc3});
      ASSERT_THAT(found_in(program_of(text)), ElementsAre(kText + at));
    }
  }
}

// Cryptographic tables look like this. There are some 16,000 suspects.
TEST(Finder, FindsNothingInRandomTables) {
  std::mt19937 chance(1);
  for (int round = 0; round < 16; ++round) {
    Bytes text(kMiB);
    for (uint8_t& byte : text) byte = chance();
    for (size_t at = 0; at + 2 < text.size(); at += 1 + chance() % 2000) {
      text[at] = 0x0f;
      text[at + 1] = 0xa2;
    }
    text[0] = 0xc3;
    EXPECT_THAT(found_in(program_of(text)), IsEmpty());
  }
}

std::vector<uint64_t> calls_after_moves_in(const Bytes& bytes) {
  CodeFile file = as_code(bytes);
  return find_unsteady(file).calls_after_moves;
}

TEST(Finder, TellsAMoveBeforeACallFromWhatEndsLikeOne) {
  const Bytes text{0xb8, 39,   0,    0,    0,  0x0f, 0x05,                    // mov to %eax
                   0x48, 0xc7, 0xc0, 39,   0,  0,    0,    0x0f, 0x05,        // to %rax
                   0x49, 0xc7, 0xc0, 39,   0,  0,    0,    0x0f, 0x05,        // to %r8
                   0xc7, 0x44, 0x24, 0xb8, 39, 0,    0,    0,    0x0f, 0x05,  // to the stack
                   0xc3, 0xb8, 39,   0,    0,  0,    0x0f, 0x05};             // ret, and data
  EXPECT_THAT(calls_after_moves_in(program_of(text)), ElementsAre(kText + 5, kText + 14));
}

TEST(Finder, ProvesEveryMoveBeforeACallInTheCLibrary) {
  const Bytes library = read_library("libc.so.6");
  std::vector<uint64_t> calls;
  for (size_t at = 0; (at = text_of(library).find({"\0\0\x0f\x05", 4}, at + 1)) != SIZE_MAX;) {
    if (library[at - 3] == 0xb8 && library[at - 4] != 0x41) calls.push_back(at + 2);
  }
  EXPECT_GT(calls.size(), 300);
  EXPECT_TRUE(std::ranges::includes(calls_after_moves_in(library), calls));
}

TEST(Finder, PassesOverOpenSslsTables) {
  const Bytes library = read_library("libcrypto.so.3");
  CodeFile file = as_code(library);
  const std::vector<uint64_t> found = find_unsteady(file).certain;
  std::vector<uint64_t> in_functions;
  file.for_each_function([&](Span function) {
    const uint64_t start = file.offset_of(function.start);
    std::ranges::copy_if(found, std::back_inserter(in_functions),
                         [&](uint64_t at) { return at - start < function.end - function.start; });
  });
  EXPECT_GE(found.size(), 8);
  EXPECT_THAT(in_functions, testing::UnorderedElementsAreArray(found));
}

TEST(Finder, NamesOnlySuchBytesWhateverIsDamaged) {
  const Bytes whole = read_library("ld-linux-x86-64.so.2");
  ASSERT_GE(found_in(whole).size(), 10);
  std::mt19937 chance(1);
  for (int round = 0; round < 1000; ++round) {
    Bytes bytes = whole;
    for (int change = 0; change < 30; ++change) {
      const size_t near = chance() % 1500;
      bytes[round % 3 == 0   ? near
            : round % 3 == 1 ? bytes.size() - 1 - near
                             : chance() % bytes.size()] = chance();
    }
    if (round % 10 == 0) bytes.resize(chance() % bytes.size());
    for (const uint64_t offset : found_in(bytes)) {
      ASSERT_LT(offset, bytes.size());
      const ByteView rest = ByteView(bytes).subspan(offset);
      ASSERT_TRUE(decode_unsteady(rest) || decode_x87_store(rest) ||
                  text_of(rest).starts_with(kBeginTransaction));
    }
  }
}

}  // namespace
}  // namespace understudy::runtime::code
