// The unsteady instructions: those that ask the processor itself, and that not every host can trap.
//
// Each has the escape byte 0x0f. Putting kMark in its place makes the instruction fault on any
// processor, while it keeps its length and still says what it was, wherever it may be copied.
#pragma once

#include <optional>

#include "runtime/code/decoder.h"

namespace understudy::runtime::code {

inline constexpr uint8_t kMark = 0xfa;  // cli

// From the two bytes that follow the escape or the mark.
constexpr bool is_unsteady_opcode(uint8_t first, uint8_t second) {
  const int which = second >> 3 & 7;
  const bool in_memory = second < 0xc0;
  switch (first) {
    case 0x01:  // sgdt and sidt; xgetbv, rdpkru, wrpkru, mwaitx and rdpru.
      if (in_memory) return which <= 1;
      return second == 0xd0 || second == 0xee || second == 0xef || second == 0xfb || second == 0xfd;
    case 0x03:  // lsl
      return !in_memory;
    case 0xae:  // xsaveopt, tpause and umwait; fxsave and xsave.
      return which == 6 || (in_memory && (which == 0 || which == 4));
    case 0xc7:  // xsavec; rdrand, rdseed and rdpid.
      return in_memory ? which == 4 : which >= 6;
    default:
      return first == 0xa2;  // cpuid
  }
}

// Whether the transaction that `xbegin` opens is aborted depends on the host's interrupts.
inline constexpr std::string_view kBeginTransaction = "\xc7\xf8";
inline constexpr std::string_view kMarkedBeginTransaction = "\xfa\xf8";

// `pause` asks nothing. But it is how a thread waits for another, which cannot run until it yields.
// Its mark takes the place of its prefix.
inline constexpr std::string_view kPause = "\xf3\x90";
inline constexpr std::string_view kMarkedPause = "\xfa\x90";

// `fnstenv` and `fnsave` store the address of the last x87 instruction, which AMD's processors
// forget whenever the host switches tasks. The mark takes the place of their opcode.
inline constexpr uint8_t kStoreEnvironment = 0xd9;
inline constexpr uint8_t kStoreState = 0xdd;

constexpr bool is_x87_store_modrm(uint8_t modrm) {
  return (modrm >> 3 & 7) == 6 && modrm < 0xc0;
}

constexpr uint8_t mark_for(uint8_t first) {
  return first == kStoreState ? 0xfb : kMark;  // sti
}

struct X87Store {
  Instruction instruction;
  bool with_registers = false;
};

// Marked or not, and with no prefix but REX.
std::optional<X87Store> decode_x87_store(ByteView bytes);

struct Unsteady {
  enum Kind : uint8_t {
    kCpuid,
    kXgetbv,
    kRandom,
    kRdpid,
    kLsl,
    kStoreTable,  // sgdt, or sidt if `reg` is odd.
    // What these store depends on the host's model, and on when it last switched tasks.
    kFxsave,
    kXsave,
    kXsavec,
    kAbsent,  // The processor that the server is shown does not have it.
  };

  Kind kind = kCpuid;
  Instruction instruction;
  uint8_t width = 4;  // Of the result, in bytes.
  uint8_t reg = 0;    // The registers that ModRM names, numbered as the processor does.
  uint8_t rm = 0;
};

// The instruction that the bytes begin with, whether it is marked or not.
std::optional<Unsteady> decode_unsteady(ByteView bytes);

}  // namespace understudy::runtime::code
