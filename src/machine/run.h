// A machine's service.
#pragma once

#include <string>

#include "base/files.h"

namespace understudy::machine {

struct Options {
  std::string config;
  std::string name;
  std::string state;  // The folder for the replicas' state folders.
  bool uses_systemd = false;
};

// Returns once told to stop, and leaves the replicas running. Throws if it cannot start.
void run(const Options& options);

}  // namespace understudy::machine
