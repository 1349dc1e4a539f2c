// This replica's takeovers, kept in its state folder for `understudy history`.
#pragma once

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/worker.h"
#include "replica/group/takeovers.h"

namespace understudy::replica {

class History {
 public:
  // A file that cannot be read is begun again.
  History(const Path& state, std::string name);

  // Call it on every turn. It writes in the background.
  void follow(const Takeovers& takeovers) {
    if (takeovers.count() != seen_) add(takeovers);
  }
  const nlohmann::json& events() const { return events_; }

 private:
  void add(const Takeovers& takeovers);

  Path file_;
  std::string name_;
  nlohmann::json events_ = nlohmann::json::array();
  uint64_t seen_ = 0;
  Worker writer_;
};

}  // namespace understudy::replica
