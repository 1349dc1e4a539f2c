// Tells those who read the group's files from outside how current this replica's checkpoint is, and
// which folders it holds.
#pragma once

#include <nlohmann/json.hpp>

#include "replica/core.h"
#include "replica/process/membership.h"
#include "replica/process/recent_changes.h"

namespace understudy::replica {

class FileReport {
 public:
  void runtime_said(const runtime::Outcome& outcome);
  void commit_began() { is_committing_ = true; }

  nlohmann::json describe(const Core& core, const Membership& membership, bool has_runtime) const;
  const RecentChanges& changes() const { return changes_; }
  // Those of the server's last start, once a runtime has said.
  const std::optional<std::vector<std::string>>& served_folders() const { return data_; }
  // Those of the running server, or before its first start the configured ones.
  std::vector<std::string> data_folders(const Membership& membership) const;

 private:
  RecentChanges changes_;
  bool is_committing_ = false;
  std::optional<std::vector<std::string>> data_;
};

// With the owners and modes of the folders above them on this host. It may block.
nlohmann::json describe_folders(const std::vector<std::string>& data);

}  // namespace understudy::replica
