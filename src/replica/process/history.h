// What this replica keeps in its state folder for `understudy history`.
#pragma once

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/worker.h"
#include "log/protocol/node.h"
#include "replica/group/environment.h"
#include "replica/group/takeovers.h"

namespace understudy::replica {

class History {
 public:
  // A file that cannot be read is begun again.
  History(const Path& state, std::string name);

  // Call it on every turn. It writes in the background.
  void follow(const Takeovers& takeovers, const log::Node& node, const Host& host);
  // A seat has moved, or a gateway has been retired.
  void note_change(const Host& host, nlohmann::json event);
  // Which peers are drained, for its next process. Null if it has never said.
  void note_drained(const Host& host, nlohmann::json peers);
  nlohmann::json last_drained() const;
  const nlohmann::json& changes() const { return changes_.events; }
  const nlohmann::json& takeovers() const { return takeovers_.events; }
  // When the group resumed without every gateway's word.
  const nlohmann::json& resumptions() const { return resumptions_.events; }

 private:
  struct List {
    explicit List(Path path);

    Path file;
    nlohmann::json events = nlohmann::json::array();
  };

  void add(List& list, Duration real_time, nlohmann::json event);

  std::string name_;
  List takeovers_;
  List resumptions_;  // Apart, so that no number of takeovers pushes one out.
  List changes_;
  List drains_;
  uint64_t seen_ = 0;
  bool has_resumed_ = false;
  Worker writer_;
};

}  // namespace understudy::replica
