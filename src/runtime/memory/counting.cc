#include "runtime/memory/counting.h"

#include <sys/wait.h>

#include <bit>
#include <boost/container/static_vector.hpp>

#include "base/hash.h"
#include "runtime/carrier/processor.h"
#include "runtime/code/decoder.h"
#include "runtime/code/unsteady.h"
#include "runtime/fs/losses.h"
#include "runtime/kernel/kernel.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/stepping.h"
#include "runtime/memory/trampolines.h"

namespace understudy::runtime {
namespace {

using code::Instruction;

// Each takes a mapping in every process that has its file. The oldest make way, and stay patched.
constexpr size_t kMostPoints = 256;
// Operands that are given by their distance must stay within reach of the trampoline.
constexpr int64_t kFarthest = kGiB;
// The counting, and at most five instructions that may grow, and a jump.
constexpr size_t kLargestTrampoline = 160;
constexpr int64_t kBytesPerInstruction = 8;

constexpr uint8_t kBudget = offsetof(Processor, budget);
constexpr uint8_t kSaved = offsetof(Processor, saved_register);

// A string instruction with a `rep` prefix.
struct Repetition {
  uint8_t width = 1;
  bool is_exact = false;  // %rcx is its count, and not only a bound.
};

// The instructions that a patch at `start` would replace.
struct Site {
  Address start = 0;
  Address end = 0;
  boost::container::static_vector<Instruction, kJumpSize> instructions;
  std::optional<Repetition> repetition;  // Only the first may be one.
  bool has_jump = true;                  // Otherwise the patch is int3 alone.

