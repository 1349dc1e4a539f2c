// The log on disk, for one event loop, which it never keeps waiting once it is open. Reads and the
// making of segment files each have a thread, so that neither delays a commit.
#pragma once

#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "base/files.h"
#include "log/requests.h"

namespace understudy::log {

class Store {
 public:
  struct Options {
    uint64_t smallest_segment = 256 * kKiB;
    uint64_t largest_segment = 32 * kMiB;
    std::optional<Foothold> checkpoint;
    uint64_t most_read = UINT64_MAX;  // A longer log is opened from its outlines.
  };

  // Creates the folder if need be, and reads the log. Throws if it cannot, or if the log has
  // another format version. `loop` is woken when take_results() has something new.
  Store(const Path& folder, EventLoop& loop);
  Store(const Path& folder, EventLoop& loop, const Options& options);
  // Unfinished writes may be dropped.
  ~Store();

  // Replaces a closed log by the entries that continue the checkpoint, or by an empty one. It keeps
  // its old end as a borrowed floor.
  static void fall_back(const Path& folder, const Options& options);

  // What the constructor found. Call it once.
  Recovered take_recovered();

  void submit(DiskRequest request);
  // Starts to write what has been submitted, if it may. Call it before each wait of the loop.
  // Call it and take_results() again by the deadline.
  void flush();
  Instant deadline() const;
  // Throws once the disk has failed, an entry that is needed is damaged, or a log that was set
  // aside has more to give. The Store is then of no more use; a new one recovers what it can.
  std::vector<DiskResult> take_results();
  // Runs the loop until there are some.
  std::vector<DiskResult> await_results();

  // Files that the log has no use for at present are deleted so that it stays within this.
  void set_room(uint64_t bytes);
  // If the log begins again beyond this, the entries that followed it stay on the disk, as far as
  // the room allows. Call it before flush().
  void set_checkpoint(const std::optional<Base>& checkpoint);
  // The least that fall_back() would reach. Nothing without a checkpoint.
  std::optional<Position> fallback_end() const;
  // Blocks until the files that are being made or deleted in the background have been.
  void await_files();

  // These two are for one thread, which they block. Each scrub() checks the next piece of what a
  // restart would read, and returns its size, or zero at the end of a pass. Later writes avoid a
  // damaged segment, so trimming all the entries submitted so far gets rid of it.
  uint64_t scrub();
  Flaws flaws();

  // The space taken by all that was found at start-up or written since. It never falls.
  uint64_t written_bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::log
