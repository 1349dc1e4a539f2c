// Feeds the TCP stack raw packets, segments near a live connection's numbers, the server's calls,
// time and failovers. Beyond crashes, it looks for a byte that is sent wrong, and for a bystander's
// connection that stops working.
#include "tcp/sequence.h"
#include "tests/tcp/group.h"

namespace understudy::tcp {
namespace {

const IpEndpoint kBystander{in_family(0x0a000003), 40000};
constexpr uint32_t kIsn = UINT32_MAX - 100;

// What the server writes at any place in its stream.
ByteView output_at(Offset offset, size_t size) {
  constexpr size_t kPeriod = 251;
  static const Bytes kPattern = [] {
    Bytes pattern(kPeriod + 64 * kKiB);
    for (size_t i = 0; i < pattern.size(); ++i) pattern[i] = i % kPeriod;
    return pattern;
  }();
  return ByteView(kPattern).subspan(offset % kPeriod, size);
}

// Gives zeros once it has run out.
class Input {
 public:
  explicit Input(ByteView bytes) : rest_(bytes) {}
  bool empty() const { return rest_.empty(); }

  ByteView bytes(size_t most) {
    const ByteView taken = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  template <class Number>
  Number number() {
    Number value = 0;
    for (const uint8_t byte : bytes(sizeof value)) value = value << 8 | byte;
    return value;
  }

  int between(int low, int high) {
    return low + (high - low < 256 ? number<uint8_t>() : number<uint16_t>()) % (high - low + 1);
  }
  int one_of(std::initializer_list<int> choices) {
    return choices.begin()[number<uint8_t>() % choices.size()];
  }

 private:
  ByteView rest_;
};

class Session {
 public:
  explicit Session(Input& input) : input_(input) {
    std::tie(bystander_, bystander_isn_) = connect(kBystander);
    std::tie(id_, server_isn_) = connect(kClient);
  }

  void step() {
    switch (input_.between(0, 11)) {
      case 0:
        return send_raw();
      case 1:
        return send_too_big();
      case 2:
        return call_server();
      case 3:
        return group_.propose(), group_.commit();
      case 4:
        return group_.run(), group_.leader_runs();
      case 5:
        return group_.settle();
      case 6:
        return group_.fail_over(flag() ? Group::Old::kFollows : Group::Old::kRestarts);
      case 7:
        group_.now += Duration(int64_t{1} << input_.between(16, 40));
        [[fallthrough]];
      case 8:
        return transmit();
      default:
        return send_segment();
    }
  }

  void check_bystander() {
    group_.receive({.source = kBystander,
                    .destination = kServer,
                    .sequence = to_wire(kIsn, 0),
                    .acknowledgment = to_wire(bystander_isn_, 0),
                    .flags = kAck,
                    .payload = bytes_of("alive")});
    group_.settle();
    INVARIANT(group_.streams.status(bystander_).unread == 5);
  }

 private:
  bool flag() { return input_.between(0, 1) == 1; }

  // Mostly close by, and now and then anywhere.
  uint32_t near(uint32_t number) {
    return number + (input_.number<int16_t>() << input_.one_of({0, 0, 4, 16}));
  }

  std::pair<StreamId, uint32_t> connect(IpEndpoint client) {
    Segment syn{client, kServer, kIsn, 0, kSyn};
    syn.mss = input_.one_of({1460, 1, 536});
    syn.sack_permitted = !flag();
    if (!flag()) syn.window_scale = input_.between(0, 15);
    if (!flag()) syn.timestamps = Timestamps{};
    group_.receive(syn);
    group_.settle();
    const uint32_t isn = parse_segment(ByteView(group_.transmit()).subspan(4)).value().sequence;
    last_ = {client, kServer, kIsn + 1, isn + 1, kAck, UINT16_MAX};
    group_.receive(last_);
    group_.settle();
    return {group_.streams.accept(kServer).value(), isn};
  }

  void send_raw() {
    const ByteView packet = input_.bytes(input_.number<uint8_t>());
    const std::optional<Segment> segment = peek_segment(packet);
    if (segment && segment->source == kBystander) return;
    Bytes batch;
    append_packet(batch, packet);
    group_.receive(batch);
    // A checksum would stop nearly all of these, so send again what could be read without one.
    if (segment && segment->options_size() <= 40 && segment->source.address.is_v4() != kOverIpv6) {
      Segment readdressed = *segment;
      readdressed.destination = kServer;
      group_.receive(readdressed);
    }
  }

  void send_too_big() {
    Bytes batch;
    append_too_big(batch, in_family(1),
                   {kServer, kClient, near(last_.acknowledgment), input_.number<uint16_t>()});
    group_.receive(batch);
  }

  void send_segment() {
    static const Bytes kPayload(kMaxPayloadSize);
    Segment segment = last_;
    if (flag()) segment.sequence = near(segment.sequence);
    if (flag()) segment.acknowledgment = near(segment.acknowledgment);
    if (flag()) segment.flags = input_.number<uint8_t>();
    if (flag()) segment.window = input_.number<uint16_t>();
    if (flag()) segment.timestamps = {near(0), near(timestamp_)};
    if (flag()) segment.payload = ByteView(kPayload).first(input_.between(1, kMaxPayloadSize));
    segment.sack_count = input_.between(0, 3);
    for (SackBlock& block : std::span(segment.sacks).first(segment.sack_count)) {
      block = {near(last_.acknowledgment), near(last_.acknowledgment)};
    }
    const Route route = flag();
    group_.receive(segment, route, flag());
  }

  void call_server() {
    Streams& streams = group_.streams;
    if (released_) return;
    switch (input_.between(0, 7)) {
      case 0:
        return void(streams.discard(id_, input_.number<uint16_t>() * 4));
      case 1:
        return streams.shutdown_output(id_);
      case 2:
        released_ = true;
        return flag() ? streams.close(id_) : streams.abort(id_);
      case 3:
        return streams.set_patience(id_, {true, 1, 1, 2, input_.number<uint16_t>()});
      default:
        written_ += streams.write(id_, output_at(written_, input_.number<uint16_t>()));
    }
  }

  void transmit() {
    for (const Route route : {0, 1}) {
      for_each_packet(group_.transmit(route), [this](ByteView packet) {
        const std::optional<Segment> segment = parse_segment(packet);
        if (segment && segment->destination == kClient) hear(*segment);
      });
    }
  }

  void hear(const Segment& segment) {
    const Alleged at = from_wire(server_isn_, segment.sequence, written_);
    if (const size_t size = segment.payload.size(); size > 0) {
      INVARIANT(at + size <= written_ && text_of(segment.payload) == text_of(output_at(at, size)));
    }
    last_.sequence = segment.acknowledgment;
    last_.acknowledgment = segment.sequence + segment.length();
    if (segment.timestamps) timestamp_ = segment.timestamps->value;
  }

  Input& input_;
  Group group_;
  StreamId id_ = 0;
  StreamId bystander_ = 0;
  uint32_t server_isn_ = 0;
  uint32_t bystander_isn_ = 0;
  Segment last_;  // What a sound client would send next.
  uint32_t timestamp_ = 0;
  Offset written_ = 0;
  bool released_ = false;
};

}  // namespace
}  // namespace understudy::tcp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  understudy::tcp::Input input({data, size});
  understudy::tcp::Session session(input);
  while (!input.empty()) session.step();
  session.check_bystander();
  return 0;
}
