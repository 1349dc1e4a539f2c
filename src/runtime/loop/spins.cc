#include "runtime/loop/spins.h"

#include <sys/uio.h>

#include <algorithm>
#include <thread>

#include "base/hash.h"
#include "runtime/carrier/carrier.h"
#include "runtime/carrier/processor.h"
#include "runtime/carrier/processor_time.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/loop/kills.h"
#include "runtime/loop/operands.h"
#include "runtime/memory/counting.h"
#include "runtime/memory/stepping.h"
#include "runtime/process/timers.h"

namespace understudy::runtime {
namespace {

// In instructions. Every replica finds exactly the rounds that are no longer.
constexpr size_t kLongestRound = 512;
// Following a computation in vain takes about 2 ms.
constexpr Duration kPatience = 50ms;
constexpr Duration kPatienceWithSpinners = 100us;
// A long computation has many loops, and each needs its point.
constexpr Duration kLongestPatience = 100ms;
constexpr Duration kEagerness = 1s;  // After a spin.

constexpr greg_t kTrapFlag = 0x100;

// Hashes, taken before an instruction.
struct Step {
  uint64_t general = 0;  // Of those registers alone.
  uint64_t all = 0;

  bool operator==(const Step&) const = default;
};

struct Trace {
  bool is_open = false;
  size_t length = 0;
  std::array<Step, 2 * kLongestRound + 1> steps{};
  std::array<Address, 2 * kLongestRound + 1> addresses{};
  std::optional<size_t> left;  // Until the place to stop, once that is known.
};

constinit thread_local Trace trace;

// Hints, which change only how soon a thread is followed.
std::array<std::atomic<Pid>, 64> spinners{};
std::atomic<uint64_t> spins_found = 0;
// The moment that has had much of a processor, and has not just waited for one.
std::atomic<uint64_t> computing_moment = 0;

std::atomic<Pid>& place_of(Pid thread) {
  return spinners[thread % spinners.size()];
}

// Otherwise it is left to be reported, and to be killed.
bool may_be_released(const Thread& spinner) {
  return (spinner.process->job == kServer && next_timer_expiry()) ||
         std::ranges::any_of(kernel.processes, [&](const auto& entry) {
           const Process& process = *entry.second;
           return process.job == spinner.process->job &&
                  process.threads.size() > (&process == spinner.process ? 1 : 0);
         });
}

// Those that see or change the trap flag, and those that copy memory which ModRM does not name.
bool can_follow(ByteView opcode) {
  constexpr std::string_view kOthers = "\x9c\x9d\xcf\x8f\xa4\xa5\xc8";
  return kOthers.find(static_cast<char>(opcode[0])) == std::string_view::npos &&
         !text_of(opcode).starts_with("\x0f\x05");
}

// Whatever else an instruction reads goes to a register. The address may be no memory's.
std::optional<uint64_t> hash_operand(Address address, uint64_t seed) {
  std::array<uint8_t, 16> bytes{};
  const size_t first = std::min(bytes.size(), kPageSize - address % kPageSize);
  const iovec into{bytes.data(), bytes.size()};
  const std::array<iovec, 2> from{
      {{pointer_to(address), first}, {pointer_to(address + first), bytes.size() - first}}};
  if (process_vm_readv(Carrier::self().pid(), &into, 1, from.data(), from.size(), 0) < 0 &&
      errno != EFAULT) {
    return {};
  }
  return hash_of(bytes, seed);
}

std::optional<Step> observe(const ucontext_t& context, Address fs_base) {
  Registers registers{.fs_base = fs_base};
  copy_context(context, registers);
  registers.general.flags &= ~kTrapFlag;
  if (registers.general.rip >= kGuestEnd) return {};
  const ByteView bytes = code_at(registers.general.rip);
  const std::optional<code::Instruction> instruction = code::decode_instruction(bytes);
  if (!instruction || !can_follow(bytes.subspan(instruction->prefixes))) return {};

  const auto* raw = reinterpret_cast<const uint8_t*>(&registers);
  const uint64_t general = hash_of({raw, sizeof registers.general});
  std::optional<uint64_t> all = hash_of({raw, registers.stored_size()}, hash_of(registers.wide));
  if (const auto address = operand_address(bytes, *instruction, registers.general, fs_base)) {
    all = hash_operand(*address, *all);
  }
  return all ? std::optional(Step{general, *all}) : std::nullopt;
}

// Where the round's registers sort first, if that is one place. What lies beside an operand may be
// absent on one replica, so memory has no say.
std::optional<size_t> place_to_stop(std::span<const Step> two_rounds) {
  const size_t size = two_rounds.size() / 2;
  const auto is_before = [&](size_t one, size_t other) {
    return std::ranges::lexicographical_compare(two_rounds.subspan(one, size),
                                                two_rounds.subspan(other, size), {}, &Step::general,
                                                &Step::general);
  };
  size_t first = 0;
  bool is_alone = true;
  for (size_t place = 1; place < size; ++place) {
    if (is_before(first, place)) continue;
    is_alone = is_before(place, first);
    first = place;
  }
  return is_alone ? std::optional(first) : std::nullopt;
}

// False if it does not spin.
bool add_step(const ucontext_t& context, Address fs_base) {
  const Aside aside;
  const std::optional<Step> step = observe(context, fs_base);
  if (!step) return false;
  trace.addresses[trace.length] = context.uc_mcontext.gregs[REG_RIP];
  trace.steps[trace.length++] = *step;
  const std::span<const Step> steps(trace.steps.data(), trace.length);
  const size_t half = steps.size() / 2;
  if (half > 0 && std::ranges::equal(steps.first(half + 1), steps.subspan(half))) {
    trace.left = place_to_stop(steps.first(2 * half));
    return trace.left.has_value();
  }
  return steps.size() < trace.steps.size() &&
         (steps.size() <= kLongestRound || std::ranges::count(steps, steps.front()) > 1);
}

// No trace would get past it.
bool is_in_long_repetition(const gregset_t& registers) {
  const Aside aside;
  return static_cast<uint64_t>(registers[REG_RCX]) > kLongestRound &&
         is_repeated_at(registers[REG_RIP]);
}

// For a trace that has ended without a spin.
void propose_point(std::span<const Address> addresses) {
  Vitals& shared = vitals();
  if (computing_moment != shared.moment) return;
  const Aside aside;
  const std::optional<CountingPoint> point = choose_counting_point(
      *run_queue.running->process, addresses, shared.proposed_points.after(0));
  if (!point) return;
  if (shared.moment_of_stretch != shared.moment) {
    shared.points_before_stretch = shared.proposed_points.count();
    shared.moment_of_stretch = shared.moment.load();
  }
  const auto is_same = [&](const CountingPoint& other) { return other.is_at(*point); };
  if (std::ranges::none_of(shared.proposed_points.after(shared.points_before_stretch), is_same))
    shared.proposed_points.add(*point);
}

// A call that waits for this machine's disk or memory is not the server's doing, so only processor
// time counts.
class EndlessWork {
 public:
  void look() {
    Vitals& shared = vitals();
    const Place place{shared.moment, shared.host_pid};
    if (std::exchange(place_, place) != place) {
      used_before_.reset();
      shared.endless_moment = 0;
      shared.computed = 0ns;
      shared.computed_moment = std::get<0>(place);
      if (!is_in_servers_code(std::get<0>(place))) return;
    }
    const std::optional<Duration> time = processor_time_of(std::get<pid_t>(place));
    if (!time) return;
    const Duration used = *time;
    const uint64_t object = shared.dying_object;
    if (std::exchange(object_, object) != object || !used_before_) used_before_object_ = used;
    if (!used_before_) used_before_ = used;
    shared.computed = used - *used_before_;
    if (used - *used_before_ >= kPatience / 2) computing_moment = std::get<0>(place);
    if (used - *used_before_ < kEndless) return;
    // The top bit says that it is one destructor, and not many in one call.
    const uint64_t is_one_object = used - used_before_object_ >= kEndless;
    shared.endless_moment = (std::get<0>(place) + 1) | is_one_object << 63;
  }

