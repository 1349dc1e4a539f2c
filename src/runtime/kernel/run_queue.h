// Which threads can run, which wait for a deadline, and how much work they have done in this round.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <deque>
#include <memory>

#include "base/codec.h"
#include "runtime/host/aside.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime {

// Work is in units of one patched call.
inline constexpr Duration kTimePerWork = 50ns;
inline constexpr uint64_t kTrapWork = 64;
inline constexpr uint64_t kNameWork = 32;  // For each part of a path.
inline constexpr uint64_t kYieldWork = 256;
inline constexpr uint64_t kMappingWork = 256;  // With the page faults that follow.
inline constexpr uint64_t kProcessWork = 24576;
inline constexpr uint64_t kBytesPerWork = 32;

// In a round without a limit. Otherwise a thread's pace decides.
inline constexpr uint64_t kThreadShare = 32768;
// For all threads together, in each stage of an entry: see loop/rounds.h.
inline constexpr uint64_t kStageShare = 8 * kThreadShare;

struct EarlierDeadline {
  bool operator()(const Thread& left, const Thread& right) const {
    return std::tie(*left.call.deadline, left.tid) < std::tie(*right.call.deadline, right.tid);
  }
};

using RunList = boost::intrusive::list<
    Thread, boost::intrusive::constant_time_size<false>,
    boost::intrusive::member_hook<Thread, decltype(Thread::run_hook), &Thread::run_hook>>;

using Deadlines = boost::intrusive::set<
    Thread, boost::intrusive::constant_time_size<false>, boost::intrusive::compare<EarlierDeadline>,
    boost::intrusive::member_hook<Thread, decltype(Thread::deadline_hook), &Thread::deadline_hook>>;

// A turn that a spent thread had to itself.
struct Resumption {
  uint64_t turn = 0;
  Pid tid = 0;
  uint64_t pace = 0;
  uint64_t works_for = 0;
  uint64_t surcharge = 0;
};

// See loop/rounds.h.
struct Rounds {
  uint64_t number = 1;
  uint64_t turn = 0;
  Duration length{};  // Zero is no limit.
  Duration time_for_threads{};
  std::deque<Resumption> untimed;
  std::deque<uint64_t> timers_turns;  // Untimed too.
  // What a new thread has just proved holds for all, for so many rounds.
  uint64_t most_surcharge = kFirstSurcharge;
  uint64_t proof_lasts = 0;
};

struct RunQueue {
  RunList runnable;
  RunList spent;  // They wait for a later round.
  Deadlines deadlines;
  Thread* running = nullptr;
  std::vector<std::unique_ptr<Thread>> exited;

  uint64_t last_ticket = 0;
  Rounds rounds;
  bool one_ran_out = false;           // Of its share, in this turn.
  uint64_t stage_work = kStageShare;  // Restored threads must wait for the first entry.

  // The counts of calls at which the server was last abandoned, and that later Abandons named.
  struct {
    uint64_t first = 0;
    uint64_t last = 0;
  } abandoned;
};

inline RunQueue run_queue;

// Both count against the running thread's share and the stage's.
inline void charge_work(uint64_t work) {
  run_queue.stage_work += work;
  expect_replicated();
  if (run_queue.running) run_queue.running->work += work;
}

inline void charge_bytes(size_t count) {
  charge_work(count / kBytesPerWork);
}

inline uint64_t share_of(const Thread& thread) {
  const Duration length = run_queue.rounds.length;
  return length == 0ns ? kThreadShare : thread.pace * length / 1ms;
}

inline uint64_t surcharge_of(const Thread& thread) {
  return std::min(thread.surcharge, run_queue.rounds.most_surcharge);
}

inline bool stage_is_full() {
  return run_queue.stage_work >= kStageShare;
}

inline void spend_share(Thread& thread) {
  thread.work = std::max(thread.work, share_of(thread));
  thread.grace = Grace::kNone;
}

void add_to_scheduler(Thread& thread);
// The thread's memory lasts until its caller has returned to the scheduler.
void remove_from_scheduler(std::unique_ptr<Thread> thread);

void block(Thread& thread);
// Does nothing unless the thread is blocked.
void wake(Thread& thread);

void hasten_deadline(Thread& thread, Duration time);
void move_to_back(Thread& thread);
// Starts to load what the server's code will first touch when the thread resumes.
void prefetch_own_memory(const Thread& thread);
// Likewise, a line of each page, for the threads that a turn has woken.
void prefetch_for_runnable();

// Between entries, after the threads themselves.
void save_scheduler(Writer& writer);
void load_scheduler(Reader& reader);

}  // namespace understudy::runtime
