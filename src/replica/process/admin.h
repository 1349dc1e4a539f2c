// Answers the command line. Each request is a JSON object with an "op"; each reply is an object,
// which holds only "error" if the request failed.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "base/worker.h"
#include "link/transport/link.h"
#include "log/disk/continuation.h"
#include "replica/process/first_files.h"

namespace understudy::replica {

class Process;

class Admin {
 public:
  explicit Admin(Process& process) : process_(process) {}

  void accept(link::Link link);
  void turn();

 private:
  void handle(uint64_t caller, ByteView message);
  nlohmann::json answer(const std::string& operation, const nlohmann::json& request);
  void prefill(Slot source);
  nlohmann::json switch_over(const nlohmann::json& request);
  void form(uint64_t caller, const nlohmann::json& request);
  void list_folders(uint64_t caller);
  void continue_log(uint64_t caller, const nlohmann::json& request);
  // For work that may block.
  void reply_later(uint64_t caller, std::function<nlohmann::json()> work);
  void reply(uint64_t caller, const nlohmann::json& body);

  Process& process_;
  uint64_t next_caller_ = 0;
  std::map<uint64_t, link::Link> callers_;
  FirstFiles first_files_;
  std::optional<uint64_t> forming_for_;
  std::optional<nlohmann::json> formed_;  // The reply, until the log has stored the new group.
  std::optional<log::Continuation> continuation_;  // The worker's.
  Worker importer_;
};

}  // namespace understudy::replica
