// How much memory each of the server's processes answers for, from its carrier's files in
// /proc. The server runs on meanwhile, so a sum may be too small, but must never be too large.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/position.h"
#include "base/time.h"
#include "runtime/channel/runtime_files.h"

namespace understudy::runtime {

struct Subject {
  int32_t pid = 0;
  pid_t carrier = 0;
  uint64_t family = 0;
  bool borrows = false;  // Its memory, between vfork and exec.
  bool has_relatives = false;
  uint64_t pages = 0;  // In bytes, of its anonymous memory.
  uint64_t bytes = 0;  // All that it answers for.
};

uint64_t bytes_of_all(const std::vector<Subject>& subjects);

class ProcessSizes {
 public:
  // Empty once the carrier has ended.
  using Describe = std::function<std::string(const Subject&, std::string_view file)>;

  explicit ProcessSizes(Describe describe) : describe_(std::move(describe)) {}

  // Pages that forked processes share count for each.
  void measure(std::vector<Subject>& subjects) const;
  // Then takes off what each has in common with its relatives. Finding that out walks their page
  // tables, so it is done seldom, and growth must show in between.
  // Returns the entry after which the result is known to be right.
  Index discount(std::vector<Subject>& subjects, Index entry);
  // Only to find the largest, since shared memory then counts for each that has touched it.
  void charge_shared_memory(std::vector<Subject>& subjects, SizesByInode sizes) const;
  Duration take_time_walking() { return std::exchange(time_walking_, {}); }

 private:
  void walk(std::vector<Subject>& subjects);

  Describe describe_;
  std::map<pid_t, uint64_t> discounts_;  // By carrier.
  Index walked_after_ = 0;
  Instant next_walk_;
  Duration time_walking_{};
};

}  // namespace understudy::runtime
