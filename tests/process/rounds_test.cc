// Input and threads both get their turns, whatever the threads do and whatever that seems to cost.
#include <gtest/gtest-spi.h>

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <random>
#include <thread>

#include "tcp/messages.h"
#include "tests/process/rig.h"

namespace understudy::runtime {
namespace {

constexpr tcp::StreamId kLight = 1;
constexpr tcp::StreamId kGreedy = 2;

class Rounds : public testing::TestWithParam<int> {
 protected:
  // Loops that yield, look up a path, wake by a timer, relay in pairs, or hand on to a new thread.
  static constexpr std::string_view kKinds = "ystrh";

  void start(const std::string& loops) {
    Start start = start_of({LOOPS_PROGRAM, loops});
    start.server.memory_limit = 0;
    start.server.virtual_address = {0xc6120001};
    rig_.settle({start});
    for (const tcp::StreamId id : {kLight, kGreedy}) {
      const Endpoint peer{0xc6120002, static_cast<uint16_t>(id)};
      log({id,
           tcp::event::Opened{{.local = Endpoint{0xc6120001, 7000}, .peer = peer, .mss = 1460}}});
      log({id, tcp::event::Established{65535}});
    }
    rig_.run({tcp::Round{length_}});
  }

  // The times that it logs are from a hundredth of a round to a hundred rounds.
  std::optional<char> run_round(bool is_greedy) {
    if (is_greedy) send(kGreedy);
    const std::vector<uint32_t> times(64, static_cast<uint32_t>(price_ * (length_ / 1us)));
    if (random_() % 16 == 0) price_ = spread(0.01, 100);
    const Ran ran = rig_.run({tcp::Round{length_, {last_turn_, times}}});
    last_turn_ = ran.last_turn;
    std::optional<char> answer;
    for (Reader reader(ran.actions.encoded); !reader.empty();) {
      const auto action = reader.read<tcp::Action>();
      if (const auto* output = std::get_if<tcp::action::Output>(&action.what)) {
        answer = text_of(output->bytes).front();
      }
    }
    return answer;
  }

  void send(tcp::StreamId id) { log({id, tcp::event::Data{sent_.at(id)++, bytes_of("?")}}); }

