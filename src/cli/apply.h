// Gives a fleet its next file. src/machine/README.md has the steps.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

struct NextFile {
  std::string text;
  bool accepts_removals = false;
  // The names that are about to be given to new groups, with their ids. Zero: draw one.
  std::map<std::string, GroupId> founded;
  std::map<std::string, fleet::Founding> revived;  // Those that go back to an earlier one.
};

// The machines have a file, but none had answered in time when the Cluster was made.
class FileMissed : public Error {
 public:
  FileMissed()
      : Error("the machines were slow to answer, and nothing has changed: run this again") {}
};

// Returns it once a majority of the machines has stored it. To give up a group, it needs each of
// that group's gateways to answer.
fleet::Applied apply_file(const Cluster& cluster, const NextFile& next);

}  // namespace understudy::cli
