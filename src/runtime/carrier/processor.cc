#include "runtime/carrier/processor.h"

#include <utility>

namespace understudy::runtime {

void set_runtime_stack(MutableBytes stack) {
  processor = {.stack = stack.data() + stack.size(),
               .has_wide = kHostWideLayout.front() != 0,
               .looks_at_wide = __builtin_cpu_is("amd") != 0};
  asm volatile("rdfsbase %0; wrgsbase %1" : "=&r"(processor.fs_base) : "r"(&processor) : "memory");
}

void release_x87() {
  if (!std::exchange(processor.holds_x87, false)) return;
  asm volatile("fxsave64 %0" : "+m"(processor.released));
  processor.released.copy_x87_to(*processor.registers);
  processor.released.x87[SavedState::kMxcsrWord] = 0;
  processor.is_as_released = true;
}

// Few threads ever use these registers, so one mostly leaves them as the next wants them.
void take_x87(const Registers& registers) {
  processor.holds_x87 = true;
  if (std::exchange(processor.is_as_released, false) && processor.released.x87 == registers.x87) {
    return;
  }
  const SavedState state = SavedState::from(registers);
  asm volatile("fxrstor64 %0"
               :
               : "m"(state)
               : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
                 "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
}

void copy_context(const ucontext_t& context, Registers& registers) {
  constexpr uint64_t kResumeFlag = 1 << 16;
  std::memcpy(&registers.general, context.uc_mcontext.gregs, sizeof(registers.general));
  registers.general.flags &= ~kResumeFlag;
  reinterpret_cast<const SavedState*>(context.uc_mcontext.fpregs)->copy_to(registers);
  registers.wide = wide_registers_from(
      *reinterpret_cast<const WideArea*>(context.uc_mcontext.fpregs), kHostWideLayout);
}

void release_wide() {
  processor.registers->wide = wide_registers_from(processor.wide, kHostWideLayout);
  processor.wide.parts = 0;
  asm volatile("xrstor64 %0" : : "m"(processor.wide), "a"(kWideParts), "d"(0));
}

}  // namespace understudy::runtime
