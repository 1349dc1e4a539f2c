// What this replica has heard of the group's far copies and backups. It is stored, so that one
// which has fallen silent is not forgotten at a restart.
#pragma once

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/time.h"
#include "base/worker.h"

namespace understudy::replica {

class Mirrors {
 public:
  static constexpr size_t kLongestTrouble = 1000;

  // A file that cannot be read is begun again.
  explicit Mirrors(const Path& state);

  // A mirror reports on its latest round. `now` is the real time.
  void hear(const nlohmann::json& report, Duration now);
  // False if it knows none of that name.
  bool forget(const std::string& name);
  // The name, age, interval, damage and trouble of each.
  nlohmann::json describe(Duration now) const;

  void hear_of_backup(Duration now);
  // The real time, or zero.
  double last_backup_s() const { return last_backup_s_; }

 private:
  struct Heard {
    double time_s = 0;  // Of its latest round, by this machine's clock.
    double every_s = 0;
    uint64_t damaged_blocks = 0;
    std::string trouble;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Heard, time_s, every_s, damaged_blocks, trouble)
  };

  void save();

  Path file_;
  std::map<std::string, Heard> heard_;
  double last_backup_s_ = 0;
  Worker writer_;
};

}  // namespace understudy::replica
