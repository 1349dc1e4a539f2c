// All that one life of the server can show to the world, and the point from which each part may.
//
//   acknowledgments, windows     the entry is committed
//   logged digests               the entry is committed
//   questions for the host       the entry is committed
//   output                       ... and on a primary, OutputGate has released it
//   a job's replies              ... and a committed digest covers it
//   a checkpoint's commit        a committed digest covers it
//
// So the table of connections is a function of the committed log, however far the server is ahead.
#pragma once

#include <deque>
#include <map>

#include "replica/commit/digest_book.h"
#include "runtime/channel/entry.h"
#include "runtime/channel/protocol.h"
#include "tcp/stack.h"

namespace understudy::replica {

class Effects {
 public:
  // What one entry made the server do.
  struct Output {
    Index index = 0;
    tcp::Actions actions;
    Instant produced;
  };

  Effects(const tcp::Stack::Options& options, Index checkpoint, const runtime::Ran& restored);

  // Each entry goes through these in this order, though it may be committed before it has run.
  // `content` is the decoded payload.
  void delivered(const SharedBytes& payload, const runtime::Entry& content);
  void ran(const runtime::Ran& ran, bool exits, Instant now);
  void commit_through(Index index, Instant now);
  void release_through(Index index, Instant now);

  // A primary holds output back. On a backup it goes into the table unconfirmed: nothing is sent
  // from there until a later digest is.
  // Jobs' replies up to the entry `inherited` are dropped: their callers ask a new primary again.
  void hold_output(Index inherited = 0);
  void stop_holding(Instant now);

  Index delivered() const { return committed_ + uncommitted_.size(); }
  Index executed() const { return digests_.latest().index; }
  Index committed() const { return committed_; }
  // The last entry run whose digest a primary waits for.
  Index awaited() const { return awaited_; }
  const std::deque<Output>& held() const { return held_; }
  // What jobs have said while output was held, by entry. The primary takes from the front.
  std::deque<std::pair<Index, runtime::FromJob>>& job_replies() { return job_replies_; }
  const std::map<uint64_t, runtime::HostRequest>& open_requests() const { return open_requests_; }

  tcp::Stack& stack() { return stack_; }
  const tcp::Stack& stack() const { return stack_; }
  DigestBook& digests() { return digests_; }
  const DigestBook& digests() const { return digests_; }

 private:
  struct Input {
    SharedBytes events;
    std::vector<DigestAt> logged;
  };

  void catch_up(Instant now);

  tcp::Stack stack_;
  DigestBook digests_;
  Index committed_;
  std::deque<Input> uncommitted_;
  Index needs_digest_ = 0;  // The last entry delivered that a primary awaits even without output.
  Index awaited_ = 0;
  bool holding_ = false;
  Index inherited_ = 0;
  std::deque<Output> held_;
  std::deque<std::pair<Index, runtime::FromJob>> job_replies_;
  std::deque<std::pair<Index, runtime::HostRequest>> asked_;
  std::deque<std::pair<Index, uint64_t>> answered_;
  std::map<uint64_t, runtime::HostRequest> open_requests_;
};

}  // namespace understudy::replica
