// Turns, with a model of a server that has more to do than time.
#include "tcp/turns.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/codec.h"

namespace understudy::tcp {
namespace {

struct Request {
  uint64_t size = 0;
  Duration cost{};
};

const std::vector<Request> kSmall{{23, 8us}, {19, 8us}, {23, 8us}, {535, 10us}};
const std::vector<Request> kUpload{{61463, 60us}, {23, 40us}};
const std::vector<Request> kSort{{54, 300us}};

struct Client {
  std::vector<Request> kinds;
  double rate = 0;  // A second.
  size_t depth = 1;

  struct Sent {
    Offset end = 0;
    Duration cost{};
    Duration at{};
  };
  std::deque<Sent> sent;
  Duration next_at{};
  Account account;
  std::vector<Duration> waits;
};

using Clients = std::vector<const Client*>;

double milliseconds_at(double quantile, const Clients& clients) {
  std::vector<Duration> waits;
  for (const Client* client : clients) std::ranges::copy(client->waits, std::back_inserter(waits));
  std::ranges::sort(waits);
  return to_milliseconds(waits.at(static_cast<size_t>(quantile * (std::ssize(waits) - 1.))));
}

class TurnsTest : public testing::Test, public Turns::Accounts {
 protected:
  static constexpr Duration kLength = 1200us;
  static constexpr Duration kLeastRound = 400us;

  Account* account_of(Turns::Id id) const override { return &clients_.at(id).account; }

  // Rates follow a Zipf law, as the load generator's do.
  Clients add(int count, const std::vector<Request>& kinds, double rate, size_t depth) {
    double weights = 0;
    for (int rank = 0; rank < count; ++rank) weights += 1. / (rank + 3);
    Clients added;
    for (int rank = 0; rank < count; ++rank) {
      clients_.push_back({kinds, rate / weights / (rank + 3), depth});
      clients_.back().next_at = now_ + gap(clients_.back());
      added.push_back(&clients_.back());
    }
    return added;
  }

  void close(const Clients& leaving, Duration cost = 300us) {
    for (Turns::Id id = 0; id < clients_.size(); ++id) {
      if (std::ranges::find(leaving, &clients_[id]) == leaving.end()) continue;
      clients_[id].depth = 0;
      clients_[id].account.is_complete = true;
      send(id, {1, cost});
    }
  }

  // The times of a round are logged with the next but one.
  void run(Duration span) {
    for (Client& client : clients_) client.waits.clear();
    for (const Duration end = now_ + span; now_ < end;) {
      const Duration began = now_;
      sampled_wait_ = std::max(sampled_wait_, turns_.sample_wait(now_));
      turns_.begin_round({kLength, std::exchange(in_transit_, std::exchange(times_, {}))});
      turns_.show_overdue(now_);
      arrive();
      while (serve(turns_.begin_turn(turn_ + 1))) ++turn_;
      times_.last = turn_;
      if (loses_times_) times_.microseconds.clear();
      now_ = std::max(now_, began + kLeastRound);
    }
  }

  int stall_odds_ = 0;  // One turn in so many is held up for 4 ms.
  bool loses_times_ = false;
  Duration waking_cost_{};
  Duration sampled_wait_{};
  Turns turns_{*this};
  mutable std::deque<Client> clients_;

 private:
  Duration gap(const Client& client) {
    return std::chrono::duration_cast<Duration>(
        1s * std::exponential_distribution(client.rate)(random_));
  }

  void send(Turns::Id id, Request request) {
    Client& client = clients_[id];
    client.sent.push_back({client.account.arrived += request.size, request.cost, now_});
    turns_.review(id, client.account);
  }

  void arrive() {
    for (Turns::Id id = 0; Client & client : clients_) {
      for (; client.next_at <= now_; client.next_at += gap(client)) {
        if (client.sent.size() < client.depth)
          send(id, client.kinds[random_() % client.kinds.size()]);
      }
      ++id;
    }
  }

  bool serve(const std::vector<Turns::Id>& chosen) {
    if (chosen.empty()) return false;
    const Duration began = std::exchange(now_, now_ + waking_cost_);
    if (stall_odds_ > 0 && random_() % stall_odds_ == 0) now_ += 4ms;
    for (const Turns::Id id : chosen) {
      Client& client = clients_[id];
      client.account.read = client.account.revealed;
      for (; !client.sent.empty() && client.sent.front().end <= client.account.read;
           client.sent.pop_front()) {
        now_ += client.sent.front().cost;
        client.waits.push_back(now_ - client.sent.front().at);
      }
      turns_.review(id, client.account);
    }
    times_.microseconds.push_back((now_ - began) / 1us);
    return true;
  }

