#include "replica/commit/digest_book.h"

#include <utility>

#include "base/error.h"

namespace understudy::replica {

DigestBook::DigestBook(DigestAt checkpoint)
    : first_(checkpoint.index), own_{checkpoint.digest}, verified_(checkpoint.index) {}

void DigestBook::add_own(DigestAt digest) {
  INVARIANT(digest.index == first_ + own_.size());
  own_.push_back(digest.digest);
  verify();
}

void DigestBook::add_logged(DigestAt digest) {
  logged_.push_back(digest);
  verify();
}

void DigestBook::overrule() {
  overruled_at_ = latest().index;
  logged_.clear();
  unmatched_at_.reset();
  outvoted_at_.reset();
  divergence_taken_ = false;
}

std::optional<Divergence> DigestBook::take_divergence() {
  if (!diverged_at() || std::exchange(divergence_taken_, true)) return std::nullopt;
  return Divergence{*diverged_at(), outvoted_at_.has_value()};
}

DigestBook::Verdict DigestBook::compare(DigestAt claim) const {
  if (claim.index < first_) return Verdict::kSame;
  if (claim.index >= first_ + own_.size()) return Verdict::kNotYetRun;
  return at(claim.index) == claim ? Verdict::kSame : Verdict::kDifferent;
}

DigestAt DigestBook::at(Index index) const {
  return {index, own_.at(index - first_)};
}

void DigestBook::verify() {
  for (; !logged_.empty(); logged_.pop_front()) {
    const DigestAt logged = logged_.front();
    const Verdict verdict = compare(logged);
    if (verdict == Verdict::kNotYetRun) return;
    if (verdict == Verdict::kDifferent && !unmatched_at_) unmatched_at_ = logged.index;
    // The last verified digest is kept, since output is released from there after an overrule.
    if (unmatched_at_) continue;
    verified_ = std::max(verified_, logged.index);
    for (; first_ < logged.index; ++first_) own_.pop_front();
    INVARIANT(!own_.empty() && first_ == verified_);
  }
}

}  // namespace understudy::replica
