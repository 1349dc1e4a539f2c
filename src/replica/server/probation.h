// Tells a log that ends the whole replica, and leaves no evidence, from crashes that only happen to
// come during its replay.
//
// A process is on probation until it has got through the log that it found. Once a few in a row
// have ended in that, each first waits, longer than the last, and then watches the server. The log
// has two ways to end it: an entry can trip a fault at once, or the server can grow into a limit
// that the replica cannot read. An end that fits neither has some other cause, and the count begins
// again. So it does for an end during the wait, or at a size that another process has outlived.
#pragma once

#include <deque>

#include "replica/group/environment.h"

namespace understudy::replica {

class Probation {
 public:
  Probation() = default;
  Probation(const UnexplainedEnds& before, Index log_end, Instant now);

  // It has run that entry, and knows it to be committed.
  void reached(Index done) {
    if (done >= goal_) *this = {};
  }

  // How many of those ends count as deaths of the runtime.
  int deaths() const;
  Instant waits_until() const { return waits_until_; }
  // If so, each entry must be in the testament before it runs.
  bool is_strict() const;
  // Whether that entry has to be done before the next is delivered.
  bool runs_alone(Index entry) const;

  // Call as each entry is delivered. If it returns true, growth counts from there. `last_output` is
  // the last entry that clients are known to have heard from.
  bool watches_afresh(Index entry, Index last_output);
  // Call at each turn while it is strict. `running` is zero between entries.
  void watch(Index running, uint64_t growth, Instant now);
  // Whether the server only computes, so that an end now would not be its doing.
  bool server_is_harmless() const { return server_is_harmless_; }

  bool is_on() const { return goal_ != 0; }
  UnexplainedEnds with_one_more(Death death) const;

 private:
  struct Peak {
    Instant since;
    uint64_t growth = 0;
  };

  UnexplainedEnds before_;
  Index goal_ = 0;
  Instant waits_until_ = Instant::min();
  bool watches_ = false;
  Index running_ = 0;
  Instant running_since_;
  // The first is the highest that has been outlived.
  std::deque<Peak> peaks_{Peak{}};
  bool server_is_harmless_ = false;
};

}  // namespace understudy::replica
