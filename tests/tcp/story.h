// A fixture for tests that spell out a conversation segment by segment, in stream offsets.
#pragma once

#include <gmock/gmock.h>

#include "tcp/sequence.h"
#include "tests/tcp/group.h"

namespace understudy::tcp {

// What the client sends. Offsets of -1 stand for the SYNs.
struct Line {
  Alleged at = 0;
  std::string data;
  Alleged ack = 0;
  uint8_t flags = kAck;
  uint16_t window = 60000;
  std::vector<std::pair<Alleged, Alleged>> sacks;
  std::optional<Timestamps> timestamps;
  Route route = 0;
  bool redelivered = false;
  uint16_t urgent_pointer = 0;
  Horizon horizon = UINT64_MAX;
};

class Story : public testing::Test, public Group {
 protected:
  static constexpr uint16_t kMss = 1000;

  // The next connection's SYN. Its sequence numbers wrap after a few bytes.
  Segment syn{.source = kClient,
              .destination = kServer,
              .sequence = UINT32_MAX - 3,
              .flags = kSyn,
              .mss = kMss,
              .sack_permitted = true};
  uint32_t server_isn = 0;
  StreamId id = 0;
  // What the last hear() heard, without payloads.
  std::vector<Segment> heard;

  void send(const Line& line) {
    Segment segment{
        syn.source, syn.destination, to_wire(syn.sequence, line.at), to_wire(server_isn, line.ack),
        line.flags, line.window};
    segment.timestamps = line.timestamps;
    segment.urgent_pointer = line.urgent_pointer;
    for (const auto& [begin, end] : line.sacks) {
      segment.sacks[segment.sack_count++] = {to_wire(server_isn, begin), to_wire(server_isn, end)};
    }
    segment.payload = bytes_of(line.data);
    receive(segment, line.route, line.redelivered, line.horizon);
  }

  // What the Stack sends now, such as "0..5 fin ack 3 sack 7..9; rst".
  std::string hear(Route route = 0) {
    std::vector<std::string> lines;
    heard.clear();
    for_each_packet(transmit(route), [&](ByteView packet) {
      Segment segment = parse_segment(packet).value();
      if (segment.has(kSyn)) server_isn = segment.sequence;
      lines.push_back(describe(segment));
      segment.payload = {};
      heard.push_back(segment);
    });
    return fmt::format("{}", fmt::join(lines, "; "));
  }

  std::string settle_and_hear(Route route = 0) {
    settle();
    return hear(route);
  }

  std::string exchange(const Line& line) {
    send(line);
    return settle_and_hear(line.route);
  }

  std::string after(Duration wait) {
    now += wait;
    const std::string first = hear();
    return first.empty() ? settle_and_hear() : first;
  }

  std::string say(const std::string& text) {
    EXPECT_EQ(streams.write(id, bytes_of(text)), text.size());
    return settle_and_hear();
  }

  std::string read() {
    Bytes bytes(streams.status(id).unread);
    streams.read(id, bytes);
    return std::string(text_of(bytes));
  }

  void connect(Duration round_trip = 10ms, uint16_t window = 60000) {
    receive(syn);
    ASSERT_EQ(settle_and_hear(), "syn ack 0");
    now += round_trip;
    ASSERT_EQ(exchange({.window = window}), "");
    id = streams.accept(kServer).value();
  }

  static std::string filler(size_t size) {
    std::string text(size, 'x');
    return text;
  }

 private:
  std::string describe(const Segment& segment) const {
    if (segment.has(kRst)) return "rst";
    const auto theirs = [&](uint32_t number) { return from_wire(syn.sequence, number, 0); };
    const Alleged at = from_wire(server_isn, segment.sequence, 0);
    std::string text = segment.has(kSyn) ? "syn " : at < 0 ? "probe " : "";
    if (!segment.payload.empty()) text += fmt::format("{}..{} ", at, at + segment.payload.size());
    if (segment.has(kFin)) text += "fin ";
    text += fmt::format("ack {}", theirs(segment.acknowledgment));
    for (const SackBlock& block : std::span(segment.sacks).first(segment.sack_count)) {
      text += fmt::format(" sack {}..{}", theirs(block.begin), theirs(block.end));
    }
    return text;
  }
};

}  // namespace understudy::tcp
