#include "runtime/memory/stepping.h"

#include <asm/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "runtime/carrier/host_memory.h"
#include "runtime/carrier/page_map.h"
#include "runtime/code/decoder.h"
#include "runtime/code/generated.h"
#include "runtime/code/unsteady.h"
#include "runtime/host/aside.h"
#include "runtime/kernel/address_space.h"
#include "runtime/memory/draws.h"
#include "runtime/memory/new_code.h"

namespace understudy::runtime {
namespace {

constexpr int64_t kMostSteps = 10'000;
constexpr int64_t kStepsPerEntry = 4;   // What changing the protection twice costs.
constexpr int64_t kStepsPerVisit = 10;  // Of a live page that seems to hold a cpuid.
// Steps come back at this rate, for code that is made later. It holds them to 0.3% of the time.
constexpr auto kTimePerStep = std::chrono::milliseconds(1);
constexpr uint64_t kMostSearched = kMiB;
constexpr size_t kMostPages = 16;  // Each splits a mapping on the host.

constexpr greg_t kTrapFlag = 0x100;
constexpr greg_t kWasStore = 0x2;  // In a page fault's error code.
constexpr greg_t kWasFetch = 0x10;
constexpr std::string_view kCpuid = "\x0f\xa2";
constexpr std::string_view kPushFlags = "\x9c";

struct Budget {
  void top_up() {
    const int64_t earned = (std::chrono::steady_clock::now() - topped_up) / kTimePerStep;
    topped_up += earned * kTimePerStep;
    left = std::min(kMostSteps, left + earned);
  }

  bool spend(int64_t amount) {
    top_up();
    if (left < amount) return false;
    left -= amount;
    return true;
  }

