// Seeded calls on files, on mappings of every kind, and on descriptors whose buffers lie in those
// mappings, made by several processes in turn. `compare.py --seeds` chooses the seeds.
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <csetjmp>
#include <csignal>
#include <filesystem>

#include "tests/syscalls/file_support.h"
#include "tests/syscalls/random_steps.h"

#define SEE(...) see(#__VA_ARGS__, (__VA_ARGS__))

namespace understudy::syscalls {
namespace {

constexpr off_t kPage = 4096;
constexpr off_t kArenaPages = 48;
constexpr off_t kFilePages = 24;
constexpr int kSteps = 500;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// Nothing else is ever mapped near it.
char* const kArena = reinterpret_cast<char*>(0x2000'0000'0000);

sigjmp_buf after_fault;

// The result of `access`, or the negative number of the signal that it raises.
int try_access(const std::function<int()>& access) {
  if (const int number = sigsetjmp(after_fault, 1)) return -number;
  return access();
}

class RandomMappings : public RandomSteps {
 protected:
  // If `as_linux`, the steps keep to what Linux does alike on every kernel and file system.
  // Otherwise only the runtime's two runs are compared, through their digests.
  void run_seeds(bool as_linux) {
    as_linux_ = as_linux;
    for (const int number : {SIGSEGV, SIGBUS}) {
      signal(number, [](int raised) { siglongjmp(after_fault, raised); });
    }
    signal(SIGPIPE, SIG_IGN);
    steps_ = memory_steps();
    for (const Steps& more : {memory_steps(), file_steps(), as_linux ? Steps() : loose_steps()}) {
      steps_.insert(steps_.end(), more.begin(), more.end());
    }
    const auto [first, count] = seeds();
    for (uint32_t value = first; value < first + count; ++value) {
      alarm(30);
      if (as_linux) OBSERVE(value);
      EXPECT_EQ(0, reap(spawn([&] { run_seed(value); })));
      std::filesystem::remove_all("work");
    }
  }

  int crowd_ = 0;  // So many more processes map the files, for most of the steps.

 private:
  static std::pair<uint32_t, uint32_t> seeds() {
    const char* const first = getenv("SUITE_FIRST_SEED");
    if (first == nullptr) return {0, 3};
    return {std::stoul(first), std::stoul(getenv("SUITE_SEEDS"))};
  }

  void run_seed(uint32_t value) {
    seed(value);
    ASSERT_EQ(mkdir("work", 0755) | chdir("work"), 0);
    seen_ = Fd(open("seen", O_RDWR | O_CREAT, 0644));
    put_file("plain", std::string(kPage, 'p'));
    plain_ = Fd(open("plain", O_RDWR));
    for (Fd& each : files_) {
      each = Fd(open(name(), O_RDWR | O_CREAT, 0644));
      ftruncate(each.get(), kFilePages * kPage);
    }
    if (crowd_ > 0) run_in_crowd();
    run(crowd_ > 0 ? kSteps / 5 : kSteps);
    for (off_t at = 0; at < kArenaPages * kPage; at += kPage) SEE(hash_page(kArena + at));
    munmap(kArena, 2 * kArenaPages * kPage);
    for (const Fd& each : files_) SEE(hash_file(each.get()));
  }

