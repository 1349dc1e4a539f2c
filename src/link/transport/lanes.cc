#include "link/transport/lanes.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <mutex>

#include "base/error.h"

namespace understudy::link {
namespace {

constexpr unsigned kLeastCores = 4;
// Each carries well over 10 Gbit/s.
constexpr unsigned kMostThreads = 8;

std::shared_ptr<Lanes> share(std::weak_ptr<Lanes>& running, uint32_t events, const char* name) {
  static const unsigned cores = usable_cores();
  if (cores < kLeastCores) return nullptr;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  std::shared_ptr<Lanes> lanes = running.lock();
  if (!lanes) {
    running = lanes = std::make_shared<Lanes>(events, std::min(cores / 2, kMostThreads), name);
  }
  return lanes;
}

}  // namespace

unsigned usable_cores() {
  cpu_set_t usable;
  if (sched_getaffinity(0, sizeof usable, &usable) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&usable);
}

std::shared_ptr<Lanes> Lanes::for_sending() {
  static std::weak_ptr<Lanes> running;
  return share(running, EPOLLOUT, "lane-out");
}

std::shared_ptr<Lanes> Lanes::for_receiving() {
  static std::weak_ptr<Lanes> running;
  return share(running, EPOLLIN, "lane-in");
}

Lanes::Lanes(uint32_t epoll_events, unsigned threads, const char* thread_name)
    : epoll_events_(epoll_events),
      epoll_(must(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")),
      stop_(must(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")) {
  epoll_event stop{EPOLLIN, {.ptr = nullptr}};
  must(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, stop_.get(), &stop), "cannot watch a descriptor");
  for (unsigned i = 0; i < threads; ++i) {
    threads_.emplace_back([this] {
      while (run_next(-1)) continue;
    });
    pthread_setname_np(threads_.back().native_handle(), thread_name);
  }
}

// Every link has closed, and so every job that still waits is ready for its last turn.
Lanes::~Lanes() {
  eventfd_write(stop_.get(), 1);
  for (std::thread& thread : threads_) thread.join();
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, stop_.get(), nullptr);
  while (run_next(0)) continue;
}

void Lanes::lend(int socket, std::shared_ptr<Job> job) {
  const bool known = job->socket_ == socket;
  if (!known) job->socket_ = socket;
  wait_for(known ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, std::move(job));
}

void Lanes::wait_for(int operation, std::shared_ptr<Job> job) {
  job->kept_alive_ = job;
  INVARIANT(!job->waiting_.exchange(true));
  epoll_event event{epoll_events_ | EPOLLONESHOT, {.ptr = job.get()}};
  must(epoll_ctl(epoll_.get(), operation, job->socket_, &event), "cannot watch a descriptor");
}

// Returns false when told to stop, or if nothing was ready in time.
bool Lanes::run_next(int timeout_ms) {
  epoll_event event{};
  const int count = epoll_wait(epoll_.get(), &event, 1, timeout_ms);
  if (count < 0 && errno == EINTR) return true;
  if (must(count, "cannot wait for events") == 0 || event.data.ptr == nullptr) return false;
  Job& ready = *static_cast<Job*>(event.data.ptr);
  INVARIANT(ready.waiting_.exchange(false));
  std::shared_ptr<Job> job = std::move(ready.kept_alive_);
  if (job->take_turn()) wait_for(EPOLL_CTL_MOD, std::move(job));
  return true;
}

}  // namespace understudy::link