  std::mt19937_64 random_{1};
  Duration now_{};
  uint64_t turn_ = 0;
  TurnTimes times_;
  TurnTimes in_transit_;
};

TEST_F(TurnsTest, ALightClientDoesNotWaitForOneWhoseFewBytesCostMuch) {
  const Clients light = add(100, kSmall, 2000, 32);
  const Clients greedy = add(1, kSort, 1e6, 50'000);
  run(3s);
  EXPECT_LT(milliseconds_at(.99, light), 2);
  EXPECT_LT(milliseconds_at(1, light), 100);
  EXPECT_GT(greedy[0]->waits.size(), 9000) << "it has all the time that is left";
}

TEST_F(TurnsTest, NorForManyThatEachSendOneCostlyRequestAtATime) {
  const Clients light = add(100, kSmall, 2000, 32);
  add(300, {{30, 3ms}}, 1e5, 1);
  run(5s);  // Each is timed twice before it is believed.
  run(3s);
  EXPECT_LT(milliseconds_at(.9, light), 5);
}

TEST_F(TurnsTest, TheSampledWaitIsAboutTheLongest) {
  add(100, kSmall, 2000, 32);
  run(1s);
  EXPECT_LT(sampled_wait_, 5ms);
  const Clients costly = add(300, {{30, 3ms}}, 1e5, 1);
  run(5s);
  EXPECT_NEAR(to_milliseconds(sampled_wait_) / milliseconds_at(1, costly), 1, .5);
}

TEST_F(TurnsTest, ItIsAWholeRotationAtAnyMomentThoughVisitsTakeSeveralTurns) {
  add(300, {{1000, 200us}}, 1e6, 32);
  run(5s);
  for (int look = 0; look < 10; ++look) {
    sampled_wait_ = {};
    run(50ms);
    EXPECT_GT(sampled_wait_, 250ms);
  }
}

class CrowdTest : public TurnsTest, public testing::WithParamInterface<int> {};

TEST_P(CrowdTest, ACrowdNeitherDelaysLightClientsNorStarvesUploads) {
  stall_odds_ = GetParam();
  const Clients light = add(1375, kSmall, 5000, 32);
  const Clients uploaders = add(93, kUpload, 520, 8);
  run(1s);
  add(2640, kSmall, 200'000, 32);
  run(2s);
  EXPECT_LT(milliseconds_at(1, uploaders), 1000);
  run(2s);
  EXPECT_LT(milliseconds_at(.5, light), 2);
  EXPECT_LT(milliseconds_at(.99, uploaders), 500);
  EXPECT_LT(milliseconds_at(1, uploaders), 1000);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutStalls, CrowdTest, testing::Values(0, 200));

TEST_F(TurnsTest, ALoneUploadSoonHasTheWholeServer) {
  const Clients uploader = add(1, {kUpload[0]}, 1e5, 64);
  run(1s);
  EXPECT_GT(uploader[0]->waits.size(), 15'000);
}

TEST_F(TurnsTest, AnUploadIsNotCutUpForAServerThatIsSlowToWake) {
  waking_cost_ = 2ms;
  const Clients uploader = add(1, {kUpload[0]}, 1e5, 64);
  run(2s);
  EXPECT_GT(uploader[0]->waits.size(), 4000);
}

// The reader takes all that it sees, needs ten rounds for 64 bytes, and never has to wait.
TEST_F(TurnsTest, AReaderThatIsAlwaysBusyIsShownLittleAtATime) {
  Account& account = clients_.emplace_back().account;
  turns_.begin_round({kLength});
  account.arrived = kMiB;
  Offset done = 0;
  Offset largest_later_read = 0;
  for (uint64_t round = 0, turn = 0; round < 20'000; ++round) {
    account.is_complete = round > 10'000;
    turns_.review(0, account);
    for (; !turns_.begin_turn(turn + 1).empty(); ++turn) turns_.note_busy_reader(0);
    if (done == account.read) {
      account.read = account.revealed;
      if (round > 3000) largest_later_read = std::max(largest_later_read, account.read - done);
    }
    if (round % 10 == 9) done = std::min(done + 64, account.read);
    turns_.charge(0, kLength, true);
    turns_.begin_round({kLength, {turn, std::vector<uint32_t>(100, 1)}});
  }
  EXPECT_GT(done, 1900 * 64) << "it seldom lacks work";
  EXPECT_LE(largest_later_read, 512);
}

// The one thread that reads all input is out of its share, and works for another connection.
TEST_F(TurnsTest, InputThatNobodyCouldReadKeepsItsPrice) {
  Account& account = clients_.emplace_back().account;
  turns_.begin_round({kLength});
  account = {.arrived = kMiB, .bytes = 128, .cost = 4ms};
  for (uint64_t round = 0, turn = 0; round < 200; ++round) {
    turns_.review(0, account);
    for (; !turns_.begin_turn(turn + 1).empty(); ++turn) turns_.note_unread_input();
    EXPECT_LE(account.revealed - account.read, 512);
    account.read = account.revealed;
    turns_.begin_round({kLength, {turn, std::vector<uint32_t>(100, 1)}});
  }
}

TEST_F(TurnsTest, CostlyInputIsServedThoughAThreadRunsOutInEveryTurn) {
  Account& light = clients_.emplace_back().account;
  Account& costly = clients_.emplace_back().account;
  turns_.begin_round({kLength});
  costly.arrived = 8 * kKiB;
  turns_.review(1, costly);
  for (uint64_t turn = 1; turn <= 4; ++turn) {
    light.read = light.revealed;
    ++light.arrived;
    turns_.review(0, light);
    EXPECT_EQ(turns_.begin_turn(turn), std::vector<Turns::Id>{1 - turn % 2});
    turns_.end_round();
    EXPECT_TRUE(turns_.begin_turn(turn + 1).empty());
    turns_.begin_round({kLength});
  }
}

// An outage ends a round before any turn of it.
TEST_F(TurnsTest, ARestoredCopyEndsARoundAlike) {
  Account& costly = clients_.emplace_back().account;
  turns_.begin_round({kLength});
  costly.arrived = 8 * kKiB;
  turns_.review(0, costly);
  ASSERT_EQ(turns_.begin_turn(1).size(), 1);
  Turns restored(*this);
  const Bytes saved = encode(turns_);
  Reader{saved}(restored);
  turns_.end_round();
  restored.end_round();
  EXPECT_EQ(encode(restored), encode(turns_));
}

TEST_F(TurnsTest, ThoseWhoStayDoNotWaitForThoseWhoLeave) {
  const Clients staying = add(100, kSmall, 2000, 32);
  const Clients leaving = add(3000, kSmall, 100, 1);
  run(100ms);
  close(leaving);
  run(1500ms);
  EXPECT_LT(milliseconds_at(1, staying), 100);
  EXPECT_TRUE(leaving.back()->sent.empty());
}

TEST_F(TurnsTest, NorIfEachCloseTakesRoundsAndTheServerHasLittleToSpare) {
  const Clients staying = add(1000, {{100, 200us}}, 4000, 8);
  const Clients leaving = add(1000, kSmall, 1, 1);
  run(2s);
  close(leaving, 5ms);
  run(30s);
  EXPECT_LT(milliseconds_at(1, staying), 1500);
  EXPECT_TRUE(leaving.back()->sent.empty());
}

TEST_F(TurnsTest, ClosesDoNotYieldToOneGreedyClient) {
  add(1, kSort, 1e6, 50'000);
  const Clients leaving = add(600, kSmall, 1, 1);
  run(100ms);
  close(leaving, 2ms);
  run(2500ms);
  EXPECT_TRUE(leaving.back()->sent.empty());
}

TEST_F(TurnsTest, BesideABusyCrowdClosesKeepUpWithNewcomersAndWithOutput) {
  add(200, kSort, 1e6, 1);
  const Clients leaving = add(1000, kSmall, 1, 1);
  run(1s);
  close(leaving, 1ms);
  run(1s);
  EXPECT_TRUE(leaving[80]->sent.empty());
  EXPECT_FALSE(leaving[300]->sent.empty());
  turns_.note_output(clients_.size() - 1, clients_.back().account);
  for (Turns::Id id = 0; turns_.closes_awaited() < 300; ++id) {
    if (Turns::hides_only_a_close(clients_[id].account)) turns_.await_close(id);
  }
  run(1s);
  EXPECT_TRUE(leaving[400]->sent.empty());
  EXPECT_TRUE(leaving.back()->sent.empty());
}

TEST_F(TurnsTest, ThoseWhoWereWorkingGoBeforeACrowdThatBegins) {
  const Clients working = add(100, {{100, 100us}, {100, 600us}}, 1500, 8);
  run(20s);
  const Clients crowd = add(1400, {{100, 2ms}}, 1e5, 1);
  run(15s);
  EXPECT_LT(milliseconds_at(1, working), 300);
  for (const Client* client : crowd) ASSERT_FALSE(client->waits.empty());
}

TEST_F(TurnsTest, AlsoIfItsClientsAskAgainAndAgainForFifteenSeconds) {
  const Clients working = add(100, {{100, 130us}}, 4000, 32);
  run(20s);
  add(400, {{100, 500us}}, 2000, 32);
  run(15s);
  EXPECT_LT(milliseconds_at(1, working), 100);
}

TEST_F(TurnsTest, ACrowdThatGoesOnWorkingSharesAnOverloadWithThoseWhoCameFirst) {
  const std::vector<Request> office{{100, 90us}, {100, 130us}, {100, 380us}};
  const Clients first = add(700, office, 3400, 32);
  run(30s);
  const Clients later = add(700, office, 2600, 32);
  run(25s);
  run(10s);
  EXPECT_LT(milliseconds_at(1, later), 2 * milliseconds_at(1, first));
}

// Each seems light until it has been served, and would be one of dozens in a turn.
TEST_F(TurnsTest, ACrowdThatIsFarCostlierThanItsPriceLeavesOtherLinesTheirTime) {
  const Clients costly = add(1, kSort, 1e6, 1000);
  run(100ms);
  add(6000, {{40, 150us}}, 1e7, 1);
  run(600ms);
  EXPECT_GT(costly[0]->waits.size(), 400) << "a third of the time would be 670";
}

TEST_F(TurnsTest, OneThatIsFarCheaperIsNotKeptWaitingBesideAnIdleServer) {
  const Clients crowd = add(2000, {{1000, 2us}}, 1e6, 1);
  run(400ms);
  for (const Client* client : crowd) ASSERT_FALSE(client->waits.empty());
  EXPECT_LT(milliseconds_at(1, crowd), 60);
}

// Rounds that ran no longer than their length would not keep a full server busy.
TEST(Bias, PricesThatAreOnlyALittleOutStayAsTheyAre) {
  for (const auto& [took, corrected] : {std::pair(1600us, 1ms), {600us, 1ms}, {8000us, 4ms}}) {
    Bias bias;
    for (int round = 0; round < 100; ++round) {
      bias.add(1ms, took);
      bias.settle(1ms);
    }
    EXPECT_NEAR(to_milliseconds(bias.correct(1ms)) / to_milliseconds(corrected), 1, .03);
  }
}

// An expected failure: journal/bugs/crowd-that-begins-at-once-waits.md
TEST_F(TurnsTest, ACrowdThatBeginsAtOnceIsAnsweredInTime) {
  const Clients crowd = add(1400, {{100, 5ms}}, 1e5, 1);
  run(8s);
  const double worst = milliseconds_at(1, crowd);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst, 1500), "worst");
}

// Another of that bug: a log-on sets the price of the cheap bytes that follow it.
TEST_F(TurnsTest, AFirstUploadWaitsAboutAsLongAsTheLogOnBeforeIt) {
  waking_cost_ = 300us;  // A machine that is short of processors.
  const Clients crowd = add(100, {{200, 5ms}}, 1e5, 1);
  run(3s);
  // How long one takes is a matter of chance.
  const Clients uploaders(crowd.begin(), crowd.begin() + 10);
  for (size_t id = 0; id < uploaders.size(); ++id) clients_[id].kinds = {{50'000, 60us}};
  run(120s);
  const double upload = milliseconds_at(1, uploaders);
  const double log_on = milliseconds_at(1, {crowd.back()});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(upload, 3 * log_on), "upload");
}

TEST_F(TurnsTest, InputFlowsThoughItsTimesWereLostWithAPrimary) {
  loses_times_ = true;
  const Clients uploader = add(1, kUpload, 20, 8);
  run(1s);
  EXPECT_LT(milliseconds_at(1, uploader), 50);
}

}  // namespace
}  // namespace understudy::tcp
