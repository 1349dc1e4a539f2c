// The log on disk. One thread writes, another reads, and a third prepares segment files, so that
// neither reads nor growth delay a commit.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/files.h"
#include "log/requests.h"

namespace understudy::log {

class Store {
 public:
  struct Options {
    uint64_t smallest_segment = 256 * kKiB;
    uint64_t largest_segment = 32 * kMiB;
  };

  // Creates the folder if need be, and reads the whole log. Throws if it cannot, or if the log has
  // another format version. `wake` is called, on any thread, when take_results() has something new.
  Store(const Path& folder, std::function<void()> wake);
  Store(const Path& folder, std::function<void()> wake, const Options& options);
  // Unfinished writes may be dropped.
  ~Store();

  // What the constructor found. Call it once.
  Recovered take_recovered();

  void submit(DiskRequest request);
  // Throws once the disk has failed or a stored entry is found damaged. The Store is then of no
  // more use; a new one recovers what it can.
  std::vector<DiskResult> take_results();

  // These two are for one thread, which they block. Each scrub() checks the next piece of what a
  // restart would read, and returns its size, or zero at the end of a pass. Later writes avoid a
  // damaged segment, so trimming all the entries submitted so far gets rid of it.
  uint64_t scrub();
  Flaws flaws();

  // The space that entries not yet trimmed take up. Each write takes at least 4 KiB, so this can be
  // far more than their payloads.
  uint64_t used_bytes() const;
  // The space taken by all that was found at start-up or written since. It never falls.
  uint64_t written_bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::log
