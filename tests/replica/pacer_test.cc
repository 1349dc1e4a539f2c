// The pacer, with a model of a server that has a background job and clients who always want more.
#include "replica/policy/pacer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <random>

namespace understudy::replica {
namespace {

struct Shares {
  Duration input{};
  Duration job{};
  Duration longest_wait{};  // Between two turns of input.
};

constexpr Duration kSpan = 30s;

// In each round the job's timer fires, and input takes `price` times the round's length.
Shares run(Duration transit, Duration job, double price, double rest) {
  struct Entry {
    Instant delivered_at;
    Instant ran_at;
    Duration job{};
    Duration input{};
  };
  const Instant began = Instant() + 1h;
  std::vector<Entry> log{{began, began}};
  Index delivered = 0;
  Index executed = 0;
  Instant logged_at = began;
  Instant served_at = began;
  Pacer pacer;
  Shares shares;
  for (Instant now = began; now < began + kSpan; now += 400us) {
    while (delivered + 1 < log.size() && log[delivered + 1].delivered_at <= now) ++delivered;
    Duration worked{};
    while (executed < delivered && log[executed + 1].ran_at <= now) {
      const Entry& entry = log[++executed];
      pacer.note_unbidden(entry.job);
      worked += entry.job + entry.input;
      shares.job += entry.job;
      shares.input += entry.input;
      if (entry.input == 0ns) continue;
      const Duration wait = now - std::exchange(served_at, now) - entry.input;
      shares.longest_wait = std::max(shares.longest_wait, wait);
    }
    pacer.look(delivered, executed, worked, rest, now);
    if (now < pacer.rested_at(logged_at)) continue;
    Entry entry{.delivered_at = (logged_at = now) + transit};
    if (pacer.may_begin_round()) {
      const auto input = price * pacer.begin_round(log.size(), now);
      entry.input = std::min<Duration>(std::chrono::duration_cast<Duration>(input), 1s);
      entry.job = job;
    }
    entry.ran_at = std::max(log.back().ran_at, entry.delivered_at) + entry.job + entry.input;
    log.push_back(entry);
  }
  EXPECT_GT(served_at, began + kSpan - 2s);
  return shares;
}

TEST(Pacer, InputHasItsTurnsAndTheServerItsRestWhateverEitherCosts) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const auto spread = [&](double least, double most) {
      return least * std::pow(most / least, static_cast<double>(random() % 9) / 8);
    };
    const Duration transit = std::lround(spread(100, 200'000)) * 1us;
    const Duration job = std::lround(spread(10, 400'000)) * 1us;
    const double price = spread(0.01, 100);
    const double rest = std::array{0., 1. / 3, 3.}.at(seed % 3);
    SCOPED_TRACE(fmt::format("seed {}: transit {} us, job {} us, price {}, rest {}", seed,
                             transit / 1us, job / 1us, price, rest));
    const Shares shares = run(transit, job, price, rest);
    EXPECT_LE(shares.longest_wait, (rest > 0 ? Pacer::kLongestWait : 0ns) + transit + job + 2ms);
    if (rest == 0) continue;
    EXPECT_LT(shares.input + shares.job, kSpan * 0.92);
  }
}

TEST(Pacer, InputGetsAsMuchTimeAsABackgroundJob) {
  for (const double rest : {0., 1. / 3, 3.}) {
    const Shares shares = run(200us, 15ms, 1, rest);
    EXPECT_GT(shares.input, shares.job * 0.8) << rest;
  }
}

}  // namespace
}  // namespace understudy::replica
