// A leader's work during one epoch: streaming its log to both peers, committing, and handing over.
#pragma once

#include <array>
#include <utility>

#include "log/protocol/backlog_credit.h"
#include "log/protocol/delivery.h"
#include "log/protocol/history.h"
#include "log/protocol/peers.h"

namespace understudy::log {

class Leader {
 public:
  // Logs the entry that opens the epoch.
  Leader(const Options& options, History& history, Peers& peers, const Delivery& delivery);

  Index epoch_start() const { return epoch_start_; }
  Index matched(Slot slot) const { return followers_[slot].durable; }
  // Whether the peer's log is known to join this one.
  bool has_joined(Slot slot) const { return followers_[slot].joined; }
  // Entries up to here have been sent to every connected peer.
  Index sent_to_all() const;
  uint64_t skippable(Slot slot) const;

  bool can_propose() const;
  Index propose(SharedBytes payload);
  bool hand_over(Slot successor, Instant now);
  bool handing_over() const { return hand_over_.has_value(); }
  // Returns whether a hold has ended.
  bool hold_third_copy(bool holds) { return std::exchange(holds_third_copy_, holds) && !holds; }
  void set_hints(const Hints& hints) { hints_ = hints; }

  void receive(Slot from, const Accepted& accepted);
  void receive(Slot from, const Rejected& rejected);
  void data_link_came_up(Slot slot);
  void peer_restarted(Slot slot);

  void tick(Instant now);
  // Its two halves.
  void tally();
  void send(Instant now);
  Instant deadline() const { return deadline_; }

 private:
  struct Progress {
    uint64_t round = 0;
    Index round_start = 0;
    Index sent = 0;
    Index received = 0;
    Index durable = 0;
    bool guessed = false;    // The round starts at the end, for want of anything better.
    bool asked = false;      // Whether the round's first message has gone.
    bool will_join = false;  // If that is not known, no more go until it has joined.
    bool joined = false;
    bool conflicts = false;
    bool held_back = false;               // It was told to fetch a checkpoint first.
    std::optional<BacklogCredit> credit;  // While it catches up, and commits do not need it.
  };

  struct HandOver {
    Slot successor = 0;
    Instant give_up_at;
    bool invited = false;
  };

  void start_round(Progress& follower, Index after);
  void start_round_at_the_end(Progress& follower);
  Index likeliest_place(const Peer& peer, Index offered) const;
  void advance_commit();
  void review_credit(const Peer& peer, Instant now);
  void foresee_place(const Peer& peer);
  // Returns whether more could be sent at once.
  bool replicate(const Peer& peer, Instant now);
  std::vector<Entry> take_batch(const Peer& peer, Instant now);
  bool state_is_safe_without(const Peer& peer) const;
  Index index_if_held(Position position) const;
  Index skip_point(const Peer& peer) const;
  // Zero unless it is to skip its backlog.
  Index skips_to(const Peer& peer);
  void send_rebase(const Peer& peer, Index after);
  bool is_held(Slot slot) const;
  bool window_is_open(Slot slot) const;
  void continue_hand_over(Instant now);

  const Options& options_;
  History& history_;
  Peers& peers_;
  const Delivery& delivery_;
  Index epoch_start_;
  std::array<Progress, kReplicas> followers_;
  // A Rebase that may cost that peer its state, until its Status shows what came of it.
  std::array<std::optional<Index>, kReplicas> rebased_at_;
  std::array<bool, kReplicas> has_skipped_{};  // Since it returned, or last had all the log.
  std::optional<HandOver> hand_over_;
  std::optional<Slot> quickest_;  // One follower's receipt is enough to run an entry.
  bool holds_third_copy_ = false;
  Hints hints_;
  Instant deadline_ = kNever;
};

}  // namespace understudy::log
