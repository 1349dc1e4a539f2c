// The replica's own measurements of its runtime's memory, from /proc. They work for the runtime of
// any release. `runtime` is always the pid of its supervisor.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <vector>

namespace understudy::runtime {

// Unlike ServerUse, it may be too large, but must not be too small.
struct Weight {
  uint64_t in_memory = 0;
  uint64_t on_disk = 0;  // What a restore had no room for.
};

// It may walk the page tables of all the runtime's processes, so call it seldom, and on a thread
// that can wait. It spares itself that if the result could differ by at most `tolerance`.
Weight weigh(pid_t runtime, uint64_t tolerance);

// Of one process's anonymous memory.
struct Sharing {
  uint64_t whole = 0;
  uint64_t share = 0;  // A page that n processes map counts an nth.
};

// The most that those processes hold together. Each of the `uncounted` was there for only part of
// the time, and may have taken a share of some other's pages with it.
uint64_t most_held(std::vector<Sharing> processes, size_t uncounted);

// How much the server grows from now on, within a few entries. Only the process that has the turn
// can grow, so one look is quick, however many there are.
class GrowthGauge {
 public:
  explicit GrowthGauge(pid_t runtime);

  // It never falls.
  uint64_t look(pid_t running);

 private:
  std::map<pid_t, uint64_t> peaks_;
  uint64_t largest_at_first_ = 0;
  uint64_t growth_ = 0;
};

}  // namespace understudy::runtime