  int64_t left = kMostSteps;
  std::chrono::steady_clock::time_point topped_up;
};

enum class Stepping : uint8_t {
  kForCpuid,      // While the budget lasts.
  kLiveForCpuid,  // Likewise, and the page is searched again afterwards.
  kInDoubt,       // Guarded for bytes that may be data, while a budget of its own lasts.
  kGuarded,
  kOneStore,  // Of an instruction into its own page.
};

// Each carrier has its own, which a fork copies along with the host's protections.
constinit thread_local struct {
  bool host_traps = false;
  Budget steps;
  Budget own_stores;
  Budget visits;
  Budget doubts;
  std::array<Address, kMostPages> pages{};
  size_t page_count = 0;
  // The region or page that is being stepped through, if any.
  AddressRange range;
  int protection = PROT_NONE;
  Stepping why = Stepping::kForCpuid;
  bool pushed_flags = false;
} watch;

// If the host refuses, digests are left to catch what comes of that.
void forbid_execution(AddressRange range, int protection) {
  mprotect(pointer_to(range.start), range.size(), PROT_READ | (protection & ~PROT_EXEC));
}

void withhold_execution(AddressRange range, int protection) {
  if (watch.steps.left > 0) forbid_execution(range, protection);
}

bool is_sealed(const Region& region) {
  return region.kind == Region::kPlain && !region.content && !(region.protection & PROT_WRITE);
}

// With the rest of an instruction that may begin in it.
ByteView code_in(Address page) {
  const bool goes_on = current_space().allows(page + kPageSize, 1, PROT_EXEC);
  return {pointer_to(page), kPageSize + (goes_on ? code::kLongestInstruction : 0)};
}

bool needs_guard_for_cpuid(Address page) {
  return !watch.host_traps && code::seems_to_hold_cpuid(code_in(page));
}

bool needs_guard(Address page) {
  return may_hold_draw(page) || needs_guard_for_cpuid(page);
}

// For a page that the instruction at `next` is about to enter.
std::optional<Stepping> choose_guard(Address page, Address next, bool is_live) {
  const CodeAround around = code_around(page);
  const bool may_draw = may_hold_draw(page);
  if (may_draw && code::seems_to_draw(around.bytes, next - around.start)) return Stepping::kGuarded;
  // Java keeps the code that asks cpuid in one page with some that runs all the time.
  const bool may_ask =
      needs_guard_for_cpuid(page) && (!is_live || watch.visits.spend(kStepsPerVisit));
  if (may_ask && (code::leads_to_cpuid(around.bytes, next - around.start) ||
                  (!is_live && code::holds_cpuid_behind_code(code_in(page))))) {
    return Stepping::kGuarded;
  }
  if ((may_draw || may_ask) && watch.doubts.spend(kStepsPerEntry)) return Stepping::kInDoubt;
  return {};
}

bool is_guarding() {
  return watch.why == Stepping::kGuarded || watch.why == Stepping::kInDoubt;
}

bool may_step_on() {
  if (watch.why == Stepping::kInDoubt) return watch.doubts.spend(1);
  return watch.why >= Stepping::kGuarded || --watch.steps.left > 0;
}

bool is_watched(Address page) {
  return std::count(watch.pages.begin(), watch.pages.begin() + watch.page_count, page) != 0;
}

bool may_hold_cpuid(const Region& region) {
  if (region.range.size() > kMostSearched) return true;
  return text_of({pointer_to(region.range.start), region.range.size()}).find(kCpuid) !=
         std::string_view::npos;
}

bool starts_with(Address address, std::string_view code) {
  return current_space().allows(address, code.size(), PROT_EXEC) &&
         text_of({pointer_to(address), code.size()}) == code;
}

void stop_stepping(gregset_t& registers) {
  registers[REG_EFL] &= ~kTrapFlag;
  (watch.why == Stepping::kForCpuid ? withhold_execution : forbid_execution)(watch.range,
                                                                             watch.protection);
  watch.range = {};
}

bool is_caught(Address address) {
  if (starts_with(address, kCpuid)) return true;
  if (!is_guarding()) return false;
  const auto found = code::decode_unsteady(code_at(address));
  return found && (found->kind == code::Unsteady::kRandom || found->kind == code::Unsteady::kRdpid);
}

bool take_step(siginfo_t& signal, gregset_t& registers) {
  const auto next = static_cast<Address>(registers[REG_RIP]);
  // The first instruction may begin just before the range.
  const bool inside =
      next + code::kLongestInstruction > watch.range.start && next < watch.range.end;
  if (inside && is_caught(next)) {
    watch.steps.left = kMostSteps;
    stop_stepping(registers);
    signal = {.si_signo = SIGSEGV, .si_code = SI_KERNEL};
    return false;
  }
  // If so, the page is judged again as the instruction faults.
  const bool clears = inside && is_guarding() && note_operands(next, code_at(next));
  if (!clears && inside && may_step_on()) {
    watch.pushed_flags = starts_with(next, kPushFlags);
    registers[REG_EFL] |= kTrapFlag;
  } else {
    stop_stepping(registers);
  }
  return true;
}

bool enter_page(Address page, Stepping why, siginfo_t& signal, gregset_t& registers) {
  const int protection = current_space().regions().find(page)->protection;
  AddressRange range{page, page + kPageSize};
  if (watch.range.size() != 0) {
    // One instruction may lie in two such pages.
    const auto next = static_cast<Address>(registers[REG_RIP]);
    if (watch.why != Stepping::kForCpuid && watch.protection == protection && next < page &&
        watch.range.end == page) {
      range.start -= kPageSize;
    }
    stop_stepping(registers);
  }
  if (protection & PROT_WRITE) current_space().live_code().let_store(range);
  protect_on_host(range, protection);
  if (registers[REG_EFL] & kTrapFlag) return true;  // The server is stepping by itself.
  watch.range = range;
  watch.protection = protection;
  watch.why = why;
  return take_step(signal, registers);
}

bool enter_live_page(Address page, siginfo_t& signal, gregset_t& registers) {
  AddressSpace& space = current_space();
  if (space.allows(page, kPageSize, PROT_READ)) {  // Or it lies past the end of its file.
    if (const auto why = choose_guard(page, registers[REG_RIP], true)) {
      return enter_page(page, *why, signal, registers);
    }
    watch.steps.top_up();
    if (!watch.host_traps && watch.steps.left > 0 && !(registers[REG_EFL] & kTrapFlag) &&
        text_of(code_in(page)).find(kCpuid) != std::string_view::npos) {
      watch.steps.left -= kStepsPerEntry;
      return enter_page(page, Stepping::kLiveForCpuid, signal, registers);
    }
  }
  space.live_code().let_run(page);
  return true;
}

// An instruction that stores into its own page needs both rights at once. A page that does so all
// the time keeps them.
bool store_to_live_code(Address page, siginfo_t& signal, gregset_t& registers) {
  AddressSpace& space = current_space();
  space.live_code().let_store({page, page + kPageSize});
  const auto next = static_cast<Address>(registers[REG_RIP]);
  for (const Address own : {page_floor(next), page_floor(next + code::kLongestInstruction - 1)}) {
    if (!space.live_code().are_same_page(page, own)) continue;
    const Region& region = *space.regions().find(own);
    if (!(region.protection & PROT_EXEC)) continue;
    if (watch.own_stores.spend(1)) return enter_page(own, Stepping::kOneStore, signal, registers);
    protect_on_host({own, own + kPageSize}, region.protection);
  }
  return true;
}

bool is_withheld_store(const siginfo_t& signal, const gregset_t& registers) {
  if (signal.si_signo != SIGSEGV || signal.si_code != SEGV_ACCERR ||
      !(registers[REG_ERR] & kWasStore)) {
    return false;
  }
  const auto address = reinterpret_cast<Address>(signal.si_addr);
  return current_space().live_code().is_sealed(address) &&
         (current_space().regions().find(address)->protection & PROT_WRITE);
}

// Null unless the fault is for want of what was withheld.
const Region* withheld_region(const siginfo_t& signal, const gregset_t& registers) {
  if (signal.si_signo != SIGSEGV || signal.si_code != SEGV_ACCERR ||
      !(registers[REG_ERR] & kWasFetch)) {
    return nullptr;
  }
  const Region* region = current_space().regions().find(reinterpret_cast<Address>(signal.si_addr));
  return region && (region->protection & PROT_EXEC) ? region : nullptr;
}

}  // namespace

void trap_cpuid() {
  watch.host_traps = syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0) == 0;
}

