#include "runtime/loop/rounds.h"

#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/net/network.h"
#include "runtime/process/resource_limits.h"

namespace understudy::runtime {
namespace {

// None of this outlasts an entry.
Instant turn_began;
std::vector<uint32_t> turn_times;
bool turn_has_input = false;

void end_turn() {
  const Instant now = Clock::now();
  const int64_t took = (now - std::exchange(turn_began, now)) / 1us;
  turn_times.push_back(static_cast<uint32_t>(std::min<int64_t>(took, UINT32_MAX)));
}

void learn_from(const Resumption& resumed, Duration took, Duration length) {
  const auto found = kernel.threads.find(resumed.tid);
  const bool is_there = found != kernel.threads.end();
  const bool goes_on =
      is_there && !found->second->blocked && found->second->works_for == resumed.works_for;
  // Once it had done that work, it may have spent the rest of its turn on anything.
  network.streams.charge(resumed.works_for, goes_on ? took : 0ns, goes_on);
  if (!is_there) return;
  Thread& thread = *found->second;
  const Duration assumed = std::max(took, length / 2);
  thread.pace = std::clamp<uint64_t>(resumed.pace * length / assumed, kLeastPace, kMostPace);
  thread.turn_estimate = std::min(2 * took, length);
  charge_processor_time(*thread.process, took);
}

// The latest to run out are last.
void note_busy_readers() {
  int left = 16;
  for (auto thread = run_queue.spent.rbegin(); thread != run_queue.spent.rend() && left-- > 0;
       ++thread) {
    if (thread->works_for != 0) network.streams.note_busy_reader(thread->works_for);
  }
}

bool resume_spent_thread() {
  Rounds& rounds = run_queue.rounds;
  if (run_queue.spent.empty() || rounds.time_for_threads <= 0ns) return false;
  Thread& thread = run_queue.spent.front();
  if (thread.round == rounds.number) return false;
  move_to_back(thread);
  rounds.time_for_threads -= std::max(thread.turn_estimate, rounds.length / 8);
  rounds.untimed.push_back({rounds.turn + 1, thread.tid, thread.pace, thread.works_for});
  return true;
}

}  // namespace

void begin_first_turn() {
  Rounds& rounds = run_queue.rounds;
  turn_began = Clock::now();
  turn_has_input = false;
  ++rounds.turn;
  if (rounds.length != 0ns) return;
  ++rounds.number;
  for (const Thread& thread : run_queue.spent) {
    charge_processor_time(*thread.process, kThreadShare * kTimePerWork);
  }
  run_queue.runnable.splice(run_queue.runnable.end(), run_queue.spent);
}

void begin_round(const tcp::Round& round) {
  Rounds& rounds = run_queue.rounds;
  ++rounds.number;
  rounds.length = rounds.time_for_threads = round.length;
  for (; !rounds.untimed.empty() && rounds.untimed.front().turn <= round.times.last;
       rounds.untimed.pop_front()) {
    const Resumption& resumed = rounds.untimed.front();
    if (const auto took = round.times.of(resumed.turn)) {
      learn_from(resumed, *took, round.length);
    } else {
      network.streams.charge(resumed.works_for, 0ns, false);
    }
  }
  network.streams.begin_round(round);
}

bool begin_next_turn() {
  // The thread that ran out may be the one that reads all input, which would then seem to be free.
  if (std::exchange(run_queue.one_ran_out, false) && turn_has_input) network.streams.end_round();
  if (turn_has_input) note_busy_readers();
  turn_has_input = !resume_spent_thread();
  if (turn_has_input && !network.begin_turn(run_queue.rounds.turn + 1)) return false;
  end_turn();
  ++run_queue.rounds.turn;
  prefetch_for_runnable();
  return true;
}

std::vector<uint32_t> take_turn_times() {
  end_turn();
  return std::exchange(turn_times, {});
}

bool awaits_round() {
  return !run_queue.runnable.empty() || !run_queue.spent.empty() || network.streams.awaits_round();
}

}  // namespace understudy::runtime
