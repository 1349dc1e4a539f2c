// A simulated machine that runs one event loop: it has a clock of its own, and can pause or crash.
#pragma once

#include <deque>
#include <string>

#include "tests/simulation/world/world.h"

namespace understudy::simulation {

class Machine {
 public:
  Machine(World& world, std::string name) : world_(world), name_(std::move(name)) {}
  Machine(const Machine&) = delete;
  virtual ~Machine() = default;

  World& world() const { return world_; }
  const std::string& name() const { return name_; }
  bool is_up() const { return up_; }
  bool is_running() const { return up_ && world_.now() >= paused_until_; }
  bool kernel_runs() const { return up_ && world_.now() >= frozen_until_; }
  // Rises at every start and crash.
  uint64_t life() const { return life_; }
  Instant now() const;

  void start();
  void crash();
  void pause(Duration span);
  // The same, but only for its loop.
  void starve(Duration span);
  void resume();
  // Takes effect at the next start. Parts per million, either way.
  void set_largest_drift(int64_t drift) { largest_drift_ = drift; }

  // Runs `task` in the machine's loop, in order, unless it crashes first.
  void post(World::Task task);
  void post_after(Duration delay, World::Task task);

 protected:
  virtual void on_start() = 0;
  virtual void on_crash() = 0;
  // Follows each batch of tasks, and returns when the next is due at the latest.
  virtual Instant turn() = 0;

 private:
  void wake_at(Duration time);
  void wake();

  World& world_;
  const std::string name_;
  bool up_ = false;
  uint64_t life_ = 0;
  Duration paused_until_{};
  Duration frozen_until_{};
  bool was_paused_ = false;
  Duration clock_offset_{};
  int64_t drift_ = 0;
  int64_t largest_drift_ = 0;
  std::deque<World::Task> tasks_;
  Duration wake_time_ = Duration::max();
  int turns_without_sleep_ = 0;
};

}  // namespace understudy::simulation
