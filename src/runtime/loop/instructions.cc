#include "runtime/loop/instructions.h"

#include "runtime/carrier/saved_state.h"
#include "runtime/carrier/state_save.h"
#include "runtime/channel/cpu_profile.h"
#include "runtime/code/decoder.h"
#include "runtime/code/unsteady.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/loop/operands.h"
#include "runtime/memory/stepping.h"
#include "runtime/process/signal_delivery.h"

namespace understudy::runtime {
namespace {

using code::Unsteady;

constexpr uint64_t kCarryFlag = 0x1;
constexpr uint64_t kZeroFlag = 0x40;
constexpr uint64_t kStatusFlags = 0x8d5;

void write_result(uint64_t& target, uint64_t value, uint8_t width) {
  if (width == 2) value = (target & ~uint64_t{UINT16_MAX}) | (value & UINT16_MAX);
  target = width == 4 ? value & UINT32_MAX : value;
}

void emulate_rdtsc(GeneralRegisters& registers) {
  host.clocks.tick();
  note_reading(*run_queue.running, Reading::kByInstruction);
  const uint64_t cycles = host.clocks.monotonic().count();
  registers.rax = cycles & UINT32_MAX;
  registers.rdx = cycles >> 32;
}

// Linux keeps the processor's number in the limit of one segment. The other three are flat.
void emulate_lsl(GeneralRegisters& registers, const Unsteady& found) {
  constexpr int kFirstFlat = 4, kLastFlat = 6, kOfProcessor = 15;
  const auto selector = static_cast<uint16_t>(numbered(registers, found.rm));
  const int index = selector & 4 ? 0 : selector >> 3;
  const bool flat = index >= kFirstFlat && index <= kLastFlat;
  registers.flags &= ~kZeroFlag;
  if (!flat && index != kOfProcessor) return;
  registers.flags |= kZeroFlag;
  write_result(numbered(registers, found.reg), flat ? UINT32_MAX : 0, found.width);
}

bool refuse_as_absent(const GeneralRegisters& registers) {
  force_signal(*run_queue.running, SIGILL, ILL_ILLOPN, registers.rip);
  return true;
}

// If not, the thread gets the fault. A handler for overflowing stacks goes by its address.
bool may_store(Address start, size_t size) {
  AddressSpace& space = current_space();
  if (space.allows(start, size, PROT_WRITE)) return true;
  const Address address = space.allows(start, 1, PROT_WRITE) ? start + size - 1 : start;
  const Region* const region = space.regions().find(address);
  const bool is_canonical = (address + (Address{1} << 47)) >> 48 == 0;
  if (!is_canonical) {
    force_signal(*run_queue.running, SIGSEGV, SI_KERNEL, 0);
  } else if (region && (region->protection & PROT_WRITE)) {  // Its file has no room there.
    force_signal(*run_queue.running, SIGBUS, BUS_ADRERR, address);
  } else {
    force_signal(*run_queue.running, SIGSEGV, region ? SEGV_ACCERR : SEGV_MAPERR, address);
  }
  return false;
}

bool emulate_save(Registers& all, ByteView bytes, const Unsteady& save) {
  GeneralRegisters& registers = all.general;
  const Address address = operand_address(bytes, save.instruction, registers, all.fs_base).value();
  const SaveForm form = save.kind == Unsteady::kFxsave  ? SaveForm::kLegacy
                        : save.kind == Unsteady::kXsave ? SaveForm::kStandard
                                                        : SaveForm::kCompact;
  if (address % (form == SaveForm::kLegacy ? 16 : 64) != 0) return false;
  const StateSave state(all, form, registers.rdx << 32 | (registers.rax & UINT32_MAX));
  if (!may_store(address, state.size())) return true;
  state.store(pointer_to(address));
  registers.rip += save.instruction.size;
  return true;
}

// As Linux answers on processors that have UMIP: a limit of zero, and a base that means nothing.
bool emulate_store_table(Registers& all, ByteView bytes, const Unsteady& store) {
  constexpr uint64_t kGlobalBase = 0xffff'ffff'fffe'0000, kInterruptBase = 0xffff'ffff'ffff'0000;
  const uint64_t base = store.reg & 1 ? kInterruptBase : kGlobalBase;
  std::array<uint8_t, sizeof(uint16_t) + sizeof base> table{};
  std::memcpy(&table[sizeof(uint16_t)], &base, sizeof base);
  const Address address =
      operand_address(bytes, store.instruction, all.general, all.fs_base).value();
  if (!may_store(address, table.size())) return true;
  std::memcpy(pointer_to(address), table.data(), table.size());
  all.general.rip += store.instruction.size;
  return true;
}

// False if the real one would fault too.
bool emulate_unsteady(Registers& all, ByteView bytes, const Unsteady& found) {
  GeneralRegisters& registers = all.general;
  switch (found.kind) {
    case Unsteady::kCpuid: {
      const CpuidResult result = emulate_cpuid(kernel.cpu, registers.rax, registers.rcx);
      registers.rax = result.eax;
      registers.rbx = result.ebx;
      registers.rcx = result.ecx;
      registers.rdx = result.edx;
      break;
    }
    case Unsteady::kXgetbv:
      if (static_cast<uint32_t>(registers.rcx) > 1) return false;
      registers.rax = kShownStateParts;
      registers.rdx = 0;
      break;
    case Unsteady::kRandom:
      write_result(numbered(registers, found.rm), host.random.next(), found.width);
      registers.flags = (registers.flags & ~kStatusFlags) | kCarryFlag;
      break;
    case Unsteady::kRdpid:
      numbered(registers, found.rm) = 0;
      break;
    case Unsteady::kLsl:
      emulate_lsl(registers, found);
      break;
    case Unsteady::kStoreTable:
      return emulate_store_table(all, bytes, found);
    case Unsteady::kFxsave:
    case Unsteady::kXsave:
    case Unsteady::kXsavec:
      return emulate_save(all, bytes, found);
    case Unsteady::kAbsent:
      return refuse_as_absent(registers);
  }
  registers.rip += found.instruction.size;
  return true;
}

// The real instruction runs, and then the pointers to the last one and its operand are cleared.
bool emulate_x87_store(Registers& registers, ByteView marked) {
  constexpr size_t kEnvironmentSize = 28, kStateSize = 108;
  constexpr size_t kPointersAt = 12, kPointersSize = 14;
  const std::optional<code::X87Store> store = code::decode_x87_store(marked);
  if (!store) return false;
  const Address address =
      operand_address(marked, store->instruction, registers.general, registers.fs_base).value();
  const size_t size = store->with_registers ? kStateSize : kEnvironmentSize;
  if (!may_store(address, size)) return true;

  std::array<uint8_t, kStateSize> stored{};
  SavedState state;
  asm volatile("fxsave64 %0" : "+m"(state));
  const uint64_t own_mxcsr = state.x87[SavedState::kMxcsrWord];
  state.x87 = registers.x87;
  state.x87[SavedState::kMxcsrWord] = own_mxcsr;
  asm volatile("fxrstor64 %0; test %2, %2; jz 1f; fnsave %1; jmp 2f; 1: fnstenv %1; 2: fxsave64 %0"
               : "+m"(state), "+m"(stored)
               : "r"(store->with_registers)
               : "cc", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
                 "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  state.copy_x87_to(registers);
  std::fill_n(&stored[kPointersAt], kPointersSize, 0);
  std::memcpy(pointer_to(address), stored.data(), size);
  registers.general.rip += store->instruction.size;
  return true;
}

}  // namespace

bool emulate_instruction(Registers& all) {
  GeneralRegisters& registers = all.general;
  const ByteView bytes = code_at(registers.rip);
  const bool has_counter = !run_queue.running->confinement.is_strict;  // As on Linux.
  if (has_counter && text_of(bytes).starts_with("\x0f\x31")) {
    emulate_rdtsc(registers);
    registers.rip += 2;
    return true;
  }
  if (has_counter && text_of(bytes).starts_with("\x0f\x01\xf9")) {
    emulate_rdtsc(registers);
    registers.rcx = 0;
    registers.rip += 3;
    return true;
  }
  if (text_of(bytes).starts_with(code::kMarkedPause)) {
    move_to_back(*run_queue.running);
    registers.rip += code::kMarkedPause.size();
    return true;
  }
  if (text_of(bytes).starts_with(code::kMarkedBeginTransaction)) return refuse_as_absent(registers);
  if (emulate_x87_store(all, bytes)) return true;
  const std::optional<Unsteady> instruction = code::decode_unsteady(bytes);
  return instruction && emulate_unsteady(all, bytes, *instruction);
}

}  // namespace understudy::runtime
