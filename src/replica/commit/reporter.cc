#include "replica/commit/reporter.h"

#include <algorithm>

namespace understudy::replica {

void Reporter::turn(Instant now) {
  const log::Node& node = context_.node;
  const std::optional<Slot> primary = node.leader();
  if (!primary || !node.epoch_is_committed() || !context_.keeper.sound()) {
    // The next write withdraws the offer, which nothing may then rest on.
    stored_ = reported_ = 0;
    if (writing_) writing_ = 0;
    return store({});
  }
  if (primary != context_.settings.slot) report(*primary, now);
  store({node.epoch(), context_.keeper.execution()->digests().latest()});
}

void Reporter::report(Slot primary, Instant now) {
  const DigestBook& book = context_.keeper.execution()->digests();
  Digests message{context_.node.epoch(), std::max(reported_, book.verified()) + 1};
  if (message.first > stored_) return;
  for (Index index = message.first; index <= stored_; ++index) {
    message.digests.push_back(book.at(index).digest);
  }
  message.lag = context_.keeper.lag(now);
  reported_ = stored_;
  context_.keeper.claims().reported({message.epoch, book.at(stored_)});
  context_.environment.send_to_peer(primary, log::Channel::kControl, message);
}

// An offer becomes one of the claims only once it is reported or released. Until then only the
// disk has it, so a copy that is outvoted first leaves no claim to hold its successor back.
void Reporter::store(Claim offer) {
  if (writing_ || offer == offered_) return;
  offered_ = offer;
  writing_ = offer.digest.index;
  StoredClaims record{context_.node.group(), context_.keeper.claims().all()};
  record.claims.push_back(offer);
  context_.environment.store_claims(record);
}

}  // namespace understudy::replica
