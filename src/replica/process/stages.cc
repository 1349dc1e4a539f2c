#include "replica/process/stages.h"

#include "base/report.h"

namespace understudy::replica {
namespace {

using service::StageTimer;

constexpr uint64_t kAll = UINT64_MAX;
// A peer that is late by this much has a part in a pause.
constexpr Duration kLate = StageTimer::kPause / 2;

constexpr std::array<StageTimer::Stage, 9> kStages{{
    {"total", ""},
    {"disk", "its disk was slow"},
    {"replicate", "no backup took the entries"},
    {"server_run", "its server was long over one entry"},
    {"server_wait", "its server had a backlog"},
    {"commit", "the entries were not on two disks"},
    {"digest", "no backup confirmed the output"},
    {"send", "a link to a gateway was full"},
    {"gather", "intake was throttled"},
}};

// In the order of kStages.
std::array<StageTimer::Span, kStages.size()> spans_of(const Progress& at, bool follows) {
  const Index started = std::min(at.executed + 1, at.delivered);
  const Index released = at.first_held == 0 ? at.executed : at.first_held - 1;
  // A quiet group's backups hear late of a commit, and no client waits for that.
  const Index committed = follows ? at.appended : at.committed;
  const auto only_if = [](bool applies, StageTimer::Span span) {
    return applies ? span : StageTimer::Span{};
  };
  return {{
      only_if(at.runs_server, {at.wanted, std::min(released, committed)}),
      {at.appended, at.stored},
      only_if(at.serving, {at.appended, at.replicated}),
      only_if(at.runs_server, {started, at.executed}),
      only_if(at.runs_server, {at.replicated, started}),
      only_if(!follows, {at.appended, committed}),
      only_if(at.serving, {at.last_held, released}),
      // A link that is full but moves is no pause, so each packet ends the wait.
      at.link_is_full ? StageTimer::Span{at.packets_sent + 1, at.packets_sent}
                      : StageTimer::Span{0, kAll},
      only_if(at.serving, {at.wanted, at.appended}),
  }};
}

}  // namespace

Stages::Stages(const Core& core, const Membership& membership)
    : core_(core),
      membership_(membership),
      timer_(kStages, [this] { return circumstances(Clock::now()); }) {}

void Stages::turn(Instant now, Instant deadline) {
  const Progress progress = core_.progress(now);
  const bool follows = core_.node().leader() && !progress.leads;
  if (const auto line = timer_.turn(spans_of(progress, follows), now, deadline)) {
    report_info("{}", *line);
  }
}

std::vector<std::string> Stages::circumstances(Instant now) const {
  const Progress progress = core_.progress(now);
  std::vector<std::string> found;
  if (progress.writes_checkpoint) found.emplace_back("it was cutting or writing a checkpoint");
  if (!core_.node().leader()) {
    found.emplace_back("the group had no primary");
  } else if (!progress.serving) {
    found.emplace_back("it was not the one that served");
  }
  for (Slot slot = 0; progress.serving && slot < kReplicas; ++slot) {
    if (slot == membership_.slot) continue;
    const auto note = [&](std::string_view what) {
      found.push_back(membership_.node(slot).name + std::string(what));
    };
    const Condition* peer = core_.peers().find(slot, now);
    if (!peer || core_.node().peer(slot).last_heard < now - kLate) {
      note(" was silent");
      continue;
    }
    if (peer->fitness.waits[Cause::kDisk] > kLate) note("'s disk was slow");
    if (!peer->health.sound || peer->load.lag > kLate) note("'s server was behind");
  }
  return found;
}

}  // namespace understudy::replica