  double spread(double least, double most) {
    return least * std::pow(most / least, static_cast<double>(random_() % 5) / 4);
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  const Duration length_ = std::lround(spread(1, 200)) * 1ms;

 private:
  void log(const tcp::Event& event) {
    Writer write(rig_.network);
    write(event);
  }

  Rig rig_;
  double price_ = spread(0.01, 100);
  uint64_t last_turn_ = 0;
  std::array<tcp::Offset, 3> sent_{};
};

TEST_P(Rounds, NeitherInputNorThreadsStarve) {
  const size_t kind = GetParam() % (kKinds.size() + 1);
  std::string loops(std::lround(spread(1, 50)), ' ');
  for (char& loop : loops) loop = kKinds[kind < kKinds.size() ? kind : random_() % kKinds.size()];
  const bool is_greedy = random_() % 3 == 0;
  SCOPED_TRACE(fmt::format("{}, rounds of {} ms, greedy: {}", loops, length_ / 1ms, is_greedy));
  start(loops);

  // The rounds that an answer takes, and whether all loops had got on.
  const auto ask = [&](int patience) {
    send(kLight);
    for (int waited = 1; waited <= patience; ++waited) {
      if (const auto answer = run_round(is_greedy)) return std::pair(waited, answer == 'y');
    }
    throw Error("input had no turn in {} rounds", patience);
  };
  // A thread may wait for each of the others once. So may the reader, but only if it has used up a
  // share, as it may to start the loops, or if a greedy neighbour leaves it no room.
  const int rotation = 2 * static_cast<int>(loops.size()) + 4;
  const int patience = ask(8 * rotation).first > 1 || is_greedy ? rotation : 1;
  for (int rounds = 0, since_all_ran = 0; rounds < 2 * rotation;) {
    const auto [waited, all_ran] = ask(patience);
    rounds += waited;
    since_all_ran = all_ran ? 0 : since_all_ran + waited;
    ASSERT_LE(since_all_ran, rotation) << "a thread starves";
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rounds, testing::Range(0, 30));

void start_listening(Rig& rig, const std::string& script) {
  Start start = start_of({"/usr/bin/python3", "-c",
                          "import _thread, os, select, socket, struct, time\n"
                          "port = socket.create_server(('', 7000))\n" +
                              script});
  start.server.memory_limit = 0;
  start.server.virtual_address = {0xc6120001};
  rig.settle({start});
}

constexpr tcp::StreamId kCrowd = 40;

void connect_crowd(Rig& rig) {
  for (tcp::StreamId id = 1; id <= kCrowd; ++id) {
    const tcp::Handshake handshake{.local = Endpoint{0xc6120001, 7000},
                                   .peer = Endpoint{0xc6120002, static_cast<uint16_t>(id)},
                                   .mss = 1460};
    Writer{rig.network}(tcp::Event{id, tcp::event::Opened{handshake}},
                        tcp::Event{id, tcp::event::Established{65535}});
  }
  rig.settle();
}

// Each is priced at a quarter of a millisecond.
void send_requests(Rig& rig) {
  const Bytes request(1000);
  for (tcp::StreamId id = 1; id <= kCrowd; ++id) {
    Writer{rig.network}(tcp::Event{id, tcp::event::Data{0, request}});
  }
}

TEST(ProcessorTime, LeavesOutAFreeze) {
  Rig rig;
  Ran ran = rig.run({start_of({"/usr/bin/python3", "-c", R"(
import os, resource, time
resource.setrlimit(resource.RLIMIT_CPU, (2, 2))
time.sleep(3600)
while True: os.getppid(), sum(range(3000)))"})});
  rig.settle();
  rig.let_pass(2h);
  const auto next_round = [&] { return tcp::Round{20ms, {ran.last_turn, ran.turn_times}}; };
  for (int round = 0; round < 3; ++round) ran = rig.run({next_round()});

  const uint64_t calls = rig.launcher().calls();
  rig.send({next_round()});
  while (rig.launcher().calls() == calls) continue;
  kill(-rig.launcher().pid(), SIGSTOP);
  std::this_thread::sleep_for(2s);
  kill(-rig.launcher().pid(), SIGCONT);
  ran = std::get<Ran>(rig.receive().value());
  for (int round = 0; round < 3; ++round) ran = rig.run({next_round()});
  EXPECT_TRUE(ran.server_alive);
}

TEST(Timers, InputGetsAsLongAsTheyTook) {
  for (const uint32_t microseconds : {10, 15'000}) {
    Rig rig;
    start_listening(rig, "while True: time.sleep(100)");
    connect_crowd(rig);
    rig.let_pass(101s);
    const Ran ran = rig.run({tcp::Round{1ms}});
    send_requests(rig);
    const tcp::Round next{1ms, {ran.last_turn, {microseconds}}};
    EXPECT_EQ(rig.run({next}).runnable, microseconds == 10);
  }
}

// Each client's thread waits for 100 s, of which the `last` pass while most of the input is hidden.
bool times_nobody_out(const std::string& wait, Duration last = 100s) {
  Rig rig;
  start_listening(rig, fmt::format("def serve(client):\n"
                                   "  try: {}; client.recv(1000)\n"
                                   "  except Exception: os._exit(1)\n"
                                   "while True: _thread.start_new_thread(serve, port.accept()[:1])",
                                   wait));
  connect_crowd(rig);
  rig.let_pass(100s - last);
  send_requests(rig);
  Ran ran = rig.run({tcp::Round{1ms}});
  EXPECT_TRUE(ran.server_alive && ran.runnable);
  rig.let_pass(last * 101 / 100);
  for (int left = 1000; left > 0 && ran.runnable; --left) ran = rig.run({tcp::Round{1ms}});
  return ran.server_alive && !ran.runnable;
}

TEST(Timers, NoWaitEndsWhileItsInputWaitsForATurn) {
  for (const std::string wait :
       {"client.settimeout(100)", "select.select([client], [], [], 100); client.setblocking(False)",
        "client.setsockopt(1, socket.SO_RCVTIMEO, struct.pack('qq', 100, 0))"}) {
    EXPECT_TRUE(times_nobody_out(wait)) << wait;
  }
}

TEST(Timers, NorDoesThatOfAnEventLoop) {
  for (const std::string wait :
       {"e = select.epoll(); e.register(client, 1); assert e.poll(100)",
        "e, o = select.epoll(), select.epoll(); e.register(client, 1); o.register(e, 1); "
        "assert o.poll(100)"}) {
    EXPECT_TRUE(times_nobody_out(wait + "; client.setblocking(False)")) << wait;
  }
}

// An expected failure: journal/bugs/some-waits-still-count-against-clients.md
TEST(Timers, NorDoesThatOfAnEventLoopWhoseInputCameJustInTime) {
  EXPECT_TRUE(times_nobody_out("client.settimeout(100)", 200ms));
  const bool all_were_served = times_nobody_out(
      "e = select.epoll(); e.register(client, 1); assert e.poll(100); client.setblocking(False)",
      200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_were_served), "all_were_served");
}

TEST(Timers, TheyFireOnceARound) {
  Rig rig;
  const auto timer = rig.settle({start_of({"/bin/sleep", "100"})}).next_timer;
  rig.run({tcp::Round{200ms}});
  rig.let_pass(101s);
  EXPECT_EQ(rig.run().next_timer, timer);
  EXPECT_FALSE(rig.run({tcp::Round{200ms}}).server_alive);
}

}  // namespace
}  // namespace understudy::runtime
