// The host processes that hold the server's address spaces, and the turn that passes among them.
//
// The runtime's first process is the supervisor. It holds no server memory, runs the background
// threads, and is the parent of all other carriers, which die with it.
#pragma once

#include <sys/types.h>

#include <array>
#include <exception>
#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "runtime/carrier/cores.h"
#include "runtime/carrier/shared_futex.h"
#include "runtime/carrier/shared_heap.h"

namespace understudy::runtime {

class AddressSpace;
struct Wing;
Wing* make_wing();

class Carrier {
 public:
  // The process ends at once or, if it has the turn, when it passes that on.
  struct Retire {
    void operator()(Carrier* carrier) const;
  };
  using Handle = std::unique_ptr<Carrier, Retire>;

  // Any other end of a carrier is an accident.
  static constexpr int kRetiredStatus = 86;

  // What each new carrier runs: the first at once, and the second when it has the turn.
  struct Program {
    void (*prepare)(MutableBytes signal_stack);
    void (*run)();
  };

  // Work that may be left undone. Each call takes a small step, and says whether any are left. It
  // runs beside the turn, while its carrier has no mail, and is dropped when that gets the turn.
  using Pastime = std::function<bool()>;

  // Makes this process the supervisor. It has the turn, and must next move to the runtime's stack.
  static void become_supervisor(Program program);

  static Carrier& self() { return *self_; }
  static Carrier& supervisor() { return *supervisor_; }

  // A new process, with a copy of the calling one's server memory.
  static Handle fork() { return fork_with(nullptr); }
  // The same with a copy of this one's, on the terms of call().
  Handle fork_there();
  // Has this carrier fork on another core, as soon as it has passed the turn on. In its next turn
  // it may take that child, unless it has had other work since. Otherwise it gets null.
  static void fork_ahead(Pastime childs) { self_->forks_ahead_ = std::move(childs); }
  static Handle take_child() {
    self_->forks_ahead_.reset();
    return std::move(self_->child_);
  }
  // A new process with no server memory.
  static Handle spawn() { return supervisor_->fork_there(); }

  // Runs `job` in this carrier, which must not have the turn unless it is the caller. Passes on an
  // exception. Only carriers' stacks are shared: a background thread may lend nothing from its own.
  void call(std::function<void()> job);
  // The same in two halves, for running jobs side by side. The caller's own runs in the second.
  void begin_call(std::function<void()> job);
  void finish_call();

  // Has the carrier run `errand` before whatever it next does, even ending; the caller's own runs
  // it now. Any thread must later call finish_errand(), which hurries it if need be. The carrier
  // stays valid until then.
  void leave_errand(std::function<void()> errand);
  void finish_errand();
  // Has it begin now, on another core than the turn's.
  void hurry_errand();
  // Hurries it and waits likewise, but does not count as that call.
  void await_errand();

  // Gives this carrier the turn, and returns when the caller next has it.
  void hand_over();

  // Ends the calling process as retired. Whoever sees the value may free its stack.
  [[noreturn]] static void exit_after_storing(FutexWord& word, uint32_t value);

  bool must_pass_turn() const { return retired_ || forks_ahead_ || child_; }
  // It is larger for a carrier that had the turn more lately.
  uint64_t last_turn() const { return last_turn_; }
  pid_t pid() const { return pid_; }

  AddressSpace* space = nullptr;

  Wing* wing = make_wing();
  friend struct Wing;

 private:
  enum Mail : uint32_t { kNone = 0, kTurn = 1, kJob = 2, kHurry = 4, kEnd = 8, kEnded = 16, kCue = 32 };
  enum ErrandState : uint32_t { kNoErrand, kErrandLeft, kErrandDone };

  // Apart from the rest, or each carrier would need a page table for every other's mail.
  struct Stacks {
    static void* operator new(size_t size) { return allocate_sparsely(size); }
    static void operator delete(void* stacks) { std::free(stacks); }

    alignas(16) std::array<uint8_t, 128 * kKiB> for_signals;
    alignas(16) std::array<uint8_t, 1024 * kKiB> main;
  };

  static Handle fork_with(Pastime pastime);
  static int run_child(void* carrier);
  static void free_ended();
  void post(Mail mail);
  void wait_for_turn();
  void run_job();
  void run_errand();
  [[noreturn]] void end();

  static constinit thread_local Carrier* self_;
  static Carrier* supervisor_;

  pid_t pid_ = 0;
  uint64_t last_turn_ = 0;
  CoreBinding core_;
  bool retired_ = false;
  std::optional<Pastime> forks_ahead_;
  Handle child_;
  Pastime pastime_;
  FutexWord mail_ = kNone;
  FutexWord job_running_ = 0;
  std::function<void()> job_;
  std::exception_ptr job_error_;
  FutexWord errand_state_ = kNoErrand;
  std::function<void()> errand_;
  std::unique_ptr<Stacks> stacks_ = std::make_unique_for_overwrite<Stacks>();
};

// For a thread of the supervisor. Ends the runtime as soon as a carrier dies unasked.
[[noreturn]] void watch_carriers();

}  // namespace understudy::runtime
