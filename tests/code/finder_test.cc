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
