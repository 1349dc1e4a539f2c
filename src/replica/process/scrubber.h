// Paces the scrub of this replica's volume and of its log, each on a thread of its own.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/event_loop.h"
#include "log/disk/store.h"
#include "replica/core.h"
#include "replica/process/membership.h"
#include "volume/scrub.h"

namespace understudy::replica {

class Scrubber {
 public:
  struct Figures {
    std::optional<Duration> last_pass;  // The real time at which one last ended.
    double progress = 0;                // Of the pass under way, from 0 to 1.
    uint64_t passes = 0;                // This and the next two count from the process's start.
    uint64_t bytes_checked = 0;
    uint64_t blocks_mended = 0;
    uint64_t blocks_damaged = 0;  // Found, and not yet mended.
  };

  Scrubber(EventLoop& loop, Core& core, log::Store& log, Path volume, Membership membership);

  void configure(Membership membership);
  // It works only while the server runs here, and takes the replica out of service for a rebuild
  // only while the server runs elsewhere too.
  void follow(const Soundness& soundness) { soundness_ = soundness; }
  // Checks everything now, and fast, and has a new checkpoint made: the bad block may belong to a
  // file that has been deleted since.
  void copy_met_damage();
  void hurry();  // Only the scrub.
  Figures figures() const;
  // Some of the files' blocks that it has just failed to mend. For the loop's thread.
  std::vector<volume::BlockName> take_bad_blocks() { return std::exchange(bad_blocks_, {}); }

 private:
  void run(const std::stop_token& stop);
  Duration work(const std::stop_token& stop);
  Duration check();
  void mend(const std::stop_token& stop);
  void rebuild(const std::string& reason);
  void run_on_log(const std::stop_token& stop);
  Duration check_log();
  Duration interval() const;

  EventLoop& loop_;
  Core& core_;
  log::Store& log_;
  const Path volume_;
  std::atomic<Soundness> soundness_;
  std::vector<volume::BlockName> bad_blocks_;

  mutable std::mutex mutex_;
  std::condition_variable_any wake_;
  Membership membership_;
  Figures figures_;
  log::Flaws log_flaws_;
  bool hurry_wanted_ = false;

  // The volume's thread has these to itself.
  volume::Scrub scrub_;
  bool hurrying_ = false;
  Instant next_save_;
  Instant next_mending_;
  std::jthread thread_;
  std::jthread log_thread_;
};

}  // namespace understudy::replica
