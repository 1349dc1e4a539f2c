#include "link/transport/lanes.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "base/fd.h"
#include "base/probe.h"

namespace understudy::link {
namespace {

constexpr unsigned kLeastCores = 4;
// In each direction. One carries about 10 Gbit/s.
constexpr unsigned kMostLanes = 12;

std::shared_ptr<Lanes> share(std::weak_ptr<Lanes>& running, uint32_t events, const char* name) {
  static const unsigned cores = usable_cores();
  if (cores < kLeastCores) return nullptr;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  std::shared_ptr<Lanes> lanes = running.lock();
  if (!lanes) {
    running = lanes = std::make_shared<Lanes>(events, std::min(cores / 2, kMostLanes), name);
  }
  return lanes->ensure_one() ? lanes : nullptr;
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

// Lanes do not share one epoll instance: each packet that came before the first thread had got up
// would wake another.
class Lanes::Lane {
 public:
  Lane(uint32_t epoll_events, const char* thread_name)
      : epoll_events_(epoll_events),
        epoll_(must(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")),
        stop_(must(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")) {
    watch(EPOLL_CTL_ADD, stop_.get(), EPOLLIN, nullptr);
    thread_ = std::thread([this] { run(); });
    pthread_setname_np(thread_.native_handle(), thread_name);
  }

  // Every link has closed, and so every job that still waits is ready for its last turn.
  ~Lane() {
    eventfd_write(stop_.get(), 1);
    thread_.join();
  }

  void wait_for(int operation, const std::shared_ptr<Job>& job) {
    job->kept_alive_ = job;
    INVARIANT(!job->waiting_.exchange(true));
    watch(operation, job->socket_, epoll_events_, job.get());
  }

  std::atomic<size_t> jobs = 0;

 private:
  void watch(int operation, int fd, uint32_t events, Job* job) {
    epoll_event event{events | EPOLLONESHOT, {.ptr = job}};
    must(epoll_ctl(epoll_.get(), operation, fd, &event), "cannot watch a descriptor");
  }

  void run() {
    for (bool stopping = false; !stopping || jobs > 0;) {
      epoll_event event{};
      int count = 0;
      for (const Instant end = Clock::now() + probe::knob(probe::kSpareC) * 1us; count == 0 && Clock::now() < end;)
        count = epoll_wait(epoll_.get(), &event, 1, 0);
      if (count == 0) count = epoll_wait(epoll_.get(), &event, 1, -1);
      if (count < 0 && errno == EINTR) continue;
      must(count, "cannot wait for events");
      if (event.data.ptr == nullptr) {
        stopping = true;
      } else {
        give_turn(*static_cast<Job*>(event.data.ptr));
      }
    }
  }

  void give_turn(Job& ready) {
    INVARIANT(ready.waiting_.exchange(false));
    const std::shared_ptr<Job> job = std::move(ready.kept_alive_);
    if (job->take_turn()) return wait_for(EPOLL_CTL_MOD, job);
    --jobs;
  }

  const uint32_t epoll_events_;
  const Fd epoll_;
  const Fd stop_;
  std::thread thread_;
};

Lanes::Lanes(uint32_t epoll_events, size_t most_lanes, const char* thread_name)
    : epoll_events_(epoll_events), most_lanes_(most_lanes), thread_name_(thread_name) {
  INVARIANT(most_lanes > 0 && most_lanes <= std::numeric_limits<decltype(Job::known_to_)>::digits);
}

Lanes::~Lanes() = default;

void Lanes::lend(int socket, const std::shared_ptr<Job>& job) {
  std::unique_lock lock(mutex_);
  const size_t index = choose_lane();
  Lane& lane = *lanes_[index];
  ++lane.jobs;
  lock.unlock();
  if (job->known_to_ == 0) job->socket_ = socket;
  const bool known = (job->known_to_ & (1U << index)) != 0;
  job->known_to_ |= 1U << index;
  lane.wait_for(known ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, job);
}

bool Lanes::ensure_one() {
  const std::lock_guard lock(mutex_);
  return !lanes_.empty() || add_lane();
}

size_t Lanes::choose_lane() {
  const auto best =
      std::ranges::min_element(lanes_, {}, [](const auto& lane) { return lane->jobs.load(); });
  const size_t index = best - lanes_.begin();
  if ((best == lanes_.end() || (*best)->jobs > 0) && add_lane()) return lanes_.size() - 1;
  INVARIANT(index < lanes_.size());
  return index;
}

// The host may be out of threads or descriptors, which must only cost speed.
bool Lanes::add_lane() {
  if (lanes_.size() == most_lanes_) return false;
  try {
    lanes_.push_back(std::make_unique<Lane>(epoll_events_, thread_name_));
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace understudy::link
