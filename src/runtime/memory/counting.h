// Lets other threads run beside one that computes for long without a call.
//
// A timer would stop it at another instruction on each replica. So the log names *counting points*,
// and every replica patches those alike. A point's trampoline takes the point's weight off a
// budget, and then runs the instructions that the patch has replaced. Each return to the server's
// code fills the budget. A thread that uses it up traps, which counts as a call.
//
// The patch is a jump. It is aimed so that wherever another instruction began within it there is
// int3, from which a thread goes on in the trampoline. journal/counting-points.md has the reasons.
#pragma once

#include <span>

#include "runtime/carrier/registers.h"
#include "runtime/channel/counting_point.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {

// In instructions: about 150 µs, of which the trap then takes a fiftieth.
inline constexpr int64_t kCountingBudget = 1 << 19;

// For the addresses that a thread of this space has just run, in order. It changes nothing.
// Each point slows its loop, so one that has been `proposed` already is chosen if it will do.
std::optional<CountingPoint> choose_counting_point(AddressSpace& space,
                                                   std::span<const Address> trace,
                                                   std::span<const CountingPoint> proposed);

// From the log. Each process gets them before it next runs.
void add_counting_points(std::span<const CountingPoint> points);
// In its carrier.
void patch_counting_points(AddressSpace& space);

enum class Counted : uint8_t { kNot, kGoesOn, kHasUsedItsBudget };
// For a thread that has got SIGTRAP. Unless that is the server's own, it can go on afterwards.
Counted leave_counting_point(AddressSpace& space, GeneralRegisters& registers);

// For an instruction that has moved to a trampoline.
std::optional<Address> where_it_stood(const AddressSpace& space, Address address);

}  // namespace understudy::runtime
