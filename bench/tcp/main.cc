// Times tcp::Stack and tcp::Streams by themselves, against the number of connections. Clients are
// scripted, take turns at random, and use timestamps; the log is a function call.
#include <malloc.h>

#include <algorithm>
#include <random>

#include "base/packet_batch.h"
#include "tcp/packet.h"
#include "tcp/stack.h"
#include "tcp/streams.h"

namespace understudy::tcp {
namespace {

constexpr Endpoint kServer{0xc6120001, 564};
constexpr Ipv4 kFirstClient = 0x0a000000;

size_t heap_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

template <class Work>
void timed(Duration& total, Work&& work) {
  const Instant start = Clock::now();
  work();
  total += Clock::now() - start;
}

class Bench {
 public:
  struct Times {
    Duration stack = Duration::max();
    Duration streams = Duration::max();
  };

  explicit Bench(size_t connections) {
    stack_.lead(now_);
    streams_.listen(kServer.port);
    turn();
    for (uint32_t i = 0; i < connections; ++i) {
      clients_.push_back({.source = {kFirstClient + i, 40000},
                          .destination = kServer,
                          .flags = kAck,
                          .window = UINT16_MAX,
                          .timestamps = Timestamps{1, 0}});
      Segment syn = clients_.back();
      syn.flags = kSyn;
      syn.mss = 1460;
      syn.window_scale = 7;
      syn.sack_permitted = true;
      append_segment(inbound_, syn);
      turn();
      ++clients_.back().sequence;
      send(clients_.back(), {});
    }
  }

  // The time for one request and its echo, in the best of several rounds.
  Times requests(size_t size, size_t per_entry, size_t entries) {
    const Bytes payload(size);
    Times best;
    for (int round = 0; round < 7; ++round) {
      spent_ = {0ns, 0ns};
      echoed_ = 0;
      for (size_t entry = 0; entry < entries; ++entry) {
        for (size_t i = 0; i < per_entry; ++i) send(clients_[random_() % clients_.size()], payload);
        turn();
        // Most clients are slow to ask again, so their acknowledgments come by themselves.
        for (const size_t index : std::exchange(answered_, {})) send(clients_[index], {});
      }
      const int64_t count = echoed_ / size;
      best = {std::min(best.stack, spent_.stack / count),
              std::min(best.streams, spent_.streams / count)};
    }
    return best;
  }

  Duration takeover() {
    Duration best = Duration::max();
    for (int round = 0; round < 7; ++round) {
      stack_.follow();
      Duration spent{};
      timed(spent, [this] { stack_.lead(now_); });
      best = std::min(best, spent);
    }
    return best;
  }

  // Completes the last handshakes and exchanges, and returns the memory that is not ours.
  size_t quiesce() {
    for (Segment& client : clients_) {
      send(client, {});
      turn();
    }
    answered_.clear();
    return clients_.capacity() * sizeof(Segment) + buffer_.capacity();
  }

 private:
  void send(Segment& client, ByteView payload) {
    client.payload = payload;
    append_segment(inbound_, client);
    client.sequence += payload.size();
  }

  void turn() {
    now_ += 200us;
    SharedBytes events;
    Actions actions;
    timed(spent_.stack, [&] {
      stack_.receive_batch(inbound_, 0, false, now_);
      events = stack_.take_events().encoded;
      stack_.apply_events(events, now_);
    });
    timed(spent_.streams, [&] {
      for (const auto& change : streams_.apply(events).streams) {
        while (const size_t size = streams_.read(change.id, buffer_)) {
          echoed_ += streams_.write(change.id, ByteView(buffer_).first(size));
        }
      }
      while (streams_.accept(kServer.port)) continue;
      actions = streams_.take_actions();
    });
    inbound_.clear();
    outbound_.clear();
    timed(spent_.stack, [&] {
      stack_.apply_actions(actions, now_);
      stack_.run_timers(now_);
      stack_.transmit([this](Route) { return &outbound_; }, now_);
    });
    for_each_packet(outbound_.joined(),
                    [this](ByteView packet) { hear(peek_segment(packet).value()); });
  }

  void hear(const Segment& segment) {
    const size_t index = segment.destination.address.v4() - kFirstClient;
    clients_[index].acknowledgment = segment.sequence + segment.length();
    if (!segment.payload.empty()) answered_.push_back(index);
  }

  Instant now_{1h};
  Stack stack_{{kServer.address, 1}, {}};
  Streams streams_;
  std::vector<Segment> clients_;
  std::vector<size_t> answered_;
  std::minstd_rand random_;
  Bytes inbound_;
  Pieces outbound_;
  Bytes buffer_ = Bytes(64 * kKiB);
  Times spent_{0ns, 0ns};
  size_t echoed_ = 0;
};

void run() {
  fmt::print("A request is 64 bytes in, 64 bytes out and the client's ACK: three packets.\n\n");
  fmt::print("connections  Stack ns/request  Streams ns/request  idle bytes  lead() ms\n");
  for (const size_t connections : {300, 3000, 10'000, 30'000}) {
    const size_t before = heap_in_use();
    Bench bench(connections);
    bench.quiesce();
    const Bench::Times times = bench.requests(64, 64, 1500);
    const size_t foreign = bench.quiesce();
    const size_t idle = (heap_in_use() - before - foreign) / connections;
    fmt::print("{:11} {:17} {:19} {:11} {:10.2f}\n", connections, times.stack.count(),
               times.streams.count(), idle, to_milliseconds(bench.takeover()));
  }
  constexpr size_t kLarge = 64'000;
  fmt::print("\nLarge segments, GB/s each way:\n");
  for (const size_t per_entry : {1, 16}) {
    Bench bench(300);
    bench.quiesce();
    const Bench::Times times = bench.requests(kLarge, per_entry, 3200 / per_entry);
    fmt::print("{:2} in an entry: Stack {:.1f}, Streams {:.1f}\n", per_entry,
               double{kLarge} / times.stack.count(), double{kLarge} / times.streams.count());
  }
}

}  // namespace
}  // namespace understudy::tcp

int main() {
  understudy::tcp::run();
}
