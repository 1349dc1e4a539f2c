#include "replica/server/control.h"

#include <algorithm>

#include "base/process.h"
#include "replica/policy/control_budget.h"
#include "replica/server/runtime_choice.h"
#include "runtime/channel/cpu_profile.h"

namespace understudy::replica {
namespace {

constexpr Duration kWaitForPeers = 5s;
constexpr Duration kReseedInterval = 60s;
constexpr Duration kResponsive = 20ms;
// The server is down meanwhile. After this it is started under the runtime that it had.
constexpr Duration kLongestMove = 30s;
// By then, those who run commands have spoken to a new primary.
constexpr Duration kWaitForCallers = 1s;

}  // namespace

ServerControl::ServerControl(const GroupView& group, const ServerLifecycle& server,
                             const Runtime& runtime, Host& host, Instant now)
    : group_(group),
      server_(server),
      runtime_(runtime),
      host_(host),
      execution_(*server.execution()),
      since_(now),
      last_start_(group.node.last().index),
      reseeded_(now) {}

// What this host objects to as well is left to the runtime, which also knows the group's files.
ServerSpec ServerControl::describe_server() {
  ServerSpec server = host_.describe_server();
  for (const NewFolders::Folder& own : host_.new_folders().all) {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      if (slot == group_.settings.slot) continue;
      const std::string& name = group_.settings.names.at(slot);
      const std::optional<NewFolders>& theirs = group_.peers.last_new_folders(slot);
      if (!theirs) {
        throw Error(
            "{} is new in `data`, and {} has yet to say whether its host has files there; bring "
            "that replica back, or take the folder out of `data`, and restart",
            own.path, name);
      }
      const auto same = std::ranges::find(theirs->all, own.path, &NewFolders::Folder::path);
      if (same == theirs->all.end() || same->objection.empty() || *same == own) continue;
      throw Error("on the host of {}, {}", name, same->objection);
    }
  }
  return server;
}

Duration ServerControl::request_stop(uint64_t request, bool may_move, Instant now) {
  if (!stops_.contains(request)) {
    const ServerSpec server = describe_server();
    stops_[request] = server.stop_timeout;
    move_is_wanted_ = may_move && should_move(now);
    controls_.emplace_back(
        runtime::Stop{request, server.stop_signal, server.stop_timeout, move_is_wanted_});
    host_.report(Severity::kInfo, "stopping the server on request");
  }
  return stops_.at(request);
}

void ServerControl::request_kill(bool may_move, Instant now) {
  restart_ = describe_server();
  move_is_wanted_ = may_move && should_move(now);
}

// Moving to another runtime is left to the operator, since there is no way back.
void ServerControl::restart_after_outage(Instant now) try {
  if (restart_ || !execution_.server_alive() || execution_.executed() < last_start_) return;
  const CheckpointNote& note = execution_.note();
  if (kill_at_ ? note.times.monotonic < *kill_at_ : now < starts_.next_attempt()) return;
  ServerSpec server = describe_server();
  if (kill_at_) return void(restart_ = std::move(server));
  host_.report(Severity::kWarning,
               "stopping the server, since the outage was longer than `restart_after_outage`");
  const uint64_t request = host_.random();
  stops_[request] = server.stop_timeout;
  controls_.emplace_back(runtime::Stop{request, server.stop_signal, server.stop_timeout,
                                       note.moves || move_is_wanted_});
  kill_at_ = note.times.monotonic + server.stop_timeout;
} catch (const Error& error) {
  kill_at_.reset();
  note_obstacle(error, now);
}

bool ServerControl::rests_at(uint64_t starts) const {
  return !restart_ && !moving_since_ && !has_switched() && execution_.delivered() >= last_start_ &&
         execution_.note().starts == starts;
}

void ServerControl::request_reload(int32_t signal) {
  controls_.emplace_back(runtime::Reload{});
  if (signal != 0) controls_.emplace_back(runtime::Signal{signal});
}

