#include "runtime/memory/counting.h"

#include <boost/container/static_vector.hpp>

#include "base/hash.h"
#include "runtime/carrier/processor.h"
#include "runtime/code/decoder.h"
#include "runtime/kernel/kernel.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/trampolines.h"

namespace understudy::runtime {
namespace {

using code::Instruction;

// Each takes a mapping in every process that has its file. The oldest make way, and stay patched.
constexpr size_t kMostPoints = 256;
// Operands that are given by their distance must stay within reach of the trampoline.
constexpr int64_t kFarthest = kGiB;
// The counting, and then at most five instructions that may grow, and a jump.
constexpr size_t kCountingSize = 52;
constexpr size_t kLargestTrampoline = 128;

// The instructions that a jump at `start` would replace.
struct Site {
  Address start = 0;
  Address end = 0;
  boost::container::static_vector<Instruction, kJumpSize> instructions;

  uint64_t hash() const { return hash_of({pointer_to(start), end - start}); }
};

// Of a conditional jump, in its low four bits. Nothing for `loop`, `jrcxz` and `xbegin`.
std::optional<uint8_t> condition_of(ByteView opcode) {
  if ((opcode[0] & 0xf0) == 0x70) return opcode[0] & 0x0f;
  if (opcode[0] == code::kEscape && (opcode[1] & 0xf0) == 0x80) return opcode[1] & 0x0f;
  return std::nullopt;
}

// A call would show its trampoline to unwinders. Code may jump past a `lock`, into its instruction.
bool can_move(AddressSpace& space, Address address, ByteView bytes, const Instruction& found) {
  constexpr uint8_t kLock = 0xf0, kShortAddress = 0x67;
  const ByteView prefixes = bytes.first(found.prefixes);
  const ByteView opcode = bytes.subspan(found.prefixes);
  if (found.flow == Instruction::kCall || std::ranges::count(prefixes, kLock) != 0 ||
      std::ranges::count(prefixes, kShortAddress) != 0 || opcode[0] == kInt3 ||
      text_of(opcode).starts_with("\x0f\x05")) {
    return false;
  }
  if (found.operand && std::abs(int64_t{*found.operand}) >= kFarthest - int64_t{kMiB}) return false;
  if (!found.target) return true;
  return std::abs(int64_t{*found.target}) < kFarthest - int64_t{kMiB} &&
         !in_trampolines(space, address + found.size + *found.target) &&
         (found.flow == Instruction::kJump || condition_of(opcode));
}

std::optional<Site> site_at(AddressSpace& space, const Region& region, Address start) {
  Site site{start, start};
  while (site.end < start + kJumpSize) {
    // What follows a jump or a return may be no code.
    if (site.end > start && site.instructions.back().flow > Instruction::kBranch) return {};
    const ByteView bytes = code_at(site.end);
    const std::optional<Instruction> found = code::decode_instruction(bytes);
    if (!found || !can_move(space, site.end, bytes, *found)) return {};
    site.instructions.push_back(*found);
    site.end += found->size;
  }
  return site.end <= region.range.end ? std::optional(site) : std::nullopt;
}

Region region_around(Address trampoline) {
  return {.range = {page_floor(trampoline), page_ceiling(trampoline + kLargestTrampoline)},
          .protection = PROT_READ | PROT_EXEC,
          .kind = Region::kTrampolines};
}

// Below the site, where nothing grows. The two low bytes of the distance are always int3.
std::optional<Address> place_trampoline(const AddressSpace& space, const Site& site) {
  uint32_t fixed = 0xffff;
  for (size_t at = 0; const Instruction& each : site.instructions) {
    if ((at += each.size) < kJumpSize) fixed |= 0xffU << 8 * (at - 1);
  }
  for (int64_t distance = static_cast<int32_t>(0xffff'cccc); distance > -kFarthest;
       distance -= 0x1'0000) {
    if ((static_cast<uint32_t>(distance) & fixed) != (0xcccc'cccc & fixed)) continue;
    const Address trampoline = site.start + kJumpSize + distance;
    const AddressRange pages = region_around(trampoline).range;
    if (is_guest_range(pages.start, pages.size()) && space.regions().is_free(pages))
      return trampoline;
  }
  return {};
}

// It changes no flag, and nothing of the stack.
void add_counting(Code& code, uint64_t weight) {
  constexpr uint8_t kBudget = offsetof(Processor, budget), kSaved = offsetof(Processor, saved_rcx);
  const auto store_rcx = [&](uint8_t at) { code.add({0x65, 0x48, 0x89, 0x0c, 0x25, at, 0, 0, 0}); };
  const auto load_rcx = [&](uint8_t at) { code.add({0x65, 0x48, 0x8b, 0x0c, 0x25, at, 0, 0, 0}); };
  store_rcx(kSaved);
  load_rcx(kBudget);
  code.add({0x48, 0x8d, 0x89});  // lea -weight(%rcx), %rcx
  code.add_number(-static_cast<int32_t>(std::clamp<uint64_t>(weight, 1, kCountingBudget)));
  store_rcx(kBudget);
  code.add({0x48, 0x0f, 0xc9, 0x0f, 0xb6, 0xc9});  // Only its top byte: bswap, movzbl.
  code.add({0xe3, 1, kInt3});                      // jrcxz, past the trap.
  load_rcx(kSaved);
}

void add_moved(Code& code, Address from, const Instruction& moved) {
  const Address end = from + moved.size;
  if (moved.target && moved.flow == Instruction::kJump) return code.jump(end + *moved.target);
  if (moved.target) {
    const uint8_t condition = condition_of(code_at(from).subspan(moved.prefixes)).value();
    code.add({code::kEscape, static_cast<uint8_t>(0x80 | condition)});
    return code.distance_to(end + *moved.target);
  }
  if (!moved.operand) return code.copy(from, moved.size);
  const size_t before = moved.modrm_at + 1;
  const size_t rest = moved.size - before - sizeof(int32_t);
  code.copy(from, before);
  code.distance_to(end + *moved.operand, rest);
  code.copy(end - rest, rest);
}

void patch(AddressSpace& space, const Site& site, uint64_t weight) {
  const std::optional<Address> trampoline = place_trampoline(space, site);
  if (!trampoline || !has_mappings_for(space, region_around(*trampoline))) return;
  space.map(region_around(*trampoline));
  Code code(*trampoline);
  add_counting(code, weight);
  INVARIANT(code.end() == *trampoline + kCountingSize);
  for (Address from = site.start; const Instruction& each : site.instructions) {
    space.moved_code[code.end()] = {from, site.start, *trampoline};
    add_moved(code, from, each);
    from += each.size;
  }
  code.jump(site.end);
  INVARIANT(code.end() <= *trampoline + kLargestTrampoline);
  code.install(space);
  Code jump(site.start);
  jump.jump(*trampoline);
  jump.install(space);
}

uint64_t hash_of_file(const Content& content) {
  return hash_of(bytes_of(content.path()), content.size());
}

// A jump into the patch would trap at every pass.
bool is_entered_midway(const Site& site, std::span<const Address> trace) {
  const auto is_within = [&](Address address) {
    return address - site.start < site.end - site.start;
  };
  return std::ranges::adjacent_find(trace, [&](Address from, Address to) {
           return to != site.start && is_within(to) && (!is_within(from) || from >= to);
         }) != trace.end();
}

}  // namespace

// The best comes round again, as seldom as may be, and is one instruction.
std::optional<CountingPoint> choose_counting_point(AddressSpace& space,
                                                   std::span<const Address> trace,
                                                   std::span<const CountingPoint> proposed) {
  std::map<Address, uint64_t> passes;
  for (const Address address : trace) ++passes[address];
  std::optional<CountingPoint> best;
  std::tuple<bool, bool, size_t, uint64_t> its_cost;
  for (const auto& [address, count] : passes) {
    const Region* const region = space.regions().find(address);
    if (!region || !holds_fixed_code(*region)) continue;
    const std::optional<Site> site = site_at(space, *region, address);
    if (!site) continue;
    const CountingPoint point{hash_of_file(*region->content), region->offset_of(address),
                              site->hash(), trace.size() / count};
    const bool is_new =
        std::ranges::none_of(proposed, [&](const auto& other) { return other.is_at(point); });
    const std::tuple cost{is_new, count == 1, site->instructions.size(), count};
    if ((best && cost >= its_cost) || is_entered_midway(*site, trace) ||
        !place_trampoline(space, *site)) {
      continue;
    }
    its_cost = cost;
    best = point;
  }
  return best;
}

// One that comes again may have been lost with its page, so every process looks again.
void add_counting_points(std::span<const CountingPoint> points) {
  std::vector<CountingPoint>& all = kernel.counting_points;
  for (const CountingPoint& point : points) {
    std::erase_if(all, [&](const CountingPoint& known) { return known.is_at(point); });
    if (all.size() == kMostPoints) all.erase(all.begin());
    all.push_back(point);
    ++kernel.points_added;
  }
}

void patch_counting_points(AddressSpace& space) {
  space.points_patched = kernel.points_added;
  std::erase_if(space.moved_code,
                [&](const auto& moved) { return !in_trampolines(space, moved.first); });
  std::vector<Region> regions;
  for (const auto& [start, region] : space.regions().all()) {
    if (holds_fixed_code(region)) regions.push_back(region);
  }
  for (const Region& region : regions) {
    const uint64_t file = hash_of_file(*region.content);
    for (const CountingPoint& point : kernel.counting_points) {
      if (point.file != file || point.offset - region.offset >= region.range.size()) continue;
      const Address address = region.range.start + (point.offset - region.offset);
      const std::optional<Site> site = site_at(space, region, address);
      if (site && site->hash() == point.code) patch(space, *site, point.weight);
    }
  }
}

// A server that steps itself stops in the counting too, and must not be left there: what the
// counting has saved is in no checkpoint.
Counted leave_counting_point(AddressSpace& space, GeneralRegisters& registers) {
  const auto next = space.moved_code.upper_bound(registers.rip);
  if (next != space.moved_code.end() && registers.rip >= next->second.trampoline &&
      next->first == next->second.trampoline + kCountingSize &&
      in_trampolines(space, registers.rip)) {
    if (registers.rip > next->second.trampoline) registers.rcx = processor.saved_rcx;
    registers.rip = next->first;
    return processor.budget < 0 ? Counted::kHasUsedItsBudget : Counted::kGoesOn;
  }
  for (const auto& [address, moved] : space.moved_code) {
    if (moved.from != registers.rip - 1 || moved.from == moved.site ||
        trampoline_from(space, moved.site) != moved.trampoline) {
      continue;
    }
    registers.rip = address;
    return Counted::kGoesOn;
  }
  return Counted::kNot;
}

std::optional<Address> where_it_stood(const AddressSpace& space, Address address) {
  const auto found = space.moved_code.find(address);
  return found == space.moved_code.end() ? std::nullopt : std::optional(found->second.from);
}

}  // namespace understudy::runtime
