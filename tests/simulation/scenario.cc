#include "tests/simulation/scenario.h"

#include "tests/simulation/hard_moves.h"
#include "tests/simulation/mover.h"
#include "tests/simulation/outbound.h"
#include "tests/simulation/upgrader.h"
#include "tests/simulation/wrong_memory.h"

namespace understudy::simulation {
namespace {

constexpr Duration kPromisedPause = 1500ms;
// A client that has backed off for long takes a while to try again.
constexpr Duration kTimeToRecover = 90s;
// A gateway that has heard no client may itself have been cut off, so it dials before it refuses.
constexpr Duration kQuietGatewaysRefusal = gateway::kTimeToRedial + 100ms;
// In bytes a second: what a few clients send.
constexpr uint64_t kLeastRate = 256 * kKiB;
constexpr Duration kPoll = 10ms;

class Scenario {
 public:
  Scenario(World& world, Theme theme) : world_(world), theme_(theme) {}

  void run() {
    if (theme_ == Theme::kLoss) return fail_amid_loss();
    if (theme_ == Theme::kRebuild) return test_a_repair();
    if (theme_ == Theme::kWitness) return return_beside_a_stuck_disk();
    if (theme_ == Theme::kSeats) return move_seats();
    if (theme_ == Theme::kMoves || theme_ == Theme::kFatalMove) return move_one_seat();
    if (theme_ == Theme::kTrust) return keep_connections_through_trust();
    if (theme_ == Theme::kFullLog) return fill_the_logs();
    if (theme_ == Theme::kCrowd) return crowd_the_machines();
    if (theme_ == Theme::kSlowDisk) return rejoin_on_a_slow_disk();
    if (theme_ == Theme::kFlood) return flood_narrow_hardware();
    if (theme_ == Theme::kLaggard) return only_crash_beside_a_laggard();
    if (theme_ == Theme::kMemory || theme_ == Theme::kSecret) {
      cluster_.make_calm();
      form();
      (theme_ == Theme::kMemory ? test_wrong_memory : test_secret)(cluster_, nemesis_);
      return finish_clients();
    }
    if (theme_ == Theme::kSlowCuts) {
      cluster_.strain = {.disk_bytes_per_second = 7 * kMiB,
                         .cut = random_.between(250ms, 330ms),
                         .image_bytes = random_.between(1 * kMiB, 2 * kMiB)};
    }
    if (theme_ == Theme::kRest || theme_ == Theme::kSlowCuts) {
      cluster_.make_calm();
      form();
      return fail_at_rest();
    }
    const bool starves = random_.one_in(16);
    if (!starves && random_.one_in(3)) cluster_.strain = Strain::draw(random_);
    starves ? cluster_.make_calm() : cluster_.make_rough();
    form();
    if (starves) starve_whoever_leads();
    clients_.set_busy(true);
    world_.run_for(random_.spread(1ms, 1s));
    if (theme_ == Theme::kChance) nemesis_.make_the_server_vary();
    nemesis_.run(theme_ == Theme::kCuts);
    nemesis_.wait_out();
    cluster_.make_calm();
    nemesis_.relent();
    const Duration calmed = world_.now();
    if (!recovers()) return end_early("the seed, at a forced restart");
    if (theme_ == Theme::kCuts) return world_.measure("recovery", world_.now() - calmed);
    if (poisoned() && !nemesis_.has_caused_divergence() && !writes_checkpoints())
      return end_early("the seed, at a forced restart");
    // A divergence may keep them from being written, but deadly ones must come while resets may.
    if (poisoned() && nemesis_.has_caused_divergence() && nemesis_.has_ended_the_server())
      checkpoints_come_in_time();
    if (nemesis_.cure_cuts() && !recovers()) return end_early("the seed, at a forced restart");
    if (nemesis_.has_ended_the_server()) outlast_the_exits();
    finish_clients();
    if (nemesis_.has_caused_divergence()) settle_the_divergence();
    // A poison may have struck with a connection's last request.
    if (poisoned() && !recovers()) return end_early("the seed, at a forced restart");

    clients_.set_busy(true);
    const uint16_t port = clients_.open_eager();
    expect_progress("a new connection is served", port, kTimeToRecover);
    world_.run_for(random_.between(300ms, 800ms));
    const auto finale = random_.one_of(
        {&Scenario::crash_one, &Scenario::crash_beside_a_distant_backup,
         &Scenario::depose_the_primary, &Scenario::lose_majority, &Scenario::lose_power,
         &Scenario::run_on_two, &Scenario::narrow_the_primarys_paths,
         &Scenario::crash_beside_a_laggard, &Scenario::hold_one_back, &Scenario::stand_still,
         &Scenario::lose_two_logs, &Scenario::restart_beside_a_laggard});
    if (random_.one_in(24)) flood(port);
    if (is_cold_session(port) && random_.one_in(4)) stick_loads(port);
    (this->*finale)(port);
    finish_clients();
    if (random_.one_in(8)) return replay_differently();
    if (random_.one_in(8)) return poison_the_past();
    if (!nemesis_.has_poisoned() && random_.one_in(2)) return upgrade();
    random_.one_in(2) ? connect_outwards() : fail_at_rest();
  }

 private:
  void end_early(const std::string& what) { world_.count("ended early: " + what); }

  // A copy that diverged with nothing to say since may not have been found out yet. From here on no
  // stall is excused by it.
  void settle_the_divergence() {
    clients_.set_busy(true);
    clients_.open_eager();
    world_.run_for(2s);
    finish_clients();
    recovers();
    outlast_the_exits();
    nemesis_.forget_divergence();
  }

  void form() {
    cluster_.start();
    cluster_.replicas[0].form();
    expect("a new group becomes ready", [&] { return cluster_.is_healthy(); });
  }

  void return_beside_a_stuck_disk() {
    constexpr Duration kStuck = 20s;
    cluster_.make_calm();
    form();
    const uint16_t port = open_on_a_whole_group();
    ReplicaMachine& stuck = any_replica();
    ReplicaMachine& returning = cluster_.after(stuck, random_.between(1, 2));
    stuck.disk.stick(kStuck);
    world_.run_for(random_.spread(1ms, 3s));
    returning.crash();
    world_.run_for(random_.spread(1ms, 3s));
    returning.start();
    expect_progress("promise 6: two sound disks serve", port, 5s);
    world_.run_for(kStuck);
    finish_clients();
  }

  // A gateway that restarts must find some holder by its file, so files lag by one round at most.
  void move_seats() {
    cluster_.add_spares();
    random_.one_in(2) ? cluster_.make_rough() : cluster_.make_calm();
    form();
    Mover mover(cluster_, nemesis_);
    clients_.set_busy(true);
    for (uint64_t left = random_.between(1, 4); left > 0; --left) {
      world_.run_for(random_.spread(1ms, 1s));
      if (random_.one_in(2)) mover.begin(random_.below(kReplicas));
      world_.run_for(random_.spread(10us, 100ms));
      nemesis_.run_with(mover.faults());
      nemesis_.wait_out();
      if (comes_true([&] { return mover.is_done(); }, 10s)) mover.spread_file();
      recovers();
      expect("a move ends once faults stop", [&] { return mover.is_done(); });
      mover.spread_file();
    }
    cluster_.make_calm();
    finish_clients();
    const uint16_t port = open_on_a_whole_group();
    world_.run_for(random_.between(300ms, 800ms));
    crash_one(port);
    finish_clients();
  }

