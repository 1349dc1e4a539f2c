// The sending half of a control block: what may go next, and what to do when it is not
// acknowledged.
//
// A new leader starts from the last logged acknowledgment and sends again from there. The client
// may be further on, even beyond the output that this replica has regenerated so far.
#pragma once

#include "tcp/cubic.h"
#include "tcp/record.h"
#include "tcp/scoreboard.h"
#include "tcp/segment_size.h"
#include "tcp/sequence.h"

namespace understudy::tcp {

class Sender {
 public:
  struct Acknowledgment {
    Alleged next = 0;
    Alleged position = 0;  // Of its segment in the client's stream, which orders window updates.
    uint32_t window = 0;
    std::optional<Duration> echo_age;  // How long ago we sent the timestamp that it echoes.
    bool redelivered = false;
  };

  enum class Verdict : uint8_t {
    kAccepted,
    kInherited,  // It covers an earlier leader's output, so our own segments may have looked old.
    kInvalid,
  };

  // `inherited` says that an earlier leader may have sent on this connection.
  Sender(const Record& record, bool inherited, Instant now);

  Offset acknowledged() const { return acknowledged_; }
  // What is acknowledged, and what is SACKed beyond that.
  size_t delivered() const { return acknowledged_ + scoreboard_.sacked(); }
  uint32_t peer_window() const { return peer_edge_ - acknowledged_; }
  // Whether any output, or our FIN, is still to be acknowledged.
  bool waiting() const { return acknowledged_ < record_.output_end(); }
  size_t unsent() const { return record_.output_end() - std::min(next_, record_.output_end()); }
  // Where a segment without data must claim to be, for the client to accept it.
  Offset position() const;
  bool acknowledged_early() const { return early_ != 0; }
  uint16_t segment_size() const { return size_.value(); }
  // The data in a full segment.
  uint32_t mss() const;
  bool has_timed_out() const { return timeouts_ > 0 && !scoreboard_.empty(); }
  Duration distance() const { return round_trip_.distance(); }
  Path path(Route route) const;

  // Neither a logged mean nor a timestamp's echo `is_exact`.
  void measure(Duration sample, bool is_exact, Instant now);
  // `catching_up` says that earlier leaders may have sent output that we have not seen yet.
  void on_output(bool catching_up, Instant now);
  void on_caught_up(Instant now);
  // Whether the client may have sent that acknowledgment.
  bool is_plausible(Alleged next, bool catching_up) const;
  // Whether that acknowledgment is news about what earlier leaders sent.
  bool covers_inherited(uint32_t acknowledgment) const;
  Verdict on_acknowledgment(const Acknowledgment& ack, const Segment& segment, bool catching_up,
                            Instant now);
  void on_too_big(const TooBig& report, Instant now);
  void on_new_route(Instant now);

  Instant deadline() const;
  // Returns whether we had waited in vain for the client.
  bool run_timers(Instant now);

  // What to send now, if anything, cut to suit segments that carry `piece` bytes each.
  std::optional<Range> next_range(size_t piece) const;
  // Returns whether this leader had sent it before.
  bool sent(Range range, Instant now);

 private:
  enum class Phase : uint8_t { kOpen, kRecovery, kTimedOut };

  size_t in_flight() const;
  Offset resend_edge() const;
  Alleged offset_of(uint32_t sequence) const;

  void advance(Offset next, Instant now);
  void update_window(const Acknowledgment& ack);
  // Returns whether the client reports a duplicate.
  bool read_sacks(const Segment& segment, Instant now);
  void on_duplicate_report(Alleged end);
  void on_progress(const Acknowledgment& ack, size_t bytes, size_t flight_before, Instant now);
  void on_duplicate_acknowledgment(Instant now);
  void detect_losses(Instant now);
  void reduce_window(Instant now);
  void begin_recovery(Phase phase, Instant now);
  void time_out(Instant now);
  void probe_tail(Instant now);
  void pace(size_t bytes, Instant now);
  void restart_timers(Instant now);
  void arm_tail_probe(Instant now);
  void arm_window_probe(Instant now);

  const Record& record_;
  Offset acknowledged_;
  Offset next_;
  Offset peer_edge_;
  Offset sent_end_;       // No leader has sent beyond this, once we have caught up.
  Offset inherited_end_;  // Earlier leaders may have sent up to here.
  Offset early_ = 0;      // An acknowledgment of output that we have yet to regenerate.
  Alleged window_position_ = -1;
  uint32_t largest_window_;

  Phase phase_ = Phase::kOpen;
  bool window_is_fresh_;  // We heard it ourselves, or have asked.
  bool forced_ = false;   // One segment may go, whatever the congestion window.
  bool window_probe_due_ = false;
  bool tail_resent_ = false;
  bool measured_since_probe_ = false;
  bool judge_next_resend_ = false;
  uint8_t timeouts_ = 0;
  uint8_t head_resends_ = 0;
  uint8_t window_probes_ = 0;
  uint8_t reordering_steps_ = 1;
  uint8_t recoveries_since_reordering_ = 0;
  uint16_t duplicates_ = 0;  // From a client without SACK.
  Offset recovery_end_ = 0;
  Offset tail_probe_end_ = 0;
  Offset reordering_round_end_ = 0;
  Instant first_resend_ = kNever;  // Of this recovery, until an acknowledgment has judged it.
  Instant reduced_at_;
  Instant pace_clock_;

  Instant timeout_at_ = kNever;
  Instant tail_probe_at_ = kNever;
  Instant reordering_at_ = kNever;
  Instant window_probe_at_ = kNever;
  Instant paced_until_ = kNever;

  RoundTrip round_trip_;
  SegmentSize size_;
  Cubic cubic_;
  Scoreboard scoreboard_;
};

}  // namespace understudy::tcp
