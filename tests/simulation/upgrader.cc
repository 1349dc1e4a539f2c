#include "tests/simulation/upgrader.h"

namespace understudy::simulation {
namespace {

template <class Control>
bool log_ends_with(const ReplicaMachine& replica) {
  const auto& entries = replica.disk.image.entries;
  return !entries.empty() &&
         replica::content_of(entries.back(), runtime::kRuntimeVersion).template find<Control>();
}

}  // namespace

void Upgrader::roll(ReplicaMachine& replica, const std::string& release) {
  replica.package = release;
  nemesis_.restart_cleanly(replica);
  nemesis_.wait_out();
}

void Upgrader::keep_restarting() {
  world_.after(random_.between(200ms, 2s), [this] { keep_restarting(); });
  ReplicaMachine* primary = cluster_.primary();
  if (!primary || !primary->status().program->moves()) return;
  const bool kills = random_.one_in(4);
  primary->order([kills, request = random_.next()](replica::Core& core, Instant now) {
    if (!core.status(now).why_not_ready.empty()) return;
    core.requests().restart_server({.request = request, .force = kills, .kill = kills}, now);
  });
}

std::function<bool()> Upgrader::any_step(const ReplicaMachine& replica) {
  const auto has_switched = [&replica] {
    return replica.checkpoint && replica.checkpoint->note.program.release == replica.package;
  };
  return random_.one_of<std::function<bool()>>({
      [&replica] { return log_ends_with<runtime::Stop>(replica); },
      [&replica] { return log_ends_with<runtime::Retire>(replica); },
      [&replica] { return replica.checkpoint && replica.checkpoint->note.retired_at != 0; },
      [&replica] { return log_ends_with<runtime::Switch>(replica); },
      has_switched,
      [=, &replica] { return has_switched() && log_ends_with<runtime::Start>(replica); },
  });
}

void Upgrader::strike_at_some_step() {
  const auto any = [this]() -> auto& {
    return cluster_.replicas[random_.below(kReplicas)];
  };
  const std::function<bool()> step = any_step(any());
  world_.run_until(step, 3s);
  if (!step()) return;
  world_.count("fault at a step of a move to another runtime");
  if (random_.one_in(2)) world_.run_for(random_.spread(1us, 100ms));
  ReplicaMachine& victim = cluster_.primary() && random_.one_in(2) ? *cluster_.primary() : any();
  switch (random_.below(4)) {
    case 0:
      return nemesis_.restart(victim);
    case 1:
      return nemesis_.lose_disk(victim);
    case 2:
      return victim.runtime.kill();
    default:
      for (ReplicaMachine& replica : cluster_.replicas) nemesis_.restart(replica);
  }
}

bool Upgrader::all_run(const std::string& release) const {
  return std::ranges::all_of(cluster_.replicas, [&](const ReplicaMachine& replica) {
    return replica.checkpoint && text_of(replica.checkpoint->program) == release;
  });
}

}  // namespace understudy::simulation
