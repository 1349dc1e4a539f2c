// Model clients talk to an echo server over a bad network, while leaders fail at random points.
#include <gtest/gtest.h>

#include "tests/tcp/model_client.h"
#include "tests/tcp/service.h"

namespace understudy::tcp {
namespace {

class World : Dice {
 public:
  World(uint64_t seed, const Weather& weather, double failovers_per_step)
      : Dice(seed), service_(seed, weather), failovers_per_step_(failovers_per_step) {
    service_.server = echo;
    for (uint16_t i = 0, count = 1 + below(4); i < count; ++i) add_client(i);
  }

  void run() {
    const Instant limit = now_ + 10min;
    while (!done() && now_ < limit) step();
    failovers_per_step_ = 0;
    const Instant quiet = now_ + 3min;
    while (service_.stack().counters().connections > 0 && now_ < quiet) step();
  }

  void mute_gateway_at_some_step() {
    for (uint64_t steps = below(uint64_t{1} << below(12)); steps > 0 && !done(); --steps) step();
    service_.mute_gateway();
  }

  void check_streams() {
    for (const Talker& talker : talkers_) {
      const ModelClient& client = talker.client;
      EXPECT_EQ(client.violation(), "");
      EXPECT_TRUE(client.closed());
      EXPECT_TRUE(std::ranges::equal(client.received(), client.written()));
    }
    EXPECT_EQ(resets_, 0);
    EXPECT_EQ(service_.stack().counters().connections, 0);
  }

  void check_nothing_waited_for_a_timer() {
    EXPECT_EQ(service_.timeouts(), 0);
    for (const Talker& talker : talkers_) {
      EXPECT_EQ(talker.client.timeouts(), 0);
      EXPECT_EQ(talker.client.oddities().old_timestamps, 0);
      EXPECT_EQ(talker.client.oddities().window_retreats, 0);
    }
  }

 private:
  struct Talker {
    ModelClient client;
    size_t to_write = 0;
    size_t largest_write = 0;
  };

  void add_client(uint16_t index) {
    const size_t scale = size_t{1} << (6 + below(15));
    talkers_.push_back({ModelClient({.local = {kClient.address, index},
                                     .server = kServer,
                                     .isn = uint32_t(chance(0.5) ? 0 - below(scale) : random()),
                                     .sack = chance(0.7),
                                     .timestamps = chance(0.7),
                                     .scaling = chance(0.7),
                                     .mss = uint16_t(chance(0.8) ? 1460 : 536),
                                     .buffer = size_t{4096} << below(8)}),
                        below(scale), scale / 8});
  }

  bool done() const {
    return std::all_of(talkers_.begin(), talkers_.end(), [](const Talker& talker) {
      return talker.client.closed() || talker.client.was_reset();
    });
  }

  void step() {
    if (!service_.network_is_empty()) busy_until_ = now_ + 50ms;
    now_ += now_ < busy_until_ ? Duration(below(1'000'000)) : 20ms;
    for (Talker& talker : talkers_) step(talker);
    if (service_.step(chance(failovers_per_step_))) busy_until_ = now_ + 50ms;
    service_.to_clients([this](ByteView packet) {
      const Segment segment = parse_segment(packet).value();
      ModelClient& client = talkers_.at(segment.destination.port).client;
      // As with any TCP, a late duplicate from a client that has closed may find nobody there.
      resets_ += segment.has(kRst) && !client.closed();
      client.receive(segment, now_);
      send_from(client);
    });
  }

  void step(Talker& talker) {
    if (talker.to_write > 0 && chance(0.3)) {
      Bytes bytes(std::min(talker.to_write, 1 + below(talker.largest_write)));
      for (uint8_t& byte : bytes) byte = random();
      talker.client.write(bytes);
      talker.to_write -= bytes.size();
    }
    if (talker.to_write == 0 && chance(0.3)) talker.client.shutdown();
    if (chance(0.3)) talker.client.read(talker.client.options().buffer / 2);
    send_from(talker.client);
  }

  void send_from(ModelClient& client) {
    Bytes batch;
    client.transmit(batch, now_);
    for_each_packet(batch, [this](ByteView packet) { service_.from_client(packet); });
  }

  Service service_;
  Instant& now_ = service_.now;
  double failovers_per_step_;
  std::vector<Talker> talkers_;
  Instant busy_until_;
  int resets_ = 0;
};

// TCP_SEEDS=FIRST-LAST chooses others.
template <class Trial>
void for_each_seed(Trial&& trial) {
  uint64_t first = 1;
  uint64_t last = 300;
  if (const char* chosen = std::getenv("TCP_SEEDS")) {
    char* rest = nullptr;
    first = std::strtoull(chosen, &rest, 10);
    last = *rest == '-' ? std::strtoull(rest + 1, nullptr, 10) : first;
  }
  for (uint64_t seed = first; seed <= last && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    trial(seed);
  }
}

TEST(FailoverProperty, StreamsSurviveLossReorderingAndFailovers) {
  for_each_seed([](uint64_t seed) {
    World world(seed,
                {.loss = 0.02 * double(seed % 6),
                 .duplication = 0.02,
                 .delay = 1ms * (1 + seed % 7 * 5),
                 .jitter = 1ms * (seed % 5)},
                0.01);
    world.run();
    world.check_streams();
  });
}

TEST(FailoverProperty, StreamsSurviveLongStalls) {
  for_each_seed([](uint64_t seed) {
    World world(seed, {.loss = 0.02 * double(seed % 4), .delay = 5ms, .stalls = 0.5}, 0.01);
    world.run();
    world.check_streams();
  });
}

TEST(FailoverProperty, OnAGoodNetworkNoFailoverWaitsForARetransmissionTimer) {
  for_each_seed([](uint64_t seed) {
    World world(seed, {.delay = 1ms}, 0.03);
    world.run();
    world.check_streams();
    world.check_nothing_waited_for_a_timer();
  });
}

TEST(FailoverProperty, StreamsGoOnWhileOneWayInAndOneWayOutWork) {
  for_each_seed([](uint64_t seed) {
    World world(
        seed,
        {.loss = 0.02 * double(seed % 2), .delay = 5ms, .stalls = 0.2, .has_other_gateways = true},
        0.001);
    world.mute_gateway_at_some_step();
    world.run();
    world.check_streams();
  });
}

}  // namespace
}  // namespace understudy::tcp
