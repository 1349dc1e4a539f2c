// A follower's work during one epoch: making its log the leader's, and learning what is committed.
#pragma once

#include "log/protocol/history.h"
#include "log/protocol/peers.h"

namespace understudy::log {

class Follower {
 public:
  Follower(History& history, Peers& peers);

  void receive(const Append& append);
  void receive(const Rebase& rebase, bool has_state);
  void heard_of_commit(Index index) { leaders_commit_ = std::max(leaders_commit_, index); }
  // The log was replaced by a checkpoint, so the leader must look for its place again.
  void ask_again();
  // Set while the log cannot go on without a checkpoint at this index or later.
  std::optional<Index> checkpoint_awaited() const { return checkpoint_awaited_; }

  void tick(bool counts, bool full);
  // The part of that which answers the leader, and advances the commit.
  void tally(bool counts);

 private:
  bool passes_over_for_the_disk();
  std::optional<Index> where_to_retry(Index previous) const;
  void start_again_from(const Base& base);
  void accept(Index through);
  void reject(std::optional<Index> retry_from);

  History& history_;
  Peers& peers_;
  Slot leader_;
  uint64_t round_ = 0;
  bool receipt_wanted_ = true;
  bool joined_ = false;
  bool is_full_ = false;
  bool has_passed_over_ = false;
  Index matched_ = 0;  // The log is known to be the leader's up to here.
  std::optional<Accepted> reported_;
  Index leaders_durable_ = 0;
  Index leaders_commit_ = 0;
  std::optional<Index> checkpoint_awaited_;
};

}  // namespace understudy::log
