// Compares ways for an event loop to start a durable write and hear of its end.
//   submit-bench FOLDER KIB WRITES_PER_SECOND SECONDS LOOPS METHOD...
// Each loop has its own file, and one write in flight.
#include <fcntl.h>
#include <libaio.h>
#include <liburing.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <fstream>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "base/files.h"
#include "base/worker.h"

namespace understudy {
namespace {

constexpr uint64_t kFileSize = 32 * kMiB;

class Method {
 public:
  virtual ~Method() = default;
  virtual void submit(int file, const iovec& bytes, off_t offset) = 0;
  bool done = false;
};

class OnThread : public Method {
 public:
  OnThread(EventLoop& loop, bool flush_apart) : loop_(loop), flush_apart_(flush_apart) {}
  void submit(int file, const iovec& bytes, off_t offset) override {
    worker_.submit([=, this] {
      must(pwritev2(file, &bytes, 1, offset, flush_apart_ ? 0 : RWF_DSYNC), "cannot write");
      if (flush_apart_) must(fdatasync(file), "cannot write");
      loop_.post([this] { done = true; });
    });
  }

 private:
  EventLoop& loop_;
  bool flush_apart_;
  Worker worker_;
};

class WithAio : public Method {
 public:
  explicit WithAio(EventLoop& loop) {
    INVARIANT(io_setup(8, &context_) == 0);
    loop.watch(event_.get(), EPOLLIN | EPOLLET, [this](uint32_t) {
      io_event result{};
      if (io_getevents(context_, 0, 1, &result, nullptr) == 0) return;
      INVARIANT(static_cast<long>(result.res) > 0);
      done = true;
    });
  }
  void submit(int file, const iovec& bytes, off_t offset) override {
    iocb request{};
    iocb* list = &request;
    io_prep_pwritev2(list, file, &bytes, 1, offset, RWF_DSYNC);
    io_set_eventfd(list, event_.get());
    INVARIANT(io_submit(context_, 1, &list) == 1);
  }

 private:
  io_context_t context_{};
  Fd event_{eventfd(0, 0)};
};

class WithUring : public Method {
 public:
  WithUring(EventLoop& loop, unsigned flags, bool flush_apart)
      : flags_(flags), flush_apart_(flush_apart) {
    INVARIANT(io_uring_queue_init(8, &ring_, 0) == 0);
    loop.watch(ring_.ring_fd, EPOLLIN, [this](uint32_t) {
      for (io_uring_cqe* result = nullptr; io_uring_peek_cqe(&ring_, &result) == 0;) {
        INVARIANT(result->res >= 0);
        io_uring_cqe_seen(&ring_, result);
        done = true;
      }
    });
  }
  ~WithUring() override { io_uring_queue_exit(&ring_); }
  void submit(int file, const iovec& bytes, off_t offset) override {
    io_uring_sqe* write = io_uring_get_sqe(&ring_);
    io_uring_prep_writev2(write, file, &bytes, 1, offset, flush_apart_ ? 0 : RWF_DSYNC);
    write->flags = flags_ | (flush_apart_ ? IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS : 0);
    if (flush_apart_) io_uring_prep_fsync(io_uring_get_sqe(&ring_), file, IORING_FSYNC_DATASYNC);
    INVARIANT(io_uring_submit(&ring_) > 0);
  }

 private:
  io_uring ring_{};
  unsigned flags_;
  bool flush_apart_;
};

std::unique_ptr<Method> method_named(std::string_view name, EventLoop& loop) {
  if (name == "thread") return std::make_unique<OnThread>(loop, false);
  if (name == "thread-flush") return std::make_unique<OnThread>(loop, true);
  if (name == "aio") return std::make_unique<WithAio>(loop);
  if (name == "uring") return std::make_unique<WithUring>(loop, 0, false);
  if (name == "uring-flush") return std::make_unique<WithUring>(loop, 0, true);
  if (name == "uring-async") return std::make_unique<WithUring>(loop, IOSQE_ASYNC, false);
  throw Error("no method is named {}", name);
}

Duration cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// The kernel's threads finish asynchronous writes, so the process's own time says too little.
struct Cost {
  static Cost now() {
    Cost cost{cpu_time(CLOCK_PROCESS_CPUTIME_ID)};
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    cost.wakes = usage.ru_nvcsw + usage.ru_nivcsw;
    for (const auto& task : std::filesystem::directory_iterator("/proc")) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (!name.starts_with("kworker")) continue;
      int64_t ran = 0;
      int64_t waited = 0;
      int64_t slices = 0;
      std::ifstream(task.path() / "schedstat") >> ran >> waited >> slices;
      cost.kernel += ran * 1ns;
      cost.wakes += slices;
    }
    return cost;
  }