  void move_one_seat() {
    cluster_.add_spares();
    cluster_.make_calm();
    form();
    const auto move = theme_ == Theme::kMoves ? move_amid_a_fault : move_beside_a_death;
    move(cluster_, nemesis_, open_on_a_whole_group());
    expect("the group is whole after a move", [&] { return cluster_.is_healthy(); });
    finish_clients();
  }

  // In half the seeds the trusted replicas restart before either has served.
  void keep_connections_through_trust() {
    cluster_.make_calm();
    form();
    const uint16_t port = open_on_a_whole_group();
    for (Machine* machine : cluster_.machines()) nemesis_.restart(*machine);
    ReplicaMachine& absent = any_replica();
    for (const Machine* other : cluster_.machines()) {
      cluster_.network.cut(absent, *other, 1h);
      cluster_.network.cut(*other, absent, 1h);
    }
    nemesis_.wait_out();
    world_.run_for(2s);
    expect("two disks ask for trust", [&] { return status_says("understudy trust"); });
    trust_the_disks(true);
    const bool restarts = random_.one_in(2);
    if (restarts) {
      world_.run_for(30ms);
      for (const uint64_t step : {1, 2}) nemesis_.restart(cluster_.after(absent, step));
      cluster_.network.heal();
    }
    try {
      expect_progress("a connection is kept through trust", port, kTimeToRecover);
    } catch (const Violation& violation) {
      throw Violation("{}{}", restarts ? "after a restart: " : "", violation.what());
    }
    world_.count(restarts ? "connection kept despite a restart" : "connection kept");
  }

  // The primary's checkpoint does not end until its log is at its limit, and no successor would do
  // better. Commits go on, but clients are not heard, so the server's timers must not run out.
  void fill_the_logs() {
    constexpr Duration kWriting = 90s;
    cluster_.make_calm();
    form();
    const uint16_t port = open_on_a_whole_group();
    ReplicaMachine& primary = *cluster_.primary();
    primary.runtime.costs.writing = kWriting;
    cluster_.after(primary, 1).crash();
    const auto is_served_within = [&](Duration span) {
      const uint64_t before = clients_.received(port);
      world_.run_for(span);
      return clients_.received(port) != before;
    };
    const auto servers_time = [&] {
      const log::Entry& last = primary.disk.image.entries.back();
      return replica::content_of(last, runtime::kRuntimeVersion).monotonic_time;
    };
    const Duration began = world_.now();
    do {
      if (world_.now() > began + kWriting / 2) throw Violation("the logs do not fill");
      if (!clients_.are_uploading()) clients_.open_upload(64 * kMiB, 0s);
    } while (is_served_within(2s));
    const Duration stood_at = servers_time();
    if (is_served_within(10s)) throw Violation("a client is served beyond the logs' limit");
    if (const Duration shown = servers_time() - stood_at; shown > 0s) {
      throw Violation("the server's clock ran for {} ms while the logs were full", shown / 1ms);
    }
    primary.runtime.costs.writing = {};
    expect_progress("service resumes after a checkpoint", port, kWriting + kTimeToRecover);
  }

  // Every loop, server and disk keeps stalling, each at its own moments. No move can cure that.
  void crowd_the_machines() {
    cluster_.make_calm();
    form();
    const uint16_t port = open_on_a_whole_group();
    const Duration longest = random_.between(100ms, 700ms);
    const auto stall_for = [&](Duration span) {
      for (const Duration end = world_.now() + span; world_.now() < end; world_.run_for(25ms)) {
        for (ReplicaMachine& replica : cluster_.replicas) {
          if (random_.one_in(8) && replica.is_running())
            replica.starve(random_.spread(1ms, longest));
          if (random_.one_in(8)) replica.disk.stick(random_.spread(1ms, longest));
          if (random_.one_in(16)) replica.runtime.stall(random_.spread(1ms, longest / 2));
        }
      }
    };
    stall_for(10s);
    const Epoch epoch = cluster_.highest_epoch();
    stall_for(20s);
    world_.count(cluster_.highest_epoch() == epoch ? "crowded group kept its primary"
                                                   : "crowded group changed its primary");
    world_.run_for(2s);
    expect("a crowded group recovers", [&] { return cluster_.is_healthy(); });
    (this->*random_.one_of({&Scenario::crash_one, &Scenario::depose_the_primary}))(port);
  }

  // A backup returns with a disk that takes four fifths of the uploads.
  void rejoin_on_a_slow_disk() {
    constexpr uint64_t kUploadsASecond = 40;
    cluster_.make_calm();
    form();
    open_on_a_whole_group();
    ReplicaMachine& backup = cluster_.after(*cluster_.primary(), random_.between(1, 2));
    const auto rejoins = [&] {
      backup.crash();
      send_bulk(2 * kUploadsASecond, 2s);
      backup.start();
      send_bulk(15 * kUploadsASecond, 15s);
      bool stays_ready = true;
      for (int left = 10; left > 0; --left) {
        send_bulk(kUploadsASecond, 1s);
        stays_ready &= backup.status().why_not_ready.empty();
      }
      return stays_ready;
    };
    if (rejoins()) {
      backup.disk.bytes_per_second = kUploadsASecond * 64 * kKiB * 4 / 5;
      world_.count(rejoins() ? "slow disk caught up under load" : "slow disk stayed behind");
    }
    expect("a slow disk catches up once the load ends", [&] { return cluster_.is_healthy(); });
    finish_clients();
  }

  // The uploads' first windows alone are a quarter of a second of what the hardware takes, and
  // twice that beside a checkpoint: journal/bugs/uploads-wait-when-disks-fall-behind.md.
  void flood_narrow_hardware() {
    cluster_.make_calm();
    form();
    const uint16_t eager = open_on_a_whole_group();
    const uint64_t rate = random_.between(20 * kMiB, 30 * kMiB);
    const bool is_the_disks = random_.one_in(2);
    for (ReplicaMachine& from : cluster_.replicas) {
      if (is_the_disks) from.disk.bytes_per_second = rate;
      for (const ReplicaMachine& to : cluster_.replicas) {
        if (!is_the_disks) cluster_.network.between(from, to).bytes_per_second = rate;
      }
    }
    world_.run_for(500ms);
    const Epoch epoch = cluster_.highest_epoch();
    const auto [small, bulk] = longest_waits_in_a_flood(eager, rate, 1s, [] {});
    world_.measure("from one small reply to the next in a flood", small);
    world_.measure("an upload's longest standstill in a flood", bulk);
    if (cluster_.highest_epoch() != epoch) throw Violation("a flood moved the primary");
    if (small > 150ms || bulk > 500ms) {
      throw Violation("in a flood a small request waited {} ms, and an upload {}", small / 1ms,
                      bulk / 1ms);
    }
    crash_while_bulk_waits(eager, rate);
    finish_clients();
  }

