#include "runtime/loop/instructions.h"

#include "runtime/channel/cpu_profile.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"

namespace understudy::runtime {
namespace {

bool instruction_is(const GeneralRegisters& registers, std::string_view code) {
  return current_space().allows(registers.rip, code.size(), PROT_EXEC) &&
         std::memcmp(pointer_to(registers.rip), code.data(), code.size()) == 0;
}

void emulate_rdtsc(GeneralRegisters& registers) {
  host.clocks.tick();
  const uint64_t cycles = host.clocks.monotonic().count();
  registers.rax = cycles & UINT32_MAX;
  registers.rdx = cycles >> 32;
}

}  // namespace

bool emulate_instruction(GeneralRegisters& registers) {
  if (instruction_is(registers, "\x0f\xa2")) {
    const CpuidResult result = emulate_cpuid(kernel.cpu, registers.rax, registers.rcx);
    registers.rax = result.eax;
    registers.rbx = result.ebx;
    registers.rcx = result.ecx;
    registers.rdx = result.edx;
    registers.rip += 2;
  } else if (instruction_is(registers, "\x0f\x31")) {
    emulate_rdtsc(registers);
    registers.rip += 2;
  } else if (instruction_is(registers, "\x0f\x01\xf9")) {
    emulate_rdtsc(registers);
    registers.rcx = 0;
    registers.rip += 3;
  } else {
    return false;
  }
  return true;
}

}  // namespace understudy::runtime
