// Measures the real gateway process alone, between kernel TCP clients and a Mirror, in a network
// namespace of its own. Busy connections echo messages as fast as they can. One more, on the last
// group, sends a small request every millisecond and times it.
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/temporary_folder.h"
#include "lab/namespaces.h"
#include "lab/process.h"
#include "mirror.h"

namespace understudy::bench {
namespace {

constexpr uint16_t kEchoPort = 7;

struct Options {
  size_t groups = 1;
  size_t busy_groups = 1;
  size_t connections = 3000;
  size_t bytes = 64;
  size_t client_threads = 4;
  unsigned threads = 0;
  int seconds = 3;
};

config::Config write_config(const Path& folder, const Options& options) {
  std::string text =
      "key_file = 'key'\n[defaults]\ncommand = ['true']\nports = 'all'\n"
      "[[gateway]]\nname = 'g'\naddress = '127.0.0.1:7400'\n";
  if (options.threads != 0) text += fmt::format("threads = {}\n", options.threads);
  for (size_t i = 1; i <= options.groups; ++i) {
    text +=
        fmt::format("[[group]]\nname = '{0}'\nvirtual_address = '198.18.0.{0}'\nreplicas = [", i);
    for (int slot = 0; slot < kReplicas; ++slot) {
      text += fmt::format("{{name = '{0}-{1}', address = '127.1.{0}.{1}:7400'}},", i, slot);
    }
    text += "]\n";
  }
  replace_file(folder / "key", bytes_of(link::format_keys({link::Key::generate()})));
  replace_file(folder / "config", bytes_of(text));
  return config::load_config(folder / "config");
}

// Retries while the gateway starts.
Fd connect_to(const config::Group& group) {
  const sockaddr_in address = to_sockaddr({group.virtual_address.first().v4(), kEchoPort});
  for (const Instant deadline = Clock::now() + 30s;; std::this_thread::sleep_for(10ms)) {
    Fd socket(must(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot create a socket"));
    const int on = 1;
    setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    const int result =
        connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
    if (result == 0) return socket;
    if (Clock::now() > deadline) must(result, "cannot connect to group {}", group.name);
  }
}

// Sends back whatever it receives, so each connection keeps one message under way.
void keep_busy(const std::stop_token& stop, const std::vector<Fd>& sockets, size_t bytes,
               std::atomic<uint64_t>& bytes_echoed) {
  EventLoop loop;
  Bytes buffer(bytes);
  uint64_t uncounted = 0;
  for (const Fd& socket : sockets) {
    loop.watch(socket.get(), EPOLLIN, [&, fd = socket.get()](uint32_t) {
      const ssize_t count = must(read(fd, buffer.data(), bytes), "a connection failed");
      uncounted += must(write(fd, buffer.data(), count), "a connection failed");
    });
    must(write(socket.get(), buffer.data(), bytes), "a connection failed");
  }
  while (!stop.stop_requested()) {
    loop.wait(Clock::now() + 100ms);
    bytes_echoed += std::exchange(uncounted, 0);
  }
}

std::vector<Duration> probe(const Fd& socket, Duration length) {
  std::vector<Duration> times;
  std::array<char, 64> message{};
  for (const Instant end = Clock::now() + length; Clock::now() < end;
       std::this_thread::sleep_for(1ms)) {
    const Instant start = Clock::now();
    must(write(socket.get(), message.data(), message.size()), "the probe failed");
    must(recv(socket.get(), message.data(), message.size(), MSG_WAITALL), "the probe failed");
    times.push_back(Clock::now() - start);
  }
  std::sort(times.begin(), times.end());
  return times;
}

double cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec used{};
  clock_getcpuclockid(pid, &clock);
  clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

void measure(const config::Config& config, const Options& options, pid_t gateway) {
  // The probe's group has a thread to itself, unless it is also the only group.
  std::vector<std::vector<const config::Group*>> shares(std::min<size_t>(options.groups, 4));
  shares.back().push_back(&config.groups.back());
  for (size_t i = 0; i + 1 < options.groups; ++i) {
    shares[i % (shares.size() - 1)].push_back(&config.groups[i]);
  }
  std::list<Mirror> mirrors;
  for (const auto& share : shares) mirrors.emplace_back(link::load_keys(config.key_file), share);

  const Fd prober = connect_to(config.groups.back());
  std::vector<std::vector<Fd>> sockets(options.client_threads);
  for (size_t i = 0; i < options.connections; ++i) {
    sockets[i % sockets.size()].push_back(connect_to(config.groups.at(i % options.busy_groups)));
  }
  std::atomic<uint64_t> bytes = 0;
  std::list<std::jthread> clients;
  for (const auto& share : sockets) {
    clients.emplace_back(keep_busy, std::cref(share), options.bytes, std::ref(bytes));
  }
  const auto totals = [&] {
    uint64_t packets = 0;
    for (const Mirror& mirror : mirrors) packets += mirror.packets_echoed();
    return std::array{static_cast<double>(packets), static_cast<double>(bytes),
                      cpu_seconds(gateway)};
  };

  probe(prober, 500ms);
  const Instant start = Clock::now();
  const std::array before = totals();
  const std::vector<Duration> times = probe(prober, std::chrono::seconds(options.seconds));
  const std::array after = totals();
  const auto rate = [&, length = to_milliseconds(Clock::now() - start) / 1000](size_t i) {
    return (after.at(i) - before.at(i)) / length;
  };
  fmt::print(
      "{:.0f} packets/s and {:.0f} MB/s each way, on {:.2f} cores; probe p50 {:.3f} ms, "
      "p99 {:.3f} ms\n",
      rate(0), rate(1) / 1e6, rate(2), to_milliseconds(times[times.size() / 2]),
      to_milliseconds(times[times.size() * 99 / 100]));
}

void run(const Options& options) {
  const rlimit files{options.connections + 4096, options.connections + 4096};
  must(setrlimit(RLIMIT_NOFILE, &files), "cannot open that many connections");
  lab::leave_host();
  lab::Job({"ip", "-batch", "-"}, "link set lo up\naddress add 10.1.0.2 dev lo\n").finish();
  const TemporaryFolder folder;
  const config::Config config = write_config(folder.path(), options);
  const Path program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("understudy");
  const pid_t gateway =
      lab::spawn({program, "gateway", "--config", config.file, "--name", "g"},
                 [] { dup2(open_file("/dev/null", O_WRONLY).get(), STDERR_FILENO); });
  measure(config, options, gateway);
}

}  // namespace
}  // namespace understudy::bench

int main(int argc, char** argv) {
  understudy::bench::Options options;
  CLI::App app("Measures a gateway's throughput, cost and delay.");
  app.option_defaults()->always_capture_default();
  app.add_option("--groups", options.groups)->check(CLI::Range(1, 250));
  app.add_option("--busy-groups", options.busy_groups, "How many share the busy connections")
      ->check(CLI::Range(1, 250));
  app.add_option("--connections", options.connections, "Busy ones");
  app.add_option("--bytes", options.bytes, "Of each message")->check(CLI::Range(1, 64000));
  app.add_option("--client-threads", options.client_threads)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads, "The gateway's setting");
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  try {
    understudy::bench::run(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "gateway-bench: {}\n", error.what());
    return 1;
  }
}