  // What waits at the primary is in no log, so clients or gateways must send it again.
  void crash_while_bulk_waits(uint16_t eager, uint64_t rate) {
    ReplicaMachine& primary = *cluster_.primary();
    const Duration earliest = world_.now() + random_.between(200ms, 1500ms);
    const auto [small, bulk] = longest_waits_in_a_flood(eager, rate, 0s, [&] {
      if (!primary.is_up() || world_.now() < earliest) return;
      const auto limit = primary.core().status(primary.now()).held_by;
      if (limit && limit->backlog <= replica::Backlog::kDisk) primary.crash();
    });
    if (primary.is_up()) throw Violation("a flood left no bulk waiting");
    world_.measure("from one small reply to the next, with a crash in a flood", small);
    world_.measure("an upload's longest standstill, with a crash in a flood", bulk);
    if (std::max(small, bulk) > kPromisedPause) {
      throw Violation(
          "promise 4: after a crash in a flood a request waited {} ms, and an upload {}",
          small / 1ms, bulk / 1ms);
    }
  }

  // Of that connection, and of any upload once `excused` has passed.
  std::pair<Duration, Duration> longest_waits_in_a_flood(uint16_t eager, uint64_t rate,
                                                         Duration excused,
                                                         const World::Task& meanwhile) {
    struct Watch {
      size_t progress = 0;
      Duration since;
      Duration longest{};
    };
    std::map<uint16_t, Watch> watches{{eager, {.since = world_.now()}}};
    for (uint64_t left = rate / (512 * kKiB); left > 0; --left) {
      watches[clients_.open_upload(1500 * kKiB, 0s)].since = world_.now();
    }
    const Duration first_windows_end = world_.now() + excused;
    expect("a flood is served", [&] {
      meanwhile();
      for (auto& [port, watch] : watches) {
        const size_t progress =
            clients_.received(port) + (port == eager ? 0 : clients_.tcp_of(port).acknowledged());
        const bool is_excused =
            port != eager && (!clients_.is_live(port) || world_.now() < first_windows_end);
        if (std::exchange(watch.progress, progress) != progress || is_excused)
          watch.since = world_.now();
        watch.longest = std::max(watch.longest, world_.now() - watch.since);
      }
      return std::ranges::none_of(watches, [&](const auto& each) {
        return each.first != eager && clients_.is_live(each.first);
      });
    });
    const Duration small = watches.extract(eager).mapped().longest;
    Duration bulk{};
    for (const auto& [port, watch] : watches) bulk = std::max(bulk, watch.longest);
    return {small, bulk};
  }

