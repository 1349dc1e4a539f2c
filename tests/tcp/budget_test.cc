// Whatever clients do, and in whatever order, what they can make us hold fits the memory limit.
#include <gtest/gtest-spi.h>

#include <random>

#include "tcp/budget.h"
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class Budgeted : public Story {
 protected:
  static constexpr size_t kMemory = 32 * kMiB;
  static constexpr size_t kMostClients = kMemory / (32 * kKiB);

  struct Client {
    uint16_t port = 0;
    uint32_t isn = 0;
    StreamId id = 0;
    Alleged sent = 0;
    Alleged edge = 0;
    bool has_reset = false;
  };

  Budgeted() {
    streams.set_memory_limit(kMemory);
    syn.window_scale = 0;
    settle();
  }

  void take_over(Old old) {
    fail_over(old);
    streams.set_memory_limit(kMemory);
  }

  // Every client notes the window that it is offered.
  void listen() {
    settle_and_hear();
    for (const Segment& segment : heard) {
      if (!segment.has(kSyn) && !clients.contains(segment.destination.port)) continue;
      Client& client = clients[segment.destination.port];
      if (segment.has(kSyn)) client = {segment.destination.port, segment.sequence};
      const Alleged window = Alleged{segment.window} << (segment.has(kSyn) ? 0 : 7);
      client.edge =
          std::max(client.edge, from_wire(syn.sequence, segment.acknowledgment, 0) + window);
    }
  }

  void send_as(const Client& client, const Line& line) {
    syn.source.port = client.port;
    server_isn = client.isn;
    send(line);
  }

  // All send their SYNs before any finishes.
  void arrive(size_t count, Duration distance = 0ms) {
    const uint16_t first = next_port_;
    for (; count > 0; --count) {
      syn.source.port = next_port_++;
      receive(syn);
    }
    listen();
    now += distance;
    for (auto each = clients.lower_bound(first); each != clients.end(); ++each) {
      send_as(each->second, {.window = 0});
    }
    listen();
    while (const auto stream = streams.accept(kServer))
      clients.at(streams.peer(*stream).port).id = *stream;
    std::erase_if(clients, [&](const auto& each) {
      if (each.second.id == 0) send_as(each.second, {.flags = kRst});
      return each.second.id == 0;
    });
  }

  void fill(Client& client) {
    while (!client.has_reset && client.sent < client.edge) {
      const Alleged size = std::min<Alleged>(60'000, client.edge - client.sent);
      send_as(client, {.at = client.sent, .data = filler(size), .window = 0});
      client.sent += size;
    }
  }

  int trips_to_upload(Client& client, Alleged size) {
    int trips = 0;
    for (; client.sent < size; ++trips) {
      fill(client);
      listen();
      streams.discard(client.id, SIZE_MAX);
      listen();
    }
    return trips;
  }

  Client& latest() { return clients.rbegin()->second; }

  std::map<uint16_t, Client> clients;

 private:
  uint16_t next_port_ = 1;
};

class BudgetedAtRandom : public Budgeted, public testing::WithParamInterface<int> {};

TEST_P(BudgetedAtRandom, WindowsAndHeldBytesFitAndEveryWindowIsHonoured) {
  std::mt19937 random(GetParam());
  std::map<StreamId, Alleged> taken;
  const auto read_all = [&](Client& client) {
    taken[client.id] += alleged(streams.discard(client.id, SIZE_MAX));
  };
  const std::vector<std::function<void(Client&)>> deeds{
      [&](Client& client) { fill(client); }, read_all,
      [&](Client& client) { streams.write(client.id, Bytes(streams.status(client.id).room)); },
      [&](Client& client) {
        send_as(client, {.at = client.sent, .flags = kRst});
        client.has_reset = true;
      }};
  size_t most = 0;
  for (int step = 0; step < 120; ++step, now += 1ms) {
    if (random() % 6 == 0) arrive(1 << random() % 11);
    if (random() % 16 == 0) take_over(random() % 2 == 0 ? Old::kFollows : Old::kRestarts);
    const auto& deed = deeds[random() % 16 == 0 ? 3 : random() % 3];
    const size_t one_in = 1 + random() % 3;
    for (auto& [port, client] : clients) {
      if (random() % one_in == 0) deed(client);
    }
    listen();
    size_t promised = 0;
    for (const auto& [port, client] : clients) {
      const Streams::Status status = streams.status(client.id);
      ASSERT_EQ(taken[client.id] + status.unread, client.sent);
      promised += status.unread + status.unacknowledged +
                  (client.has_reset ? 0 : client.edge - client.sent);
    }
    most = std::max(most, promised);
    if (random() % 24 != 0) continue;
    std::erase_if(clients, [&](const auto& each) {
      if (each.second.has_reset) streams.close(each.second.id);
      return each.second.has_reset;
    });
  }
  EXPECT_LT(most, kMemory * 7 / 10);
  EXPECT_GT(most, kMemory / 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BudgetedAtRandom, testing::Range(0, 8));

TEST_F(Budgeted, HandshakesThatAllBeganInTimeDoNotAllFinish) {
  std::vector<size_t> reports;
  server = [&](Streams&, const Streams::Changes& changes) {
    if (changes.crowded_at) reports.push_back(*changes.crowded_at);
  };
  arrive(3 * kMostClients);
  EXPECT_THAT(reports, testing::ElementsAre(kMostClients));
  EXPECT_EQ(clients.size(), kMostClients);
  EXPECT_EQ(stack().counters().resets_sent, 0);
}

TEST_F(Budgeted, AConnectionThatHasSaidAllGivesWayToANewOne) {
  arrive(kMostClients);
  send_as(latest(), {});
  streams.close(latest().id);
  listen();
  arrive(1);
  ASSERT_EQ(clients.size(), kMostClients);
  send_as(latest(), {.ack = 1});
  arrive(1);
  EXPECT_EQ(clients.size(), kMostClients + 1);
}

TEST_F(Budgeted, TheLastClientsWindowGrowsAsItIsReadThoughAllOthersAreFull) {
  arrive(kMostClients);
  ASSERT_EQ(latest().edge, kLeastFloor);
  for (auto& [port, client] : clients) fill(client);
  for (int trip = 0; trip < 4; ++trip) {
    fill(latest());
    listen();
    streams.discard(latest().id, SIZE_MAX);
    listen();
  }
  EXPECT_GE(latest().edge - latest().sent, 60'000);
}

TEST_F(Budgeted, IdleClientsThatOnceUploadedSlowNoFartherOne) {
  streams.set_memory_limit(256 * kMiB);
  arrive(750, 200us);
  for (auto& [port, client] : clients) trips_to_upload(client, 300'000);
  arrive(1, 30ms);
  EXPECT_LE(trips_to_upload(latest(), 2'000'000), 20);
}

TEST_F(Budgeted, FarClientsTakeNoMoreThanTheReserve) {
  size_t borrowed = 0;
  for (Duration distance = 1ms; distance < 1s; distance += 2ms) {
    arrive(1, distance);
    trips_to_upload(latest(), 100'000);
    borrowed += latest().edge - latest().sent;
    borrowed -= Floors{Budget{kMemory}.pool_of_floors()}.among(clients.size());
  }
  EXPECT_GT(borrowed, Budget{kMemory}.input());
  EXPECT_LE(borrowed, Budget{kMemory}.input() * 5 / 4);
}

// An expected failure: journal/bugs/idle-clients-slowed-every-upload.md.
TEST_F(Budgeted, IdleClientsThatOnceUploadedSlowNoUpload) {
  arrive(kMostClients / 4);
  for (auto& [port, client] : clients) trips_to_upload(client, 100'000);
  arrive(1);
  const int trips = trips_to_upload(latest(), 2'000'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trips, 20), "trips");
}

TEST_F(Budgeted, AWindowThatWasReadEmptyAlwaysTakesAWholeSegment) {
  arrive(kMostClients);
  Client& client = latest();
  for (size_t size = 1; size <= 1460; size += 7, now += 10s) {
    send_as(client, {client.sent, filler(size)});
    client.sent += alleged(size);
    listen();
    ASSERT_EQ(streams.discard(client.id, SIZE_MAX), size);
    settle();
    now += 50ms;
    listen();
    ASSERT_GE(client.edge - client.sent, 1460);
  }
}

// Together the messages are three times the memory.
TEST_F(Budgeted, AServerThatPeeksUntilEachMessageIsWholeGetsThemAll) {
  constexpr size_t kMessage = 100'000;
  arrive(kMostClients);
  std::set<StreamId> served;
  for (int trip = 0; served.size() < kMostClients; ++trip, now += 1ms) {
    ASSERT_LT(trip, 10'000) << served.size();
    if (trip % 500 == 7) take_over(Old::kRestarts);
    for (auto& [port, client] : clients) {
      client.edge = std::min(client.edge, alleged(kMessage));
      fill(client);
    }
    listen();
    size_t held = 0;
    for (const auto& [port, client] : clients) {
      streams.watch(client.id);
      const size_t unread = streams.status(client.id).unread;
      held += unread;
      if (unread == kMessage && streams.discard(client.id, kMessage) > 0) served.insert(client.id);
    }
    ASSERT_LT(held, kMemory / 3);
  }
}

TEST_F(Budgeted, ClientsThatPauseAmidAMessageCostOnlyWhatTheyHaveSent) {
  arrive(300);
  auto client = clients.rbegin();
  for (size_t i = 0; i < 4 * Budget{kMemory}.seats(); ++i, ++client) {
    for (int trip = 0; client->second.sent < 20'000; ++trip) {
      ASSERT_LT(trip, 10) << i;
      fill(client->second);
      listen();
      streams.watch(client->second.id);
      listen();
    }
  }
}

TEST_F(Budgeted, AFewStalledDownloadsLeaveRoomForTheNext) {
  arrive(80);
  for (const auto& [port, client] : clients) streams.write(client.id, Bytes(kFullFloor));
  arrive(500);
  EXPECT_GT(streams.status(latest().id).room, kLeastFloor);
}

TEST_F(Budgeted, AFloorRisesOnceTheCrowdHasLeft) {
  arrive(kMostClients);
  for (const auto& [port, client] : clients) {
    if (port != latest().port) send_as(client, {.flags = kRst});
  }
  fill(latest());
  listen();
  streams.discard(latest().id, SIZE_MAX);
  listen();
  EXPECT_GE(latest().edge - latest().sent, kFullFloor);
}

}  // namespace
}  // namespace understudy::tcp
