// A server that wants more mappings than Linux allows by default. It builds up what its argument
// names, and checks that at each SIGUSR1.
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <tuple>
#include <vector>

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kThreads = 40'000;
constexpr size_t kStackSize = 16 * kPage;
constexpr size_t kFragments = 80'000;

void require(bool holds, const char* what) {
  if (holds) return;
  std::perror(what);
  _exit(1);
}

struct Worker {
  pthread_t thread{};
  sem_t woken{};
  volatile size_t* mark = nullptr;  // On its stack.
  char* guard = nullptr;
};

std::vector<Worker> workers(kThreads);
sem_t done;
int pipe_ends[2];

void* work(void* argument) {
  Worker& self = *static_cast<Worker*>(argument);
  volatile size_t mark = &self - workers.data();
  self.mark = &mark;
  self.guard = reinterpret_cast<char*>((pthread_self() | (kPage - 1)) - kStackSize);
  for (;;) {
    sem_post(&done);
    sem_wait(&self.woken);
    mark = mark + kThreads;
  }
}

void start_threads() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackSize);
  require(pipe(pipe_ends) == 0, "pipe");
  for (Worker& worker : workers) {
    require((errno = pthread_create(&worker.thread, &attributes, work, &worker)) == 0, "thread");
  }
  for (size_t left = kThreads; left > 0; --left) sem_wait(&done);
}

// Returns the signal that ended it, or zero.
int in_child(const auto& body) {
  const pid_t child = fork();
  if (child == 0) {
    body();
    _exit(0);
  }
  int status = 0;
  require(waitpid(child, &status, 0) == child && WEXITSTATUS(status) == 0, "child");
  return WTERMSIG(status);
}

// Each stack is used by its thread, by a call, by another thread and by another process.
void check_threads(size_t round) {
  const auto check_marks = [round] {
    for (size_t i = 0; i < kThreads; ++i) require(*workers[i].mark == round * kThreads + i, "mark");
  };
  for (Worker& worker : workers) sem_post(&worker.woken);
  for (size_t left = kThreads; left > 0; --left) sem_wait(&done);
  for (size_t i = 0; i < kThreads; ++i) {
    size_t copy = 0;
    require(write(pipe_ends[1], const_cast<size_t*>(workers[i].mark), sizeof copy) > 0 &&
                read(pipe_ends[0], &copy, sizeof copy) > 0 && copy == round * kThreads + i,
            "copy");
  }
  check_marks();
  require(in_child(check_marks) == 0, "the child's marks");
  for (const size_t i : {size_t{0}, kThreads - 1}) {
    volatile char* guard = workers[i].guard;
    require(guard[1] == 0 && in_child([guard] { std::ignore = +*guard; }) == SIGSEGV, "guard");
  }
}

size_t* pages;

size_t* map(size_t count) {
  void* start =
      mmap(nullptr, count * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(start != MAP_FAILED, "mmap");
  return static_cast<size_t*>(start);
}

size_t& page(size_t* start, size_t number) {
  return start[number * kPage / sizeof(size_t)];
}

// The pages look like one mapping. Linux cannot merge them, since it has moved them out of order.
void gather_fragments() {
  size_t* source = map(kFragments);
  pages = map(kFragments);
  for (size_t i = 0; i < kFragments; ++i) page(source, i) = kFragments - 1 - i;
  for (size_t i = 0; i < kFragments; ++i) {
    require(mremap(&page(source, i), kPage, kPage, MREMAP_MAYMOVE | MREMAP_FIXED,
                   &page(pages, kFragments - 1 - i)) != MAP_FAILED,
            "mremap");
  }
}

// Likewise, because pages that were written apart are recorded apart. One in two is only read.
void gather_file_fragments() {
  constexpr size_t kPages = 2 * kFragments;
  const int file = open("/tmp/fragments", O_RDWR | O_CREAT, 0600);
  require(ftruncate(file, kPages * kPage) == 0, "file");
  pages = map(kPages);
  munmap(pages, kPages * kPage);
  const auto map_page = [file](size_t number) {
    require(mmap(&page(pages, number), kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file,
                 static_cast<off_t>(number * kPage)) != MAP_FAILED,
            "mmap");
  };
  for (size_t i = 0; i < kFragments; ++i) {
    map_page(2 * i + 1);
    page(pages, 2 * i + 1) = i;
    map_page(2 * i);
  }
}

void check_file_fragments(size_t) {
  for (size_t i = 0; i < kFragments; ++i) {
    require(page(pages, 2 * i) == 0 && page(pages, 2 * i + 1) == i, "page");
  }
}

void check_fragments(size_t) {
  for (size_t i = 0; i < kFragments; ++i) require(page(pages, i) == i, "page");
}

}  // namespace

int main(int, char** arguments) {
  const std::string_view what = arguments[1];
  const auto [build, check] = what == "threads" ? std::pair(&start_threads, &check_threads)
                              : what == "fragments"
                                  ? std::pair(&gather_fragments, &check_fragments)
                                  : std::pair(&gather_file_fragments, &check_file_fragments);
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGUSR1);
  sigprocmask(SIG_BLOCK, &wanted, nullptr);
  build();
  for (size_t round = 1;; ++round) {
    sigwaitinfo(&wanted, nullptr);
    check(round);
  }
}
