// A link for bulk that stays quick over a long path, however long it was idle.
//
// An idle TCP connection may send only ten segments in its first round trip, and doubles that with
// each one after. So while the path is long, a bundle keeps more connections beside its link, its
// strands. It cuts messages into numbered pieces, gives each connection only what that one can send
// at once, and the other end puts them back in order. Over a short path it is one plain link.
//
// As on a Link, messages arrive in order or the whole bundle goes down.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "link/transport/link.h"
#include "link/transport/path_probe.h"

namespace understudy::link {

class Bundle {
 public:
  static constexpr size_t kStrands = 31;
  // Over a shorter path, one connection reaches any speed within a quarter of a second.
  static constexpr Duration kLongPath = 20ms;
  // Strands outlast a long path by this much, so that a wavering one is not redialled all the time.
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

  // Call it every turn with the round trip of a link where nothing queues. The end that dials
  // checks a long one with the kernels, and then opens the strands.
  void set_round_trip(Duration round_trip, Instant now);
  void open_strands();
  // Opens the strands' windows, with up to that much padding, for a burst that is expected soon.
  void warm_up(size_t bytes, Instant now);

  bool up() const { return link_.up(); }
  size_t strands() const { return strands_.size(); }
  size_t queued_bytes() const;
  std::string failure() const { return link_.failure(); }
  // It lasts through redials.
  void pause_reading(bool paused);

  // Drops the message unless the bundle is up.
  template <class Value>
  void send(const Value& message) {
    if (!up()) return;
    if (!must_hold()) return link_.send(Header{next_to_send_++, true}, message);
    held_.emplace_back().add(message);
    note_held();
  }

  // For Switchboard. Gives held pieces to connections with room. Returns when to try again.
  Instant deal(Instant now);

 private:
  static constexpr uint64_t kPadding = 0;

  // A whole message follows it, or else a piece of a stream of frames.
  struct Header {
    uint64_t number = kPadding;
    bool whole = false;
  };

  struct Callee {
    Endpoint address;
    Hello hello;
  };

  void replace_link(Link link);
  void begin();
  void end(const std::string& reason);
  void add_strand(Link strand);

  bool spreads() const { return path_is_long_ || !strands_.empty(); }
  bool link_is_full() const;
  bool must_hold() const { return held_bytes_ > 0 || spreads() || link_is_full(); }
  void note_held();
  void deal_to_lone_link();
  void deal_to_strands(Instant now);
  void fill(Link& link, size_t room);
  void pad(Link& strand);

  void receive_on_link(const Message& message);
  void receive(const Message& message);
  void assemble_early_pieces();

  Hub& hub_;
  const Handlers handlers_;
  std::optional<Callee> callee_;
  Link link_;
  std::vector<Link> strands_;
  bool begun_ = false;
  bool path_is_long_ = false;
  Instant long_at_;
  PathProbe probe_;
  bool paused_ = false;

  uint64_t next_to_send_ = 0;
  FrameWriter cutting_;  // The message that is leaving in pieces.
  size_t dealt_ = 0;     // Of its frames.
  std::deque<Draft> held_;
  size_t held_bytes_ = 0;
  size_t padding_ = 0;
  Instant pad_until_;
  Instant full_until_;

  std::optional<uint64_t> next_to_assemble_;
  std::map<uint64_t, SharedBytes> early_;
  size_t early_bytes_ = 0;
  FrameReader assembled_;
};

}  // namespace understudy::link
