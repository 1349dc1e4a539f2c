// What every kind of client must live through.
#include "tests/tcp_peers/rig.h"

namespace understudy::tcp {
namespace {

struct Kind {
  const char* name;
  std::vector<const char*> turned_off;
};

void PrintTo(const Kind& kind, std::ostream* out) {
  *out << kind.name;
}

constexpr Duration kNoCrashes = 24h;

class Peers : public testing::TestWithParam<Kind> {
 protected:
  void SetUp() override {
    peer = is_linux() ? make_linux_peer() : make_lwip_peer();
    for (const char* option : GetParam().turned_off) set_linux_option(option, "0");
    // Left to grow, the client's buffers would take in a whole test.
    if (is_linux()) set_linux_option("tcp_rmem", "4096 131072 524288");
  }

  static bool is_linux() { return GetParam().name != std::string("Lwip"); }

  void echo_through(const Weather& weather, size_t size, Duration between_crashes) {
    Rig rig(*peer, weather);
    rig.crash_every(between_crashes);
    Talk talk(*peer, noise(size));
    // A lucky echo could end before the first crash is due.
    rig.crashes = [&, is_due = rig.crashes] {
      return is_due() ||
             (between_crashes != kNoCrashes && rig.failovers == 0 && talk.reply.size() > size / 4);
    };
    rig.finish(talk, talk.request);
    EXPECT_EQ(rig.failovers > 0, between_crashes != kNoCrashes);
  }

  // Holds a short conversation again and again, with the crash one step later each time.
  template <class Conversation>
  void crash_at_every_step(Conversation&& converse) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      size_t step = 0;
      for (size_t failovers = 1; failovers > 0 && !HasFailure(); ++step) {
        SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
        Rig rig(*peer, {}, seed);
        rig.crashes = [&] { return rig.failovers == 0 && rig.busy_steps == step; };
        converse(rig);
        failovers = rig.failovers;
      }
      EXPECT_GT(step, 4);
    }
  }

  std::unique_ptr<Peer> peer;
};

TEST_P(Peers, BulkBothWays) {
  echo_through({.offloads = is_linux()}, 30 * kMiB, 7ms);
  if (is_linux()) {
    EXPECT_EQ(linux_counter("PAWSEstab"), 0);
  }
}

TEST_P(Peers, OnePercentLossOnALongRoundTrip) {
  echo_through({.loss = 0.01, .delay = 50ms}, 300 * kKiB, 450ms);
}

TEST_P(Peers, FivePercentLoss) {
  echo_through({.loss = 0.05, .delay = 1ms}, 100 * kKiB, 15ms);
}

// A takeover resends everything, and so could hide a fault in ordinary recovery.
TEST_P(Peers, ThreePercentLossWithOneLeader) {
  echo_through({.loss = 0.03, .delay = 1ms}, 200 * kKiB, kNoCrashes);
}

TEST_P(Peers, ReorderingAndDuplicates) {
  echo_through({.duplication = 0.05, .delay = 2ms, .jitter = 2ms}, 500 * kKiB, 50ms);
}

TEST_P(Peers, BothWindowsShutAndTheFirstUpdatesAreLost) {
  Rig rig(*peer, {});
  std::array<bool, 2> shut{};
  std::array<int, 2> lost{};
  rig.passes = [&](const Segment& segment) {
    const bool ours = segment.source == kServer;
    const bool opens = std::exchange(shut[ours], segment.window == 0) && segment.window > 0;
    return !(opens && lost[ours]++ == 0);
  };
  Talk talk(*peer, noise(8 * kMiB));
  talk.reads = false;
  ASSERT_TRUE(rig.run_until(talk, [&] { return shut[0] && shut[1]; }));
  rig.run_for(talk, 100ms);
  rig.crashes = [&] { return rig.failovers == 0; };
  const size_t before = rig.segments;
  rig.run_for(talk, 300ms);
  EXPECT_LT(rig.segments - before, 30) << "a storm of acknowledgments";
  lost = {};
  talk.reads = true;
  rig.finish(talk, talk.request);
  EXPECT_GT(std::min(lost[0], lost[1]), 0);
}

TEST_P(Peers, CrashAtEveryStepWhenTheClientClosesFirst) {
  crash_at_every_step([this](Rig& rig) {
    Talk talk(*peer, noise(5000));
    rig.finish(talk, talk.request);
  });
}

// The server greets each client, and closes.
void greet(Streams& streams, const Streams::Changes&) {
  while (const std::optional<StreamId> id = streams.accept(kServer)) {
    streams.write(*id, noise(3000));
    streams.close(*id);
  }
}

TEST_P(Peers, CrashAtEveryStepWhenTheServerSpeaksAndClosesFirst) {
  crash_at_every_step([this](Rig& rig) {
    rig.server = greet;
    Talk talk(*peer, {});
    talk.shuts_down = false;
    rig.run_until(talk, [&] { return talk.ended; });
    talk.shuts_down = true;
    rig.finish(talk, noise(3000));
  });
}

TEST_P(Peers, CrashAtEveryStepWhenBothCloseAtOnce) {
  crash_at_every_step([this](Rig& rig) {
    rig.server = greet;
    Talk talk(*peer, {});
    talk.shuts_down = false;
    rig.passes = [&](const Segment& segment) {
      talk.shuts_down |= segment.has(kFin);
      talk.step();
      return true;
    };
    rig.finish(talk, noise(3000));
  });
}

TEST_P(Peers, OurKeepalivesAreAnsweredAcrossAFailover) {
  Rig rig(*peer, {});
  rig.server = [](Streams& streams, const Streams::Changes& changes) {
    if (const auto id = streams.accept(kServer)) streams.set_patience(*id, {true, 1, 1, 1});
    echo(streams, changes);
  };
  Talk talk(*peer, {});
  talk.shuts_down = false;
  rig.run_for(talk, 100ms);
  rig.crashes = [&] { return rig.failovers == 0; };
  rig.run_for(talk, 2200ms);
  talk.shuts_down = true;
  rig.finish(talk, {});
}

INSTANTIATE_TEST_SUITE_P(, Peers,
                         testing::Values(Kind{"Linux"}, Kind{"LinuxWithoutSack", {"tcp_sack"}},
                                         Kind{"LinuxWithoutTimestamps", {"tcp_timestamps"}},
                                         Kind{"LinuxWithoutScaling", {"tcp_window_scaling"}},
                                         Kind{"LinuxWithoutAny",
                                              {"tcp_sack", "tcp_timestamps", "tcp_window_scaling"}},
                                         Kind{"Lwip"}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace understudy::tcp