std::optional<runtime::FromJob> ServerControl::tell_job(runtime::ToJob message) {
  using enum runtime::ToJob::Kind;
  const auto [job, kind] = std::pair(message.job, message.kind);
  add_control(std::move(message));
  if (kind == kLeave) callers_.erase(job);
  if (kind == kResume || kind == kCarryOn) callers_[job] = kNever;
  if (!is_moving() || kind != kCarryOn) return std::nullopt;
  // A remark alone tells the caller to take its output without waiting for its reader.
  return runtime::FromJob{.job = job, .remark = "the group is moving"};
}

void ServerControl::turn(bool confirmed, Instant now) {
  for (auto& [job, heard] : callers_) heard = std::min(heard, now);
  std::erase_if(callers_, [&](const auto& one) { return now - one.second >= runtime::kJobLease; });
  if (has_switched()) return;
  if (restart_) kill_and_start(now);
  kill_if_out_of_memory();
  if (!confirmed) return;
  if (const auto room = volume_.follow(now)) controls_.emplace_back(*room);
  volume_.report(execution_.volume());
  if (outbound_ != group_.settings.outbound) {
    controls_.emplace_back(runtime::Outbound{outbound_.emplace(group_.settings.outbound)});
  }
  if (!restart_) start_if_down(now);
}

bool ServerControl::has_urgent_control() const {
  return !std::ranges::all_of(controls_, [](const runtime::Control& control) {
    return std::holds_alternative<runtime::HostAnswer>(control);
  });
}

std::vector<runtime::Control> ServerControl::take_controls(Index index, Instant now) {
  if (is_moving()) controls_.emplace_back(runtime::Retire{});
  if (last_start_ == kUnproposed) last_start_ = index;
  rationing_.add_controls(host_rooms(), runtime_.server_use(), index, controls_);
  if (now - reseeded_ >= kReseedInterval) {
    controls_.emplace_back(runtime::Reseed{draw_seed()});
    reseeded_ = now;
  }
  const runtime::ProposedPoints& proposed = runtime_.proposed_points();
  if (const uint64_t count = proposed.count(); count > points_logged_)
    controls_.emplace_back(runtime::CountAt{proposed.after(std::exchange(points_logged_, count))});
  return take_what_fits(controls_);
}

std::array<uint64_t, 4> ServerControl::draw_seed() {
  std::array<uint64_t, 4> seed{};
  for (uint64_t& word : seed) word = host_.random();
  return seed;
}

// An absent member had the features of the last start.
std::optional<runtime::CpuProfile> ServerControl::choose_cpu(Instant now) const {
  runtime::CpuProfile cpu = group_.settings.cpu;
  int members = 1;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    cpu = runtime::common_cpu_profile(cpu, peer.host.cpu);
    ++members;
  });
  if (members == kReplicas) return cpu;
  if (execution_.note().starts > 0) return runtime::common_cpu_profile(cpu, execution_.note().cpu);
  if (now - since_ < kWaitForPeers) return std::nullopt;
  return cpu;
}

HostRooms ServerControl::host_rooms() const {
  HostRooms rooms = group_.peers.last_rooms();
  rooms.at(group_.settings.slot) = host_.host_room();
  return rooms;
}

void ServerControl::kill_if_out_of_memory() {
  const runtime::ServerUse use = runtime_.server_use();
  const uint64_t granted = std::max(use.granted, host_.granted_memory());
  if (!runtime::is_beyond_grant(use.memory.used, granted) || use.entry < last_start_) return;
  const std::optional<runtime::OutOfMemory> victim = rationing_.choose_victim(host_rooms(), use);
  if (!victim) return;
  controls_.emplace_back(*victim);
  host_.report(
      Severity::kError,
      fmt::format("out of memory: the server uses {} MiB, nearly all that two machines have for "
                  "it; killing its largest process, {}",
                  use.memory.used / kMiB, victim->process));
}

void ServerControl::start(ServerSpec server, runtime::CpuProfile cpu, Instant now) {
  founded_ |= execution_.note().starts == 0;
  controls_.emplace_back(
      runtime::Start{.server = std::move(server), .cpu = std::move(cpu), .seed = draw_seed()});
  controls_.emplace_back(volume_.at_start(now));
  controls_.emplace_back(runtime::Outbound{group_.settings.outbound});
  last_start_ = kUnproposed;
  exit_noted_ = move_is_wanted_ = move_has_failed_ = false;
  moving_since_.reset();
  kill_at_.reset();
  stops_.clear();
  obstacle_.clear();
}

