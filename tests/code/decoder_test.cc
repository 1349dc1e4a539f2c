// Zydis is the judge of the decoder.
#include "runtime/code/decoder.h"

#include <Zydis/Zydis.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/files.h"
#include "runtime/code/code_file.h"
#include "runtime/code/unsteady.h"
#include "tests/code/support.h"

namespace understudy::runtime::code {
namespace {

std::optional<ZydisDecodedInstruction> judge(ByteView bytes) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction;
  if (ZYAN_FAILED(ZydisDecoderDecodeInstruction(&decoder, nullptr, bytes.data(), bytes.size(),
                                                &instruction))) {
    return {};
  }
  if (instruction.meta.isa_ext == ZYDIS_ISA_EXT_KNC ||
      instruction.meta.isa_ext == ZYDIS_ISA_EXT_KNCV ||
      instruction.meta.isa_ext == ZYDIS_ISA_EXT_KNCE)
    return {};  // The first Xeon Phi had these.
  return instruction;
}

std::string hex(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(bytes.first(std::min<size_t>(bytes.size(), 15)), " "));
}

std::optional<Unsteady::Kind> kind_of(const ZydisDecodedInstruction& instruction) {
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_CPUID:
      return Unsteady::kCpuid;
    case ZYDIS_MNEMONIC_XGETBV:
      return Unsteady::kXgetbv;
    case ZYDIS_MNEMONIC_RDRAND:
    case ZYDIS_MNEMONIC_RDSEED:
      return Unsteady::kRandom;
    case ZYDIS_MNEMONIC_RDPID:
      return Unsteady::kRdpid;
    case ZYDIS_MNEMONIC_LSL:
      return instruction.raw.modrm.mod == 3 ? std::optional(Unsteady::kLsl) : std::nullopt;
    case ZYDIS_MNEMONIC_SGDT:
    case ZYDIS_MNEMONIC_SIDT:
      return Unsteady::kStoreTable;
    case ZYDIS_MNEMONIC_FXSAVE:
    case ZYDIS_MNEMONIC_FXSAVE64:
      return Unsteady::kFxsave;
    case ZYDIS_MNEMONIC_XSAVE:
    case ZYDIS_MNEMONIC_XSAVE64:
    case ZYDIS_MNEMONIC_XSAVEOPT:
    case ZYDIS_MNEMONIC_XSAVEOPT64:
      return Unsteady::kXsave;
    case ZYDIS_MNEMONIC_XSAVEC:
    case ZYDIS_MNEMONIC_XSAVEC64:
      return Unsteady::kXsavec;
    case ZYDIS_MNEMONIC_TPAUSE:
    case ZYDIS_MNEMONIC_UMONITOR:
    case ZYDIS_MNEMONIC_UMWAIT:
    case ZYDIS_MNEMONIC_MWAITX:
    case ZYDIS_MNEMONIC_RDPRU:
    case ZYDIS_MNEMONIC_RDPKRU:
    case ZYDIS_MNEMONIC_WRPKRU:
    case ZYDIS_MNEMONIC_CLUI:
    case ZYDIS_MNEMONIC_STUI:
      return Unsteady::kAbsent;
    default:
      return {};
  }
}

TEST(Decoder, AgreesOnRandomBytes) {
  constexpr std::array<uint8_t, 12> kCommon{0x0f, 0x0f, 0x66, 0xf3, 0x48, 0x41,
                                            0xc4, 0xc5, 0x62, 0xc7, 0xa2, 0x67};
  std::mt19937 chance(1);
  size_t compared = 0;
  size_t unsteady = 0;
  for (int round = 0; round < 1'000'000; ++round) {
    Bytes bytes(1 + chance() % 20);
    for (uint8_t& byte : bytes) byte = chance() % 3 ? chance() : kCommon[chance() % kCommon.size()];
    const auto ours = decode_instruction(bytes);
    const auto theirs = judge(bytes);
    if (!ours || !theirs) continue;
    ++compared;
    ASSERT_EQ(ours->size, theirs->length) << hex(bytes);
    if (ours->target) {
      ASSERT_EQ(*ours->target, theirs->raw.imm[0].value.s) << hex(bytes);
    }
    const auto found = decode_unsteady(bytes);
    ASSERT_EQ(found ? std::optional(found->kind) : std::nullopt, kind_of(*theirs)) << hex(bytes);
    if (!found) continue;
    ++unsteady;
    bytes[ours->prefixes] = kMark;
    ASSERT_EQ(decode_unsteady(bytes).value().instruction.size, theirs->length) << hex(bytes);
  }
  EXPECT_GT(compared, 500'000);
  EXPECT_GT(unsteady, 1000);
}

TEST(Decoder, AgreesOnEveryNeighbourOfTheUnsteadyInstructions) {
  for (const Bytes& prefixes : {Bytes{}, {0x48}, {0x44}, {0x66}, {0xf2}, {0xf3}, {0x66, 0x41}}) {
    for (int opcodes = 0; opcodes <= UINT16_MAX; ++opcodes) {
      Bytes bytes = prefixes;
      append(bytes,
             Bytes{kEscape, static_cast<uint8_t>(opcodes >> 8), static_cast<uint8_t>(opcodes)});
      bytes.resize(kLongestInstruction, 1);
      const auto theirs = judge(bytes);
      if (!theirs) continue;
      const auto found = decode_unsteady(bytes);
      ASSERT_EQ(found ? std::optional(found->kind) : std::nullopt, kind_of(*theirs)) << hex(bytes);
    }
  }
}

// OpenSSL has code for every vector extension.
TEST(Decoder, KnowsEveryInstructionOfRealLibraries) {
  for (const char* name : {"libc.so.6", "libm.so.6", "libcrypto.so.3"}) {
    const Bytes library = read_library(name);
    CodeFile file = as_code(library);
    size_t count = 0;
    file.for_each_function([&](Span function) {
      ByteView rest =
          ByteView(library).subspan(file.offset_of(function.start), function.end - function.start);
      if (rest[0] == 0) return;  // A signal trampoline's is said to start a byte early.
      for (; !rest.empty() && judge(rest); rest = rest.subspan(judge(rest)->length), ++count) {
        ASSERT_EQ(decode_instruction(rest).value_or(Instruction{}).size, judge(rest)->length)
            << name << ": " << hex(rest);
      }
    });
    EXPECT_GT(count, 50'000) << name;
  }
}

}  // namespace
}  // namespace understudy::runtime::code
