// Starts and stops a machine's replicas. They outlive the service, and its next process finds them.
#pragma once

#include "fleet/machine_folder.h"

namespace understudy::machine {

// These block, and throw an Error if they fail.
class Runner {
 public:
  virtual ~Runner() = default;

  // Call it again whenever the replica is silent.
  virtual void keep_running() = 0;
  // Returns once it has ended.
  virtual void stop() = 0;
};

// As the packaged unit understudy-replica@NAME, with its cover.
class Unit final : public Runner {
 public:
  explicit Unit(const fleet::Assignment& replica) : replica_(replica.name), group_(replica.group) {}

  void keep_running() override;
  void stop() override;

 private:
  std::string replica_;
  std::string group_;
  bool is_enabled_ = false;
};

// As a process in a session of its own, with a log file.
class Daemon final : public Runner {
 public:
  Daemon(const Path& program, const Path& config_file, const fleet::MachineFolder& folder,
         const std::string& replica);

  void keep_running() override;
  void stop() override;

 private:
  // Zero if none runs.
  pid_t find_process() const;

  std::vector<std::string> command_;
  Path pid_file_;
  Path log_file_;
  Instant started_at_ = Instant::min();
};

}  // namespace understudy::machine
