#include "replica/policy/thrift.h"

#include <algorithm>
#include <cstdlib>

namespace understudy::replica {
namespace {

const Duration kLate = 1us * atoi(getenv("X_LATE") ?: "1000");
const Duration kBatch = 1us * atoi(getenv("X_BATCH") ?: "4000");

}  // namespace

void Thrift::proposed(Index index, Instant now) {
  unanswered_.push_back({index, now});
  batch_due_ = std::min(batch_due_, now + kBatch);
}

std::optional<Slot> Thrift::turn(Index answered, const std::array<Index, kReplicas>& confirmed,
                                 Instant now) {
  while (!unanswered_.empty() && unanswered_.front().index <= answered) unanswered_.pop_front();
  if (confirmed.at(batched_) > confirmed.at(prompt_)) {
    std::swap(prompt_, batched_);
  } else if (now < deadline()) {
    return batched_;
  }
  batch_due_ = kNever;
  return std::nullopt;
}

Instant Thrift::deadline() const {
  if (batch_due_ == kNever || unanswered_.empty()) return batch_due_;
  return std::min(batch_due_, unanswered_.front().at + kLate);
}

}  // namespace understudy::replica
