// What patches of the server's code have in common. Each is a jump to a *trampoline*, which lies in
// the server's memory too.
#pragma once

#include <optional>

#include "runtime/kernel/address_space.h"
#include "runtime/memory/stepping.h"

namespace understudy::runtime {

inline constexpr uint8_t kJump = 0xe9;
inline constexpr uint8_t kInt3 = 0xcc;
inline constexpr size_t kJumpSize = 5;

// Code that the server may rewrite or share is never patched.
inline bool holds_fixed_code(const Region& region) {
  return region.content && !region.shared &&
         (region.protection & (PROT_WRITE | PROT_EXEC)) == PROT_EXEC;
}

inline int32_t int32_at(Address address) {
  int32_t value = 0;
  std::memcpy(&value, pointer_to(address), sizeof(value));
  return value;
}

class Code {
 public:
  explicit Code(Address start) : start_(start) {}

  void add(std::initializer_list<uint8_t> bytes) { bytes_.insert(bytes_.end(), bytes); }
  void copy(Address from, size_t size) { append(bytes_, {pointer_to(from), size}); }
  void fill_to(size_t size) { bytes_.resize(size, kInt3); }

  Address end() const { return start_ + bytes_.size(); }

  void add_number(int32_t number) {
    append(bytes_, {reinterpret_cast<const uint8_t*>(&number), sizeof(number)});
  }

  // From the end of the instruction, which has so many bytes after this.
  void distance_to(Address target, size_t rest = 0) {
    add_number(static_cast<int32_t>(target - (end() + sizeof(int32_t) + rest)));
  }

  void jump(Address target) {
    add({kJump});
    distance_to(target);
  }

  void enter_runtime(Address return_address) {
    add({0x48, 0x8d, 0x0d});  // lea return_address(%rip), %rcx
    distance_to(return_address);
    add({0x65, 0xff, 0x24, 0x25, 0, 0, 0, 0});  // jmp *%gs:0
  }

  void install(AddressSpace& space) const {
    space.overwrite_code(start_, bytes_);
    keep_watching(page_floor(start_));
    keep_watching(page_floor(start_ + bytes_.size() - 1));
  }

 private:
  Address start_;
  Bytes bytes_;
};

inline bool in_trampolines(AddressSpace& space, Address address) {
  const Region* region = space.regions().find(address);
  return region && region->kind == Region::kTrampolines;
}

// The trampoline that the instruction at `address` jumps to, if it is a patch.
inline std::optional<Address> trampoline_from(AddressSpace& space, Address address) {
  if (!space.allows(address, kJumpSize, PROT_EXEC) || *pointer_to(address) != kJump) return {};
  const Address target = address + kJumpSize + int32_at(address + 1);
  return in_trampolines(space, target) ? std::optional(target) : std::nullopt;
}

}  // namespace understudy::runtime
