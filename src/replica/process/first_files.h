// Where a new group's files come from: this host's data folders, or an image.
#pragma once

#include <atomic>
#include <nlohmann/json.hpp>

#include "replica/process/membership.h"
#include "replica/process/state_folder.h"
#include "volume/stored.h"

namespace understudy::replica {

class FirstFiles {
 public:
  // It takes long, and may run on another thread. Returns the reply for `init`.
  using Job = std::function<nlohmann::json(const CheckpointNote&)>;

  // Tells `init` whether it must read the trusted attributes, and forgets any that it sent before.
  nlohmann::json describe(const Membership& membership);
  nlohmann::json take_trusted(const nlohmann::json& request);
  Job job_for(const nlohmann::json& request, const Membership& membership,
              const StateFolder& state);
  // The last job fails, unless it has just ended, and leaves no files.
  void abandon() { *is_abandoned_ = true; }
  nlohmann::json progress() const;  // Of the last job, if it imports the host's files.

 private:
  Job import_job(const nlohmann::json& request, const Membership& membership,
                 const StateFolder& state);
  std::vector<volume::Import> followed(std::vector<volume::Import> imports);

  std::shared_ptr<volume::Tally> progress_ = std::make_shared<volume::Tally>();
  volume::TrustedXattrs trusted_;
  std::shared_ptr<std::atomic<bool>> is_abandoned_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace understudy::replica
