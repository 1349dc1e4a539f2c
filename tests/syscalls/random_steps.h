// A fixture for cases that take seeded, random steps.
#pragma once

#include <random>
#include <vector>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {

using Steps = std::vector<std::function<void()>>;

class RandomSteps : public testing::Test {
 protected:
  void seed(uint32_t value) { chance_.seed(value); }
  off_t below(off_t limit) { return static_cast<off_t>(chance_() % limit); }
  int one_of(std::initializer_list<int> values) {
    return values.begin()[below(std::ssize(values))];
  }
  void take_one_of(const Steps& steps) { steps[below(std::ssize(steps))](); }

 private:
  std::mt19937 chance_{1};
};

}  // namespace understudy::syscalls
