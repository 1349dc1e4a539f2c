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

// Returns its number once a majority of the machines has stored it.
uint64_t apply_file(const Cluster& cluster, const NextFile& next);

}  // namespace understudy::cli
