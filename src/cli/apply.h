// Gives a fleet its next file. src/machine/README.md has the steps.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

struct NextFile {
  std::string text;
  bool accepts_removals = false;
  std::vector<std::string> founded;         // The groups that are about to be given new machines.
  std::map<std::string, uint64_t> revived;  // Those that go back to an earlier founding.
};

// The machines have a file, but none had answered in time when the Cluster was made.
class FileMissed : public Error {
 public:
  FileMissed()
      : Error("the machines were slow to answer, and nothing has changed: run this again") {}
};

// Returns its number once a majority of the machines has stored it.
uint64_t apply_file(const Cluster& cluster, const NextFile& next);

}  // namespace understudy::cli
