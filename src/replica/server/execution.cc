#include "replica/server/execution.h"

#include "base/overloaded.h"

namespace understudy::replica {

Execution::Execution(Environment& environment, Ipv4 address, const CheckpointNote& checkpoint,
                     const runtime::Ran& restored)
    : environment_(environment),
      note_(checkpoint),
      stack_({.address = address, .seed = environment.random()}, restored.actions),
      digests_({checkpoint.base.position.index, restored.digest.digest}) {
  // A group's first checkpoint holds only files, and no runtime has counted entries yet.
  INVARIANT(restored.digest.index == 0 || restored.digest.index == executed());
  absorb(restored);
}

void Execution::deliver(const runtime::Run& run, const runtime::Entry& content, Instant now) {
  INVARIANT(run.index == delivered() + 1);
  Waiting& waiting = waiting_.emplace_back(Waiting{.bytes = run.payload.size() + 256});
  waiting_bytes_ += waiting.bytes;
  for (const runtime::Control& control : content.controls) {
    std::visit(
        Overloaded{
            [&](const runtime::Start& start) {
              note_.cpu = start.cpu;
              ++note_.starts;
              started_at_ = run.index;
            },
            [&](const runtime::Abandon& abandon) { environment_.abandon(abandon.after_calls); },
            [&](const runtime::HostAnswer& answer) { waiting.answers.push_back(answer.request); },
            [&](const runtime::LoggedDigest& logged) { digests_.add_logged(logged.value); },
            [](const auto&) {},
        },
        control);
  }
  if (content.real_time != 0ns) note_.times = {content.real_time, content.monotonic_time};
  environment_.command(run);
  stack_.apply_events(content.network, now);
}

void Execution::ran(const runtime::Ran& ran, Instant now) {
  for (const uint64_t request : waiting_.front().answers) open_requests_.erase(request);
  backlog_limit_.ran(waiting_.front().bytes, now);
  waiting_bytes_ -= waiting_.front().bytes;
  waiting_.pop_front();
  digests_.add_own(ran.digest);
  const bool had_exited = has_exited();
  absorb(ran);
  const bool exits = ran.exit_status || (has_exited() && !had_exited);
  if (exits) exited_at_ = ran.digest.index;
  if (!holding_) {
    stack_.apply_actions(ran.actions, now);
  } else if (!ran.actions.empty() || exits || !ran.job_replies.empty()) {
    for (const auto& reply : ran.job_replies) job_replies_.emplace_back(ran.digest.index, reply);
    held_.push_back({ran.digest.index, copy_of(ran.actions), now});
  }
}

void Execution::absorb(const runtime::Ran& ran) {
  server_alive_ = ran.server_alive;
  stopping_ = ran.stopping;
  volume_ = ran.volume;
  runnable_ = ran.runnable;
  next_timer_ = ran.next_timer;
  for (const runtime::HostRequest& request : ran.requests) open_requests_[request.id] = request;
}

void Execution::stop_holding(Instant now) {
  release_through(executed(), now);
  job_replies_.clear();
  holding_ = false;
}

void Execution::release_through(Index index, Instant now) {
  for (; !held_.empty() && held_.front().index <= index; held_.pop_front()) {
    stack_.apply_actions(held_.front().actions, now);
  }
}

}  // namespace understudy::replica
