// A link for bulk that stays quick over a long path, however long it was idle.
//
// An idle TCP connection may send only ten segments in its first round trip, and doubles that with
// each one after. So while the path is long, a bundle keeps more connections beside its link, its
// lanes. It cuts messages into numbered pieces, gives each connection only what that one can send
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
  static constexpr size_t kLanes = 31;
  // Over a shorter path, one connection reaches any speed within a quarter of a second.
  static constexpr Duration kLongPath = 20ms;
  // Lanes outlast a long path by this much, so that a wavering one is not redialled all the time.
  static constexpr Duration kLinger = 10s;

  // `up` also runs for an accepted link. No handler may destroy the bundle.
  Bundle(Hub& hub, Handlers handlers);
  ~Bundle();
  Bundle(const Bundle&) = delete;
  Bundle& operator=(const Bundle&) = delete;

  // Each of these ends the link that the bundle had, and runs `down` if that was up.
  void close();
  void dial(Endpoint address, Hello hello);
  // But a caller whose purpose is kLane joins the present link.
  void accept(Purpose purpose, Link link);

  // Call it every turn with the round trip of a link where nothing queues. The end that dials
  // checks a long one with the kernels, and then opens the lanes.
  void set_round_trip(Duration round_trip, Instant now);
  void open_lanes();
  // Opens the lanes' windows, with up to that much padding, for a burst that is expected soon.
  void warm_up(size_t bytes, Instant now);

  bool up() const { return link_.up(); }
  size_t lanes() const { return lanes_.size(); }
  size_t queued_bytes() const;
  std::string failure() const { return link_.failure(); }
  // It lasts through redials.
  void pause_reading(bool paused);

  // Drops the message unless the bundle is up.
  template <class Message>
  void send(const Message& message) {
    if (!up()) return;
    if (must_hold()) return hold(encode(message));
    link_.send(Header{next_to_send_++, true}, message);
  }

  // For Switchboard. Gives held pieces to connections with room. Returns when to try again.
  Instant deal(Instant now);

 private:
  static constexpr uint64_t kPadding = 0;

  // The rest of the link's message is the piece.
  struct Header {
    uint64_t number = kPadding;
    bool ends_message = false;
  };

  struct Piece {
    bool ends_message = false;
    Bytes bytes;
  };

  struct Callee {
    Endpoint address;
    Hello hello;
  };

  void replace_link(Link link);
  void begin();
  void end(const std::string& reason);
  void add_lane(Link lane);

  bool spreads() const { return path_is_long_ || !lanes_.empty(); }
  bool link_is_full() const;
  bool must_hold() const { return !held_.empty() || spreads() || link_is_full(); }
  void hold(Bytes message);
  void deal_to_lanes(Instant now);
  void fill(Link& link, size_t room);
  void pad(Link& lane);

  void receive_on_link(ByteView bytes);
  void receive(ByteView bytes);
  void assemble(bool ends_message, ByteView bytes);
  void assemble_early_pieces();

  Hub& hub_;
  const Handlers handlers_;
  std::optional<Callee> callee_;
  Link link_;
  std::vector<Link> lanes_;
  bool begun_ = false;
  bool path_is_long_ = false;
  Instant long_at_;
  PathProbe probe_;
  bool paused_ = false;

  uint64_t next_to_send_ = 0;
  std::deque<Bytes> held_;
  size_t dealt_ = 0;  // Of the first held message.
  size_t held_bytes_ = 0;
  size_t padding_ = 0;
  Instant pad_until_;
  Instant full_until_;

  std::optional<uint64_t> next_to_assemble_;
  std::map<uint64_t, Piece> early_;
  size_t early_bytes_ = 0;
  Bytes partial_;
};

}  // namespace understudy::link
