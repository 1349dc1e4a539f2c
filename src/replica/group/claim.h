// What a replica says of the output that clients may have seen.
#pragma once

#include <optional>
#include <vector>

#include "link/gateway/protocol.h"
#include "log/protocol/message.h"

namespace understudy::replica {

// A digest on which output may have left.
struct Claim {
  Epoch epoch = 0;  // Of its entry.
  DigestAt digest;
  // Unless the entry is known to be committed. A lost disk can let an epoch be led twice.
  std::optional<uint64_t> chain;

  // Otherwise the log has lost the entry, and no client saw it.
  bool is_about(const log::Base& entry) const {
    return entry.position == Position{epoch, digest.index} &&
           chain.value_or(entry.chain) == entry.chain;
  }
  bool operator==(const Claim&) const = default;
};

struct OutputClaims {
  Claim released;
  std::vector<Claim> claims;  // For a peer that restarted, and so forgot its own.
};

}  // namespace understudy::replica
