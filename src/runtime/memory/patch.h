// Rewrites the server's system call instructions into jumps, at their second use.
//
// Patches and their trampolines are ordinary server memory, made at the same point on every
// replica and saved in checkpoints. There are two shapes, and both stay correct if other code
// jumps to any instruction that they replace:
//
//   mov $n, %eax; syscall    The mov, which may be to %rax, becomes a jump. The syscall stays.
//   syscall; cmp $n, %rax    Both become a jump, aimed so that the byte where the cmp began is
//   int3.
//
// The trap proves where the syscall ends, and so where the cmp begins. That the mov is an
// instruction is for code/finder.h to prove.
#pragma once

#include "runtime/carrier/registers.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

class AddressSpace;

// For a thread that has just trapped at a call. Leaves a site of any other shape alone.
void patch_call_site(AddressSpace& space, GeneralRegisters& registers);

// Before a fork. Patches the sites at which relatives have trapped, so that children share those
// pages, where each would copy them and take the same traps.
void patch_for_children(AddressSpace& space);

// For a thread whose instruction at that address has trapped. If that was any patch's, moves on to
// the trampoline and returns true.
bool leave_patch(AddressSpace& space, GeneralRegisters& registers, Address trap);

// The same place as the server's unwinders know it, if `address` is in a trampoline.
Address unpatched_address(const AddressSpace& space, Address address);

}  // namespace understudy::runtime
