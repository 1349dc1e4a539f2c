#include "tests/simulation/nemesis.h"

#include <csignal>

namespace understudy::simulation {

Nemesis::Nemesis(Cluster& cluster)
    : cluster_(cluster), world_(cluster.world), random_(world_.random) {}

Machine& Nemesis::any_machine() {
  const std::vector<Machine*> machines = cluster_.machines();
  return *machines[random_.below(machines.size())];
}

Duration Nemesis::any_span() {
  const Duration span = random_.spread(20ms, 3s);
  quiet_at_ = std::max(quiet_at_, world_.now() + span);
  return span;
}

std::vector<Nemesis::Fault> Nemesis::choose_machine_faults() {
  Network& network = cluster_.network;
  const std::vector<Fault> all{
      [&](ReplicaMachine& replica) { restart(replica); },
      [&](ReplicaMachine& replica) { restart_cleanly(replica); },
      [&](ReplicaMachine& replica) { replica.pause(any_span()); },
      [&](ReplicaMachine& replica) { replica.starve(any_span()); },
      [&](ReplicaMachine&) {
        if (!spares_gateways_) restart(cluster_.gateways[random_.below(cluster_.gateways.size())]);
      },
      [&](ReplicaMachine&) { any_machine().pause(any_span()); },
      [&](ReplicaMachine& replica) { network.cut(replica, any_machine(), any_span()); },
      [&](ReplicaMachine& replica) { network.cut(any_machine(), replica, any_span()); },
      [&](ReplicaMachine& replica) { isolate(replica, random_.one_in(2)); },
      [&](ReplicaMachine&) { network.sever_any_link(); },
      [&](ReplicaMachine& replica) {
        const Machine& other = any_machine();
        random_.one_in(2) ? network.narrow(replica, other, any_span())
                          : network.narrow(other, replica, any_span());
      },
      [&](ReplicaMachine&) {
        lose_a_side(cluster_.gateways[random_.below(cluster_.gateways.size())]);
      },
      [&](ReplicaMachine& replica) { replica.disk.stick(any_span()); },
      [&](ReplicaMachine& replica) { replica.runtime.stall(any_span()); },
      [&](ReplicaMachine& replica) { replica.runtime.stick_loads(any_span()); },
      [&](ReplicaMachine& replica) {
        // Two copies that die twice in the job's entry would rightly have the server killed.
        if (!job_spins_) replica.runtime.kill();
      },
      [&](ReplicaMachine& replica) { lose_disk(replica); },
      [&](ReplicaMachine& replica) { leave_a_laggard_and_a_lost_disk(replica); },
      [&](ReplicaMachine& replica) { forget_unseen_commits(replica); },
      [&](ReplicaMachine&) { lose_an_entry_that_has_run(); },
      [&](ReplicaMachine& replica) {
        replica.order(
            [](replica::Core& core, Instant now) { core.requests().switch_over({}, now); });
      },
      [&](ReplicaMachine&) {
        if (!random_.one_in(3)) return;
        for (ReplicaMachine& replica : cluster_.replicas) restart(replica);
      },
  };
  std::vector<Fault> chosen{all[random_.below(all.size())]};
  std::copy_if(all.begin(), all.end(), std::back_inserter(chosen),
               [&](const Fault&) { return random_.one_in(2); });
  return chosen;
}

std::vector<Nemesis::Fault> Nemesis::choose_faults(bool with_deadly_cuts) {
  std::vector<Fault> chosen = choose_machine_faults();
  if (server_varies_ || random_.one_in(4)) {
    add_divergence(chosen);
  } else if (random_.one_in(8)) {
    add_exits(chosen);
  }
  if (with_deadly_cuts || random_.one_in(diverged_ ? 8 : 3)) add_poison(chosen, with_deadly_cuts);
  if (!cluster_.strain.is_none() && random_.one_in(12))
    chosen.emplace_back([this](ReplicaMachine&) { flood(); });
  return chosen;
}

void Nemesis::add_divergence(std::vector<Fault>& faults) {
  diverged_ = true;
  faults.emplace_back([](ReplicaMachine& replica) { replica.runtime.diverge(); });
  faults.emplace_back([this](ReplicaMachine& replica) {
    replica.runtime.diverge();
    world_.run_for(random_.spread(100us, 100ms));
    random_.one_in(2) ? restart(replica) : isolate(replica, false);
  });
  if (server_varies_ || random_.one_in(5)) {
    // This server is not deterministic at all.
    const uint64_t odds = random_.spread(20, 2000);
    for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.divergence_odds = odds;
  } else if (random_.one_in(3)) {
    // Two copies that crash in the same entry rightly count, so only one machine is unsound.
    faults.resize(faults.size() - 2);
    faults.emplace_back([this](ReplicaMachine&) {
      cluster_.replicas[0].runtime.crash_server();
      watch_lone_crash();
    });
  }
}

// One copy's crash counts if a peer needs that copy to be rebuilt from, and no other is at hand.
void Nemesis::watch_lone_crash() {
  const ReplicaMachine& unsound = cluster_.replicas[0];
  const ModelServer& server = unsound.runtime.server();
  if (ended_ || !unsound.is_up() || (server.is_alive() && !server.is_doomed())) return;
  for (const uint64_t step : {1, 2}) {
    const ReplicaMachine& peer = cluster_.after(unsound, step);
    if (!peer.is_up()) continue;
    ended_ |= peer.core().node().needs_checkpoint() || peer.status().role == "rebuilding";
    // A replay would stake the only copy on a restore that has not been tried.
    ended_ |= peer.status().why_not_ready.find("dying as it restores") != std::string::npos &&
              unsound.status().checkpoint != unsound.runtime.restored;
  }
  if (ended_) return cluster_.clients.forgive_resets();
  world_.after(200us, [this] { watch_lone_crash(); });
}

void Nemesis::add_exits(std::vector<Fault>& faults) {
  ended_ = true;
  cluster_.clients.forgive_resets();
  faults.emplace_back([this](ReplicaMachine& replica) {
    replica.order([by_signal = random_.one_in(2)](replica::Core& core, Instant now) {
      if (by_signal) {
        core.requests().reload_server(SIGSEGV);
      } else {
        core.requests().restart_server({}, now);
      }
    });
  });
}

void Nemesis::add_poison(std::vector<Fault>& faults, bool in_cuts) {
  if (poisoner_.emplace(cluster_, in_cuts).ends_the_server()) {
    ended_ = true;
    cluster_.clients.forgive_resets();
  }
  faults.insert(faults.end(), 2, [this](ReplicaMachine&) { poisoner_->strike(); });
}

void Nemesis::run(bool with_deadly_cuts) {
  std::vector<Fault> faults = choose_faults(with_deadly_cuts);
  // Its Kill would upset the count of those that the other faults of the server call for.
  job_spins_ = !diverged_ && !ended_ && !poisoner_ && random_.one_in(16);
  if (job_spins_) {
    world_.after(random_.spread(1ms, 2s), [this] { tell_job(kSpinningJob); });
    quiet_at_ = world_.now() + 2s + runtime::kJobGrace;
  }
  if (!diverged_ && !ended_ && !poisoner_ && !job_spins_ && random_.one_in(8)) {
    faults.insert(faults.end(), 2, [this](ReplicaMachine&) { lose_a_block(); });
  }
  inject(faults, random_.between(1, 30));
  for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.divergence_odds = 0;
}

void Nemesis::run_with(std::vector<Fault> faults) {
  std::ranges::copy(choose_machine_faults(), std::back_inserter(faults));
  inject(faults, random_.between(1, 15));
}

void Nemesis::inject(const std::vector<Fault>& faults, uint64_t count) {
  for (uint64_t left = count; left > 0; --left) {
    notice_repair();
    ReplicaMachine& any = cluster_.replicas[random_.below(kReplicas)];
    if (random_.one_in(4)) back_up(any);
    ReplicaMachine* primary = cluster_.primary();
    world_.count("faults");
    if (random_.one_in(2)) world_.after(random_.spread(1us, 500ms), [this] { tell_job(1); });
    faults[random_.below(faults.size())](primary && random_.one_in(3) ? *primary : any);
    await_a_telling_moment();
  }
}

void Nemesis::notice_repair() {
  if (lost_ && lost_->is_up() && cluster_.is_healthy() &&
      lost_->disk.image.last() >= cluster_.primary()->core().node().commit() &&
      lost_->disk.image.promise.floor == Position{} && !lost_->disk.image.promise.incomplete) {
    lost_ = nullptr;
  }
}

void Nemesis::back_up(const ReplicaMachine& replica) {
  backups_[replica.slot()] = {replica.disk.image, replica.checkpoint};
}

void Nemesis::note_newcomer(ReplicaMachine& replica) {
  lost_ = &replica;
  backups_[replica.slot()].reset();
}

// For a while, on every disk.
void Nemesis::lose_a_block() {
  const volume::BlockName block = block_of(cluster_.clients.open_eager());
  for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.spoil(block);
  const Duration span = random_.spread(100ms, 20s);
  quiet_at_ = std::max(quiet_at_, world_.now() + span);
  world_.after(span, [this] {
    for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.heal();
  });
}

void Nemesis::tell_job(runtime::JobId job, size_t bytes) {
  for (ReplicaMachine& replica : cluster_.replicas) {
    replica.order([=](replica::Core& core, Instant) {
      core.requests().tell_job({.job = job, .input = {.bytes = Bytes(bytes)}});
    });
  }
}

// More than a primary may hold unlogged. It is sent at once, perhaps while every server is behind.
void Nemesis::flood() {
  if (std::exchange(flooded_, true)) return;
  world_.count("flood");
  const Duration delay = random_.between(600ms, 900ms);
  for (uint64_t left = random_.between(48, 60); left > 0; --left) {
    cluster_.clients.open_upload(random_.between(56 * kKiB, 72 * kKiB), delay);
  }
  if (random_.one_in(3)) return;
  world_.after(delay - 400ms, [this] {
    for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.stall(700ms);
  });
}

void Nemesis::wait_out() {
  world_.run_for(std::max(quiet_at_ - world_.now(), Duration::zero()));
}

// Faults that land inside a takeover find the most.
void Nemesis::await_a_telling_moment() {
  if (!random_.one_in(3)) return world_.run_for(random_.spread(100us, 1500ms));
  const Epoch before = cluster_.highest_epoch();
  world_.run_until([&] { return cluster_.highest_epoch() > before; }, 500ms);
  world_.run_for(random_.spread(1us, 20ms));
}

void Nemesis::restart(Machine& machine) {
  if (!machine.is_up()) return;
  machine.crash();
  if (random_.one_in(2)) cluster_.network.sever_links_of(machine);
  world_.after(any_span(), [&machine] { machine.start(); });
}

// Its disk may later go back to this moment.
void Nemesis::restart_cleanly(ReplicaMachine& replica) {
  if (!replica.is_up()) return;
  replica.stop();
  world_.run_for(random_.spread(1ms, 200ms));
  restart(replica);
  back_up(replica);
}

void Nemesis::lose_a_side(GatewayMachine& gateway) {
  const Duration span = any_span();
  if (random_.one_in(2)) {
    const bool hears = random_.one_in(2);
    if (!hears) gateway.deafen(span);
    if (hears || random_.one_in(2)) gateway.mute(span);
    return;
  }
  for (const ReplicaMachine& replica : cluster_.replicas) {
    cluster_.network.cut(gateway, replica, span);
    cluster_.network.cut(replica, gateway, span);
  }
}

// Keeping some gateways makes the deposed primary that the fence exists for.
void Nemesis::isolate(const Machine& machine, bool gateways_too) {
  const Duration span = any_span();
  const Machine& companion = gateways_too ? machine : cluster_.gateways.front();
  for (const Machine* inside : {&machine, &companion}) {
    for (const Machine* other : cluster_.machines()) {
      if (other == &machine || other == &companion) continue;
      cluster_.network.cut(*inside, *other, span);
      cluster_.network.cut(*other, *inside, span);
    }
  }
}

// The others' checkpoints must be of use, or this replica's could be the only copy of the state.
bool Nemesis::may_lose_disk(ReplicaMachine& replica) {
  const auto has_state = [](const ReplicaMachine& other) {
    return other.is_up() && other.core().node().has_state() && !other.checkpoint->damaged;
  };
  if (poisoner_ && poisoner_->singles_one_out()) return false;
  return replica.is_up() && (!lost_ || lost_ == &replica) &&
         has_state(cluster_.after(replica, 1)) && has_state(cluster_.after(replica, 2));
}

void Nemesis::lose_disk(ReplicaMachine& replica) {
  if (!may_lose_disk(replica)) return;
  restart(replica);
  lost_ = &replica;
  const std::optional<Backup>& backup = backups_[replica.slot()];
  const char* what = "disk wiped";
  if (backup && random_.one_in(2)) {
    what = "disk restored from an old copy";
    replica.disk.image = backup->image;
    replica.checkpoint = backup->checkpoint;
  } else if (random_.one_in(4)) {
    what = "log damaged";
    replica.disk.damage();
  } else if (replica.checkpoint && random_.one_in(3)) {
    what = "checkpoint damaged";
    replica.checkpoint->damaged = true;
  } else {
    replica.disk.image = {};
    replica.checkpoint.reset();
  }
  world_.trace("{}: {}", replica.name(), what);
  world_.count(what);
}

// Clients see what only two replicas hold. Then one is away, and the other has lost its disk.
void Nemesis::leave_a_laggard_and_a_lost_disk(ReplicaMachine& absent) {
  const uint64_t step = random_.between(1, 2);
  const ReplicaMachine& laggard = cluster_.after(absent, step);
  const Duration span = random_.between(100ms, 900ms);
  for (const ReplicaMachine& other : cluster_.replicas) cluster_.network.cut(other, laggard, span);
  world_.run_for(span - 1ms);
  cluster_.network.sever_links_of(laggard);
  isolate(absent, true);
  lose_disk(cluster_.after(absent, kReplicas - step));
}

// Two replicas go on where no gateway hears them. Then one is away, and the other has forgotten.
void Nemesis::forget_unseen_commits(ReplicaMachine& absent) {
  const uint64_t step = random_.between(1, 2);
  ReplicaMachine& forgetful = cluster_.after(absent, step);
  const Duration span = random_.between(100ms, 900ms);
  back_up(forgetful);
  for (Machine* other : cluster_.machines()) {
    if (other == &absent || other == &forgetful) continue;
    for (const Machine* inside : {&absent, &forgetful}) cluster_.network.cut(*inside, *other, span);
  }
  world_.run_for(span - 1ms);
  cluster_.network.sever_links_of(absent);
  cluster_.network.sever_links_of(forgetful);
  const Duration away = random_.between(1s, 3s);
  quiet_at_ = std::max(quiet_at_, world_.now() + away);
  for (Machine* other : cluster_.machines()) cluster_.network.cut(absent, *other, away);
  lose_disk(forgetful);
}

// The primary and one backup hold entries that no disk takes and the third never sees. One of the
// two restarts and elects with the third, while the other, which has run them, is away.
void Nemesis::lose_an_entry_that_has_run() {
  ReplicaMachine* primary = cluster_.primary();
  if (!primary) return;
  const uint64_t step = random_.between(1, 2);
  ReplicaMachine* forgetful = &cluster_.after(*primary, step);
  ReplicaMachine* runner = primary;
  const Duration span = random_.between(5ms, 50ms);
  const ReplicaMachine& third = cluster_.after(*primary, kReplicas - step);
  cluster_.network.cut(*primary, third, span + 1s);
  quiet_at_ = std::max(quiet_at_, world_.now() + span + 1s);
  if (random_.one_in(2)) std::swap(forgetful, runner);
  forgetful->disk.stick(span);
  if (random_.one_in(2)) runner->disk.stick(span);
  tell_job(1);
  world_.run_until([&] { return cluster_.auditor.order.runs_ahead(runner->number()); }, span / 2);
  world_.run_for(random_.spread(1us, span / 2));
  if (!forgetful->is_up()) return;
  forgetful->crash();
  cluster_.network.sever_links_of(*forgetful);
  world_.after(random_.spread(1ms, 200ms), [forgetful] { forgetful->start(); });
  const Duration away = random_.between(1500ms, 3s);
  quiet_at_ = std::max(quiet_at_, world_.now() + away);
  for (Machine* other : cluster_.machines()) cluster_.network.cut(*runner, *other, away);
}

}  // namespace understudy::simulation
