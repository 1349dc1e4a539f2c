#include "tests/simulation/model_runtime.h"

#include "base/overloaded.h"

namespace understudy::simulation {

using Cause = runtime::Failed::Cause;

ModelRuntime::ModelRuntime(Machine& machine, std::optional<Checkpoint>& committed,
                           Callback on_outcome)
    : machine_(machine),
      world_(machine.world()),
      committed_(committed),
      on_outcome_(std::move(on_outcome)) {}

void ModelRuntime::meanwhile(Duration delay, World::Task task) {
  machine_.post_after(delay, [this, life = life_, task = std::move(task)] {
    if (life == life_) task();
  });
}

void ModelRuntime::then(Duration work, World::Task task) {
  busy_until_ = std::max(busy_until_, world_.now()) + work;
  meanwhile(busy_until_ - world_.now(), std::move(task));
}

void ModelRuntime::start(bool with_memory) {
  INVARIANT(!running_ && committed_);
  running_ = true;
  poisoned_ = false;
  const uint64_t luck = poisons.empty() ? 0 : world_.random.between(0, poisons.front().jitter);
  for (Poison& poison : poisons) poison.luck = std::min(luck, poison.jitter);
  lacks_memory_ = !with_memory;
  busy_until_ = {};
  then(world_.random.spread(1ms, 100ms), [this] {
    if (committed_->damaged) return on_outcome_(runtime::Failed{Cause::kDamaged, "bad checksum"});
    server_ = decode<ModelServer>(committed_->server);
    try {
      if (!lacks_memory_) server_.expose(Poison::Strikes::kRestore, poisons);
    } catch (const Poisoned& poisoned) {
      return die(poisoned);
    }
    Bytes description;
    on_outcome_(runtime::Restored{server_.restored(description)});
  });
}

void ModelRuntime::stop() {
  running_ = false;
  ++life_;
}

void ModelRuntime::command(const runtime::Command& command) {
  INVARIANT(running_);
  if (poisoned_) return;
  try {
    std::visit(Overloaded{
                   [this](const runtime::Run& asked) { run(asked); },
                   [this](const runtime::CutCheckpoint& asked) { cut(asked); },
                   [this](const runtime::CommitCheckpoint&) { commit(); },
               },
               command);
  } catch (const Poisoned& poisoned) {
    die(poisoned);
  }
}

void ModelRuntime::die(const Poisoned& poisoned) {
  poisoned_ = true;
  then(world_.random.spread(100us, 300ms), [this, poisoned] {
    world_.count("runtime poisoned");
    on_outcome_(runtime::Failed{Cause::kCrashed, "poisoned", poisoned.moment, poisoned.process});
  });
}

void ModelRuntime::run(const runtime::Run& run) {
  if (world_.random.one_in(divergence_odds)) diverge();
  if (run.index == differs_at) server_.diverge(run.index);
  runtime::Ran ran = server_.run(run, poisons);
  INVARIANT(!(std::exchange(lacks_memory_, false) && ran.server_alive));
  then(time_per_entry, [this, actions = copy_of(ran.actions), ran]() mutable {
    ++calls_;
    ran.actions = actions;
    on_outcome_(ran);
  });
}

void ModelRuntime::cut(const runtime::CutCheckpoint& cut) {
  server_.expose(Poison::Strikes::kCut, poisons);
  written_ = {decode<replica::CheckpointNote>(cut.note), encode(server_)};
  then(100us, [this] {
    meanwhile(world_.random.spread(1ms, 200ms), [this] {
      on_outcome_(runtime::CheckpointWritten{written_.note.base.position.index,
                                             written_.server.size(), 100us});
    });
  });
}

// The runtime may stop between the commit and its report.
void ModelRuntime::commit() {
  then(world_.random.spread(100us, 2ms), [this] {
    committed_ = written_;
    world_.count("checkpoint committed");
    meanwhile(world_.random.spread(10us, 20ms), [this] {
      on_outcome_(runtime::CheckpointCommitted{written_.note.base.position.index});
    });
  });
}

void ModelRuntime::kill() {
  if (!running_) return;
  world_.trace("{}'s server is killed", machine_.name());
  ++life_;
  meanwhile(1ms, [this] { on_outcome_(runtime::Failed{Cause::kKilled, "the server was killed"}); });
  busy_until_ = world_.now() + 1h;
}

void ModelRuntime::stall(Duration span) {
  world_.trace("{}'s server stalls for {} ms", machine_.name(), to_milliseconds(span));
  busy_until_ = std::max(busy_until_, world_.now() + span);
}

void ModelRuntime::crash_server() {
  if (!running_) return;
  world_.trace("{}'s server alone will crash", machine_.name());
  world_.count("one copy of the server crashed");
  server_.crash_in_next_entry();
}

void ModelRuntime::diverge() {
  if (!running_) return;
  world_.trace("{}'s server diverges", machine_.name());
  world_.count("server diverged");
  server_.diverge(world_.random.next());
}

}  // namespace understudy::simulation
