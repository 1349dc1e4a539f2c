#include "replica/server/incidents.h"

#include <algorithm>

#include "base/process.h"
#include "replica/group/log_survey.h"

namespace understudy::replica {
namespace {

constexpr size_t kMostNotices = 32;

}  // namespace

void Incidents::ran(const runtime::Ran& ran) {
  if (ran.exit_status) record_.last_exit = ran.exit_status;
  const std::vector<runtime::DaemonReport>& before = record_.report.daemons;
  for (size_t i = 0; i < std::min(before.size(), ran.report.daemons.size()); ++i) {
    const runtime::DaemonReport& daemon = ran.report.daemons[i];
    if (daemon.pid != 0 || (before[i].pid == 0 && before[i].starts == daemon.starts)) continue;
    host_.report(Severity::kWarning, fmt::format("the daemon {} {}; starting it again", daemon.name,
                                                 describe_exit(daemon.last_exit.value_or(0))));
  }
  record_.report = ran.report;
  Duration took{};
  for (const uint32_t turn : ran.turn_times) took += turn * 1us;
  record_.longest_entry = std::max(record_.longest_entry, took);
  for (const std::string& notice : ran.notices) {
    if (std::ranges::count(record_.notices, notice) != 0) continue;
    host_.report(Severity::kWarning, notice);
    record_.notices.push_back(notice);
    if (record_.notices.size() > kMostNotices) record_.notices.pop_front();
  }
}

void Incidents::failed(const runtime::Failed& failure) {
  if (failure.is_death()) ++record_.deaths;
  record_.trouble = failure.message;
  host_.report(Severity::kError, failure.message + "; starting again from the checkpoint");
}

void Incidents::checkpoint_is_damaged(const std::string& message) {
  record_.trouble = message;
  host_.report(Severity::kError, message + "; rebuilding from a peer");
}

void Incidents::killed(const runtime::Kill& kill) {
  if (!kill.points.value.empty()) {
    return host_.report(
        Severity::kWarning,
        fmt::format("the server loops without a system call in log entry {}; that is "
                    "run again, with the loop taking turns",
                    kill.from.entry));
  }
  if (kill.process == runtime::kNoProcess) {
    return host_.report(
        Severity::kError,
        fmt::format("log entry {} needs a block that is damaged on every replica; it is "
                    "run again, and the server gets EIO",
                    kill.from.entry));
  }
  if (record_.last_kill && record_.last_kill->until >= kill.until) return;
  ++record_.kills;
  record_.last_kill = kill;
  host_.report(Severity::kError, describe_kill(kill));
}

void Incidents::switched(const runtime::ProgramId& program) {
  record_.last_exit.reset();
  record_.notices.clear();
  host_.report(Severity::kInfo, fmt::format("moved to runtime {}", program.name()));
}

void Incidents::diverged(Index index) {
  ++record_.divergences;
  record_.last_divergence = index;
  host_.report(Severity::kError,
               fmt::format("this copy of the server diverged from the group's by log entry "
                           "{}; it sends nothing, and will be rebuilt from a peer",
                           index));
}

}  // namespace understudy::replica