  void run_in_crowd() {
    for (const Fd& each : files_) {
      posix_fallocate(each.get(), 0, pages(kFilePages));
      ASSERT_NE(mmap(nullptr, kPage, PROT_READ, MAP_SHARED, each.get(), 0), MAP_FAILED);
    }
    std::vector<pid_t> crowd(crowd_);
    for (pid_t& member : crowd) member = spawn([] { pause(); });
    run(kSteps / 2);
    usleep(300'000);
    run(kSteps / 2);
    for (const pid_t member : crowd) {
      kill(member, SIGKILL);
      reap(member);
    }
  }

  void run(int count) {
    for (; count > 0; --count) {
      take_one_of(steps_);
      if (below(12) == 0) usleep(1);  // Ends the entry, so that a checkpoint can fall here.
    }
  }

  void see(std::string_view what, int64_t result) {
    if (as_linux_) return record(what, describe_result(result));
    pwrite(seen_.get(), &result, sizeof result, 0);
  }

  const char* name() { return std::array{"a", "b", "c"}.at(below(3)); }
  int file() { return files_.at(below(files_.size())).get(); }
  int descriptor() { return below(3) == 0 ? file() : others_.at(below(others_.size())).get(); }
  char* page() { return kArena + below(kArenaPages) * kPage; }
  // Few places, so that stores meet and undo each other.
  char* place() { return page() + below(4) * 1024; }
  off_t pages(off_t most) { return (1 + below(most)) * kPage; }
  off_t offset() { return below(kFilePages * kPage); }
  // On Linux, what becomes of a store past the end within the last page depends on write-back.
  off_t file_size() {
    return as_linux_ || below(2) == 0 ? pages(kFilePages + 1) - kPage : offset();
  }
  int protection() { return one_of({kReadWrite, kReadWrite, kReadWrite, PROT_READ, PROT_NONE}); }
  static bool is_mapped(char* start) { return msync(start, kPage, MS_ASYNC) == 0; }

  static int hash_page(const char* start) {
    return try_access([&] { return std::hash<std::string_view>()({start, kPage}) & 0xffffff; });
  }

  static int64_t hash_file(int fd) {
    return std::hash<std::string>()(text_at(fd, 0, 2 * kFilePages * kPage)) & 0xffffff;
  }

  int map(int flags, int fd) {
    char* const start = page();
    const off_t size = pages(20);
    const int allowed = protection();
    const off_t from = fd < 0 ? 0 : below(kFilePages / 2) * kPage;
    return mmap(start, size, allowed, flags | MAP_FIXED, fd, from) == start ? 0 : -1;
  }

  int store() {
    volatile char* const at = place();
    const char value = static_cast<char>(below(3));
    return try_access([&] { return *at = value, 0; });
  }

  void move_pages() {
    char* const from = page();
    char* const to = page();
    const off_t size = as_linux_ ? kPage : pages(3);
    const off_t new_size = pages(4);
    // Kernels differ in what they unmap before they fail.
    if (as_linux_ && (!is_mapped(from) || std::abs(to - from) < new_size)) return;
    SEE(mremap(from, size, new_size, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to);
  }

  // The parent and its child take turns.
  void alternate() {
    if (depth_ == 2) return;
    constexpr int kTurns = 3;
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    const Fd parent_end(ends[0]);
    const Fd child_end(ends[1]);
    char turn = 0;
    ++depth_;
    const pid_t child = spawn([&] {
      seed(below(1 << 30));
      for (int i = 0; i < kTurns && read(ends[1], &turn, 1) == 1; ++i) {
        run(8);
        if (i + 1 == kTurns) return;
        write(ends[1], &turn, 1);
      }
    });
    for (int i = 0; i < kTurns; ++i) {
      run(8);
      write(ends[0], &turn, 1);
      if (i + 1 < kTurns) read(ends[0], &turn, 1);
    }
    --depth_;
    EXPECT_EQ(reap(child), 0);
  }

  // Touches more than the runtime keeps in memory under a small `memory_limit`.
  static void crowd_out() {
    constexpr off_t kSize = 9 << 20;
    const Fd crowd(open("crowd", O_RDWR | O_CREAT, 0644));
    if (ftruncate(crowd.get(), kSize) != 0) return;
    auto* const bytes =
        static_cast<char*>(mmap(nullptr, kSize, PROT_READ, MAP_SHARED, crowd.get(), 0));
    for (off_t at = 0; at < kSize; at += 16 * kPage) EXPECT_EQ(bytes[at], 0);
    munmap(bytes, kSize);
  }

  Steps memory_steps() {
    const auto stores = [this] {
      for (int i = 0; i < 4; ++i) SEE(store());
    };
    return {
        [this] { SEE(map(MAP_SHARED, file())); },
        [this] {
          const int flags = one_of({MAP_SHARED, MAP_PRIVATE});
          SEE(map(flags, file()));
        },
        [this] {
          if (below(4) == 0) SEE(map(MAP_ANONYMOUS | one_of({MAP_SHARED, MAP_PRIVATE}), -1));
        },
        [this] {
          char* const start = page();
          SEE(munmap(start, below(30) == 0 ? kArenaPages * kPage : pages(2)));
        },
        [this] {
          char* const start = page();
          const off_t size = as_linux_ ? kPage : pages(4);
          SEE(mprotect(start, size, protection()));
        },
        [this] { move_pages(); },
        [this] {
          char* const start = page();
          SEE(madvise(start, pages(4), MADV_DONTNEED));
        },
        [this] {
          for (int i = 0; i < 4; ++i) SEE(hash_page(page()));
        },
        stores,
        stores,
        stores,
        [this] { SEE(pread(plain_.get(), place(), 100, 0)); },
        [this] { SEE(pwrite(plain_.get(), place(), 100, 0)); },
        [this] {
          if (below(6) == 0) alternate();
        },
        [this] {
          if (below(12) == 0) crowd_out();
        },
    };
  }

  Steps file_steps() {
    return {
        [this] {
          const int fd = file();
          const off_t at = offset();
          const off_t size = as_linux_ ? pages(3) - at % kPage : below(3 * kPage);
          const std::string text(size, static_cast<char>('a' + below(3)));
          SEE(pwrite(fd, text.data(), size, at));
        },
        [this] {
          const int fd = file();
          SEE(ftruncate(fd, file_size()));
        },
        [this] {
          const int fd = file();
          const off_t at = offset();
          SEE(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, 1 + below(4 * kPage)));
        },
        [this] {
          const int fd = file();
          SEE(fallocate(fd, 0, file_size(), kPage));
        },
        [this] { SEE(hash_file(file())); },
        [this] { SEE(hash_file(file())); },
        [this] {
          Fd opened(open(name(), one_of({O_RDWR, O_RDWR, O_RDWR, O_RDONLY}) | O_CREAT, 0644));
          if (opened) files_.at(below(files_.size())) = std::move(opened);
        },
        [this] {
          if (below(4) == 0) SEE(unlink(name()));
        },
    };
  }

  void keep(int fd) {
    if (fd >= 0) others_.at(below(others_.size())) = Fd(fd);
  }

  void see_status(int fd) {
    struct stat status {};
    struct statvfs volume {};
    SEE(fstat(fd, &status) | fstatvfs(fd, &volume));
    SEE(status.st_blocks + status.st_mtim.tv_nsec + status.st_ctim.tv_nsec + volume.f_bfree);
  }

  void pass_descriptor() {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    iovec piece{place(), static_cast<size_t>(below(2 * kPage))};
    msghdr message{nullptr, 0, &piece, 1, control.data(), control.size(), 0};
    cmsghdr* const header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    int& passed = *reinterpret_cast<int*>(CMSG_DATA(header));
    passed = descriptor();
    if (below(2) == 0) return SEE(sendmsg(descriptor(), &message, 0));
    if (recvmsg(descriptor(), &message, 0) >= 0 && message.msg_controllen != 0) keep(passed);
  }

  // Fills the volume, if `volume_limit` is small, or makes room again.
  void fill_or_free() {
    const Fd filler(open("filler", O_RDWR | O_CREAT | O_TRUNC, 0644));
    if (below(2) == 0) return;
    const std::string text(2 << 20, 'f');
    const ssize_t written = write(filler.get(), text.data(), text.size());
    SEE(ftruncate(filler.get(), written - below(4) * kPage));
  }

  Steps loose_steps() {
    return {
        [this] { SEE(pwrite(file(), place(), below(4 * kPage), offset())); },
        [this] { SEE(pread(file(), place(), below(4 * kPage), offset())); },
        [this] { SEE(write(descriptor(), place(), below(2 * kPage))); },
        [this] { SEE(read(descriptor(), place(), below(2 * kPage))); },
        [this] {
          const int fd = file();
          SEE(pwrite(fd, "appended", 8, lseek(fd, 0, SEEK_END)));
        },
        [this] { SEE(sendfile(descriptor(), file(), nullptr, below(2 * kPage))); },
        [this] { SEE(copy_file_range(file(), nullptr, file(), nullptr, below(2 * kPage), 0)); },
        [this] {
          SEE(fallocate(file(), one_of({1, 16, 17}), offset(), 1 + below(4 * kPage)));
        },
        [this] {
          SEE(lseek(file(), offset(), one_of({SEEK_SET, SEEK_DATA, SEEK_HOLE})));
        },
        [this] { see_status(file()); },
        [this] { see_status(file()); },
        [this] { SEE(futimens(file(), nullptr)); },
        [this] { SEE(msync(page(), pages(4), MS_SYNC)); },
        [this] {
          SEE(madvise(page(), pages(2),
                      one_of({MADV_DONTFORK, MADV_DOFORK, MADV_FREE, MADV_REMOVE})));
        },
        [this] { SEE(syscall(SYS_getdents64, Fd(open(".", O_RDONLY)).get(), place(), kPage)); },
        [this] { SEE(fsetxattr(file(), "user.a", place(), below(kPage), 0)); },
        [this] { SEE(fgetxattr(file(), "user.a", place(), kPage)); },
        [this] { SEE(below(2) == 0 ? rename(name(), name()) : link(name(), name())); },
        [this] {
          SEE(flock(file(), one_of({LOCK_SH, LOCK_EX, LOCK_UN}) | LOCK_NB));
        },
        [this] {
          std::array<int, 2> ends{-1, -1};
          const int type = one_of({0, SOCK_STREAM, SOCK_DGRAM});
          SEE(type == 0 ? pipe2(ends.data(), O_NONBLOCK)
                        : socketpair(AF_UNIX, type | SOCK_NONBLOCK, 0, ends.data()));
          for (const int end : ends) keep(end);
        },
        [this] { pass_descriptor(); },
        [this] {
          if (below(4) == 0) keep(epoll_create1(0));
          epoll_event event{EPOLLIN | EPOLLOUT, {}};
          SEE(epoll_ctl(descriptor(), EPOLL_CTL_ADD, descriptor(), &event));
          SEE(epoll_wait(descriptor(), reinterpret_cast<epoll_event*>(place()), 4, 0));
        },
        [this] {
          const int segment = shmget(IPC_PRIVATE, pages(2), 0600);
          SEE(shmat(segment, page(), 0) == kArena);
          SEE(shmctl(segment, IPC_RMID, nullptr) | shmdt(page()));
        },
        [this] {
          // A small file of the host and a large one.
          const Fd host(open(below(2) == 0 ? "/etc/passwd" : "/proc/self/exe", O_RDONLY));
          if (below(4) == 0) SEE(map(one_of({MAP_SHARED, MAP_PRIVATE}), host.get()));
        },
        [this] {
          if (below(4) == 0) fill_or_free();
        },
    };
  }

  bool as_linux_ = false;
  int depth_ = 0;
  Steps steps_;
  Fd seen_;
  Fd plain_;
  std::array<Fd, 3> files_;
  std::array<Fd, 5> others_;
};

TEST_F(RandomMappings, BehaveAsOnLinux) {
  run_seeds(true);
}

TEST_F(RandomMappings, ReplayAlikeWhateverIsDone) {
  if (is_hosted()) return run_seeds(false);
}

struct CrowdedMappings : RandomMappings {
  CrowdedMappings() { crowd_ = 64; }
};

TEST_F(CrowdedMappings, BehaveAsOnLinux) {
  run_seeds(true);
}

TEST_F(CrowdedMappings, ReplayAlikeWhateverIsDone) {
  if (is_hosted()) return run_seeds(false);
}

}  // namespace
}  // namespace understudy::syscalls
