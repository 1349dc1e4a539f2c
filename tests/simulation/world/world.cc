#include "tests/simulation/world/world.h"

#include <algorithm>

#include "base/hash.h"

namespace understudy::simulation {

void World::after(Duration delay, Task task) {
  if (free_tasks_.empty()) {
    free_tasks_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  tasks_[free_tasks_.back()] = std::move(task);
  events_.push({now_ + std::max(delay, Duration::zero()), ++serial_, free_tasks_.back()});
  free_tasks_.pop_back();
}

void World::run_for(Duration span) {
  run_until([] { return false; }, span);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = now_ + limit;
  while (!done()) {
    if (events_.empty() || events_.top().due > end) {
      now_ = end;
      return false;
    }
    const Event event = events_.top();
    events_.pop();
    free_tasks_.push_back(event.task);
    now_ = event.due;
    std::exchange(tasks_[event.task], {})();
  }
  return true;
}

void World::witness(ByteView bytes) {
  fingerprint_ = hash_of(bytes, fingerprint_ + now_.count());
}

void World::count(std::string_view what) {
  auto found = tally_.find(what);
  if (found == tally_.end()) found = tally_.emplace(what, 0).first;
  ++found->second;
}

}  // namespace understudy::simulation
