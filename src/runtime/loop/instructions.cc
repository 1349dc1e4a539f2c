#include "runtime/loop/instructions.h"

#include "runtime/channel/cpu_profile.h"
#include "runtime/code/decoder.h"
#include "runtime/code/unsteady.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

using code::Unsteady;

constexpr uint64_t kCarryFlag = 0x1;
constexpr uint64_t kZeroFlag = 0x40;
constexpr uint64_t kStatusFlags = 0x8d5;

ByteView code_at(Address address) {
  size_t size = code::kLongestInstruction;
  while (size != 0 && !current_space().allows(address, size, PROT_EXEC)) --size;
  return {pointer_to(address), size};
}

uint64_t& numbered(GeneralRegisters& registers, uint8_t number) {
  using R = GeneralRegisters;
  constexpr std::array kInOrder{&R::rax, &R::rcx, &R::rdx, &R::rbx, &R::rsp, &R::rbp,
                                &R::rsi, &R::rdi, &R::r8,  &R::r9,  &R::r10, &R::r11,
                                &R::r12, &R::r13, &R::r14, &R::r15};
  return registers.*kInOrder.at(number);
}

void write_result(uint64_t& target, uint64_t value, uint8_t width) {
  if (width == 2) value = (target & ~uint64_t{UINT16_MAX}) | (value & UINT16_MAX);
  target = width == 4 ? value & UINT32_MAX : value;
}

void emulate_rdtsc(GeneralRegisters& registers) {
  host.clocks.tick();
  const uint64_t cycles = host.clocks.monotonic().count();
  registers.rax = cycles & UINT32_MAX;
  registers.rdx = cycles >> 32;
}

// Linux keeps the processor's number in the limit of one segment. The other three are flat.
void emulate_lsl(GeneralRegisters& registers, const Unsteady& instruction) {
  constexpr int kFirstFlat = 4, kLastFlat = 6, kOfProcessor = 15;
  const auto selector = static_cast<uint16_t>(numbered(registers, instruction.rm));
  const int index = selector & 4 ? 0 : selector >> 3;
  const bool flat = index >= kFirstFlat && index <= kLastFlat;
  registers.flags &= ~kZeroFlag;
  if (!flat && index != kOfProcessor) return;
  registers.flags |= kZeroFlag;
  write_result(numbered(registers, instruction.reg), flat ? UINT32_MAX : 0, instruction.width);
}

// False if the real one would fault too.
bool emulate_unsteady(GeneralRegisters& registers, const Unsteady& instruction) {
  switch (instruction.kind) {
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
      write_result(numbered(registers, instruction.rm), host.random.next(), instruction.width);
      registers.flags = (registers.flags & ~kStatusFlags) | kCarryFlag;
      break;
    case Unsteady::kRdpid:
      numbered(registers, instruction.rm) = 0;
      break;
    case Unsteady::kLsl:
      emulate_lsl(registers, instruction);
      break;
  }
  registers.rip += instruction.size;
  return true;
}

}  // namespace

bool emulate_instruction(GeneralRegisters& registers) {
  const ByteView bytes = code_at(registers.rip);
  if (text_of(bytes).starts_with("\x0f\x31")) {
    emulate_rdtsc(registers);
    registers.rip += 2;
    return true;
  }
  if (text_of(bytes).starts_with("\x0f\x01\xf9")) {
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
  const std::optional<Unsteady> instruction = code::decode_unsteady(bytes);
  return instruction && emulate_unsteady(registers, *instruction);
}

}  // namespace understudy::runtime
