// A link for bulk that takes more connections, its strands, when one is not enough. What it sends
// is numbered, and the other end puts it back in order.
//
// When the rate is more than one lane should carry, it opens a few strands, and gives whole
// messages to each in turn.
//
// While the path is long, it opens many. An idle TCP connection may send only ten segments in its
// first round trip, and doubles that with each one after. So the bundle cuts messages into pieces,
// and gives each connection only what that one can send at once.
//
// While the path is narrow, so that the link keeps waiting for it, it does the same with a few. A
// network may limit each connection, and a loss halves or stops only the one that it strikes.
//
// As on a Link, messages arrive in order or the whole bundle goes down.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "link/transport/breadth.h"
#include "link/transport/link.h"
#include "link/transport/narrowness.h"
#include "link/transport/path_probe.h"
#include "link/transport/reassembly.h"
#include "link/transport/spread.h"

namespace understudy::link {

class Bundle {
 public:
  static constexpr size_t kStrandsForRate = Breadth::kMost - 1;
  static constexpr size_t kStrandsForNarrowPath = 7;
  static constexpr size_t kStrands = 31;
  // Over a shorter path, one connection reaches any speed within a quarter of a second.
  static constexpr Duration kLongPath = 20ms;
  // Strands outlast a long path by this much, so that a wavering one is not redialled all the time.
  // The others last as long as the link.
  static constexpr Duration kLinger = 10s;

  // `up` also runs for an accepted link. No handler may destroy the bundle.
  Bundle(Hub& hub, Handlers handlers);
  ~Bundle();
  Bundle(const Bundle&) = delete;
  Bundle& operator=(const Bundle&) = delete;

  // Each of these ends the link that the bundle had, and runs `down` if that was up.
  void close();
  void dial(Endpoint address, Hello hello);
  // But a caller whose purpose is kStrand joins the present link.
  void accept(Purpose purpose, Link link);

  // As on a Link.
  void abort(const std::string& reason) { link_.abort(reason); }

  // Call it every turn with the round trip of a link where nothing queues. The end that dials
  // checks a long one with the kernels, and then opens the strands.
  void set_round_trip(Duration round_trip, Instant now);
  void open_strands(size_t count = kStrands);
  // Opens its windows, with up to that much padding, for a burst that is expected soon.
  void warm_up(size_t bytes, Instant now);

  // For a link that is idle until it is needed. Call it every turn: about once a second it sends
  // enough padding to fill a packet.
  void try_full_packet(Instant now);
  // Whether the other machine has long failed to acknowledge that. It lasts through redials.
  bool loses_full_packets(Instant now) const;

  bool up() const { return link_.up(); }
  size_t strands() const { return strands_.size(); }
  bool is_narrow() const { return narrowness_.degree() != Narrowness::Degree::kWide; }
  size_t queued_bytes() const;
  Delivery delivery() const;
  std::string failure() const { return link_.failure(); }
  // It lasts through redials.
  void pause_reading(bool paused);
  void set_resting(bool rests, Instant now);

  // Drops the message unless the bundle is up.
  template <class Value>
  void send(const Value& message) {
    if (!up()) return;
    if (!must_hold()) {
      note_sent(in_turn().write({}, {}, whole_header(), message));
      return watch_path();
    }
    held_.emplace_back().add(link_.version(), message);
    note_held();
  }

  // For Switchboard. Gives held pieces to connections with room. Returns when to try again.
  Instant deal(Instant now);

 private:
  struct Callee {
    Endpoint address;
    Hello hello;
  };

  void replace_link(Link link);
  void begin();
  void end(const std::string& reason);
  void add_strand(Link strand);

  bool has_many_strands() const { return strands_.size() > kStrandsForNarrowPath; }
  bool is_long() const { return path_is_long_ || has_many_strands(); }
  bool cuts_messages() const { return is_long() || is_narrow(); }
  bool may_send_twice() const;
  // The link is number 0, and the strands follow.
  Link& connection(size_t index) { return index == 0 ? link_ : strands_[index - 1]; }
  Link& in_turn() { return connection(turn_); }
  void widen(Narrowness::Degree degree);
  void watch_path();
  void sample_path(Instant now);
  void look_at(size_t index, Instant now);
  void look_at_all(Instant now);
  PartHeader whole_header() { return {next_to_send_++, true}; }
  void note_sent(size_t bytes);
  void open_strands_for(const Breadth& breadth);
  bool must_wait();
  bool must_hold() { return held_bytes_ > 0 || cuts_messages() || must_wait(); }
  void note_held();
  void deal_whole_messages();
  void deal_pieces(Instant now);
  Part next_part(size_t room);
  void pad(Link& link);
  bool trial_has_passed() const;

  void receive_on_link(const Message& message);
  void receive(const Message& message);

  Hub& hub_;
  const Handlers handlers_;
  std::optional<Callee> callee_;
  Link link_;
  std::vector<Link> strands_;
  bool begun_ = false;
  Duration round_trip_{};
  bool path_is_long_ = false;
  Instant long_at_;
  PathProbe probe_;
  bool paused_ = false;

  uint64_t next_to_send_ = 0;
  Breadth sending_;
  Narrowness narrowness_;
  Spread spread_;
  size_t turn_ = 0;
  size_t sent_in_turn_ = 0;
  FrameWriter cutting_;  // The message that is leaving in pieces.
  size_t dealt_ = 0;     // Of its frames.
  std::deque<Draft> held_;
  size_t held_bytes_ = 0;
  size_t padding_ = 0;
  Instant pad_until_;
  Instant full_until_;

  Instant next_trial_;
  std::optional<uint64_t> trial_ends_at_;  // In Delivery::bytes, on the present link.
  std::optional<Instant> unproved_since_;

  Breadth receiving_;
  Reassembly reassembly_;
};

}  // namespace understudy::link
