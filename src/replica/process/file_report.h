// Tells those who read the group's files from outside how current this replica's checkpoint is, and
// which folders it holds.
#pragma once

#include <nlohmann/json.hpp>

#include "replica/core.h"
#include "replica/process/membership.h"

namespace understudy::replica {

class FileReport {
 public:
  void runtime_said(const runtime::Outcome& outcome);
  void commit_began() { is_committing_ = true; }

  nlohmann::json describe(const Core& core, const Membership& membership, bool has_runtime) const;
  // Those of the running server, or before its first start the configured ones.
  std::vector<std::string> data_folders(const Membership& membership) const;

 private:
  Index changed_at_ = 0;
  bool is_committing_ = false;
  std::optional<std::vector<std::string>> data_;
};

// With the owners and modes of the folders above them on this host. It may block.
nlohmann::json describe_folders(const std::vector<std::string>& data);

}  // namespace understudy::replica
