#include "tests/simulation/world/machine.h"

namespace understudy::simulation {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr Duration kLongestSleep = 10s;
constexpr int kMostTurnsWithoutSleep = 20'000;

}  // namespace

Instant Machine::now() const {
  return Instant(clock_offset_ + world_.now() + world_.now() * drift_ / kMillion);
}

void Machine::start() {
  if (up_) return;
  world_.trace("{} starts", name_);
  up_ = true;
  ++life_;
  clock_offset_ = world_.random.between(1s, 1000s);
  drift_ = static_cast<int64_t>(world_.random.below(2 * largest_drift_ + 1)) - largest_drift_;
  on_start();
  wake_at(world_.now());
}

void Machine::crash() {
  if (!up_) return;
  world_.trace("{} crashes", name_);
  up_ = false;
  ++life_;
  tasks_.clear();
  paused_until_ = frozen_until_ = {};
  wake_time_ = Duration::max();
  on_crash();
}

void Machine::pause(Duration span) {
  starve(span);
  if (up_) frozen_until_ = std::max(frozen_until_, world_.now() + span);
}

void Machine::starve(Duration span) {
  if (!up_) return;
  world_.trace("{} pauses for {} ms", name_, to_milliseconds(span));
  paused_until_ = std::max(paused_until_, world_.now() + span);
  was_paused_ = true;
}

void Machine::resume() {
  paused_until_ = frozen_until_ = {};
  if (up_) wake_at(world_.now());
}

void Machine::post(World::Task task) {
  if (!up_) return;
  tasks_.push_back(std::move(task));
  wake_at(world_.now() + world_.random.between(1us, 30us));
}

void Machine::post_after(Duration delay, World::Task task) {
  world_.after(delay, [this, life = life_, task = std::move(task)]() mutable {
    if (life == life_) post(std::move(task));
  });
}

void Machine::wake_at(Duration time) {
  if (time >= wake_time_) return;
  wake_time_ = time;
  world_.after(time - world_.now(), [this] {
    if (wake_time_ == world_.now()) wake();
  });
}

void Machine::wake() {
  wake_time_ = Duration::max();
  if (!is_running()) {
    wake_at(paused_until_);
    return;
  }
  const uint64_t life = life_;
  // A pause can fall between reading the links and acting on the time.
  const bool reads_first = !std::exchange(was_paused_, false) || world_.random.one_in(2);
  while (reads_first && !tasks_.empty()) {
    const World::Task task = std::move(tasks_.front());
    tasks_.pop_front();
    turns_without_sleep_ = 0;
    task();
  }
  if (life != life_) return;
  const Instant deadline = turn();
  if (life != life_) return;
  const Instant local = now();
  Duration sleep = std::clamp(deadline, local, local + kLongestSleep) - local;
  if (!tasks_.empty()) sleep = {};
  turns_without_sleep_ = sleep == Duration::zero() ? turns_without_sleep_ + 1 : 0;
  if (turns_without_sleep_ > kMostTurnsWithoutSleep) throw Violation("{} spins", name_);
  wake_at(world_.now() + sleep * kMillion / (kMillion + drift_) + world_.random.between(2us, 30us));
}

}  // namespace understudy::simulation