  void only_crash_beside_a_laggard() {
    clients_.habits = {.at_once = 9, .largest_request = 100'000, .longest_thought = 100ms};
    cluster_.make_calm();
    form();
    const uint16_t port = open_on_a_whole_group();
    world_.run_for(random_.between(300ms, 800ms));
    crash_beside_a_laggard(port);
  }

  void fail_amid_loss() {
    while (cluster_.strain.loss_odds != 20) cluster_.strain = Strain::draw(random_);
    cluster_.make_calm();
    form();
    const uint16_t port = open_on_a_whole_group();
    world_.run_for(random_.between(300ms, 800ms));
    random_.one_in(3) ? depose_the_primary(port) : crash_one(port);
  }

  bool comes_true(const std::function<bool()>& condition, Duration limit) {
    for (const Duration end = world_.now() + limit; !condition(); world_.run_for(kPoll)) {
      if (world_.now() >= end) return false;
    }
    return true;
  }

  void expect(std::string_view what, const std::function<bool()>& condition,
              Duration limit = kTimeToRecover, std::optional<Duration> since = {}) {
    if (comes_true(condition, since.value_or(world_.now()) + limit - world_.now())) return;
    throw Violation("{}: not within {} ms{}{}", what, to_milliseconds(limit), cluster_.describe(),
                    clients_.describe_unfinished());
  }

  // More than one reply, since the first may already be on its way.
  size_t progress_target(uint16_t port) const {
    return clients_.received(port) + 3 * kEagerRequest * kReplyBytesPerByte;
  }

  void expect_progress(std::string_view what, uint16_t port, Duration limit) {
    const size_t target = progress_target(port);
    expect(
        what, [&] { return clients_.received(port) >= target; }, limit);
  }

  void finish_clients() {
    clients_.set_busy(false);
    const bool finished = comes_true([&] { return clients_.all_done(); }, kTimeToRecover);
    if (finished || stalls_over_divergence()) return;
    expect(
        "every connection finishes once faults stop", [&] { return clients_.all_done(); }, 0s);
  }

  bool status_says(std::string_view words) {
    return cluster_.describe().find(words) != std::string::npos;
  }

  // Output of a copy that nobody can reproduce may have left. Then the group must stall and say so.
  bool stalls_over_divergence() {
    if (!nemesis_.has_caused_divergence() || !status_says("restart --force")) return false;
    world_.count("stalled with no good copy of the server");
    force_a_restart();
    return true;
  }

  bool poisoned() const {
    return std::ranges::any_of(
        cluster_.replicas, [](const auto& replica) { return !replica.runtime.poisons.empty(); });
  }

  bool checkpoints_come_in_time() {
    const Index now = cluster_.primary()->status().committed;
    const auto are_written = [&] {
      bool written = true;
      for (ReplicaMachine& replica : cluster_.replicas) {
        if (replica.is_up() && replica.status().checkpoint >= now) continue;
        written = false;
        replica.order([](replica::Core& core, Instant) { core.requests().request_checkpoint(); });
      }
      return written;
    };
    return comes_true(are_written, kTimeToRecover);
  }

  // A poison may strike only now. Returns false if the group then rightly waited for its operator.
  bool writes_checkpoints() {
    if (checkpoints_come_in_time()) return true;
    const bool stalled = stalls_for_want_of_luck();
    if (stalled) {
      world_.count("stalled while checkpoints were awaited");
      expect("the group recovers from a forced restart", [&] { return cluster_.is_healthy(); });
    }
    const bool written = stalled && checkpoints_come_in_time();
    expect(
        "checkpoints are written despite the poison", [&] { return written; }, 0s);
    return false;
  }

  // The operator accepts only the loss that `status` names.
  void order_a_forced_restart() {
    constexpr std::string_view kOption = "--accept-data-loss-from ";
    const std::string said = cluster_.describe();
    replica::OperatorRequests::Restart restart{.force = true};
    if (const size_t at = said.find(kOption); at != std::string::npos) {
      restart.may_lose_from = std::stoull(said.substr(at + kOption.size()));
    }
    for (ReplicaMachine& replica : cluster_.replicas) {
      replica.order([restart](replica::Core& core, Instant now) {
        core.requests().restart_server(restart, now);
      });
    }
  }

  // The operator's way out resets connections, but must not contradict them either.
  void force_a_restart() {
    clients_.forgive_resets();
    world_.run_for(1s);
    const Epoch epoch = cluster_.highest_epoch();
    const bool was_advised = std::ranges::any_of(cluster_.replicas, [](const auto& replica) {
      return replica.is_up() && replica.status().role == "primary" &&
             replica.status().why_not_ready.find("restart --force") != std::string::npos;
    });
    order_a_forced_restart();
    // As the command does, since the first only gets a runtime past its death. And as the operator
    // would, if it fell into a takeover.
    for (int left = 300; left > 0 && !cluster_.is_healthy(); --left) {
      world_.run_for(100ms);
      const bool may_repeat = poisoned() || !was_advised || cluster_.highest_epoch() != epoch;
      if (may_repeat && !cluster_.primary() && status_says("restart --force"))
        order_a_forced_restart();
    }
    outlast_the_exits();
    clients_.set_busy(true);
    expect_progress("a forced restart serves again", clients_.open_eager(), kTimeToRecover);
    world_.count("forced restart tested");
  }

  std::vector<ReplicaMachine*> stranded_replicas() {
    std::vector<log::Holdings> all;
    for (const ReplicaMachine& replica : cluster_.replicas) all.push_back(replica.holdings());
    std::vector<ReplicaMachine*> stranded;
    for (ReplicaMachine& replica : cluster_.replicas) {
      if (log::is_stranded(all[replica.slot()], all)) stranded.push_back(&replica);
    }
    return stranded;
  }

  void trust_the_disks(bool keep_connections) {
    log::Trust trust{.id = world_.now().count() + uint64_t{1}};
    for (ReplicaMachine& replica : cluster_.replicas) {
      if (!replica.is_up()) continue;
      trust.epoch = std::max(trust.epoch, log::begin_age(replica.core().node().epoch(), trust.id));
      trust.floor = std::max(trust.floor, replica.core().node().last());
    }
    for (ReplicaMachine& replica : cluster_.replicas) {
      replica.order([=](replica::Core& core, Instant now) {
        core.requests().keep_connections_through(trust, keep_connections);
        core.requests().trust(trust, now);
      });
    }
  }

  // The entries that a rebuild passed over are on no disk any more. The group must say so, and the
  // operator must be able to go on from what the replica had before.
  void give_up_the_rebuild() {
    expect("a stranded replica names the way out", [&] { return status_says("understudy trust"); });
    clients_.forgive_resets();
    cluster_.auditor.order.operator_accepts_loss();
    for (ReplicaMachine* replica : stranded_replicas()) replica->fall_back();
    world_.run_for(5s);
    trust_the_disks(false);
    outlast_the_exits();
    expect_progress("a disk in mid-rebuild is enough", clients_.open_eager(), kTimeToRecover);
    world_.count("recovery from a disk in mid-rebuild tested");
  }

  // Returns false if the group rightly waits for its operator.
  bool recovers() {
    const auto healthy = [&] { return cluster_.is_healthy(); };
    if (comes_true(healthy, 10s)) return true;
    // A lost disk may take an entry with it that only the gateways could have declared unseen.
    if (nemesis_.has_lost_a_disk() && !cluster_.every_gateway_is_witness() &&
        status_says("understudy trust")) {
      world_.count("operator's trust needed");
      trust_the_disks(true);
    }
    if (!comes_true(healthy, kTimeToRecover) && stalls_over_divergence()) return false;
    if (stalls_for_want_of_luck()) return false;
    expect("the group recovers once faults stop", healthy, 0s);
    return true;
  }

  bool stalls_for_want_of_luck() {
    if (!nemesis_.replays_need_luck() || !no_replay_reaches_the_last_output()) return false;
    world_.count("stalled with no replay reaching the last output");
    force_a_restart();
    return true;
  }

  // The group must say so, and it must be so: a replay that gets there must lead to a new entry.
  bool no_replay_reaches_the_last_output() {
    const OrderAuditor& order = cluster_.auditor.order;
    const auto is_said = [this] { return status_says("No replica gets further"); };
    for (int left = 10; left > 0 && !cluster_.is_healthy(); --left) {
      const uint64_t commits = order.commits();
      Index furthest = 0;
      for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.furthest = 0;
      world_.run_for(15s);
      for (const ReplicaMachine& replica : cluster_.replicas)
        furthest = std::max(furthest, replica.runtime.furthest);
      world_.run_for(2s);
      if (order.commits() != commits) continue;
      if (furthest < order.last_released()) return comes_true(is_said, 1s);
      throw Violation(
          "the group stalls, though a replay ran entry {} and none after {} was released{}",
          furthest, order.last_released(), cluster_.describe());
    }
    return false;
  }

  void outlast_the_exits() {
    world_.run_for(3s);
    expect("the server is started again", [&] { return cluster_.is_healthy(); });
    clients_.forgive_no_more();
  }

  ReplicaMachine& any_replica() { return cluster_.replicas[random_.below(kReplicas)]; }

  // Each primary's links waver and its server stalls, too briefly for it to seem dead or stuck.
  // Returns how often the primary changed.
  int starve_primaries(Duration stop, int most, Duration span) {
    ReplicaMachine* starved = cluster_.primary();
    int moves = 0;
    for (const Duration end = world_.now() + span; world_.now() < end && moves < most;) {
      if (starved) {
        starved->runtime.stall(stop);
        for (const ReplicaMachine& peer : cluster_.replicas) {
          cluster_.network.between(*starved, peer).jitter = 30ms;
          cluster_.network.between(peer, *starved).jitter = 30ms;
        }
      }
      world_.run_for(stop + 200us);
      cluster_.make_calm();
      ReplicaMachine* primary = cluster_.primary();
      if (primary) moves += std::exchange(starved, primary) != primary;
    }
    return moves;
  }

  void starve_whoever_leads() {
    clients_.set_busy(true);
    const uint16_t port = clients_.open_eager();
    expect_progress("a new connection is served", port, kTimeToRecover);
    const Duration stop = random_.spread(60ms, 200ms);
    const Duration began = world_.now();
    if (starve_primaries(stop, 1, 8s) == 0) throw Violation("a slow primary keeps its place");
    world_.measure("slow primary replaced", world_.now() - began);
    if (starve_primaries(stop, 3, 20s) == 3) throw Violation("slow primaries take turns for ever");
    expect("the group outlives its slow primaries", [&] { return cluster_.is_healthy(); });
    expect_progress("a connection outlives slow primaries", port, kTimeToRecover);
    finish_clients();
    world_.count("slow primaries tested");
    cluster_.make_rough();
  }

  // The fault strikes `victim` while an entry is on its way, or at any time.
  void expect_resumption(const std::string& fault, const ReplicaMachine& victim, uint16_t port,
                         const World::Task& strike, Duration limit = kPromisedPause) {
    if (random_.one_in(2)) {
      const log::Node& node = victim.core().node();
      world_.run_until([&] { return node.last() > node.commit(); }, 100ms);
      world_.run_for(random_.spread(1us, 1ms));
    }
    const bool leads = victim.is_serving();
    const Duration struck = world_.now();
    const Epoch epoch = cluster_.auditor.latest_epoch();
    const size_t target = progress_target(port);
    const std::string when = cluster_.strain.is_none() ? fault : fault + ", under strain";
    strike();
    const auto resumed = [&] { return clients_.received(port) >= target; };
    const auto took_over = [&] { return cluster_.auditor.latest_epoch() > epoch; };
    world_.run_until([&] { return resumed() || took_over(); }, limit);
    if (leads && took_over()) world_.measure("failover: " + when, world_.now() - struck);
    expect(fmt::format("promise 4: connections resume after a {}", fault), resumed, limit, struck);
    if (limit == kPromisedPause) world_.measure("clients resume", world_.now() - struck);
    world_.count(limit == kPromisedPause ? "promise 4 tested"
                                         : "the remaining path was too narrow");
  }

  void crash_any(uint16_t port, const std::string& fault, Duration limit = kPromisedPause) {
    ReplicaMachine* primary = cluster_.primary();
    ReplicaMachine& victim = primary && !random_.one_in(4) ? *primary : any_replica();
    expect_resumption(
        fault, victim, port, [&] { victim.crash(); }, limit);
  }

  void flood(uint16_t port) {
    nemesis_.flood();
    world_.run_for(random_.between(500ms, 1500ms));
    ReplicaMachine* primary = cluster_.primary();
    if (primary && random_.one_in(2)) nemesis_.restart(*primary);
    nemesis_.wait_out();
    expect("a flood is served", [&] { return !clients_.are_uploading() && cluster_.is_healthy(); });
    expect_progress("a connection outlives a flood", port, kTimeToRecover);
    world_.run_for(3s);
  }

  void crash_one(uint16_t port) { crash_any(port, "crash"); }

  void crash_beside_a_distant_backup(uint16_t port) {
    ReplicaMachine* primary = cluster_.primary();
    const Machine& distant =
        cluster_.after(primary ? *primary : any_replica(), random_.between(1, 2));
    const Duration delay = random_.between(10ms, 120ms);
    for (Machine* from : cluster_.machines())
      cluster_.network.between(*from, distant).delay = delay;
    world_.run_for(random_.spread(1ms, 2s));
    // A path that is both long and lossy may carry less than the clients send.
    const uint64_t odds = cluster_.strain.loss_odds;
    const bool is_narrow =
        odds != 0 && window_under_loss(odds) * (1s / 1ms) / (delay / 1ms) < kLeastRate;
    crash_any(port, "crash beside a distant backup", is_narrow ? kTimeToRecover : kPromisedPause);
    if (cluster_.strain.loss_odds != 0) cluster_.make_calm();
  }

  // No replica restarts, so the auditor lets none lose an entry that it has run.
  void depose_the_primary(uint16_t port) {
    ReplicaMachine* primary = cluster_.primary();
    if (!primary) return end_early("deposing, with no primary");
    const uint64_t starts = primary->runtime_starts();
    const Duration span = random_.between(300ms, 1200ms);
    expect_resumption("cut-off or frozen primary", *primary, port, [&] {
      if (random_.one_in(2))
        return random_.one_in(2) ? primary->pause(span) : primary->starve(span);
      for (const ReplicaMachine& peer : cluster_.replicas) {
        cluster_.network.cut(*primary, peer, span);
        cluster_.network.cut(peer, *primary, span);
      }
    });
    world_.run_for(span);
    expect("a deposed primary rejoins", [&] { return cluster_.is_healthy(); });
    world_.count(primary->runtime_starts() == starts ? "deposed primary kept its server"
                                                     : "deposed primary started its server again");
  }

  void narrow_the_primarys_paths(uint16_t port) {
    const ReplicaMachine* primary = cluster_.primary();
    if (!primary) return end_early("narrow paths, with no primary");
    const bool inbound = random_.one_in(2);
    const Duration span = 5s;
    for (const GatewayMachine& gateway : cluster_.gateways) {
      inbound ? cluster_.network.narrow(gateway, *primary, span)
              : cluster_.network.narrow(*primary, gateway, span);
    }
    const Duration began = world_.now();
    clients_.open_upload(4 * kKiB, 0s);
    const Duration limit = cluster_.strain.is_none() ? kPromisedPause : kTimeToRecover;
    expect(
        "promise 4: a path that drops large frames is got round",
        [&] { return !clients_.are_uploading(); }, limit);
    expect_progress("promise 4: a connection outlives that path", port,
                    began + limit - world_.now());
    world_.count("narrow path to the gateways tested");
    world_.run_for(span);
  }

  void send_bulk(uint64_t uploads, Duration span) {
    for (; uploads > 0; --uploads) {
      clients_.open_upload(random_.between(56 * kKiB, 72 * kKiB), random_.between(0s, span));
    }
    world_.run_for(span);
  }

  void crash_beside_a_laggard(uint16_t port) {
    ReplicaMachine* primary = cluster_.primary();
    if (!primary || !cluster_.strain.is_none()) return crash_one(port);
    const uint64_t step = random_.between(1, 2);
    const ReplicaMachine& laggard = cluster_.after(*primary, step);
    const uint64_t rate = random_.spread(400 * kKiB, 2 * kMiB);
    for (const ReplicaMachine& from : cluster_.replicas) {
      cluster_.network.between(from, laggard).bytes_per_second = rate;
    }
    send_bulk(random_.between(8, 40), 200ms);
    expect("uploads are served beside a laggard", [&] { return !clients_.are_uploading(); });
    ReplicaMachine& victim =
        random_.one_in(2) ? *primary : cluster_.after(*primary, kReplicas - step);
    expect_resumption("crash beside a laggard", victim, port, [&] { victim.crash(); });
  }

  // Input goes on while one replica's disk is stuck, or it gets no copy of a checkpoint.
  void hold_one_back(uint16_t port) {
    constexpr Duration kSpan = 6s;
    // What was logged this recently may wait for a checkpoint that is being written.
    constexpr Duration kRecent = 2s;
    ReplicaMachine& held = any_replica();
    const bool sticks = random_.one_in(2);
    expect_resumption(sticks ? "stuck disk" : "wiped disk", held, port, [&] {
      if (sticks) return held.disk.stick(kSpan + kPromisedPause);
      held.crash();
      lose_log(held, true);
      held.copies_fail_until = world_.now() + kSpan + kPromisedPause;
      world_.after(100ms, [&held] { held.start(); });
    });
    send_bulk(random_.between(0, 40), kSpan - kRecent);
    const ReplicaMachine* primary = cluster_.primary();
    const Index old = primary ? primary->status().committed : 0;
    world_.run_for(kRecent);
    const bool checkpoints_keep_up = cluster_.strain.is_none() && !nemesis_.has_poisoned();
    for (const ReplicaMachine& replica : cluster_.replicas) {
      if (checkpoints_keep_up && !(sticks && &replica == &held)) replica.check_log_through(old);
    }
    expect("a replica that was held back rejoins", [&] { return cluster_.is_healthy(); });
    world_.count("bounds beside a stuck disk or rebuild tested");
  }

  void stick_loads(uint16_t port) {
    constexpr Duration kSpan = 3 * kPromisedPause;
    ReplicaMachine* primary = cluster_.primary();
    ReplicaMachine& victim = primary && !random_.one_in(4) ? *primary : any_replica();
    expect_resumption("stuck read", victim, port, [&] { victim.runtime.stick_loads(kSpan); });
    world_.run_for(kPromisedPause);
    const replica::Status status = victim.status();
    if (status.why_not_ready.empty() || status.server_silence >= replica::kSpinning) {
      throw Violation("{} does not say that its disk is stuck{}", victim.name(),
                      cluster_.describe());
    }
    world_.run_for(kSpan);
    expect("a replica whose reads were stuck rejoins", [&] { return cluster_.is_healthy(); });
    world_.count("stuck read tested");
  }

  // No other primary would do better, so all that the group can do is say so.
  void stand_still(uint16_t port) {
    constexpr Duration kSpan = 5s;
    const Duration end = world_.now() + kSpan;
    const ReplicaMachine& spared = any_replica();
    const uint64_t kind = random_.below(3);
    for (ReplicaMachine& replica : cluster_.replicas) {
      if (kind == 0 && &replica != &spared) replica.disk.stick(kSpan);
      if (kind == 1) replica.runtime.stall(kSpan);
      for (const uint64_t step : {1, 2}) {
        if (kind == 2) cluster_.network.narrow(replica, cluster_.after(replica, step), kSpan);
      }
    }
    clients_.open_upload(4 * kKiB, 0s);
    size_t received = 0;
    for (Duration served = world_.now(); world_.now() < end; world_.run_for(kPoll)) {
      if (std::exchange(received, clients_.received(port)) != received) served = world_.now();
      if (world_.now() - served > kPromisedPause && cluster_.is_protected()) {
        throw Violation("the group is protected while its clients wait{}", cluster_.describe());
      }
    }
    expect_progress("connections resume after a standstill", port, kTimeToRecover);
    world_.count("status during a standstill tested");
  }

  void lose_majority(uint16_t port) {
    ReplicaMachine& survivor = any_replica();
    cluster_.after(survivor, 1).crash();
    cluster_.after(survivor, 2).crash();
    // Under strain, what was on its way keeps arriving, and with it the last news of a primary.
    world_.run_for(cluster_.strain.is_none() ? 100ms : kPromisedPause);
    const size_t received = clients_.received(port);
    expect_refusal();
    if (clients_.received(port) != received) {
      throw Violation("promise 5: a connection was served without a majority");
    }
    cluster_.after(survivor, random_.between(1, 2)).start();
    expect_progress("promise 6: connections resume when a majority returns", port, kTimeToRecover);
    world_.count("promise 5 tested");
  }

  void expect_refusal() {
    world_.run_for(link::kLeaseBound + gateway::kRefuseAfter - kQuietGatewaysRefusal);
    const size_t gateway = random_.below(cluster_.gateways.size());
    const uint16_t first = clients_.open_eager(gateway);
    world_.run_for(kQuietGatewaysRefusal);
    expect(
        "promise 5: the first new connection is refused without a majority",
        [&] { return clients_.was_refused(first); },
        cluster_.strain.loss_odds == 0 ? 0s : kPromisedPause);
    const uint16_t newcomer = clients_.open_eager(gateway);
    expect(
        "promise 5: a new connection is refused without a majority",
        [&] { return clients_.was_refused(newcomer); }, 100ms);
  }

  void lose_power(uint16_t port) {
    const bool gateways_too = random_.one_in(2);
    for (ReplicaMachine& replica : cluster_.replicas) nemesis_.restart(replica);
    for (GatewayMachine& gateway : cluster_.gateways) {
      if (gateways_too) nemesis_.restart(gateway);
    }
    nemesis_.wait_out();
    expect_progress("promise 6: connections resume after a power loss", port, kTimeToRecover);
    world_.count("promise 6 tested");
  }

  void run_on_two(uint16_t port) {
    ReplicaMachine& dead = any_replica();
    dead.crash();
    for (uint64_t left = random_.between(1, 4); left > 0; --left) {
      world_.run_for(random_.spread(1ms, 1500ms));
      nemesis_.restart(cluster_.after(dead, random_.between(1, 2)));
    }
    nemesis_.wait_out();
    expect_progress("promise 6: two replicas recover unaided", port, kTimeToRecover);
    world_.count("restart beside a dead replica tested");
  }

  // Returns whether the other's log no longer reaches the laggard's, which is still cut off.
  bool leave_behind(const ReplicaMachine& laggard, const ReplicaMachine& other) {
    constexpr Duration kLong = 1h;
    for (const ReplicaMachine& peer : cluster_.replicas) {
      cluster_.network.cut(peer, laggard, kLong);
      cluster_.network.cut(laggard, peer, kLong);
    }
    const auto is_out_of_reach = [&] {
      return other.disk.image.base.position.index > laggard.disk.image.last().index;
    };
    for (int left = 10; left > 0 && !is_out_of_reach(); --left) send_bulk(4, 500ms);
    return is_out_of_reach();
  }

  // No repair may lower the number of independent, usable copies.
  void test_a_repair() {
    cluster_.make_calm();
    form();
    const uint16_t port = open_on_a_whole_group();
    (this->*random_.one_of({&Scenario::lose_two_disks_in_mid_rebuild,
                            &Scenario::return_to_damaged_logs,
                            &Scenario::rebuild_beside_wrong_memory,
                            &Scenario::rebuild_beside_two_unswept_checkpoints}))(port);
    finish_clients();
  }

  void rebuild_beside_wrong_memory(uint16_t port) {
    ReplicaMachine& primary = *cluster_.primary();
    const uint64_t step = random_.between(1, 2);
    ReplicaMachine& faulty = cluster_.after(primary, step);
    ReplicaMachine* rebuilt = &cluster_.after(primary, kReplicas - step);
    const auto healthy = [&] { return cluster_.is_healthy(); };
    const auto is_in_doubt = [&](const ReplicaMachine& replica) {
      return replica.core().peers().doubts().has(replica.slot());
    };
    bool has_copied_in_doubt = false;
    const auto rebuild = [&] {
      const auto any_other = [&](const auto& holds) {
        return std::ranges::any_of(cluster_.replicas, [&](const ReplicaMachine& each) {
          return &each != rebuilt && holds(each);
        });
      };
      const bool a_sound_copy_stays =
          healthy() && (!has_copied_in_doubt ||
                        any_other([](auto& each) { return !each.runtime.server().is_spoiled(); }));
      const bool an_agreed_one_stays =
          any_other([](auto& each) { return each.checkpoint && !each.checkpoint->note.origin; });
      nemesis_.restart(*rebuilt);
      lose_log(*rebuilt, true);
      nemesis_.wait_out();
      expect("a replica is rebuilt beside wrong memory", healthy);
      if (!a_sound_copy_stays) return end_early("wrong memory, perhaps all that was left");
      for (const ReplicaMachine& replica : cluster_.replicas) {
        if (&replica == &faulty || !replica.runtime.server().is_spoiled()) continue;
        // With no agreed checkpoint left, nothing shows which peer to copy, and it must say so.
        has_copied_in_doubt |= &replica == rebuilt && !an_agreed_one_stays;
        if (!an_agreed_one_stays && &replica == rebuilt && is_in_doubt(replica)) continue;
        throw Violation("{}'s wrong memory has spread to {}", faulty.name(), replica.name());
      }
    };
    faulty.runtime.spoil_memory();
    faulty.order([](replica::Core& core, Instant) { core.requests().request_checkpoint(); });
    world_.run_for(random_.spread(1ms, 1s));
    rebuild();
    if (primary.status().checkpoints.refused == 0) return end_early("wrong memory, never found");
    primary.order([to = any_replica().slot()](replica::Core& core, Instant now) {
      core.requests().switch_over(to, now);
    });
    world_.run_for(random_.spread(1ms, 1s));
    if (random_.one_in(2)) lose_power(port);
    if (!random_.one_in(4)) expect("every replica rejoins", healthy);
    rebuilt = &cluster_.after(faulty, random_.between(1, 2));
    rebuild();
    world_.count("rebuild beside wrong memory tested");
  }

  // No third witness may be left, and then nothing can tell which of the two is right.
  void rebuild_beside_two_unswept_checkpoints(uint16_t port) {
    ReplicaMachine& faulty = any_replica();
    const uint64_t step = random_.between(1, 2);
    ReplicaMachine& sound = cluster_.after(faulty, step);
    ReplicaMachine& rebuilt = cluster_.after(faulty, kReplicas - step);
    faulty.runtime.spoil_memory();
    for (ReplicaMachine* replica : {&faulty, &sound}) {
      replica->order([](replica::Core& core, Instant) { core.requests().request_checkpoint(); });
    }
    world_.run_for(random_.spread(1ms, 1s));
    nemesis_.restart(rebuilt);
    lose_log(rebuilt, true);
    nemesis_.wait_out();
    for (int round = 0; round < 3; ++round) {
      expect("a replica is rebuilt beside wrong memory", [&] { return cluster_.is_healthy(); });
      cluster_.primary()->order([to = any_replica().slot()](replica::Core& core, Instant now) {
        core.requests().switch_over(to, now);
      });
      expect_progress("memory that nobody uses stalls nobody", port, kTimeToRecover);
      world_.run_for(random_.spread(1ms, 5s));
    }
    if (sound.runtime.server().is_spoiled()) {
      throw Violation("{}'s wrong memory has replaced {}'s", faulty.name(), sound.name());
    }
    world_.count("rebuild beside two unswept checkpoints tested");
  }

  void return_to_damaged_logs(uint16_t port) {
    ReplicaMachine& laggard = any_replica();
    laggard.crash();
    for (const uint64_t step : {1, 2}) {
      expect_progress("two replicas serve", port, kTimeToRecover);
      cluster_.after(laggard, step).disk.unreadable = cluster_.primary()->status().committed;
    }
    world_.run_for(100ms);
    if (random_.one_in(2)) {
      ReplicaMachine& replaced = cluster_.after(laggard, random_.between(1, 2));
      nemesis_.restart(replaced);
      lose_log(replaced, true);
    }
    laggard.start();
    nemesis_.wait_out();
    expect("a laggard gets past damaged logs", [&] { return cluster_.is_healthy(); });
  }

  void lose_two_disks_in_mid_rebuild(uint16_t) {
    ReplicaMachine& last = any_replica();
    leave_behind(last, cluster_.after(last));
    last.copies_fail_until = Duration::max();
    cluster_.network.heal();
    const auto is_being_rebuilt = [&] { return last.holdings().reach != last.holdings().last; };
    if (!comes_true(is_being_rebuilt, 5s)) return end_early("a rebuild that was not needed");
    world_.run_for(random_.spread(1ms, 2s));
    for (const uint64_t step : {1, 2}) {
      nemesis_.restart(cluster_.after(last, step));
      lose_log(cluster_.after(last, step), true);
    }
    if (random_.one_in(2)) nemesis_.restart(last);
    nemesis_.wait_out();
    last.copies_fail_until = {};
    give_up_the_rebuild();
  }

  // The one that restarts has trimmed what the laggard lacks, and knows nothing of the dead one.
  void restart_beside_a_laggard(uint16_t port) {
    const ReplicaMachine& laggard = any_replica();
    const uint64_t step = random_.between(1, 2);
    ReplicaMachine& survivor = cluster_.after(laggard, step);
    if (leave_behind(laggard, survivor)) {
      world_.count("restart beside a laggard that needs a checkpoint");
    }
    cluster_.after(laggard, kReplicas - step).crash();
    survivor.crash();
    cluster_.network.heal();
    survivor.start();
    expect_progress("promise 6: a laggard and a replica that restarted recover unaided", port,
                    kTimeToRecover);
  }

  void answer_a_job_unknown_to_the_gateways() {
    constexpr Duration kLong = 1h;
    for (const GatewayMachine& gateway : cluster_.gateways) {
      for (const ReplicaMachine& replica : cluster_.replicas) {
        cluster_.network.cut(replica, gateway, kLong);
        cluster_.network.cut(gateway, replica, kLong);
      }
    }
    world_.run_for(2s);
    const Position before = cluster_.auditor.order.answered();
    expect("a job is answered while no gateway is reached", [&] {
      nemesis_.tell_job(1, 4 * kKiB);
      return cluster_.auditor.order.answered() > before;
    });
  }

  static void lose_log(ReplicaMachine& replica, bool wholly) {
    if (!wholly) return replica.disk.damage();
    replica.disk.image = {};
    replica.checkpoint.reset();
  }

  // Only the three disks know of a job's reply, and two lose it. The third comes and goes.
  void lose_two_logs(uint16_t port) {
    answer_a_job_unknown_to_the_gateways();
    ReplicaMachine& whole = any_replica();
    const auto any_other = [&]() -> auto& {
      return cluster_.after(whole, random_.between(1, 2));
    };
    const auto cut_power = [&](ReplicaMachine& replica) {
      replica.crash();
      cluster_.network.sever_links_of(replica);
    };
    for (ReplicaMachine& replica : cluster_.replicas) cut_power(replica);
    for (const uint64_t step : {1, 2}) {
      ReplicaMachine& other = cluster_.after(whole, step);
      if (!random_.one_in(4)) lose_log(other, random_.one_in(2));
    }
    cluster_.network.heal();
    const auto is_ahead = [&](const ReplicaMachine& replica) {
      return replica.disk.image.last() > whole.disk.image.last();
    };
    for (uint64_t left = random_.between(1, 6); left > 0; --left) {
      const Duration visit = random_.spread(1ms, 3s);
      for (ReplicaMachine& replica : cluster_.replicas) {
        if (!random_.one_in(4)) cluster_.network.narrow(whole, replica, visit);
        replica.start();
      }
      world_.run_for(visit);
      cut_power(whole);
      for (uint64_t restarts = random_.below(3); restarts > 0; --restarts) {
        world_.run_for(random_.spread(1ms, 1s));
        ReplicaMachine& other = any_other();
        cut_power(other);
        // Once they have gone on, the third lacks what clients have seen, until it is rebuilt.
        if (random_.one_in(2) && std::ranges::none_of(cluster_.replicas, is_ahead)) {
          lose_log(other, random_.one_in(2));
        }
        other.start();
      }
      world_.run_for(random_.spread(100ms, 3s));
    }
    whole.start();
    if (std::ranges::count(stranded_replicas(), &whole) != 0) return give_up_the_rebuild();
    expect_progress("promise 6: connections resume when the only whole log returns", port,
                    kTimeToRecover);
    world_.count("two lost logs tested");
  }

  void widen_paths() {
    // A laggard's path may carry less than the clients send.
    for (const ReplicaMachine& from : cluster_.replicas) {
      for (const ReplicaMachine& to : cluster_.replicas) {
        cluster_.network.between(from, to).bytes_per_second = cluster_.strain.link_bytes_per_second;
      }
    }
  }

  enum class Paths : uint8_t { kWidened, kAsTheyAre };

  uint16_t open_on_a_whole_group(Paths paths = Paths::kWidened) {
    for (ReplicaMachine& replica : cluster_.replicas) {
      if (!replica.is_up()) replica.start();
    }
    expect("every replica rejoins", [&] { return cluster_.is_healthy(); });
    if (paths == Paths::kWidened) widen_paths();
    clients_.set_busy(true);
    const uint16_t port = clients_.open_eager();
    expect_progress("a new connection is served", port, kTimeToRecover);
    world_.run_for(random_.spread(100us, 100ms));
    return port;
  }

  void roll_to(const std::string& release, uint16_t port, Slot replicas = kReplicas) {
    for (Slot slot = 0; slot < replicas; ++slot) {
      upgrader_.roll(cluster_.replicas[slot], release);
      expect("a replica rejoins with another release", [&] { return cluster_.is_healthy(); });
    }
    expect_progress("a connection outlives a roll", port, kTimeToRecover);
  }

  // The replicas roll, and a restart moves the group to their runtime while faults strike.
  void upgrade() {
    const uint16_t port = open_on_a_whole_group();
    upgrader_.keep_restarting();
    if (random_.one_in(4)) roll_to("withdrawn", port, kReplicas - 1);
    roll_to("next", port, kReplicas - 1);
    if (!upgrader_.all_run("")) throw Violation("a group moved before all had the release");
    clients_.forgive_resets();
    if (random_.one_in(2)) cluster_.make_rough();
    upgrader_.roll(cluster_.replicas.back(), "next");
    for (uint64_t left = random_.below(4); left > 0; --left) upgrader_.strike_at_some_step();
    if (random_.one_in(2)) nemesis_.run();
    nemesis_.wait_out();
    cluster_.make_calm();
    nemesis_.relent();
    if (!recovers()) return end_early("an upgrade, at a forced restart");
    expect("the group moves to the installed runtime", [&] { return upgrader_.all_run("next"); });
    outlast_the_exits();
    expect_progress("the new runtime serves", clients_.open_eager(), kTimeToRecover);
    finish_clients();
    world_.count("move to another runtime tested");
  }

  void connect_outwards() {
    open_on_a_whole_group();
    const uint16_t port = strike_an_outbound_connection(cluster_, nemesis_);
    expect("an outbound connection runs to its end", [&] {
      if (!clients_.tcp_of(port).was_dialled()) order_dial(nemesis_, port);
      return clients_.tcp_of(port).closed();
    });
  }

  void fail_at_rest() {
    open_on_a_whole_group();
    finish_clients();
    // A client whose SYN is lost takes a second to send it again.
    if (cluster_.strain.loss_odds != 0) return end_early("a fault at rest, on lossy paths");
    cluster_.network.heal();
    cluster_.make_calm();
    const auto all_rest = [&] {
      return std::ranges::all_of(cluster_.replicas, [](auto& each) { return each.core().rests(); });
    };
    // The server may still be resending to a client that has gone.
    const auto is_idle = [&] {
      return cluster_.primary() && cluster_.primary()->status().tcp.connections == 0;
    };
    if (!comes_true(all_rest, 20s) && !is_idle())
      return end_early("a fault at rest, with a connection left");
    expect("an idle group rests", all_rest);
    const Epoch epoch = cluster_.highest_epoch();
    world_.run_for(random_.between(1ms, 8s));
    if (cluster_.highest_epoch() != epoch) throw Violation("a group at rest changed its primary");
    ReplicaMachine& victim = any_replica();
    if (random_.one_in(3)) {
      victim.crash();
      cluster_.after(victim).crash();
      world_.run_for(100ms);
      world_.count("promise 5 tested at rest");
      return expect_refusal();
    }
    for (Machine* other : cluster_.machines()) {
      cluster_.network.cut(victim, *other, 1h);
      cluster_.network.cut(*other, victim, 1h);
    }
    // Whenever a client comes, it waits no longer than for an idle group that did not rest.
    world_.run_for(random_.between(0ms, 2s));
    clients_.set_busy(true);
    const uint16_t port = clients_.open_eager();
    expect(
        "promise 4: a client wakes a group that failed at rest",
        [&] { return clients_.tcp_of(port).connected(); }, 400ms);
    world_.count("a fault at rest tested");
  }

  // Every machine loses power, and afterwards none can do again what a client has had replies to.
  // That client must not be reset unless the operator says so.
  void poison_the_past() {
    const uint16_t port = open_on_a_whole_group(Paths::kAsTheyAre);
    for (Machine* machine : cluster_.machines()) nemesis_.restart(*machine);
    for (ReplicaMachine& replica : cluster_.replicas) {
      const auto strikes = random_.one_of({Poison::Strikes::kRequest, Poison::Strikes::kRestore});
      replica.runtime.poisons.push_back({strikes, port, random_.below(kEagerRequest)});
    }
    expect_progress_or_a_reason(port, "a deadly replay tested");
  }

  // Every machine loses power, and afterwards all copies of the server agree on something other
  // than what they did before. The client objects if it is shown both.
  void replay_differently() {
    const uint16_t port = open_on_a_whole_group(Paths::kAsTheyAre);
    const ReplicaMachine* primary = cluster_.primary();
    if (!primary) return end_early("a different replay, with no primary");
    const Index differs_at = primary->status().executed - random_.below(4);
    for (Machine* machine : cluster_.machines()) nemesis_.restart(*machine);
    for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.differs_at = differs_at;
    expect_progress_or_a_reason(port, "a different replay tested");
  }

  void expect_progress_or_a_reason(uint16_t port, const char* test) {
    nemesis_.wait_out();
    const Duration since = world_.now();
    const size_t target = progress_target(port);
    const auto goes_on = [&] { return clients_.received(port) >= target; };
    expect(
        "a group whose server replays differently goes on, or says why it cannot",
        [&] { return goes_on() || status_says("restart --force"); }, kTimeToRecover, since);
    world_.count(test);
    if (clients_.received(port) >= target) return;
    widen_paths();
    force_a_restart();
  }

  World& world_;
  const Theme theme_;
  Random& random_ = world_.random;
  Cluster cluster_{world_};
  Clients& clients_ = cluster_.clients;
  Nemesis nemesis_{cluster_};
  Upgrader upgrader_{cluster_, nemesis_};
};

}  // namespace

Result run_scenario(uint64_t seed, Theme theme, bool traced) {
  World world(seed, traced);
  std::string violation;
  try {
    Scenario(world, theme).run();
  } catch (const std::exception& error) {
    violation = fmt::format("at {:.3f} ms, {}", to_milliseconds(world.now()), error.what());
  }
  return {violation, world.fingerprint(), world.tally(), world.timings()};
}

}  // namespace understudy::simulation