bool host_traps_cpuid() {
  return watch.host_traps;
}

ByteView code_at(Address address) {
  size_t size = code::kLongestInstruction;
  while (size != 0 && !current_space().allows(address, size, PROT_EXEC)) --size;
  return {pointer_to(address), size};
}

void guard_code(const Region& region) {
  if (is_live(region)) return forbid_execution(region.range, region.protection);
  if (!is_sealed(region)) return;
  // Reading all of a large reservation would fill its page tables.
  std::optional<PageMap> page_map;
  if (region.range.size() > kMostSearched) page_map.emplace();
  for (AddressRange piece{0, region.range.start}; (piece.start = piece.end) < region.range.end;) {
    piece.end = std::min(region.range.end, (piece.start & -kHugePageSize) + kHugePageSize);
    const PageMap::Pages written = page_map ? page_map->own_pages(piece) : ~PageMap::Pages();
    for (Address page = piece.start; page < piece.end; page += kPageSize) {
      if (written[(page - piece.start) / kPageSize] && needs_guard(page)) {
        forbid_execution({page, page + kPageSize}, region.protection);
      }
    }
  }
}

void watch_code(const Region& region) {
  if (watch.host_traps || !may_hold_cpuid(region)) return;
  watch.steps.top_up();
  withhold_execution(region.range, region.protection);
}

void watch_page(const Region& region, Address page) {
  if (watch.host_traps) return;
  if (!is_watched(page)) {
    if (watch.page_count == kMostPages) return;
    watch.pages[watch.page_count++] = page;
  }
  watch.steps.top_up();
  withhold_execution({page, page + kPageSize}, region.protection);
}

void keep_watching(Address page) {
  const Region& region = *current_space().regions().find(page);
  if (is_watched(page)) watch_page(region, page);
  if (is_live(region)) forbid_execution({page, page + kPageSize}, region.protection);
}

bool step_watched_code(siginfo_t& signal, ucontext_t& context) {
  const Aside aside;
  gregset_t& registers = context.uc_mcontext.gregs;
  const bool stepping = watch.range.size() != 0;
  const Address page = page_floor(reinterpret_cast<Address>(signal.si_addr));
  constexpr int kAtBreakpoint = 6;  // TRAP_PERF
  if (signal.si_signo == SIGTRAP && signal.si_code == kAtBreakpoint) {
    if (stepping) stop_stepping(registers);
    signal = {.si_signo = SIGSEGV, .si_code = SI_KERNEL};
    return false;
  }
  if (is_withheld_store(signal, registers)) return store_to_live_code(page, signal, registers);
  if (const Region* region = withheld_region(signal, registers)) {
    if (is_live(*region)) return enter_live_page(page, signal, registers);
    if (is_sealed(*region) && needs_guard(page)) {
      if (const auto why = choose_guard(page, registers[REG_RIP], false)) {
        return enter_page(page, *why, signal, registers);
      }
      protect_on_host({page, page + kPageSize}, region->protection);
      return true;
    }
    const AddressRange range =
        is_watched(page) ? AddressRange{page, page + kPageSize} : region->range;
    protect_on_host(range, region->protection);
    guard_code(*region);
    if (watch.host_traps) return true;  // A guarded page was discarded.
    // One instruction may lie in two ranges, and the server may be stepping by itself.
    if (registers[REG_EFL] & kTrapFlag) return true;
    watch.range = range;
    watch.protection = region->protection;
    watch.why = Stepping::kForCpuid;
    watch.steps.left -= kStepsPerEntry;
    return take_step(signal, registers);
  }
  if (!stepping) return false;
  if (signal.si_signo == SIGTRAP && signal.si_code == TRAP_TRACE) {
    if (watch.pushed_flags) pointer_to(registers[REG_RSP])[1] &= ~(kTrapFlag >> 8);
    if (watch.why != Stepping::kOneStore) return take_step(signal, registers);
    stop_stepping(registers);
    return true;
  }
  if (signal.si_signo == SIGSYS) registers[REG_R11] &= ~kTrapFlag;
  stop_stepping(registers);
  return false;
}

}  // namespace understudy::runtime