void ServerControl::start_if_down(Instant now) {
  if (execution_.server_alive() || execution_.executed() < last_start_) return;
  if (goes_on_moving(now)) return;
  const std::optional<int32_t>& exit = server_.record().last_exit;
  if (exit && stops_.empty() && !std::exchange(exit_noted_, true)) {
    starts_.failed(now);
    host_.report(Severity::kWarning,
                 fmt::format("the server {}; starting it again", describe_exit(*exit)));
  }
  if (now < starts_.next_attempt() && stops_.empty()) return;
  std::optional<runtime::CpuProfile> cpu = choose_cpu(now);
  if (!cpu) return;
  try {
    start(describe_server(), std::move(*cpu), now);
  } catch (const Error& error) {
    stops_.clear();
    note_obstacle(error, now);
  }
}

void ServerControl::note_obstacle(const Error& error, Instant now) {
  starts_.failed(now);
  if (std::exchange(obstacle_, error.what()) != obstacle_)
    host_.report(Severity::kError, obstacle_);
}

void ServerControl::kill_and_start(Instant now) {
  const Duration silence = server_.server_silence(now);
  const bool spinning = silence >= kSpinning;
  if (!spinning && silence > kResponsive) return;
  // An Abandon would not reach it there, and might undo what has been answered. The operator asks
  // again, and the coroner then acts.
  if (spinning && !runtime::is_in_servers_code(runtime_.standstill().moment))
    return restart_.reset();
  std::optional<runtime::CpuProfile> cpu = choose_cpu(now);
  if (!cpu) return;
  if (spinning) controls_.emplace_back(runtime::Abandon{runtime_.server_calls()});
  host_.report(Severity::kWarning, spinning ? "killing the server, which is spinning"
                                            : "killing the server on request");
  ServerSpec server = *std::exchange(restart_, std::nullopt);
  move_is_wanted_ ? begin_move(now) : start(std::move(server), std::move(*cpu), now);
}

bool ServerControl::should_move(Instant now) const {
  return choose_runtime(group_, execution_.note().program).moves() &&
         a_backup_has_checkpoint(group_, 0, now);
}

void ServerControl::begin_move(Instant now) {
  host_.report(Severity::kInfo,
               fmt::format("moving the group to runtime {}", group_.settings.installed.name()));
  controls_.emplace_back(runtime::Retire{});
  last_start_ = kUnproposed;
  moving_since_ = now;
}

bool ServerControl::goes_on_moving(Instant now) {
  const CheckpointNote& note = execution_.note();
  if (move_has_failed_ || !(move_is_wanted_ || note.moves || note.retired_at != 0)) return false;
  exit_noted_ = true;
  if (const RuntimeChoice choice = choose_runtime(group_, note.program); !choice.moves()) {
    give_up_move(choice.another_waits ? choice.obstacle : "no other is installed");
  } else if (!moving_since_) {
    begin_move(now);
  } else if (now - *moving_since_ > kLongestMove) {
    give_up_move(callers_.empty() ? "two replicas did not both write a checkpoint in time"
                                  : "an `understudy exec` has yet to take its output");
  }
  return !move_has_failed_;
}

void ServerControl::give_up_move(const std::string& why) {
  host_.report(Severity::kWarning, "the group keeps its runtime: " + why);
  move_has_failed_ = true;
  moving_since_.reset();
}

std::optional<runtime::Switch> ServerControl::take_switch(Instant now) {
  const CheckpointNote& note = execution_.note();
  if (!is_moving() || now - since_ < kWaitForCallers || !callers_.empty() || note.retired_at == 0 ||
      server_.checkpoint() < note.retired_at ||
      !a_backup_has_checkpoint(group_, note.retired_at, now)) {
    return std::nullopt;
  }
  try {
    runtime::Switch next{group_.settings.installed, host_.installed_program()};
    has_switched_ = true;
    return next;
  } catch (const Error& error) {
    give_up_move(error.what());
    return std::nullopt;
  }
}

}  // namespace understudy::replica
