// The frame that Linux puts on a thread's stack for a signal handler, and the return through it.
#include "runtime/carrier/processor.h"
#include "runtime/carrier/saved_state.h"
#include "runtime/channel/cpu_profile.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"
#include "runtime/memory/patch.h"
#include "runtime/process/calls.h"
#include "runtime/process/signal_delivery.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kRedZone = 128;
constexpr uint64_t kHasRestorer = 0x04000000;
constexpr uint64_t kContextFlags = 0b111;  // Extended state, and a stack segment that is restored.
constexpr uint64_t kUserSegments = 0x002b'0000'0000'0033;
constexpr uint64_t kRestoredFlags = 0x40dd5;  // Arithmetic, trap, direction and alignment check.
constexpr uint64_t kTrapFlag = 0x100;
constexpr uint64_t kDirectionFlag = 0x400;
constexpr uint64_t kFixedFlags = 0x202;
constexpr uint32_t kEndMagic = FP_XSTATE_MAGIC2;

struct Context {
  uint64_t flags = kContextFlags;
  Address link = 0;
  SignalStack stack;
  GeneralRegisters general;
  uint64_t segments = kUserSegments;
  Fault fault;
  Address saved_state = 0;
  std::array<uint64_t, 8> reserved{};
  SignalSet mask = 0;
};

struct WholeInfo {
  SignalInfo info;
  std::array<uint8_t, sizeof(siginfo_t) - sizeof(SignalInfo)> rest{};
};

struct Frame {
  Address restorer = 0;
  Context context;
  WholeInfo info;
};

static_assert(offsetof(Context, mask) == offsetof(ucontext_t, uc_sigmask));
static_assert(kRedZone + sizeof(WideArea) + sizeof(kEndMagic) + sizeof(Frame) +
                  2 * alignof(SavedState) <=
              kShownSignalStackSize);

uint64_t state_size(const Registers& registers) {
  return registers.wide.empty() ? sizeof(SavedState) : sizeof(WideArea);
}

void write_saved_state(Address address, const Registers& registers) {
  const uint64_t size = state_size(registers);
  SavedState state = SavedState::from(registers);
  if (!registers.wide.empty()) {
    WideArea area;
    put_wide_registers(registers.wide, area, kShownWideLayout);
    guest::write(address, area);
    state.parts |= area.parts;
  }
  state.reserved[6] = FP_XSTATE_MAGIC1 | (size + sizeof(kEndMagic)) << 32;
  state.reserved[7] = state.parts;
  state.reserved[8] = size;
  guest::write(address, state);
  guest::write(address + size, kEndMagic);
}

void read_saved_state(Address address, Registers& registers) {
  const auto state = guest::read<SavedState>(address);
  state.copy_to(registers);
  if (state.parts & kWideParts) {
    registers.wide = wide_registers_from(guest::read<WideArea>(address), kShownWideLayout);
  }
}

void reset_floating_point(Registers& registers) {
  registers = {.general = registers.general, .fs_base = registers.fs_base};
}

}  // namespace

bool is_on_signal_stack(const Thread& thread) {
  return thread.registers.general.rsp - 1 - thread.signal_stack.start < thread.signal_stack.size;
}

bool enter_signal_handler(Thread& thread, const SignalInfo& info, const SignalAction& action) {
  release_x87();
  AddressSpace& space = *thread.process->memory;
  GeneralRegisters& registers = thread.registers.general;
  const SignalStack& stack = thread.signal_stack;
  const bool switches = (action.flags & SA_ONSTACK) && stack.size && !is_on_signal_stack(thread);
  const Address top = switches ? stack.start + stack.size : registers.rsp - kRedZone;
  const Address state =
      (top - state_size(thread.registers) - sizeof(kEndMagic)) & -alignof(SavedState);
  const Address start = ((state - sizeof(Frame)) & ~Address{15}) - sizeof(Address);
  if (!(action.flags & kHasRestorer) || !space.allows(start, top - start, PROT_WRITE) ||
      ((switches || is_on_signal_stack(thread)) && start < stack.start)) {
    return false;
  }

  Frame frame{.restorer = action.restorer,
              .context = {.stack = stack,
                          .general = registers,
                          .fault = thread.last_fault,
                          .saved_state = state,
                          .mask = thread.mask_after_call.value_or(thread.signal_mask)},
              .info = {info}};
  frame.context.general.rip = unpatched_address(space, registers.rip);
  guest::write(start, frame);
  write_saved_state(state, thread.registers);

  registers.rip = action.handler;
  registers.rsp = start;
  registers.rax = 0;
  registers.rdi = info.number;
  registers.rsi = start + offsetof(Frame, info);
  registers.rdx = start + offsetof(Frame, context);
  registers.flags &= ~(kDirectionFlag | kTrapFlag);
  reset_floating_point(thread.registers);
  return true;
}

void write_signal_info(Address address, const SignalInfo& info) {
  guest::write(address, WholeInfo{info});
}

Result sys_rt_sigreturn(Thread& thread) {
  release_x87();
  Registers& registers = thread.registers;
  try {
    const auto context = guest::read<Context>(registers.general.rsp);
    if (context.general.rip >= kGuestEnd) fail(EFAULT);
    reset_floating_point(registers);
    if (context.saved_state) read_saved_state(context.saved_state, registers);
    registers.general = context.general;
    registers.general.flags = (context.general.flags & kRestoredFlags) | kFixedFlags;
    set_signal_mask(thread, context.mask);
  } catch (const CallEnded&) {
    force_signal(thread, SIGSEGV, SI_KERNEL, 0);
  }
  thread.in_call = false;  // So that %rax keeps its restored value.
  return 0;
}

}  // namespace understudy::runtime
