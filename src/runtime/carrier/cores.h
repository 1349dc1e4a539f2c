// Which core a carrier runs on.
//
// The core that is about to be free has the runtime's state in its cache. Left alone, the host
// would wake another one, or queue the turn behind other work. So a carrier is bound to that core
// as it gets the turn. Among many it stays bound, which saves two calls at its next turn, and
// interrupts to other cores when its mappings change. The host then cannot move the turn off a
// busy core. So if the turn has had to wait, the next carrier wakes on another of the host's
// choice.
#pragma once

#include <sys/types.h>

#include <atomic>

namespace understudy::runtime {

// A race between these costs a move to another core, at worst.
class CoreBinding {
 public:
  // Once, in the supervisor.
  static void start();

  static size_t usable_cores();

  // By the carrier that passes the turn on.
  void bring_here(pid_t carrier, bool may_stay);
  // By the carrier itself, when it has got the turn.
  void take_turn() const;
  // Likewise when it is new.
  void release_unless_staying() const;
  // By anyone, for work beside the turn, which then keeps off its core if there is another.
  void release(pid_t carrier);
  void bind(pid_t carrier, int core);
  void keep_off_turn(pid_t carrier);
  void stay_here();
  void turn_is_here() const;
  int core() const { return stays_on_; }

 private:
  static constexpr int kNone = -1;

  std::atomic<int> stays_on_ = kNone;
  bool lets_waker_finish_ = false;  // Or that one would seem to wait for the core.
};

}  // namespace understudy::runtime
