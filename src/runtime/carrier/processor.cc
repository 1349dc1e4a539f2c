#include "runtime/carrier/processor.h"

#include <utility>

#include "runtime/carrier/saved_state.h"

namespace understudy::runtime {

void set_runtime_stack(MutableBytes stack) {
  processor = {.stack = stack.data() + stack.size(),
               .has_wide = kHostWideLayout.front() != 0,
               .looks_at_wide = __builtin_cpu_is("amd") != 0};
  asm volatile("rdfsbase %0; wrgsbase %1" : "=&r"(processor.fs_base) : "r"(&processor) : "memory");
}

void release_x87() {
  if (!std::exchange(processor.holds_x87, false)) return;
  SavedState state;
  asm volatile("fxsave64 %0" : "+m"(state));
  state.copy_x87_to(*processor.registers);
}

void release_wide() {
  processor.registers->wide = wide_registers_from(processor.wide, kHostWideLayout);
  processor.wide.parts = 0;
  asm volatile("xrstor64 %0" : : "m"(processor.wide), "a"(kWideParts), "d"(0));
}

}  // namespace understudy::runtime
