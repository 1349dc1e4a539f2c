// Finds the entries that continue some replica's log in the damaged logs that this one has set
// aside. They lie beyond its own damage, where they are of no use to it. Their checksums are
// chained, so they prove by themselves that they follow.
#pragma once

#include "log/disk/recovery.h"

namespace understudy::log {

class Continuation {
 public:
  explicit Continuation(Path folder) : folder_(std::move(folder)) {}

  // The next few MiB of them, or none. It blocks, and reads all of those logs unless it goes on
  // from what it gave last.
  std::vector<Entry> after(const Base& end);

 private:
  bool is_found(const Base& end) const;
  void search(const Base& end);

  Path folder_;
  Path source_;
  Survey found_;
};

}  // namespace understudy::log
