#include "replica/status.h"

#include "replica/core.h"

namespace understudy::replica {
namespace {

std::string describe_stopping(const runtime::Stopping& stopping) {
  return fmt::format("the server has had its stop signal, and is started again once these end: {}",
                     stopping.remaining);
}

}  // namespace

std::string Core::describe_role() const {
  if (node_.group() == 0) return "empty";
  if (node_.role() == log::Role::kLeader) return "primary";
  if (node_.role() == log::Role::kCandidate) return "candidate";
  return node_.has_state() && !server_.transferring() && !server_.diverged_at() ? "backup"
                                                                                : "rebuilding";
}

std::string Core::why_not_ready(Instant now) const {
  if (node_.group() == 0) return "it is empty: run `understudy init` if the group is new";
  if (server_.transferring()) return "it is copying a checkpoint from a peer";
  if (std::string obstacle = node_.obstacle(); !obstacle.empty()) return obstacle;
  if (!node_.has_state() || node_.needs_checkpoint())
    return "it is waiting for a checkpoint from a peer";
  const Execution* execution = server_.execution();
  const Incidents::Record& record = server_.record();
  if (const std::optional<Death> death = server_.deaths().stuck()) {
    const std::string obstacle = coroner_.obstacle(now);
    return fmt::format("its runtime keeps dying {} log entry {}: {}{}{}",
                       death->restoring ? "as it restores the checkpoint before" : "in",
                       death->at.entry, death->message, obstacle.empty() ? "" : ". ", obstacle);
  }
  if (!execution) return record.trouble.empty() ? "it is restoring its checkpoint" : record.trouble;
  if (const std::optional<Index> index = server_.diverged_at()) {
    return fmt::format(
        "its copy of the server diverged by log entry {}. If no replica has a good copy, "
        "`understudy restart --force` resets all connections and keeps the primary's files",
        *index);
  }
  if (!node_.leader() || !node_.epoch_is_committed()) return "the group has no primary";
  if (!in_touch_) return "it has not yet heard how far the log goes";
  if (const Duration lag = server_.lag(now); lag >= kReadyLag) {
    return fmt::format("its server is {} log entries behind",
                       std::max(commit_heard_, node_.commit().index) - execution->executed());
  }
  if (condition(now).disk_wait >= kReadyLag) return "its disk is stuck";
  const Condition* leader = peers_.find(*node_.leader(), now);
  // After the primary's crash, a gateway needs both backups for its lease.
  if (const uint32_t reached = gateways_.reached(now);
      leader && reached < leader->gateways_reached) {
    return reached == 0 ? "it reaches no gateway" : "it reaches fewer gateways than the primary";
  }
  if (primary_ && !primary_->gate().obstacle().empty()) return primary_->gate().obstacle();
  if (primary_ && !primary_->control().obstacle().empty()) {
    return primary_->control().obstacle();
  }
  if (primary_ && !primary_->serving()) return "it is taking over";
  if (execution->starting()) return "the server is starting";
  if (execution->stack().counters().listeners == 0) {
    if (execution->stopping()) return describe_stopping(*execution->stopping());
    if (!record.last_exit) return "the server does not listen yet";
    return fmt::format("the server {}, and does not listen", describe_exit(*record.last_exit));
  }
  return "";
}

Status Core::status(Instant now) const {
  Status status{.group = node_.group(),
                .role = describe_role(),
                .epoch = node_.epoch(),
                .primary = node_.leader(),
                .why_not_ready = why_not_ready(now),
                .counts = node_.counts(),
                .serving = serving(),
                .draining = draining_,
                .lag = server_.lag(now),
                .committed = node_.commit().index,
                .gateways_reached = gateways_.reached(now),
                .checkpoint = server_.checkpoint(),
                .checkpoints = server_.checkpointer().figures(),
                .server_starts = server_.survey().starts(),
                .server_silence = server_.server_silence(now),
                .takeovers = takeover_count_,
                .record = server_.record()};
  if (const Execution* execution = server_.execution()) {
    status.executed = execution->executed();
    status.server_alive = execution->server_alive();
    if (const auto& stopping = execution->stopping()) {
      status.server_stopping = stopping->remaining;
      status.record.notices.push_back(describe_stopping(*stopping));
    }
    status.tcp = execution->stack().counters();
    status.volume = execution->volume();
    status.listening_ports = execution->stack().listening_ports();
  }
  if (primary_ && primary_->clock().ahead() > 2s) {
    status.record.notices.push_back(fmt::format(
        "the server's clock is {} s ahead of the machines', and runs a tenth slow until they catch "
        "up; `understudy restart` resets it",
        primary_->clock().ahead() / 1s));
  }
  if (const std::optional<Death> death = server_.deaths().cannot_cut()) {
    status.record.notices.push_back(
        fmt::format("{}'s runtime keeps dying as it writes checkpoints: {}",
                    settings_.names.at(settings_.slot), death->message));
  }
  std::optional<Index> differed = unmatched_at_;
  if (!differed && status.record.divergences > 1) differed = status.record.last_divergence;
  if (differed) {
    status.nondeterminism = fmt::format(
        "the server is not deterministic: no two copies agreed at log entry {}. Try it with "
        "`understudy check`",
        *differed);
  }
  return status;
}

}  // namespace understudy::replica
