// What a folder owes to its group, and a copy cannot carry: who may reach it, whom its numbers
// name, and its room. Each check throws an Error that says how to go on.
#pragma once

#include "cli/namespace.h"
#include "shares/copy.h"

namespace understudy::cli {

class MoveChecks {
 public:
  MoveChecks(const Cluster& cluster, const shares::Description& description, Agent& source,
             Agent& target);

  // Those of the folders are as of the last surveys.
  void require_same_guards() const;
  // It asks only about the numbers that are new to it.
  void require_same_people(const shares::Owners& owners);
  // This one throws Unmovable.
  void require_room_in_share(volume::Amount folder) const;
  // Once the copy has been made, which counts for them.
  void require_room_for_users(const shares::Owners& owners) const;

 private:
  void require_same_samba() const;
  void require_present_settings() const;
  void require_same_names(char kind, const std::set<uint32_t>& numbers, std::set<uint32_t>& known);

  const Cluster& cluster_;
  const shares::Description& description_;
  Agent& source_;
  Agent& target_;
  shares::Owners known_;
};

}  // namespace understudy::cli
