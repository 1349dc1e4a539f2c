// One data link over loopback, with a thread at each end. Bulk flows one way, both ways or not at
// all, while the dialer times small messages that the listener echoes.
#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "base/buffer.h"
#include "link/transport/bundle.h"

namespace understudy::link {
namespace {

struct Options {
  double seconds = 1;
  int directions = 1;
  size_t message_kib = 256;
  size_t piece_bytes = 0;
  size_t queue_kib = 1024;
  int gap_us = 1000;
};

struct Parcel {
  bool is_probe = false;
  Pieces payload;
};

double cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// Enough different payloads that none is still in a core's own cache when its turn comes again.
std::vector<Parcel> make_bulk(const Options& options) {
  const size_t size = options.message_kib * kKiB;
  const size_t step = options.piece_bytes == 0 ? size : options.piece_bytes;
  std::vector<Parcel> bulk(16 * kMiB / size + 1);
  for (Parcel& parcel : bulk) {
    Buffer buffer(size);
    buffer.append(Bytes(size, 1));
    const SharedBytes whole = buffer.share();
    for (size_t at = 0; at < size; at += step) {
      if (step < size) parcel.payload.copy(Bytes(66));
      parcel.payload.refer(whole.share(ByteView(whole).subspan(at, std::min(step, size - at))));
    }
  }
  return bulk;
}

class End {
 public:
  End(const Options& options, const Keys& keys, bool dials)
      : options_(options), dials_(dials), hub_(loop_, keys) {
    if (options.directions > (dials ? 0 : 1)) bulk_ = make_bulk(options);
  }

  Hub& hub() { return hub_; }
  Bundle& bundle() { return bundle_; }

  void run(Instant end) {
    const double cpu_before = cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
    for (Instant now = Clock::now(); now < end; now = Clock::now()) {
      if (bundle_.up()) send(now);
      hub_.flush(now);
      loop_.wait(std::min({end, hub_.deadline(), dials_ && bundle_.up() ? probe_at_ : kNever}));
    }
    cpu = cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - cpu_before;
  }

  double cpu = 0;
  size_t received = 0;
  std::vector<Duration> round_trips;

 private:
  void send(Instant now) {
    if (dials_ && now >= probe_at_) {
      probe_at_ = kNever;
      probed_at_ = now;
      bundle_.send(probe_);
    }
    while (!bulk_.empty() && bundle_.queued_bytes() < options_.queue_kib * kKiB) {
      bundle_.send(bulk_[sent_++ % bulk_.size()]);
    }
  }

  void hear(const Message& message) {
    const auto parcel = message.as<Parcel>();
    if (!parcel.is_probe) {
      received += parcel.payload.size();
    } else if (!dials_) {
      bundle_.send(parcel);
    } else {
      const Instant now = Clock::now();
      round_trips.push_back(now - probed_at_);
      probe_at_ = now + std::chrono::microseconds(options_.gap_us);
    }
  }

  const Options& options_;
  const bool dials_;
  const Parcel probe_{true, Pieces(Bytes(128))};
  std::vector<Parcel> bulk_;
  size_t sent_ = 0;
  Instant probe_at_;
  Instant probed_at_;
  EventLoop loop_;
  Hub hub_;
  Bundle bundle_{hub_, {.message = [this](const Message& message) { hear(message); }}};
};

void measure(const Options& options) {
  const Keys keys = {Key::generate()};
  End dialer(options, keys, true);
  End callee(options, keys, false);
  const Listener listener(callee.hub(), {INADDR_LOOPBACK, 0}, "group", "b",
                          [&](const Hello& hello, Link link) {
                            callee.bundle().accept(hello.purpose, std::move(link));
                          });
  dialer.bundle().dial(listener.address(), {Purpose::kPeerData, "group", "a", "b"});

  const double cpu_before = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  const Instant end = Clock::now() + std::chrono::milliseconds(std::lround(options.seconds * 1000));
  std::thread other([&] { callee.run(end); });
  dialer.run(end);
  other.join();
  const double cpu = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;

  std::vector<Duration>& times = dialer.round_trips;
  if (times.empty()) throw Error("no small message came back");
  std::ranges::sort(times);
  const auto microseconds = [&](size_t percent) {
    return times[times.size() * percent / 100] / 1.0us;
  };
  fmt::print("round trip {:.1f} / {:.1f} µs (p50 / p99); ", microseconds(50), microseconds(99));
  if (options.directions == 0) {
    return fmt::print("{:.1f} µs of CPU each\n", cpu * 1e6 / static_cast<double>(times.size()));
  }
  const double there = static_cast<double>(callee.received) / 1e6;
  const double back = static_cast<double>(dialer.received) / 1e6;
  fmt::print("{:.0f} + {:.0f} MB/s; loops {:.0f}% and {:.0f}% busy; {:.2f} CPU s/GB\n",
             there / options.seconds, back / options.seconds, 100 * dialer.cpu / options.seconds,
             100 * callee.cpu / options.seconds, 1000 * cpu / (there + back));
}

}  // namespace
}  // namespace understudy::link

int main(int argc, char** argv) try {
  understudy::link::Options options;
  CLI::App app("Measures one data link over loopback.");
  app.add_option("--seconds", options.seconds);
  app.add_option("--directions", options.directions, "In how many bulk flows")
      ->check(CLI::Range(2));
  app.add_option("--message-kib", options.message_kib)->check(CLI::PositiveNumber);
  app.add_option("--piece-bytes", options.piece_bytes, "Send packets with payloads of this size");
  app.add_option("--queue-kib", options.queue_kib, "How much bulk a sender keeps queued");
  app.add_option("--gap-us", options.gap_us, "The rest between small messages");
  CLI11_PARSE(app, argc, argv);
  understudy::link::measure(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());  // NOLINT(cert-err33-c)
  return 1;
}