 private:
  static constexpr Duration kEndless = 3s;
  using Place = std::tuple<uint64_t, pid_t>;

  Place place_;
  std::optional<Duration> used_before_;
  uint64_t object_ = 0;
  Duration used_before_object_{};
};

}  // namespace

void watch_for_spins() {
  EndlessWork endless;
  uint64_t moment = 0;
  uint64_t found = 0;
  Instant since;
  Instant eager_until;
  for (Duration patience = kPatience;;) {
    const Instant now = Clock::now();
    const Vitals& shared = vitals();
    endless.look();
    if (std::exchange(found, spins_found) != found) eager_until = now + kEagerness;
    if (std::exchange(moment, shared.moment) != moment) {
      since = now;
      patience = place_of(shared.thread_id) == shared.thread_id ? kPatienceWithSpinners : kPatience;
    } else if (is_in_servers_code(moment) && now >= since + patience) {
      kill(shared.host_pid, kProbeSignal);
      since = now;
      patience = std::min(2 * patience, kLongestPatience);
    } else if (now >= since + kPatience) {
      share_servers_sleep();
    }
    std::this_thread::sleep_for(now < eager_until ? kPatienceWithSpinners : kPatience);
  }
}

void begin_following(ucontext_t& context, Address fs_base) {
  greg_t& flags = context.uc_mcontext.gregs[REG_EFL];
  if ((flags & kTrapFlag) || !may_be_released(*run_queue.running)) return;
  trace.length = 0;
  trace.left.reset();
  if (const gregset_t& registers = context.uc_mcontext.gregs; is_in_long_repetition(registers))
    propose_point(std::array{static_cast<Address>(registers[REG_RIP])});
  trace.is_open = add_step(context, fs_base);
  if (trace.is_open) flags |= kTrapFlag;
}

Followed follow(const siginfo_t& signal, ucontext_t& context, Address fs_base) {
  if (!trace.is_open) return Followed::kNot;
  const bool stepped = signal.si_signo == SIGTRAP && signal.si_code == TRAP_TRACE;
  if (stepped && trace.left) --*trace.left;
  if (stepped && (trace.left || add_step(context, fs_base)) && trace.left != 0) {
    return Followed::kGoesOn;
  }
  trace.is_open = false;
  context.uc_mcontext.gregs[REG_EFL] &= ~kTrapFlag;
  if (stepped && trace.left) return Followed::kSpins;
  place_of(run_queue.running->tid) = 0;
  if (stepped) propose_point(std::span(trace.addresses).first(trace.length));
  return stepped ? Followed::kGoesOn : Followed::kNot;
}

// What it waits for may take another entry, so it waits for the next round.
void yield_spinning_thread() {
  Thread& thread = *run_queue.running;
  notice("thread '{}' of {} waits in a loop with no system call, which slows the server",
         thread.name, thread.process->image.path);
  place_of(thread.tid) = thread.tid;
  ++spins_found;
  spend_share(thread);
}

}  // namespace understudy::runtime
