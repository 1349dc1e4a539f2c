// The address space of a server's process. All below kGuestEnd is the server's, and is laid out
// the same on every replica. The runtime lies above, wherever the host's kernel put it.
#pragma once

#include <cstring>

#include "base/bytes.h"

namespace understudy::runtime {

using Address = uint64_t;  // In the server's memory.

inline constexpr uint64_t kPageSize = 4096;
inline constexpr uint64_t kHugePageSize = 2 * kMiB;

// Advice for madvise that is newer than the C library's headers.
inline constexpr int kMadviseCollapse = 25;       // Linux 6.1.
inline constexpr int kMadviseInstallGuard = 102;  // Linux 6.13.
inline constexpr int kMadviseRemoveGuard = 103;

inline constexpr Address kGuestStart = 0x10000;
// Each exec draws its places: see process/exec.cc. This is the lowest for a program that may lie
// anywhere.
inline constexpr Address kProgramBase = 0x3555'5555'0000;
// Mappings that name no address. The range is clear of the hints that V8 and Go give.
inline constexpr Address kMappingsStart = 0x4000'0000'0000;
inline constexpr Address kMappingsEnd = 0x4ff0'0000'0000;
inline constexpr Address kStackTop = 0x4fff'ffff'0000;  // At most.
inline constexpr Address kGuestEnd = 0x5000'0000'0000;
inline constexpr Address kRuntimeHeap = 0x6000'0000'0000;

constexpr Address page_floor(Address address) {
  return address & ~(kPageSize - 1);
}

constexpr Address page_ceiling(Address address) {
  return page_floor(address + kPageSize - 1);
}

constexpr bool is_guest_range(Address start, uint64_t size) {
  return start >= kGuestStart && start <= kGuestEnd && size <= kGuestEnd - start;
}

inline uint8_t* pointer_to(Address address) {
  return reinterpret_cast<uint8_t*>(address);
}

struct AddressRange {
  Address start = 0;
  Address end = 0;

  uint64_t size() const { return end - start; }
};

inline constexpr AddressRange kAllOfGuest{0, kGuestEnd};

// Of this process's memory.
inline bool is_all_zeros(AddressRange range) {
  const uint8_t* bytes = pointer_to(range.start);
  return bytes[0] == 0 && std::memcmp(bytes, bytes + 1, range.size() - 1) == 0;
}

inline bool is_zero_page(Address page) {
  return is_all_zeros({page, page + kPageSize});
}

}  // namespace understudy::runtime