  // A repetition's is the same for either patch.
  uint64_t hash() const {
    return hash_of({pointer_to(start), repetition ? instructions.front().size : end - start});
  }
};

std::optional<Repetition> repetition_of(ByteView bytes, const Instruction& found) {
  const ByteView prefixes = bytes.first(found.prefixes);
  const auto has = [&](uint8_t prefix) { return std::ranges::count(prefixes, prefix) != 0; };
  const uint8_t opcode = bytes[found.prefixes];
  const bool is_string = opcode >= 0xa4 && opcode <= 0xaf && (opcode & 0xfe) != 0xa8;
  if (!is_string || !(has(0xf2) || has(0xf3))) return {};
  const uint8_t wide = (prefixes.back() & 0xf8) == 0x48 ? 8 : has(0x66) ? 2 : 4;
  const bool compares = (opcode & 0xf6) == 0xa6;  // cmps, scas
  return Repetition{(opcode & 1) != 0 ? wide : uint8_t{1}, !compares};
}

// Of a conditional jump, in its low four bits. Nothing for `loop`, `jrcxz` and `xbegin`.
std::optional<uint8_t> condition_of(ByteView opcode) {
  if ((opcode[0] & 0xf0) == 0x70) return opcode[0] & 0x0f;
  if (opcode[0] == code::kEscape && (opcode[1] & 0xf0) == 0x80) return opcode[1] & 0x0f;
  return std::nullopt;
}

// A call would show its trampoline to unwinders. Code may jump past a `lock`, into its instruction.
// A marked one cannot be decoded, and stepping must find those that are not marked.
bool can_move(ByteView bytes, const Instruction& found) {
  constexpr uint8_t kShortAddress = 0x67;
  const ByteView prefixes = bytes.first(found.prefixes);
  const ByteView opcode = bytes.subspan(found.prefixes);
  if (found.flow == Instruction::kCall || std::ranges::count(prefixes, kLock) != 0 ||
      std::ranges::count(prefixes, kShortAddress) != 0 || opcode[0] == kInt3 ||
      text_of(opcode).starts_with("\x0f\x05") || opcode[0] == code::kMark ||
      code::decode_x87_store(bytes) || code::decode_unsteady(bytes)) {
    return false;
  }
  if (found.operand && std::abs(int64_t{*found.operand}) >= kFarthest - int64_t{kMiB}) return false;
  if (!found.target) return true;
  return std::abs(int64_t{*found.target}) < kFarthest - int64_t{kMiB} &&
         (found.flow == Instruction::kJump || condition_of(opcode));
}

bool extend(AddressSpace& space, Site& site) {
  // What follows a jump or a return may be no code.
  if (site.end > site.start && site.instructions.back().flow > Instruction::kBranch) return false;
  const ByteView bytes = code_at(site.end);
  const std::optional<Instruction> found = code::decode_instruction(bytes);
  if (!found || !can_move(bytes, *found) || !may_patch(space, {site.start, site.end + found->size}))
    return false;
  const std::optional<Repetition> repetition = repetition_of(bytes, *found);
  if (site.end == site.start) {
    site.repetition = repetition;
  } else if (repetition) {
    return false;  // It may need a point of its own.
  }
  site.instructions.push_back(*found);
  site.end += found->size;
  return true;
}

// One repetition that was long enough to get a point is worth a trap, if nothing else fits.
Site without_jump(Site site) {
  site.instructions.resize(1);
  site.end = site.start + site.instructions.front().size;
  site.has_jump = false;
  return site;
}

std::optional<Site> site_at(AddressSpace& space, Address start) {
  Site site{start, start};
  while (site.end < start + kJumpSize && extend(space, site)) continue;
  const bool has_room = site.end >= start + kJumpSize;
  if (site.repetition && (!has_room || !site.repetition->is_exact)) return without_jump(site);
  return has_room ? std::optional(site) : std::nullopt;
}

AddressRange home_of(Address trampoline) {
  return {page_floor(trampoline), page_ceiling(trampoline + kLargestTrampoline)};
}

// The two low bytes of the distance are always int3, and so is the third if an instruction began
// there. For the top byte, upwards, there are opcodes that 64-bit code does not have.
bool traps_where_instructions_began(const Site& site, uint32_t distance) {
  constexpr std::string_view kTraps = "\xcc\x06\x07\x0e\x16\x17\x1e\x1f\x27\x2f\x37";
  for (size_t at = 0; const Instruction& each : site.instructions) {
    if ((at += each.size) >= kJumpSize || !site.has_jump) break;
    const auto byte = static_cast<char>(distance >> 8 * (at - 1));
    if (kTraps.find(byte) >= (at == kJumpSize - 1 ? kTraps.size() : 1)) return false;
  }
  return true;
}

// Below the site, where nothing grows. A program at a fixed address has little room there.
std::optional<Address> place_trampoline(const AddressSpace& space, Site& site) {
  for (const int64_t step : {-0x1'0000, 0x1'0000}) {
    for (int64_t distance = 0xcccc + step; std::abs(distance) < kFarthest; distance += step) {
      const Address trampoline = site.start + kJumpSize + distance;
      const AddressRange pages = home_of(trampoline);
      if (traps_where_instructions_began(site, static_cast<uint32_t>(distance)) &&
          is_guest_range(pages.start, pages.size()) && space.regions().is_free(pages)) {
        return trampoline;
      }
    }
  }
  if (!site.repetition || !site.has_jump) return {};
  site = without_jump(site);
  return place_trampoline(space, site);
}

// Between a register and the Processor. The counting changes no flag, and nothing of the stack.
enum class Register : uint8_t { kRax = 0x04, kRcx = 0x0c };

void store(Code& code, Register from, uint8_t at) {
  code.add({0x65, 0x48, 0x89, static_cast<uint8_t>(from), 0x25, at, 0, 0, 0});
}

void load(Code& code, Register into, uint8_t at) {
  code.add({0x65, 0x48, 0x8b, static_cast<uint8_t>(into), 0x25, at, 0, 0, 0});
}

void add_counting(Code& code, uint64_t weight) {
  using enum Register;
  store(code, kRcx, kSaved);
  load(code, kRcx, kBudget);
  code.add({0x48, 0x8d, 0x89});  // lea -bytes(%rcx), %rcx
  weight = std::clamp<uint64_t>(weight, 1, kCountingBudget / kBytesPerInstruction);
  code.add_number(-static_cast<int32_t>(weight * kBytesPerInstruction));
  store(code, kRcx, kBudget);
  code.add({0x48, 0x0f, 0xc9, 0x0f, 0xb6, 0xc9});  // Only its top byte: bswap, movzbl.
  code.add({0xe3, 1, kInt3});                      // jrcxz, past the trap.
  load(code, kRcx, kSaved);
}

// Takes what the repetition is about to move off the budget.
void add_charge(Code& code, uint8_t width) {
  using enum Register;
  store(code, kRax, kSaved);
  load(code, kRax, kBudget);
  code.add({0x48, 0xf7, 0xd0});  // not %rax
  // lea (%rax,%rcx,width), %rax
  code.add({0x48, 0x8d, 0x04, static_cast<uint8_t>(std::countr_zero(width) << 6 | 0x08)});
  code.add({0x48, 0xf7, 0xd0});
  store(code, kRax, kBudget);
  load(code, kRax, kSaved);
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

// A repetition runs before the trap. A signal would otherwise send the thread back to the site, and
// one that is larger than the budget might never run.
void patch(AddressSpace& space, Site site, const CountingPoint& point) {
  const std::optional<Address> trampoline = place_trampoline(space, site);
  if (!trampoline || !has_mappings_for(space, trampolines_at(home_of(*trampoline)))) return;
  Detour detour(site.start, *trampoline);
  const bool is_charged = site.repetition && site.repetition->is_exact;
  if (!site.has_jump && is_charged) detour.mark_place(site.start);  // The trap leads here.
  if (is_charged) add_charge(detour.body, site.repetition->width);
  if (!site.repetition) add_counting(detour.body, point.weight);
  for (Address from = site.start; const Instruction& each : site.instructions) {
    detour.mark_place(from);
    add_moved(detour.body, from, each);
    if (is_charged && from == site.start) add_counting(detour.body, point.weight);
    from += each.size;
  }
  detour.mark_place(site.end);
  detour.body.jump(site.end);
  INVARIANT(detour.body.end() <= *trampoline + kLargestTrampoline);
  site.has_jump ? detour.entry.jump(*trampoline) : detour.entry.add({kInt3});
  detour.install(space, home_of(*trampoline), point.file);
}

// Zero if it is no file's code, or the file's name is lost.
uint64_t hash_of_file(const Region& region) {
  uint64_t hash = 0;
  if (!region.content || !(region.protection & PROT_EXEC)) return hash;
  const Content& content = *region.content;
  fs::unless_damaged([&] { hash = hash_of(bytes_of(content.path()), content.size()); });
  return hash;
}

void patch_all(AddressSpace& space, std::span<const CountingPoint> points) {
  std::vector<std::pair<Address, const CountingPoint*>> places;
  for (const auto& [start, region] : space.regions().all()) {
    const uint64_t file = hash_of_file(region);
    if (file == 0) continue;
    for (const CountingPoint& point : points) {
      if (point.file == file && point.offset - region.offset < region.range.size())
        places.emplace_back(start + (point.offset - region.offset), &point);
    }
  }
  for (const auto& [address, point] : places) {
    const std::optional<Site> site = site_at(space, address);
    if (site && site->hash() == point->code) patch(space, *site, *point);
  }
}

// A library's constructor runs in the thread that has loaded it, while others may read.
bool has_served(const AddressSpace::Points& state) {
  if (state.reader == 0) return false;
  const Thread* const loader = find_thread(state.loader);
  return !loader || loader->tid == state.reader || (loader->blocked && loader->call.parks == 0);
}

// Sessions often end with a status other than 0, as PostgreSQL's do at a wrong password.
bool has_failed(const Process& process, int32_t status) {
  constexpr std::array kFaults{SIGSEGV, SIGILL, SIGBUS, SIGTRAP, SIGFPE, SIGABRT};
  if (WIFSIGNALED(status)) return std::ranges::count(kFaults, WTERMSIG(status)) != 0;
  return status != 0 && !kernel.stop &&
         (process.has_executed || process.pid == kernel.first_process);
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

bool is_repeated_at(Address address) {
  const ByteView bytes = code_at(address);
  const std::optional<Instruction> found = code::decode_instruction(bytes);
  return found && repetition_of(bytes, *found);
}

// The best comes round again, as seldom as may be, and is one instruction.
std::optional<CountingPoint> choose_counting_point(const Process& process,
                                                   std::span<const Address> trace,
                                                   std::span<const CountingPoint> proposed) {
  AddressSpace& space = *process.memory;
  const CountingPoint::Finder finder{process.pid, !process.has_executed && process.client == 0};
  std::map<Address, uint64_t> passes;
  for (const Address address : trace) ++passes[address];
  std::optional<CountingPoint> best;
  std::tuple<bool, bool, size_t, uint64_t> its_cost;
  for (const auto& [address, count] : passes) {
    std::optional<Site> site = site_at(space, address);
    if (!site || (site->repetition && trace.size() > 1)) continue;
    const Region& region = *space.regions().find(address);
    const CountingPoint point{hash_of_file(region),
                              region.offset_of(address),
                              site->hash(),
                              trace.size() / count,
                              {finder}};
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

void add_counting_points(std::span<const CountingPoint> points) {
  std::vector<CountingPoint>& all = kernel.counting_points;
  for (CountingPoint point : points) {
    CountingPoint::Finder& finder = point.finder.value;
    const auto known = std::ranges::find_if(all, [&](auto& other) { return other.is_at(point); });
    if (known != all.end()) {
      finder.is_fork |= known->finder.value.is_fork;
      all.erase(known);
    }
    if (all.size() == kMostPoints) all.erase(all.begin());
    all.push_back(point);
    ++kernel.points_added;
    if (const Process* process = find_process(finder.process); process && process->memory) {
      process->memory->points.found.push_back(point);
      process->memory->points.are_due = true;
    }
  }
}

void patch_counting_points(AddressSpace& space) {
  AddressSpace::Points& state = space.points;
  const bool serves = has_served(state);
  const auto is_wanted = [&](const CountingPoint& point) {
    const auto [process, is_fork] = point.finder.value;
    return serves || process == 0 || (state.has_forked && is_fork);
  };
  std::vector<CountingPoint> points = std::exchange(state.found, {});
  std::ranges::copy_if(kernel.counting_points, std::back_inserter(points), is_wanted);
  if (state.has_forked) space.undo_patches(&Patch::counts);
  if (!points.empty()) patch_all(space, points);
  state = {.loader = serves ? 0 : state.loader, .seen = serves ? kernel.points_added : state.seen};
}

void reconsider_counting_points(const Process& process, int32_t status) {
  if (!process.memory || !has_failed(process, status)) return;
  std::erase_if(kernel.counting_points, [&](const CountingPoint& point) {
    return std::ranges::count(process.memory->patches(), point.file, &Patch::file) != 0;
  });
}

// A server that steps itself stops as the counting begins, and must not be left in it: what the
// counting has saved is in no checkpoint.
Counted leave_counting(AddressSpace& space, GeneralRegisters& registers, bool has_stepped) {
  for (const Patch& patch : space.patches()) {
    const uint64_t offset = registers.rip - patch.trampoline;
    if (!patch.counts() || offset >= patch.places.back().in_trampoline) continue;
    const auto next =
        std::ranges::lower_bound(patch.places, offset, {}, &Patch::Place::in_trampoline);
    if (next->in_trampoline == offset) break;
    if (!has_stepped) registers.rcx = processor.saved_register;
    registers.rip = patch.trampoline + next->in_trampoline;
    return has_stepped ? Counted::kGoesOn : Counted::kHasUsedItsBudget;
  }
  return Counted::kNot;
}

void undo_counting_at(AddressSpace& space, Address address) {
  space.undo_patches(
      [&](const Patch& patch) { return patch.counts() && patch.where_it_stood(address); });
}

}  // namespace understudy::runtime
