// What ties a carrier's processor to the runtime while the server's code runs on it.
#pragma once

#include <ucontext.h>

#include "base/bytes.h"
#include "runtime/carrier/layout.h"
#include "runtime/carrier/registers.h"
#include "runtime/carrier/saved_state.h"
#include "runtime/carrier/wide_registers.h"

namespace understudy::runtime {

// What %gs points to. switch.S and the patches depend on the layout.
struct Processor {
  void (*call_entry)() = nullptr;
  Registers* registers = nullptr;  // Of the thread that ran last.
  uint8_t* stack = nullptr;
  uint64_t fs_base = 0;  // The runtime's.
  Address resume = 0;
  bool holds_x87 = false;
  bool has_wide = false;
  // Asking which registers are in use takes 16 ns on AMD, so a call first looks whether they are
  // all zero. On Intel such instructions would lower the core's frequency.
  bool looks_at_wide = false;
  // For counting points.
  int64_t budget = 0;
  uint64_t saved_register = 0;
  WideArea wide;  // Has parts only on the way in from a call, or on the way out.
  // What release_x87() found, while the processor still has it.
  SavedState released;
  bool is_as_released = false;
};

// The main thread's storage is private to each carrier, and at one address in all.
inline constinit thread_local Processor processor;

// Once in each carrier.
void set_runtime_stack(MutableBytes stack);

// The x87 registers stay in the processor while one thread makes call after call. This moves them
// into its Registers, as anything must that reads those whole, frees them or runs another thread.
void release_x87();
// The reverse, for the thread that is about to run.
void take_x87(const Registers& registers);

// All but fs_base, from a signal's frame.
void copy_context(const ucontext_t& context, Registers& registers);

// After a call that was made with AVX-512's registers in use. They go into the thread's Registers,
// and the processor's own are cleared for whoever runs next.
void release_wide();

}  // namespace understudy::runtime
