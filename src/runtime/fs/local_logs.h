// Writes the server's logs to this machine's disk, from a thread of its own. The server never waits
// for it and never learns how it went: what the disk cannot take is dropped, and marked.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "base/files.h"

namespace understudy::runtime::fs {

class LocalLogs {
 public:
  // A file that reaches this is renamed to NAME.1, replacing the last of that name.
  static constexpr uint64_t kLargestFile = 16 * kMiB;
  // Beyond this the files that were written longest ago are removed.
  static constexpr uint64_t kMostStored = 256 * kMiB;
  static constexpr size_t kMostQueued = 2 * kLargestFile;
  static constexpr const char* kConsoleLog = "/output.log";

  explicit LocalLogs(Path folder);
  ~LocalLogs();

  // Appends to `folder` + `path`. The path is absolute, and free of dots.
  void write(const std::string& path, ByteView bytes);
  // Gives up after a second.
  void flush();

 private:
  struct Queued {
    Bytes bytes;
    uint64_t dropped = 0;
  };

  void run();
  void append_to_file(const std::string& path, Queued& queued);
  void remove_oldest();

  const Path folder_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::string, Queued> queue_;
  size_t queued_bytes_ = 0;
  uint64_t unqueued_ = 0;                    // Dropped from files that found no place in the queue.
  std::map<std::string, uint64_t> refused_;  // By the disk, and not yet marked. The thread's own.
  uint64_t stored_ = kMostStored;            // An upper bound, which only the thread uses.
  bool writing_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

void start_local_logs(const Path& folder);
LocalLogs& local_logs();

}  // namespace understudy::runtime::fs
