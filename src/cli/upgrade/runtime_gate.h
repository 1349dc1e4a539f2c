// Holds an old replica just before it starts a runtime. Releases 0.3 and 0.4 do that with one call,
// which the kernel refers to this process. See journal/bugs/upgrade-raced-the-second-death.md.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "base/fd.h"

namespace understudy::cli {

class RuntimeGate {
 public:
  // Both functions run on a thread of its own. `spawn` has returned when this does, and its child
  // must have ended before the gate does. `must_wait` is asked at each start of a runtime.
  RuntimeGate(const std::function<void()>& spawn, std::function<bool()> must_wait);

  bool is_holding();
  void let_one_pass();
  void let_all_pass();

 private:
  void answer();
  void pass_held();

  std::function<bool()> must_wait_;
  Fd stop_;
  Fd listener_;
  std::mutex mutex_;
  std::optional<uint64_t> held_;
  bool is_open_ = false;
  std::jthread thread_;
};

}  // namespace understudy::cli
