// The receiving half of a control block. It logs what is new in a segment, and acknowledges only
// what has come back committed, in the record.
#pragma once

#include "tcp/acknowledgment_delay.h"
#include "tcp/bulk_queue.h"
#include "tcp/packet.h"
#include "tcp/record.h"
#include "tcp/sequence.h"
#include "tcp/stall_probe.h"

namespace understudy::tcp {

inline constexpr uint8_t kWindowScale = 7;
static_assert(kLargestBuffer <= size_t{UINT16_MAX} << kWindowScale);

class Receiver {
 public:
  enum class Match : uint8_t { kOutside, kInWindow, kExact };

  explicit Receiver(const Record& record);

  Alleged offset_of(uint32_t sequence) const;
  // RFC 9293, 3.10.7.4, except that an acknowledgment is heard while the window is shut.
  bool acceptable(Alleged at, size_t length) const;
  // RFC 5961, 3.2.
  Match match_reset(Alleged at) const;
  // RFC 7323, 5.3: whether the timestamp shows a segment from an earlier wrap.
  bool is_stale(const Segment& segment, Instant now) const;
  // Whether a SYN is from a later connection than this one (RFC 6191).
  bool is_superseded_by(const Segment& syn) const;
  bool fin_logged() const { return logged_.complete(); }
  bool lacks_input_before(Alleged at) const {
    return !fin_logged() && at > alleged(logged_.next());
  }
  // Whether a peer that we dialled may still lack the handshake's last segment. Linux takes that
  // only if it echoes a SYN-ACK, or nothing.
  bool handshake_is_unconfirmed() const;
  // A keepalive, or a probe of a shut window.
  bool is_probe(const Segment& segment, Alleged at) const;

  void note_timestamp(const Segment& segment, Alleged at, Instant now);
  void forget_timestamp() { timestamp_.reset(); }
  // For a segment that no gateway held.
  void note_answer(const Segment& segment, bool is_as_good, Instant now);
  void note_urgent(const Segment& segment, Alleged at, EventQueue& events, Instant now) const;
  // Logs whatever is new in the segment, and lies in the window.
  void take(const Segment& segment, Alleged at, bool redelivered, EventQueue& events,
            BulkQueue& bulk, Instant now);
  // Acknowledges a segment that came again, with a D-SACK if all of it is committed.
  void report_repeat(Alleged at, size_t length);
  // How far the window's edge should move for that buffer, if the server has made enough room.
  size_t room_to_grant(size_t buffer) const;
  // Logs the new edge.
  void grant(size_t bytes, EventQueue& events, Instant now);
  // How far input may yet reach.
  Offset farthest() const { return logged_.fin().value_or(granted_); }

  void on_data_committed(Range range, size_t mss, Instant now);
  // Owes an acknowledgment if the window has grown enough.
  void offer_window();
  // If the window has reopened and nothing has come since, the client is told so anew.
  void repeat_reopening(Instant now);

  void owe_acknowledgment() { owed_ = true; }
  bool owes_acknowledgment() const { return owed_ || duplicates_owed_ > 0; }
  Instant deadline() const { return std::min(acknowledge_at_, stall_probe_.deadline()); }
  // Returns whether the news that the window has reopened is due again.
  bool run_timers(Instant now);

  // Whether nothing but the stall probe may be sent, since every segment bears an acknowledgment.
  bool withholds() const;
  StallProbe& stall_probe() { return stall_probe_; }
  const StallProbe& stall_probe() const { return stall_probe_; }

  // Fills in the acknowledgment, the window, SACK blocks and the echo.
  void describe(Segment& segment) const;
  void sent(bool carried_data, Instant now);

 private:
  void echo(const Segment& segment, Instant now);
  uint16_t window_field() const;
  size_t window() const;
  void note_recent(Range range);
  void add_sacks(Segment& segment) const;

  const Record& record_;
  Arrivals logged_;  // The record's, and what is on its way there.
  Offset granted_;
  Offset acknowledged_;  // As last sent.
  Offset advertised_edge_;
  Instant acknowledge_at_ = kNever;
  StallProbe stall_probe_;
  [[no_unique_address]] AcknowledgmentDelay delay_;  // What follows fits in its padding.
  bool owed_ = false;
  bool had_islands_;
  bool reopening_is_unused_ = false;
  uint8_t duplicates_owed_ = 0;
  uint8_t reopenings_owed_ = 0;
  std::optional<uint32_t> timestamp_;  // TS.Recent.
  Instant timestamp_at_;
  Range repeated_;  // To report in a D-SACK.
  // The low halves of offsets in the islands that grew last, the latest first.
  std::array<uint32_t, 4> recent_{};
};

}  // namespace understudy::tcp
