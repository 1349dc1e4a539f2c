#include "tests/simulation/wrong_memory.h"

namespace understudy::simulation {
namespace {

constexpr Duration kPoll = 5ms;
constexpr Duration kPatience = 90s;

// Memory goes wrong on `faulty_`. The other two differ in that only `third_` ever loses its disk.
class Story {
 public:
  Story(Cluster& cluster, Nemesis& nemesis) : cluster_(cluster), nemesis_(nemesis) {}

  void tell() {
    const bool is_quiet = set_the_scene();
    is_quiet&& random_.one_in(2) ? cure_without_a_third() : weather_faults();
    cluster_.clients.set_busy(false);
  }

  void tell_of_a_secret() {
    set_the_scene();
    Index last = 0;
    for (const ReplicaMachine& each : cluster_.replicas) {
      last = std::max(last, each.core().node().last().index);
    }
    for (ReplicaMachine& each : cluster_.replicas) each.runtime.draws_at = last + 1;
    expect("the server draws", [&] { return answers(); });
    for (uint64_t rebuilds = random_.between(1, 3); rebuilds > 0; --rebuilds) {
      for (uint64_t left = random_.below(4); left > 0; --left) {
        export_from(any_replica());
        pass(random_.spread(1ms, 3s));
      }
      ReplicaMachine& rebuilt = any_but_the_last_specimen();
      const bool is_known = cluster_.after(rebuilt).core().peers().doubts().server_varies();
      nemesis_.restart(rebuilt);
      wipe(rebuilt);
      nemesis_.wait_out();
      if (!is_known) pass(20s);
      const auto is_agreed = [&](const ReplicaMachine& each) { return news_of(each).is_agreed(); };
      if (!is_known && !is_at_ease() && std::ranges::none_of(cluster_.replicas, is_agreed)) {
        world_.count("doubt stayed, since the last agreed checkpoint went with its disk");
        force_a_restart();
        return cluster_.clients.set_busy(false);
      }
      expect("a rebuild leaves no doubt", [&] { return is_at_ease(); });
    }
    ReplicaMachine& crashed = any_replica();
    crashed.crash();
    expect("two replicas answer", [&] { return answers(); });
    crashed.start();
    expect("a crash leaves no doubt", [&] { return is_at_ease(); });
    cluster_.clients.set_busy(false);
  }

 private:
  // Returns whether the clients are quiet.
  bool set_the_scene() {
    const bool is_quiet = random_.one_in(2);
    cluster_.clients.set_busy(!is_quiet);
    if (!is_quiet) cluster_.clients.open_eager();
    world_.run_for(random_.spread(1ms, 1s));
    return is_quiet;
  }

  ReplicaMachine& any_replica() { return cluster_.replicas[random_.below(kReplicas)]; }

  replica::CheckpointNews news_of(const ReplicaMachine& replica) {
    const ReplicaMachine& peer = cluster_.after(replica);
    const auto* heard = peer.core().peers().find(replica.slot(), peer.now(), Duration::max());
    return heard ? heard->health.checkpoints : replica::CheckpointNews();
  }

  // Until the group knows that the server is the cause, only an agreed checkpoint can show it.
  ReplicaMachine& any_but_the_last_specimen() {
    expect("the cuts end", [&] {
      return std::ranges::none_of(cluster_.replicas, [&](const ReplicaMachine& each) {
        return news_of(each).cutting.has_value();
      });
    });
    ReplicaMachine& any = any_replica();
    const auto can_show_it = [&](const ReplicaMachine& each) {
      return each.core().peers().doubts().server_varies() || news_of(each).is_agreed();
    };
    if (can_show_it(cluster_.after(any, 1)) || can_show_it(cluster_.after(any, 2))) return any;
    if (!can_show_it(any)) throw Violation("no agreed checkpoint is left{}", cluster_.describe());
    return cluster_.after(any, 1);
  }

  bool is_at_ease() {
    return cluster_.is_protected() && cluster_.primary()->status().doubt.empty();
  }

