// Hashes all that a memory image holds, a little after each entry, so that nobody waits for it.
//
// The pace follows from the log and from the content alone. So two copies of the server that begin
// after the same entry read each byte after the same entry, and sound ones come to the same hash.
#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "base/position.h"
#include "base/time.h"
#include "base/worker.h"
#include "runtime/carrier/layout.h"
#include "runtime/carrier/shared_futex.h"
#include "runtime/checkpoint/state.h"

namespace understudy::runtime {

// All of it is for whoever has the turn, between entries.
class Sweep {
 public:
  Sweep(Worker& helper, uint64_t log_room);
  // Waits for the errands that it has left the carriers.
  ~Sweep();

  // After each entry. It sends Swept once it is through.
  void advance(uint64_t entry_bytes);

 private:
  // Returns about how long it took, in a way that is the same on every host.
  using Step = std::function<Duration()>;

  Duration share_of(Duration time) const;
  Duration divide(const StateTable& table);
  Duration hash_rows(const StateTable& table, std::vector<uint64_t> keys);
  Duration hash_shared(int32_t number, uint64_t from);
  Duration hash_space(uint32_t id, Address from);
  Duration list_memory();
  Duration report();
  void have_help(std::function<void()> job);

  Worker& helper_;
  Index began_after_;
  uint64_t log_room_;
  uint64_t logged_ = 0;
  Duration paid_until_;
  Duration credit_{};
  std::deque<Step> steps_;
  std::atomic<uint64_t> sum_ = 0;
  std::atomic<bool> is_abandoned_ = false;
  FutexWord jobs_ = 0;  // The helper's.
};

}  // namespace understudy::runtime
