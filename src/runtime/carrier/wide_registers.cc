#include "runtime/carrier/wide_registers.h"

#include <cpuid.h>

#include <algorithm>
#include <cstring>

namespace understudy::runtime {
namespace {

static_assert(sizeof(WideArea) == kShownWideLayout.back() + kWidePartSizes.back());

WideLayout ask_for_layout() {
  constexpr uint32_t kStateLeaf = 0xd;
  constexpr uint32_t kTellsWhatIsInUse = 1 << 2;
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
  WideLayout layout{};
  __builtin_cpu_init();
  __get_cpuid_count(kStateLeaf, 1, &eax, &ebx, &ecx, &edx);
  if (!__builtin_cpu_supports("avx512f") || !(eax & kTellsWhatIsInUse)) return layout;
  for (size_t part = 0; part < layout.size(); ++part) {
    __get_cpuid_count(kStateLeaf, kFirstWidePart + part, &eax, &layout[part], &ecx, &edx);
  }
  return layout;
}

}  // namespace

// cpuid traps in the carriers, so it is asked before there are any.
const WideLayout kHostWideLayout = ask_for_layout();

Bytes wide_registers_from(const WideArea& area, const WideLayout& layout) {
  if (layout.front() == 0 || !(area.parts & kWideParts)) return {};
  Bytes wide;
  for (size_t part = 0; part < layout.size(); ++part) {
    const size_t end = wide.size() + kWidePartSizes[part];
    if (area.parts >> (kFirstWidePart + part) & 1) {
      append(wide, {reinterpret_cast<const uint8_t*>(&area) + layout[part], kWidePartSizes[part]});
    }
    wide.resize(end);
  }
  return std::ranges::any_of(wide, [](uint8_t byte) { return byte != 0; }) ? wide : Bytes();
}

void put_wide_registers(ByteView wide, WideArea& area, const WideLayout& layout) {
  if (layout.front() == 0) return;
  for (size_t part = 0; part < layout.size() && wide.size() >= kWidePartSizes[part]; ++part) {
    std::memcpy(reinterpret_cast<uint8_t*>(&area) + layout[part], wide.data(),
                kWidePartSizes[part]);
    area.parts |= 1 << (kFirstWidePart + part);
    wide = wide.subspan(kWidePartSizes[part]);
  }
}

}  // namespace understudy::runtime
