// How far a replica has come with the import that `init` has asked of it.
#pragma once

#include <atomic>
#include <thread>

#include "cli/cluster.h"
#include "cli/progress.h"

namespace understudy::cli {

// As root on that replica's host it counts the files meanwhile, to say how long is left. Anyone
// else would change the folders' access times.
class ImportProgress {
 public:
  // Before the trusted attributes are sent.
  ImportProgress(const Cluster& cluster, const config::Group& group, bool is_from_image);

  // Empty if there is nothing to say.
  std::string describe();

 private:
  void count(const std::stop_token& stop);

  const Cluster& cluster_;
  const config::Member first_;
  CopyProgress progress_;
  std::atomic<uint64_t> whole_work_ = 0;  // Zero until all is counted.
  std::jthread counter_;
};

}  // namespace understudy::cli
