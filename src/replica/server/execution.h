// One life of the runtime process: feeds it committed entries, and keeps the connection table and
// the digests in step with it. It is the same on the primary and on the backups.
#pragma once

#include <deque>
#include <map>

#include "replica/policy/backlog_limit.h"
#include "replica/commit/digest_book.h"
#include "replica/group/environment.h"
#include "tcp/stack.h"

namespace understudy::replica {

class Execution {
 public:
  // What one entry made the server do, while it waits for its digest to be confirmed.
  struct Output {
    Index index = 0;
    Bytes actions;
    Instant produced;
  };

  Execution(Environment& environment, Ipv4 address, const CheckpointNote& checkpoint,
            const runtime::Ran& restored);

  // Whether the runtime may be given more. The table runs ahead of the server by this much.
  bool has_room() const { return waiting_bytes_ < kMostWaitingBytes; }
  uint64_t waiting_bytes() const { return waiting_bytes_; }
  // A primary stops logging input well before that, so that an Abandon can still get through.
  bool is_backed_up() const { return waiting_bytes_ >= backlog_limit_.bytes(); }
  bool server_is_quick() const { return backlog_limit_.server_is_quick(); }
  // `content` is the decoded payload.
  void deliver(const runtime::Run& run, const runtime::Entry& content, Instant now);
  void ran(const runtime::Ran& ran, Instant now);

  // A primary holds output back. When it stops, the rest goes into the table unconfirmed: nothing
  // is sent from there until a later digest is.
  void hold_output() { holding_ = true; }
  void stop_holding(Instant now);
  void release_through(Index index, Instant now);
  const std::deque<Output>& held() const { return held_; }
  // What jobs have said while output was held, by entry. The primary takes from the front.
  std::deque<std::pair<Index, runtime::FromJob>>& job_replies() { return job_replies_; }

  tcp::Stack& stack() { return stack_; }
  const tcp::Stack& stack() const { return stack_; }
  DigestBook& digests() { return digests_; }
  const DigestBook& digests() const { return digests_; }

  Index delivered() const { return executed() + waiting_.size(); }
  Index executed() const { return digests_.latest().index; }
  // The state after the last entry delivered, but for its Base.
  const CheckpointNote& note() const { return note_; }

  // The server, after the last entry executed.
  bool server_alive() const { return server_alive_; }
  // Whether a Start has been delivered that the connection table does not show yet.
  bool starting() const {
    return executed() < started_at_ || (!held_.empty() && held_.front().index <= started_at_);
  }
  const std::optional<runtime::Stopping>& stopping() const { return stopping_; }
  // Whether its first process is gone. Others may still be stopping.
  bool has_exited() const { return !server_alive_ || (stopping_ && stopping_->first_has_ended); }
  // The entry in which its first or its last process last ended.
  Index exited_at() const { return exited_at_; }
  const runtime::VolumeUse& volume() const { return volume_; }
  bool runnable() const { return runnable_; }
  const std::optional<Duration>& next_timer() const { return next_timer_; }
  const std::map<uint64_t, runtime::HostRequest>& open_requests() const { return open_requests_; }

 private:
  static constexpr uint64_t kMostWaitingBytes = 128 * kMiB;

  struct Waiting {
    uint64_t bytes = 0;
    std::vector<uint64_t> answers;
  };

  void absorb(const runtime::Ran& ran);

  Environment& environment_;
  CheckpointNote note_;
  tcp::Stack stack_;
  DigestBook digests_;
  std::deque<Waiting> waiting_;
  uint64_t waiting_bytes_ = 0;
  BacklogLimit backlog_limit_;
  bool holding_ = false;
  std::deque<Output> held_;
  std::deque<std::pair<Index, runtime::FromJob>> job_replies_;
  bool server_alive_ = false;
  std::optional<runtime::Stopping> stopping_;
  Index started_at_ = 0;
  Index exited_at_ = 0;
  runtime::VolumeUse volume_;
  bool runnable_ = false;
  std::optional<Duration> next_timer_;
  std::map<uint64_t, runtime::HostRequest> open_requests_;
};

}  // namespace understudy::replica
