// Keeps a Testament for the replica's next process. It need not outlast the kernel, so it is never
// synced, and a failure to read or write it costs only another death.
#pragma once

#include <mutex>

#include "base/files.h"
#include "base/worker.h"
#include "replica/group/environment.h"

namespace understudy::replica {

class TestamentFile {
 public:
  explicit TestamentFile(const Path& path);
  // A process that gets this far was not killed, and leaves none unless an exception ends it.
  ~TestamentFile();

  const Testament& found() const { return found_; }
  void write_soon(const Testament& testament);
  void finish();

 private:
  void write(const Testament& testament) const;

  Fd file_;
  Testament found_;
  std::mutex mutex_;
  std::optional<Testament> unwritten_;
  std::optional<Worker> writer_{std::in_place};
};

}  // namespace understudy::replica
