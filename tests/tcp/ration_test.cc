// Windows that reopen at a given rate.
#include "tcp/ration.h"

#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class Rationing : public Story {
 protected:
  struct Uploader {
    Segment syn;
    uint32_t server_isn = 0;
    StreamId id = 0;
    Claimed sent = 0;
    Claimed edge = 1;
  };

  void add_uploaders(int count) {
    syn.window_scale = 7;
    for (; count > 0; --count, ++syn.source.port) {
      connect();
      uploaders[syn.source.port] = {syn, server_isn, id};
    }
  }

  // Each fills its window every 5 ms. Returns how much the slowest and the quickest have sent.
  std::pair<Claimed, Claimed> upload_for(Duration time, bool server_reads = true) {
    std::map<uint16_t, Claimed> sent;
    for (const Instant end = now + time; now < end; now += 5ms) {
      for (auto& [port, each] : uploaders) {
        std::tie(syn, server_isn, id) = std::tie(each.syn, each.server_isn, each.id);
        const Claimed size = std::min<Claimed>(each.edge - each.sent, 60'000);
        if (size > 0) send({each.sent, filler(size)});
        each.sent += size;
        sent[port] += size;
        if (server_reads) read();
      }
      settle_and_hear();
      for (const Segment& segment : heard) {
        Uploader& each = uploaders.at(segment.destination.port);
        const Claimed next = from_wire(each.syn.sequence, segment.acknowledgment, each.sent);
        each.edge = std::max(each.edge, next + (Claimed{segment.window} << 7));
      }
    }
    const auto [least, most] =
        std::ranges::minmax_element(sent, {}, [](auto& each) { return each.second; });
    return {least->second, most->second};
  }

  std::map<uint16_t, Uploader> uploaders;
};

TEST_F(Rationing, UploadersShareTheRateEquallyUntilItIsLifted) {
  add_uploaders(10);
  stack().ration_input(2'000'000, now);
  upload_for(500ms);
  const auto [least, most] = upload_for(2s);
  EXPECT_GT(least, 360'000);
  EXPECT_LT(most, 440'000);
  stack().ration_input(std::nullopt, now);
  EXPECT_GT(upload_for(100ms).first, 800'000);
}

TEST_F(Rationing, NobodyIsStoppedEvenByARateOfZero) {
  add_uploaders(10);
  stack().ration_input(0, now);
  upload_for(500ms);
  for (int i = 0; i < 5; ++i) {
    EXPECT_LE(stack().deadline(), now + Ration::kRotation);
    const auto [least, most] = upload_for(2 * Ration::kRotation);
    EXPECT_GE(least, Ration::kLeastPart);
    EXPECT_LE(most, 3 * Ration::kLeastPart);
  }
}

TEST_F(Rationing, AServerThatWaitsForAWholeMessageStillGetsABufferFull) {
  add_uploaders(1);
  stack().ration_input(100'000, now);
  upload_for(1s);
  upload_for(2s, false);
  EXPECT_GE(streams.status(id).unread, 96 * kKiB);
}

TEST_F(Rationing, ANewLeaderReopensTheWindows) {
  add_uploaders(3);
  stack().ration_input(0, now);
  upload_for(500ms);
  fail_over();
  EXPECT_GT(upload_for(100ms).first, 500'000);
}

}  // namespace
}  // namespace understudy::tcp
