// AVX-512's registers: the masks, the top halves of zmm0 to zmm15, and zmm16 to zmm31.
//
// The server is not shown them, but the processor cannot refuse them to one that does not ask. So
// they are kept whenever any is not zero, in one form for all processors. Otherwise that is empty.
#pragma once

#include <array>

#include "base/bytes.h"

namespace understudy::runtime {

inline constexpr uint64_t kWideParts = 0xe0;  // As XSAVE numbers them.
inline constexpr int kFirstWidePart = 5;
inline constexpr std::array<size_t, 3> kWidePartSizes{64, 512, 1024};

// An area for XSAVE that has room for them.
struct alignas(64) WideArea {
  std::array<uint8_t, 512> legacy{};
  uint64_t parts = 0;
  std::array<uint8_t, 2168> rest{};
};

// Where the three parts lie in such an area, which differs between vendors.
using WideLayout = std::array<uint32_t, 3>;

inline constexpr WideLayout kShownWideLayout{1088, 1152, 1664};
// Zeros if this host has no AVX-512.
extern const WideLayout kHostWideLayout;

Bytes wide_registers_from(const WideArea& area, const WideLayout& layout);
void put_wide_registers(ByteView wide, WideArea& area, const WideLayout& layout);

}  // namespace understudy::runtime
