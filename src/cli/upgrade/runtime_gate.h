// Carries an old replica's messages to its log, and holds it at one that tells of a failed runtime,
// before it can start the next. Linux stops it at each message, until this has read that.
// See journal/bugs/upgrade-raced-the-second-death.md.
#pragma once

#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "base/fd.h"

namespace understudy::cli {

class RuntimeGate {
 public:
  // Starts the replica, which must have ended before the gate does.
  RuntimeGate(const std::vector<std::string>& command, Fd log, bool is_open);

  const Fd& replica() const { return replica_; }
  bool is_holding() const { return is_holding_ && !is_open_; }
  void let_one_pass() { is_holding_ = false; }
  void let_all_pass() { is_open_ = true; }

 private:
  void relay();

  Fd log_;
  Fd messages_;
  Fd replica_;
  std::atomic<bool> is_holding_ = false;
  std::atomic<bool> is_open_;
  std::jthread thread_;
};

}  // namespace understudy::cli
