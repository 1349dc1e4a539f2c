// Lets other threads run beside one that computes for long without a call.
//
// A timer would stop it at another instruction on each replica. So the log names *counting points*,
// and every replica patches those alike. A point's trampoline takes the point's weight off a
// budget, and then runs the instructions that the patch has replaced. Each return to the server's
// code fills the budget. A thread that uses it up traps, which counts as a call.
//
// The patch is a jump. It is aimed so that wherever another instruction began within it there is
// one that traps, from which a thread goes on in the trampoline.
//
// Programs and libraries may copy or checksum their code as they start, so each process begins with
// no point. It gets all as it reads from a client, and before that only those that it has been
// found to need. journal/counting-points.md has the reasons.
#pragma once

#include <span>

#include "runtime/carrier/registers.h"
#include "runtime/channel/counting_point.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {

// In the bytes that a string instruction moves, of which any other counts as a few. It lasts about
// 150 µs, of which the trap then takes a fiftieth.
inline constexpr int64_t kCountingBudget = 1 << 22;

// Whether that is a string instruction with a `rep` prefix.
bool is_repeated_at(Address address);

// For the addresses that a thread of this process has just run, in order. A repeated instruction
// is chosen only if it is all of them. It changes nothing.
// Each point slows its loop, so one that has been `proposed` already is chosen if it will do.
std::optional<CountingPoint> choose_counting_point(const Process& process,
                                                   std::span<const Address> trace,
                                                   std::span<const CountingPoint> proposed);

// From the log. Each one's finder gets it before it next runs.
void add_counting_points(std::span<const CountingPoint> points);
// In its carrier, before its code runs, if `points.are_due`.
void patch_counting_points(AddressSpace& space);
// As it ends. If it has failed, its points may be why, and no later process gets them.
void reconsider_counting_points(const Process& process, int32_t status);

enum class Counted : uint8_t { kNot, kGoesOn, kHasUsedItsBudget };
// For a thread that has got SIGTRAP, from a step or from int3. Unless that is the server's own, it
// can go on afterwards.
Counted leave_counting(AddressSpace& space, GeneralRegisters& registers, bool has_stepped);

// For a thread that has faulted there, whose handler may look at the instruction.
void undo_counting_at(AddressSpace& space, Address address);

}  // namespace understudy::runtime
