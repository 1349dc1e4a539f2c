// What patches of the server's code have in common. Each is a jump to a *trampoline*, which lies in
// the server's memory too.
#pragma once

#include "runtime/kernel/address_space.h"
#include "runtime/memory/new_code.h"

namespace understudy::runtime {

inline constexpr uint8_t kJump = 0xe9;
inline constexpr uint8_t kInt3 = 0xcc;
inline constexpr uint8_t kLock = 0xf0;
inline constexpr size_t kJumpSize = 5;

// Whether the range may be replaced, if it holds whole instructions. Code that the server may
// rewrite or share may not. Nor may an instruction that is also run with a `lock` before it.
inline bool may_patch(AddressSpace& space, AddressRange site) {
  const Region* const region = space.regions().find(site.start);
  return region && region->content && site.end <= region->range.end &&
         site.start > region->range.start && (region->protection & PROT_EXEC) &&
         space.allows(site.start - 1, site.size() + 1, PROT_EXEC) &&
         *pointer_to(site.start - 1) != kLock && !space.is_patched(site) && !is_live(*region);
}

inline Region trampolines_at(AddressRange range) {
  return {.range = range, .protection = PROT_READ | PROT_EXEC, .kind = Region::kTrampolines};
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

  Address start() const { return start_; }
  Address end() const { return start_ + bytes_.size(); }
  const Bytes& bytes() const { return bytes_; }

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

 private:
  Address start_;
  Bytes bytes_;
};

// A patch in the making: what replaces the site, and the trampoline.
class Detour {
 public:
  Detour(Address site, Address trampoline) : entry(site), body(trampoline) {}

  // The body goes on with what the site does from that address.
  void mark_place(Address original) {
    places_.push_back({static_cast<uint8_t>(body.end() - body.start()),
                       static_cast<uint8_t>(original - entry.start())});
  }

  // It maps the home, unless another patch has.
  void install(AddressSpace& space, AddressRange home, uint64_t file = 0) const {
    INVARIANT(home.start <= body.start() && body.end() <= home.end);
    if (space.regions().is_free(home)) space.map(trampolines_at(home));
    space.overwrite_code(body.start(), body.bytes());
    space.add_patch({.site = entry.start(),
                     .written = Patch::Code(entry.bytes().begin(), entry.bytes().end()),
                     .trampoline = body.start(),
                     .home = home,
                     .places = places_,
                     .file = file});
  }

  Code entry;
  Code body;

 private:
  decltype(Patch::places) places_;
};

}  // namespace understudy::runtime
