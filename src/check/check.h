// `understudy check`: does this server run under the runtime, and run the same way twice?
#pragma once

#include "check/record.h"

namespace understudy::check {

struct Options {
  Trial trial;
  size_t restores = 2;
  bool shows_output = false;
  bool traces = false;
  Path keep;  // Where to leave the state folders. Empty for nowhere.
};

// Prints what it finds, and returns whether the server passed.
// `confine` is given the folder of both runs. It calls back with fewer rights, and a name for that.
using Confine = void (*)(const Path&, const std::function<void(const Path&)>&);
bool run(const Options& options, Confine confine);

}  // namespace understudy::check
