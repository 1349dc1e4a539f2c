#pragma once

#include <string>

namespace understudy::runtime {

// Thrown by a built-in command that has changed nothing. Unlike an Error, it is the same on every
// replica.
struct Refusal {
  std::string why;
};

}  // namespace understudy::runtime
