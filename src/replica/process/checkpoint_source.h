// Serves this replica's committed checkpoint to peers, and to `export` and `mount`. It also lends
// single blocks, even from a checkpoint that is damaged.
#pragma once

#include <map>

#include "base/worker.h"
#include "link/transport/link.h"
#include "replica/process/scrubber.h"
#include "volume/transfer.h"

namespace understudy::replica {

class CheckpointSource {
 public:
  CheckpointSource(EventLoop& loop, Scrubber& scrubber, Path volume)
      : loop_(loop), scrubber_(scrubber), volume_(std::move(volume)) {}

  void accept(link::Link link);
  // The checkpoints that are being copied, the earliest caller's first.
  std::vector<Index> being_copied() const;
  // Those whose files are being read: each reader's most pressing first, and a few at most.
  std::vector<Index> being_read() const;
  // That is how they learn that their checkpoints are no longer kept.
  void hang_up_on_readers();

 private:
  struct Caller {
    link::Link link;
    std::optional<Index> offered;
    std::vector<Index> held;
  };

  void answer(uint64_t caller, volume::Source& source, ByteView request, Instant came_at);

  EventLoop& loop_;
  Scrubber& scrubber_;
  Path volume_;
  uint64_t next_caller_ = 0;
  std::map<uint64_t, Caller> callers_;
  Worker reader_;
};

}  // namespace understudy::replica
