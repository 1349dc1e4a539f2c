// Seeded sequences of calls, which reach the combinations that nobody thought to write down.
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <cstring>
#include <set>

#include "tests/syscalls/file_support.h"
#include "tests/syscalls/inet_support.h"
#include "tests/syscalls/random_steps.h"

namespace understudy::syscalls {
namespace {

class RandomCalls : public RandomSteps {};

TEST_F(RandomCalls, OnFilesThatAreCopiedFromEachOtherInWholeBlocks) {
  constexpr off_t kBlock = 4096;
  constexpr off_t kSpan = 12 * kBlock;
  std::vector<Fd> files;
  for (const char* name : {"a", "b", "c"}) files.emplace_back(open(name, O_RDWR | O_CREAT, 0644));
  const std::string text = pattern(2 * kSpan);
  int fd = 0;
  off_t at = 0;
  off_t size = 0;
  const auto copy = [&] {
    off_t from = below(12) * kBlock;
    off_t to = below(12) * kBlock;
    for (ssize_t count = 1, source = files.at(below(3)).get(); count > 0; size -= count) {
      count = copy_file_range(source, &from, fd, &to, size, 0);
    }
    OBSERVE(to);
  };
  const Steps steps{
      copy,
      copy,
      [&] { OBSERVE(pwrite(fd, &text[below(kSpan)], size, at)); },
      [&] { OBSERVE(ftruncate(fd, kSpan / 2 + at)); },
      [&] { OBSERVE(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, size)); },
      [&] {
        auto* pages = static_cast<char*>(mmap(nullptr, kSpan, PROT_WRITE, MAP_SHARED, fd, 0));
        if (at < lseek(fd, 0, SEEK_END)) pages[at] = '*';
        munmap(pages, kSpan);
      },
  };
  for (int step = 0; step < 1000; ++step) {
    fd = files.at(below(3)).get();
    at = below(kSpan);
    size = below(5 * kBlock);
    take_one_of(steps);
    for (const Fd& each : files)
      OBSERVE(std::hash<std::string>()(text_at(each.get(), 0, 2 * kSpan)) >> 1);
  }
}

TEST_F(RandomCalls, OnOneFileThatIsAlsoMapped) {
  constexpr off_t kSpan = 70'000;
  const std::array<Fd, 4> files{Fd(open("file", O_RDWR | O_CREAT, 0644)), Fd(open("file", O_RDWR)),
                                Fd(open("file", O_RDWR | O_APPEND)), Fd(open("file", O_RDONLY))};
  const auto file = [&] { return files.at(below(files.size())).get(); };
  const Fd other(open("other", O_RDWR | O_CREAT, 0644));
  std::string text = pattern(kSpan);
  put(other, text);
  int fd = 0;
  off_t at = 0;
  off_t size = 0;
  off_t length = 0;
  char* pages = nullptr;
  const auto remap = [&] {
    if (pages) munmap(pages, kSpan);
    pages = static_cast<char*>(mmap(nullptr, kSpan, PROT_WRITE, MAP_SHARED, files[0].get(), 0));
  };
  const Steps steps{
      [&] { OBSERVE(write(fd, text.data(), size)); },
      [&] { OBSERVE(pwrite(fd, text.data(), size, at)); },
      [&] { OBSERVE(read(fd, text.data(), size)); },
      [&] { OBSERVE(lseek(fd, at - kSpan / 4, below(3))); },
      [&] { OBSERVE(ftruncate(fd, at)); },
      [&] { OBSERVE(fallocate(fd, below(2) * FALLOC_FL_KEEP_SIZE, at, size)); },
      [&] { OBSERVE(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, size)); },
      [&] { OBSERVE(copy_file_range(other.get(), &at, fd, nullptr, size, 0)); },
      [&] { OBSERVE(copy_file_range(file(), &at, fd, nullptr, size, 0)); },
      [&] { OBSERVE(sendfile(fd, other.get(), &at, size)); },
      [&] {
        std::memset(pages + at, '*', std::clamp<off_t>(std::min(length, kSpan) - at, 0, size));
      },
      [&] { remap(); },
  };
  remap();
  for (int step = 0; step < 3000; ++step) {
    fd = file();
    at = below(kSpan);
    size = below(8) == 0 ? 0 : below(9000);
    take_one_of(steps);
    const std::string content = text_at(files[3].get(), 0, 10 * kSpan);
    length = std::ssize(content);
    OBSERVE(fmt::format("{} {} {:x}", lseek(fd, 0, SEEK_CUR), length,
                        std::hash<std::string>()(content)));
    if (step % 100 == 0) usleep(1000);
  }
}

