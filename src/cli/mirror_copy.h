// Brings a far copy's folder up to a fresh checkpoint of its group, over a path that may be long.
#pragma once

#include "cli/cluster.h"
#include "cli/group_reader.h"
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

Duration real_time();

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
  // Throws OtherGroup.
  void require_own_group(GroupId id) const;

 private:
  Outcome take_from(GroupReader& reader, const GroupReader::Wish& wish, const Cluster& cluster,
                    const config::Group& group, volume::OnDamage on_loss);

  MirrorFolder& folder_;
  bool adopts_;
  std::string source_;  // Of the last attempt.
};

}  // namespace understudy::cli
