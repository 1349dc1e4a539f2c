// Brings a far copy's folder up to a fresh checkpoint of its group, over a path that may be long.
#pragma once

#include "cli/cluster.h"
#include "cli/mirror_folder.h"
#include "volume/transfer.h"

namespace understudy::cli {

// For a handshake and an answer, at round trips of up to 400 ms.
inline constexpr Duration kFarPatience = 2s;

// Asking again will not help, unless the operator acts.
class OtherGroup : public Error {
 public:
  using Error::Error;
};

volume::Lender replicas_as_lender(const Cluster& cluster, const config::Group& group);

class MirrorCopy {
 public:
  struct Outcome {
    volume::Round round;
    std::string source;
    uint64_t bytes = 0;
  };

  // Unless it `adopts`, it refuses any group but that of the latest round.
  MirrorCopy(MirrorFolder& folder, bool adopts) : folder_(folder), adopts_(adopts) {}

  // Commits a round. After an Error, the next call goes on from what was fetched.
  Outcome take_round(const std::shared_ptr<const Cluster>& cluster, const config::Group& group,
                     Duration timeout);

 private:
  GroupId require_own_group(const volume::Checkpoint& offered) const;
  void fetch(const Cluster& cluster, const config::Member& source);

  MirrorFolder& folder_;
  bool adopts_;
  std::optional<volume::Sink> sink_;
  bool may_have_unused_blocks_ = true;  // Which a full disk would need back.
  bool has_met_damage_ = false;         // In the last attempt.
};

}  // namespace understudy::cli