  Duration process{};
  Duration kernel{};
  int64_t wakes = 0;
};

struct Times {
  std::vector<Duration> submit;
  std::vector<Duration> whole;
  Duration loop_cpu{};
  int slept = 0;  // In submit().
};

int64_t sleeps() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

Times run(std::string_view name, int file, ByteView bytes, Duration gap, Instant end) {
  EventLoop loop;
  const std::unique_ptr<Method> method = method_named(name, loop);
  const iovec piece{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  Times times;
  for (uint64_t offset = 0; Clock::now() < end; offset = (offset + bytes.size()) % kFileSize) {
    const int64_t slept = sleeps();
    const Instant start = Clock::now();
    method->submit(file, piece, static_cast<off_t>(offset));
    times.submit.push_back(Clock::now() - start);
    times.slept += sleeps() > slept ? 1 : 0;
    while (!std::exchange(method->done, false)) loop.wait(kNever);
    times.whole.push_back(Clock::now() - start);
    while (Clock::now() < start + gap) loop.wait(start + gap);
  }
  times.loop_cpu = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  return times;
}

std::string spread_of(std::vector<Duration> times) {
  std::ranges::sort(times);
  return fmt::format("{:4}/{:5}/{:7}", times[times.size() / 2] / 1us,
                     times[times.size() * 99 / 100] / 1us, times.back() / 1us);
}

void compare(std::span<char*> words) {
  const uint64_t size = std::stoul(words[1]) * kKiB;
  const Duration gap = 1'000'000us / std::stoi(words[2]);
  const Duration length = 1ms * static_cast<int>(1000 * std::stod(words[3]));
  Buffer bytes(kFileSize);
  std::ranges::fill(bytes.room(), 7);
  std::vector<Fd> files;
  for (int i = 0; i < std::stoi(words[4]); ++i) {
    const Path path = Path(words[0]) / fmt::format("submit-bench.{}", i);
    files.push_back(open_file(path, O_WRONLY | O_CREAT | O_DIRECT));
    write_at(files.back().get(), bytes.room().first(kFileSize), 0);
    must(fsync(files.back().get()), "cannot write");
  }
  for (const char* name : words.subspan(5)) {
    std::vector<Times> each(files.size());
    const Cost before = Cost::now();
    const Duration own = cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    std::vector<std::jthread> loops;
    for (size_t i = 0; i < files.size(); ++i) {
      loops.emplace_back([&, i] {
        each[i] = run(name, files[i].get(), bytes.room().first(size), gap, Clock::now() + length);
      });
    }
    loops.clear();
    const Cost after = Cost::now();
    Times all;
    for (const Times& times : each) {
      all.submit.insert(all.submit.end(), times.submit.begin(), times.submit.end());
      all.whole.insert(all.whole.end(), times.whole.begin(), times.whole.end());
      all.loop_cpu += times.loop_cpu;
      all.slept += times.slept;
    }
    const auto count = static_cast<int64_t>(all.whole.size());
    fmt::print(
        "{:12} n {:5}  us p50/p99/max: write {} submit {}  slept {:4}  CPU us: loop {:3} process "
        "{:3} kworkers {:3}  wakes {:.1f}\n",
        name, count, spread_of(all.whole), spread_of(all.submit), all.slept,
        all.loop_cpu / count / 1us, (after.process - own) / count / 1us,
        (after.kernel - before.kernel) / count / 1us, 1.0 * (after.wakes - before.wakes) / count);
  }
}

}  // namespace
}  // namespace understudy

int main(int count, char** words) {
  understudy::compare({words + 1, words + count});
}
