// Hands replicated entries to the replica, from its checkpoint on, and trims the log behind that.
#pragma once

#include "log/protocol/history.h"
#include "log/protocol/peers.h"

namespace understudy::log {

class Delivery {
 public:
  Delivery(const Options& options, History& history, const Peers& peers);

  bool has_state() const { return checkpoint_ && history_.holds(*checkpoint_); }
  Index delivered() const { return delivered_; }
  bool is_void() const { return void_; }

  const Entry* next();
  void advance();
  void rewind();
  void discard_through(Index index);
  void keep_for_no_peer() { unkept_ = history_.last_index(); }
  void keep_from(std::optional<Index> index) { kept_from_ = index; }
  // Returns whether the log had to start again from the checkpoint.
  bool install(const Base& checkpoint);
  void run_ahead(std::optional<Base> copy);
  void forget_checkpoint() { checkpoint_.reset(); }

  // Call it after anything that may replace entries.
  void check_replaced();
  // Frees memory and disk space, as far as nobody needs them. Only a leader has `sent` any entries.
  void tidy(std::optional<Index> sent, const Hints& hints);

 private:
  const std::optional<Base>& origin() const { return ahead_ ? ahead_ : checkpoint_; }
  Index trim_limit() const;

  const Options& options_;
  History& history_;
  const Peers& peers_;
  std::optional<Base> checkpoint_;
  std::optional<Base> ahead_;  // Delivery starts there instead, and nothing else follows from it.
  Index delivered_ = 0;
  std::optional<Entry> next_;
  Index unkept_ = 0;
  std::optional<Index> kept_from_;
  bool void_ = false;
};

}  // namespace understudy::log