int watch(const Fd& epoll, const Fd& fd, uint32_t events) {
  epoll_event event{events, {}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd.get(), &event);
}

uint32_t reported_by(const Fd& epoll) {
  epoll_event event{};
  epoll_wait(epoll.get(), &event, 1, 0);
  return event.events;
}

int unread_in(const Fd& fd) {
  int count = 0;
  return ioctl(fd.get(), FIONREAD, &count) < 0 ? -1 : count;
}

// Kernels differ in which they report of a datagram socket that is both shut down and unconnected.
ssize_t send_three(const Fd& fd, bool is_shut) {
  const ssize_t sent = send(fd.get(), "abc", 3, MSG_DONTWAIT);
  if (sent < 0 && errno == ENOTCONN && is_shut &&
      option_of(fd, SOL_SOCKET, SO_TYPE) == SOCK_DGRAM) {
    errno = EPIPE;
  }
  return sent;
}

class RandomSocketCalls : public RandomCalls {
 protected:
  void run(const std::function<Ends()>& connect) {
    signal(SIGPIPE, SIG_IGN);
    for (int round = 0; round < 300; ++round) {
      OBSERVE(round);
      Ends ends = connect();
      shut_.clear();
      const Fd epoll(epoll_create1(0));
      watch(epoll, ends.out, EPOLLIN | EPOLLOUT | EPOLLRDHUP);
      for (int step = 0; step < 10; ++step) {
        const bool is_first = !ends.in || OBSERVE(below(2)) == 0;
        use(is_first ? ends.out : ends.in, !is_first);
        OBSERVE(events_of(ends.out));
        OBSERVE(reported_by(epoll));
      }
    }
  }

 private:
  void use(Fd& fd, bool may_close) {
    Steps steps{
        [&] { OBSERVE(send_three(fd, shut_.contains(fd.get()))); },
        [&] { OBSERVE(take(fd, 2, MSG_DONTWAIT)); },
        [&] { OBSERVE(take(fd, 9, MSG_DONTWAIT | MSG_PEEK)); },
        [&] { OBSERVE(take(fd, 9, MSG_DONTWAIT | MSG_WAITALL)); },
        [&] {
          const int how = OBSERVE(below(3));
          if (OBSERVE(shutdown(fd.get(), how)) == 0 && how != SHUT_RD) shut_.insert(fd.get());
        },
        [&] { OBSERVE(option_of(fd, SOL_SOCKET, SO_ERROR)); },
        [&] { OBSERVE(unread_in(fd)); },
        [&] {
          OBSERVE(set_option(fd, SOL_SOCKET, SO_LINGER, linger{1, 0}));
        },
    };
    steps.push_back(steps.front());
    if (may_close) steps.emplace_back([&] { OBSERVE(close(fd.release())); });
    take_one_of(steps);
  }

  std::set<int> shut_;  // For writing.
};

TEST_F(RandomSocketCalls, OnUnixStreams) {
  run([] { return make_socket_pair(SOCK_STREAM); });
}

TEST_F(RandomSocketCalls, OnUnixPackets) {
  run([] { return make_socket_pair(SOCK_SEQPACKET); });
}

TEST_F(RandomSocketCalls, OnUnixDatagrams) {
  run([] { return make_socket_pair(SOCK_DGRAM); });
}

TEST_F(RandomSocketCalls, OnTcp) {
  const Listener listener;
  run([&] {
    Ends ends = listener.connect();
    for (const Fd* fd : {&ends.in, &ends.out}) set_option(*fd, SOL_TCP, TCP_NODELAY, 1);
    return ends;
  });
}

}  // namespace
}  // namespace understudy::syscalls
