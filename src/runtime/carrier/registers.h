// A thread's processor state.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/codec.h"

namespace understudy::runtime {

// In the order of a signal's sigcontext. switch.S depends on the layout of all this.
struct GeneralRegisters {
  uint64_t r8, r9, r10, r11, r12, r13, r14, r15;
  uint64_t rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, flags;
};

struct Registers {
  GeneralRegisters general{};
  uint64_t fs_base = 0;
  uint32_t mxcsr = 0x1f80;
  uint32_t upper_in_use = 0;  // Otherwise `upper` stands for zeros.
  std::array<uint64_t, 32> xmm{};
  // The start of an FXSAVE area. The runtime does not use these, so they are saved only when
  // another thread is to run.
  std::array<uint64_t, 20> x87{0x37f};
  std::array<uint64_t, 32> upper{};  // The high halves of the ymm registers.
  Bytes wide;                        // See wide_registers.h. Empty while the thread runs.

  // As raw bytes, which is many times quicker, and without the upper halves if they are not in use.
  void fields(Writer& writer) const {
    writer(ByteView(reinterpret_cast<const uint8_t*>(this), stored_size()), wide);
  }
  void fields(Reader& reader) {
    const auto bytes = reader.read<ByteView>();
    std::memcpy(static_cast<void*>(this), bytes.data(),
                std::min(bytes.size(), offsetof(Registers, wide)));
    if (bytes.size() != stored_size()) throw DecodeError("a thread's registers are cut short");
    reader(wide);
  }
  size_t stored_size() const {
    return upper_in_use ? offsetof(Registers, wide) : offsetof(Registers, upper);
  }
};

}  // namespace understudy::runtime