  // A plain export costs no agreed checkpoint, so the two must sort it out by themselves.
  void cure_without_a_third() {
    third_.crash();
    pass(2s);  // Until then its peers count on its checkpoint.
    expect("two replicas serve", [&] { return cluster_.is_healthy(); });
    for (uint64_t left = random_.between(1, 3); left > 0; --left) {
      spoil();
      if (!await_finding()) return world_.count("wrong memory, overwritten before it was found");
      if (random_.one_in(2)) export_from(random_.one_in(2) ? faulty_ : sound_);
      world_.run_for(random_.spread(1ms, 300ms));
      if (random_.one_in(2)) read();
      expect("replays end a doubt", [&] { return is_cured(); });
      expect("the cured group answers", [&] { return answers(); });
    }
    world_.count("doubt ended by replays");
    third_.start();
    expect("the third rejoins", [&] { return cluster_.is_protected(); });
  }

  void weather_faults() {
    if (random_.one_in(2)) third_.crash();
    if (!third_.is_up() && random_.one_in(2)) wipe(third_);
    spoil();
    for (uint64_t left = random_.below(3); left > 0; --left) strike();
    if (!await_finding()) world_.count("wrong memory, never found");
    for (uint64_t left = random_.below(8); left > 0; --left) {
      random_.one_in(3) ? read() : strike();
      pass(random_.spread(1ms, 2s));
    }
    nemesis_.wait_out();
    if (!third_.is_up()) third_.start();
    read();
    const auto stalls = [&] {
      return std::ranges::any_of(cluster_.replicas, [](const ReplicaMachine& each) {
        return each.is_up() && each.status().why_not_ready.starts_with("in log entry");
      });
    };
    pass(20s);
    expect("the group serves, or says why not", [&] { return stalls() || answers(); });
    if (!stalls()) return world_.count(is_cured() ? "doubt ended" : "doubt stayed, and was served");
    const auto has_own_vote = [&](const ReplicaMachine& each) {
      return is_right(each) &&
             !cluster_.after(each).core().peers().last_specimen(each.slot()).is_copy();
    };
    if (std::ranges::count_if(cluster_.replicas, has_own_vote) > 1) {
      throw Violation("the group stalls, though two copies are right{}", cluster_.describe());
    }
    world_.count("stalled with no agreed checkpoint left");
    force_a_restart();
  }

  void strike() {
    ReplicaMachine& any = any_replica();
    switch (random_.below(7)) {
      case 0:
      case 1:
        return export_from(any);
      case 2:
        for (ReplicaMachine& replica : cluster_.replicas) {
          replica.order([to = any.slot()](replica::Core& core, Instant now) {
            core.requests().switch_over(to, now);
          });
        }
        return;
      case 3:
        sound_has_stopped_ |= &any == &sound_;
        return nemesis_.restart(any);
      case 4:
        // The promises allow one lost disk at a time, beside two that count.
        if (third_.is_up() && cluster_.is_healthy() && sound_.is_up() && faulty_.is_up()) {
          nemesis_.restart(third_);
          wipe(third_);
        }
        return;
      case 5:
        if (!third_.is_up()) third_.start();
        return;
      default:
        return spoil();
    }
  }

  static void wipe(ReplicaMachine& replica) {
    replica.disk.image = {};
    replica.checkpoint.reset();
  }

  void export_from(ReplicaMachine& replica) {
    world_.trace("{} is asked for an export", replica.name());
    replica.order([](replica::Core& core, Instant) { core.requests().request_checkpoint(); });
  }

  void spoil() {
    if (!faulty_.is_up() || faulty_.status().executed == 0) return;
    world_.trace("{}'s memory goes wrong", faulty_.name());
    faulty_.runtime.spoil_memory(uint64_t{1} << faults_++);
    is_known_ = false;
  }

  // As a checkpoint's sweep would, at some time.
  bool await_finding() {
    export_from(faulty_);
    for (Duration waited{}; waited < 10s && !is_known_ && !is_cured(); waited += kPoll) pass(kPoll);
    return is_known_;
  }

