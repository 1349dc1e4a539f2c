// Simulated time, and the record by which two runs of a seed are compared.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "tests/simulation/world/random.h"

namespace understudy::simulation {

// A checker's finding. It ends the run.
class Violation : public std::runtime_error {
 public:
  template <class... Args>
  explicit Violation(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// A rate of zero stands for no limit.
inline Duration time_for(uint64_t bytes, uint64_t bytes_per_second) {
  return bytes_per_second == 0 ? 0ns : Duration(bytes * (1s / 1ns) / bytes_per_second);
}

// How often each rare thing happened, which shows that a passing run proved something.
using Tally = std::map<std::string, uint64_t, std::less<>>;

// How long each of some things took.
using Timings = std::map<std::string, std::vector<Duration>>;

class World {
 public:
  using Task = std::function<void()>;

  explicit World(uint64_t seed, bool traced = false) : random(seed), traced_(traced) {}

  // True time, which no machine can read.
  Duration now() const { return now_; }
  void after(Duration delay, Task task);
  void run_for(Duration span);
  // Returns whether `done`, which is asked after every event, came true in time.
  bool run_until(const std::function<bool()>& done, Duration limit);

  void witness(ByteView bytes);
  uint64_t fingerprint() const { return fingerprint_; }
  void count(std::string_view what);
  const Tally& tally() const { return tally_; }
  void measure(const std::string& what, Duration span) { timings_[what].push_back(span); }
  const Timings& timings() const { return timings_; }

  bool traced() const { return traced_; }
  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!traced_) return;
    fmt::print("{:11.3f} {}\n", to_milliseconds(now_),
               fmt::format(format, std::forward<Args>(args)...));
  }

  Random random;

 private:
  struct Event {
    Duration due;
    uint64_t serial = 0;
    size_t task = 0;

    bool operator>(const Event& other) const {
      return due != other.due ? due > other.due : serial > other.serial;
    }
  };

  const bool traced_;
  Duration now_{};
  uint64_t serial_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Task> tasks_;  // Apart from the events, which move at every push and pop.
  std::vector<size_t> free_tasks_;
  uint64_t fingerprint_ = 0;
  Tally tally_;
  Timings timings_;
};

}  // namespace understudy::simulation
