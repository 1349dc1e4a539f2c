#include "replica/server/coroner.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/codec.h"
#include "base/error.h"

namespace understudy::replica {
namespace {

using runtime::Kill;
using runtime::kWholeServer;

constexpr size_t kWitnesses = 2;
// Each costs a replay, during which every client waits.
constexpr size_t kMostKillsOfProcesses = 8;
// With their back-off, these give a third replica time to come back and cut one.
constexpr int32_t kCutsWithoutThird = 5;
// Starting again takes time too, and most computations end sooner.
constexpr Duration kLeastWaitForALoop = 5s;

std::vector<Kill> kills_after(const LogSurvey& survey, Index index) {
  std::vector<Kill> found;
  std::ranges::copy_if(survey.kills(), std::back_inserter(found), [&](const Kill& kill) {
    return kill.until > index && kill.process != runtime::kNoProcess;
  });
  return found;
}

}  // namespace

// Memory runs out at a slightly different point each time, so the second Kill of anything goes as
// far back as it may. Every Kill runs the same destructors, so one that is deadly must be left out.
std::optional<Kill> next_kill(const Death& death, Index last_output,
                              const std::vector<Kill>& tried) {
  const runtime::Point earliest{last_output + 1, 0};
  const bool spares_another =
      death.object.value != 0 && std::ranges::count(tried, death.object, &Kill::spared) == 0;
  for (const int32_t process : {death.process, kWholeServer}) {
    if (process != kWholeServer && tried.size() >= kMostKillsOfProcesses) continue;
    std::optional<runtime::Point> from;
    for (const Kill& kill : tried) {
      if (kill.process == process) from = std::min(kill.from, from.value_or(kill.from));
    }
    if (!from || spares_another) {
      return Kill{.from = death.at, .process = process, .spared = death.object};
    }
    if (*from > earliest) return Kill{.from = earliest, .process = process, .spared = death.object};
  }
  return std::nullopt;
}

// A Kill for some other reason was not aimed at the checkpoint's size.
std::optional<Kill> next_kill_for_checkpoints(const runtime::ServerUse& use, Index cut,
                                              const std::vector<Kill>& tried) {
  const auto largest = std::ranges::find_if(tried, &Kill::is_largest);
  if (largest == tried.end()) {
    if (use.entry < cut || use.largest_process == 0) return std::nullopt;
    return Kill{.process = use.largest_process, .is_largest = true};
  }
  const auto whole = std::ranges::find(largest, tried.end(), kWholeServer, &Kill::process);
  return whole == tried.end() ? std::optional(Kill{.process = kWholeServer}) : std::nullopt;
}

bool both_peers_await_a_cut(const GroupView& group, Index checkpoint, Instant now) {
  size_t waiting = 0;
  group.peers.for_each(now, [&](Slot, const Condition& peer) {
    const std::optional<CheckpointWish>& wish = peer.health.checkpoints.wish;
    if (!wish || wish->is_shortcut || wish->from != group.settings.slot) return;
    if (wish->at_least > checkpoint) ++waiting;
  });
  return waiting == 2;
}

std::optional<Coroner::Verdict> Coroner::judge(bool serving, Instant now) const {
  if (std::optional<Kill> kill = judge_loop(now)) return verdict_of(std::move(*kill));
  if (std::optional<Kill> kill = judge_runaway(now)) return verdict_of(std::move(*kill));
  if (std::optional<Kill> kill = judge_loss()) return verdict_of(std::move(*kill));
  bool troubled = false;
  for_each_health(now, [&](Slot, const Health& health, Index) {
    troubled |= health.stuck || health.cannot_cut;
  });
  if (!troubled || !may_judge()) return std::nullopt;
  std::optional<Kill> kill = judge_replays(now);
  if (!kill && serving) kill = judge_checkpoints(now);
  return kill ? std::optional(verdict_of(std::move(*kill))) : std::nullopt;
}

// The whole log must be known, for its digests and for the Kills that have been tried.
bool Coroner::may_judge() const {
  const log::Node& node = group_.node;
  return node.can_propose() && node.has_state() && !server_.transferring() &&
         node.epoch_is_committed() && node.commit() == node.last() &&
         server_.survey().end().position == node.last() && !server_.survey().switch_at();
}

void Coroner::for_each_health(Instant now, const auto& visit) const {
  const Execution* execution = server_.execution();
  visit(group_.settings.slot, server_.health(), execution ? execution->executed() : 0);
  group_.peers.for_each(
      now, [&](Slot slot, const Condition& peer) { visit(slot, peer.health, peer.load.executed); });
}

Coroner::Inquest Coroner::hold_inquest(Instant now) const {
  const auto is_fresh = [this](const std::optional<Death>& death) {
    return death && death->surveyed >= server_.survey().last_kill();
  };
  Inquest inquest;
  for_each_health(now, [&](Slot slot, const Health& health, Index executed) {
    ++inquest.heard;
    if (is_fresh(health.stuck)) {
      inquest.stuck.push_back({slot, *health.stuck});
    } else {
      if (is_fresh(health.last_death)) inquest.other = health.last_death;
      if (health.sound) inquest.passed = std::max(inquest.passed, executed);
      const bool has_state = slot == group_.settings.slot || group_.node.peer(slot).has_state;
      inquest.hope |= has_state && !health.checkpoints.wish;
    }
  });
  std::ranges::stable_sort(inquest.stuck, {}, [](const Witness& one) { return one.death.at; });
  return inquest;
}

Index Coroner::last_output() const {
  Index last = server_.survey().vouched();
  for (const DigestAt digest : unlogged_output(group_, server_.survey(), claims_))
    last = std::max(last, digest.index);
  return last;
}

// Those of replicas that have been beyond that output, if they are proof enough. While a third
// replica may yet succeed, it takes two, or the same death there.
std::vector<Death> Coroner::deaths_after(Index last_output, const Inquest& inquest) {
  const auto is_beyond = [&](const Death& death) {
    return !death.blameless && std::max(death.at.entry, death.furthest) > last_output;
  };
  std::vector<Death> deaths;
  bool third_agrees = false;
  for (const auto& [slot, death] : inquest.stuck) {
    if (is_beyond(death)) deaths.push_back(death);
    third_agrees |=
        inquest.other && !inquest.other->blameless && inquest.other->process == death.process &&
        inquest.other->message == death.message && inquest.other->furthest > last_output;
  }
  if (third_agrees) deaths.push_back(*inquest.other);
  // Beside machines that only lack something, two kills from outside must not end the server.
  const bool may_be_accidents =
      deaths.size() == 1 && deaths.front().process == kWholeServer &&
      std::ranges::count_if(inquest.stuck, [](auto& one) { return !one.death.blameless; }) == 1;
  if ((inquest.hope || may_be_accidents) && !third_agrees && deaths.size() < kWitnesses) {
    deaths.clear();
  }
  return deaths;
}

// A replica that dies before the chosen point will copy a checkpoint from one that reaches it.
std::optional<Kill> Coroner::judge_replays(Instant now) const {
  const Inquest inquest = hold_inquest(now);
  if (inquest.stuck.size() < kWitnesses) return std::nullopt;
  const Index settled = last_output();
  const std::vector<Death> deaths = deaths_after(settled, inquest);
  if (deaths.empty()) return std::nullopt;
  const std::vector<Kill> tried = kills_after(server_.survey(), settled);
  const auto in_time =
      std::ranges::find_if(deaths, [&](auto& one) { return one.at.entry > settled; });
  Death death = in_time == deaths.end() ? deaths.front() : *in_time;
  if (in_time == deaths.end()) {
    // Only a lucky life gets there. It must find the Kill, or it would set a new record and die.
    // What ends that life need not be what ends the others.
    const runtime::Point earliest{settled + 1, 0};
    const auto untried = std::ranges::find_if(deaths, [&](const Death& one) {
      return std::ranges::none_of(tried, [&](const Kill& kill) {
        return kill.from == earliest &&
               (kill.process == one.furthest_process || kill.process == kWholeServer);
      });
    });
    if (untried == deaths.end()) return std::nullopt;
    death = *untried;
    death.at = earliest;
    death.process = death.furthest_process;
  }
  if (inquest.passed >= death.at.entry || death.at.entry > group_.node.last().index + 1) {
    return std::nullopt;
  }
  // Accidents blame no process either, so one that a witness does blame is tried first.
  const auto blames = std::find_if(in_time, deaths.end(), [&](const Death& one) {
    return one.process != kWholeServer && one.at.entry > settled &&
           one.at.entry <= group_.node.last().index + 1;
  });
  if (blames != deaths.end()) death = *blames;
  // Some parent replaces each victim with another, and output leaves in between.
  if (server_.survey().kills_in_a_row() >= kMostKillsOfProcesses) {
    death.process = kWholeServer;
  }
  std::optional<Kill> kill = next_kill(death, settled, tried);
  if (kill) kill->why = testimony(inquest.stuck, death, "it");
  return kill;
}

// The server runs, but no replica can write its state, so the log grows without end. Nothing need
// be undone for that. While one can, the others copy its checkpoints.
std::optional<Kill> Coroner::judge_checkpoints(Instant now) const {
  const LogSurvey& survey = server_.survey();
  std::vector<Witness> witnesses;
  Index since = UINT64_MAX;
  bool hope = false;
  for_each_health(now, [&](Slot slot, const Health& health, Index) {
    const std::optional<Death>& death = health.cannot_cut;
    if (!death || death->blameless || death->at.entry < survey.last_kill()) {
      // One that needs a later checkpoint than this has can cut none before that is written.
      const bool awaits_a_cut = health.checkpoints.wish && !health.checkpoints.wish->is_shortcut &&
                                health.checkpoints.wish->at_least > server_.checkpoint();
      hope |= !health.stuck && (health.sound || (health.last_death && !awaits_a_cut));
      return;
    }
    witnesses.push_back({slot, *death});
    since = std::min(since, death->since);
  });
  const auto has_waited = [](const Witness& one) { return one.death.cuts >= kCutsWithoutThird; };
  if (hope || (witnesses.size() < kReplicas && std::ranges::none_of(witnesses, has_waited))) {
    return std::nullopt;
  }
  const bool own_word_is_enough = !witnesses.empty() &&
                                  witnesses.front().slot == group_.settings.slot &&
                                  both_peers_await_a_cut(group_, server_.checkpoint().value(), now);
  if (witnesses.size() < kWitnesses && !own_word_is_enough) return std::nullopt;
  const Death& death = witnesses.front().death;
  std::optional<Kill> kill =
      next_kill_for_checkpoints(runtime_.server_use(), death.at.entry, kills_after(survey, since));
  if (!kill) return std::nullopt;
  kill->from = {group_.node.last().index + 1, 0};
  kill->why = testimony(witnesses, death, "a checkpoint");
  return kill;
}

// It holds up every client, and no signal can reach it. Unlike the server's first process, it is
// not worth the wait.
std::optional<Kill> Coroner::judge_runaway(Instant now) const {
  const Duration limit = group_.settings.computation_limit;
  // The silence also spans the computation that led to the call, which may have nearly a whole
  // limit.
  const Duration patience = is_held_in_a_call(now) ? 2 * limit : limit;
  if (server_.server_silence(now) < patience || !may_judge()) return std::nullopt;
  const runtime::Standstill where = runtime_.standstill();
  const Index entry = server_.execution()->executed() + 1;
  // The runtime may only have lacked a processor. Within a call it has judged that by itself.
  if (runtime::is_in_servers_code(where.moment) && where.computed < limit) return std::nullopt;
  if (!where.is_runaway || std::max(hold_inquest(now).passed, last_output()) >= entry)
    return std::nullopt;
  // Its end is what takes so long, and the same Kill again would only start that afresh.
  const auto is_alike = [&](const Kill& kill) {
    return kill.process == where.process && kill.spared.value == where.object;
  };
  if (std::ranges::any_of(server_.survey().kills_in(entry), is_alike)) return std::nullopt;
  return Kill{
      .from = {entry, where.moment},
      .process = where.process,
      .why = fmt::format("it {} for {} s, which is the group's `computation_limit`",
                         is_held_in_a_call(now) ? "was in one system call" : "made no system call",
                         limit / 1s),
      .spared = {where.object}};
}

// A loop has no counting point in its first run, and may never end without one. Nobody can tell, so
// the entry is run again once clients have waited for as long as that will take, or a worker would
// be killed instead.
std::optional<Kill> Coroner::judge_loop(Instant now) const {
  const Duration silence = server_.server_silence(now);
  if (silence < kLeastWaitForALoop || !may_judge() ||
      silence < std::min(server_.time_to_replay(), group_.settings.computation_limit)) {
    return std::nullopt;
  }
  const Index entry = server_.execution()->executed() + 1;
  if (std::max(hold_inquest(now).passed, last_output()) >= entry) return std::nullopt;
  const runtime::Standstill where = runtime_.standstill();
  std::vector<runtime::CountingPoint> points = where.loops;
  size_t replays = 0;
  for (const Kill& kill : server_.survey().kills_in(entry)) {
    replays += kill.points.value.empty() ? 0 : 1;
    // At another moment it may have been another process that got them.
    if (kill.from.moment != where.moment) continue;
    for (const runtime::CountingPoint& tried : kill.points.value)
      std::erase_if(points,
                    [&](const runtime::CountingPoint& point) { return point.is_at(tried); });
  }
  if (points.empty() || replays >= kMostKillsOfProcesses) return std::nullopt;
  return Kill{
      .from = {entry, where.moment}, .process = runtime::kNoProcess, .points = {std::move(points)}};
}

bool Coroner::is_held_in_a_call(Instant now) const {
  return server_.server_silence(now) >= kSpinning &&
         !runtime::is_in_servers_code(runtime_.standstill().moment);
}

// Killing a large server takes seconds too, so a second Kill waits longer.
std::optional<Coroner::Verdict> Coroner::force_past_call(Instant now) const {
  const Index entry = server_.execution()->executed() + 1;
  if (!may_judge() || last_output() >= entry) return std::nullopt;
  const std::vector<Kill> tried = kills_after(server_.survey(), last_output());
  if (std::ranges::count(tried, kWholeServer, &Kill::process) != 0 &&
      server_.server_silence(now) < group_.settings.computation_limit) {
    return std::nullopt;
  }
  const runtime::Standstill where = runtime_.standstill();
  std::optional<Kill> kill =
      next_kill({.at = {entry, where.moment}, .object = {where.object}}, last_output(), tried);
  if (!kill) return std::nullopt;
  kill->why = "the operator forced a restart while a system call did not return";
  return verdict_of(std::move(*kill));
}

std::optional<Kill> Coroner::judge_loss() const {
  const auto& obstacle = server_.losses().obstacle();
  if (!obstacle || !may_judge()) return std::nullopt;
  const Index entry = server_.execution()->executed() + 1;
  if (last_output() >= entry) return std::nullopt;
  return Kill{.from = {entry, 0}, .process = runtime::kNoProcess, .lost = {{obstacle->block}}};
}

std::string Coroner::testimony(const std::vector<Witness>& witnesses, const Death& death,
                               std::string_view culprit) const {
  std::vector<std::string> names;
  names.reserve(witnesses.size());
  for (const Witness& witness : witnesses) names.push_back(group_.settings.names.at(witness.slot));
  std::ranges::sort(names);
  return fmt::format("{} kept taking down {}: {}", culprit,
                     fmt::join(names, names.size() > 2 ? ", " : " and "), death.message);
}

// The claims that the Kill makes void also stood for earlier output, so that is logged with it.
Coroner::Verdict Coroner::verdict_of(Kill kill) const {
  kill.until = group_.node.last().index + 1;
  Verdict verdict{.rewrites = kill.from.entry < kill.until};
  for (const DigestAt digest : unlogged_output(group_, server_.survey(), claims_)) {
    if (verdict.rewrites && digest.index < kill.from.entry) {
      verdict.entry.controls.emplace_back(runtime::LoggedDigest{digest});
    }
  }
  verdict.entry.controls.emplace_back(std::move(kill));
  return verdict;
}

bool Coroner::is_replaying() const {
  const Execution* execution = server_.execution();
  if (!execution) return false;
  const Index executed = execution->executed();
  if (group_.node.role() == log::Role::kLeader) {
    return !group_.node.epoch_is_committed() || executed < last_output();
  }
  return executed < server_.survey().vouched() ||
         std::ranges::any_of(claims_.all(), [&](Claim one) { return executed < one.digest.index; });
}

std::string Coroner::obstacle(Instant now) const {
  const std::optional<Death> own = server_.deaths().stuck();
  if (!own || !may_judge()) return "";
  const Inquest inquest = hold_inquest(now);
  const bool peer_is_heard = inquest.heard > 1;
  if (!peer_is_heard || inquest.hope || inquest.passed >= own->at.entry || judge_replays(now)) {
    return "";
  }
  const std::string loss = describe_loss(furthest_witness(now).death);
  return "No replica gets further, and killing the server there is no cure or would undo what "
         "clients have seen. Give one replica what it lacks, and nothing is lost. Otherwise " +
         (loss.empty() ? "`understudy restart --force` kills the server" : loss);
}

// This one, unless another is stuck in a later entry.
Coroner::Witness Coroner::furthest_witness(Instant now) const {
  const Inquest inquest = hold_inquest(now);
  const Death own = server_.deaths().stuck().value();
  if (!inquest.stuck.empty() && inquest.stuck.back().death.at.entry > own.at.entry) {
    return inquest.stuck.back();
  }
  return {group_.settings.slot, own};
}

// What a Kill at that death's entry would undo. Empty if no client has seen any of it.
std::string Coroner::describe_loss(const Death& death) const {
  const Index last = last_output();
  if (death.at.entry > last) return "";
  const std::string when =
      death.checkpoint_time == 0s
          ? "the group was formed"
          : fmt::format("{:%F %T} UTC", fmt::gmtime(death.checkpoint_time / 1s));
  return fmt::format(
      "`understudy restart --force --accept-data-loss-from {0}` resets all connections, and loses "
      "for good the changes to files in log entries {0} to {1}, though clients were told that they "
      "are safe. These may be all changes since {2}",
      death.at.entry, last, when);
}

std::variant<Coroner::Verdict, Slot> Coroner::force(std::optional<Index> may_lose_from,
                                                    Instant now) const {
  const auto [slot, death] = furthest_witness(now);
  const std::string loss = describe_loss(death);
  if (!loss.empty() && death.at.entry < may_lose_from.value_or(UINT64_MAX)) {
    throw Error(
        "nothing was changed, because no replica can repeat what clients have seen: {}. "
        "Give one replica what it lacks, and nothing is lost. Otherwise {}",
        death.message, loss);
  }
  if (slot != group_.settings.slot) return slot;
  return verdict_of(
      {.from = {std::min(death.at.entry, group_.node.last().index + 1), 0},
       .forced = !loss.empty(),
       .why = fmt::format("the operator forced a restart after this: {}", death.message),
       .spared = death.object});
}

// A copy that has not heard of the Kill yet must release nothing.
void carry_out(const Coroner::Verdict& verdict, ServerLifecycle& server, log::Node& node) {
  if (verdict.rewrites) server.start_over();
  node.propose(SharedBytes(encode(verdict.entry, server.survey().program().version)));
}

}  // namespace understudy::replica