  // Until a difference is known, a primary that is wrong may answer while no backup is in step.
  void read() {
    if (!is_known_ && !is_cured()) return;
    world_.trace("a job reads the memory");
    world_.count("memory read");
    nemesis_.tell_job(kReadingJob);
    pass(1s);
  }

  bool answers() {
    const Position before = cluster_.auditor.order.answered();
    nemesis_.tell_job(is_known_ || is_cured() ? kReadingJob : 1);
    pass(500ms);
    return cluster_.auditor.order.answered() > before;
  }

  static bool is_right(const ReplicaMachine& replica) {
    return replica.is_up() && replica.status().executed != 0 &&
           !replica.runtime.server().is_spoiled();
  }

  bool is_cured() {
    const ReplicaMachine* primary = cluster_.primary();
    return primary && primary->status().doubt.empty() &&
           std::ranges::all_of(cluster_.replicas, [](const ReplicaMachine& replica) {
             return replica.is_up()
                        ? is_right(replica)
                        : !replica.checkpoint ||
                              !decode<ModelServer>(replica.checkpoint->server).is_spoiled();
           });
  }

  // A majority must have heard, since a leader may crash with its finding.
  void look() {
    is_known_ |= std::ranges::count_if(cluster_.replicas, [&](const ReplicaMachine& replica) {
                   return replica.is_up() && replica.core().peers().doubts().has(faulty_.slot());
                 }) > 1;
    // One that was away for long has had to copy whatever there was.
    const bool may_be_lost = sound_has_stopped_ && sound_.runtime.server().is_spoiled();
    is_all_lost_ |= may_be_lost;
    if (sound_.runtime.server().is_spoiled() && !may_be_lost) {
      throw Violation("{}'s wrong memory has replaced {}'s", faulty_.name(), sound_.name());
    }
    for (const ReplicaMachine& replica : cluster_.replicas) {
      if (replica.wrong_answers != 0 && !is_all_lost_) {
        throw Violation("{} has answered from wrong memory", replica.name());
      }
    }
  }

  void pass(Duration span) {
    for (const Duration end = world_.now() + span; world_.now() < end; look())
      world_.run_for(kPoll);
  }

  void expect(std::string_view what, const std::function<bool()>& condition) {
    for (const Duration end = world_.now() + kPatience; !condition(); pass(kPoll)) {
      if (world_.now() >= end) throw Violation("{}: not in time{}", what, cluster_.describe());
    }
  }

  void force_a_restart() {
    is_all_lost_ = sound_has_stopped_ = true;
    cluster_.clients.forgive_resets();
    for (ReplicaMachine& replica : cluster_.replicas) {
      replica.order([](replica::Core& core, Instant now) {
        core.requests().restart_server({.force = true}, now);
      });
    }
    pass(3s);
    expect("a forced restart ends the doubt", [&] { return is_at_ease(); });
    cluster_.clients.forgive_no_more();
  }

  Cluster& cluster_;
  Nemesis& nemesis_;
  World& world_ = cluster_.world;
  Random& random_ = world_.random;
  ReplicaMachine& faulty_ = cluster_.replicas[random_.below(kReplicas)];
  ReplicaMachine& sound_ = cluster_.after(faulty_, random_.between(1, 2));
  ReplicaMachine& third_ = cluster_.replicas[replica::third_of(faulty_.slot(), sound_.slot())];
  int faults_ = 0;
  bool is_known_ = false;  // That the faulty machine is in doubt, since its memory last went wrong.
  bool sound_has_stopped_ = false;
  bool is_all_lost_ = false;
};

}  // namespace

void test_wrong_memory(Cluster& cluster, Nemesis& nemesis) {
  Story(cluster, nemesis).tell();
}

void test_secret(Cluster& cluster, Nemesis& nemesis) {
  Story(cluster, nemesis).tell_of_a_secret();
}

}  // namespace understudy::simulation
