// How much the primary lets in. Each backlog has a bound. One of bytes shuts out bulk input, which
// in turn closes clients' windows. One of work puts off the next entry, and with it the server's
// next round. journal/one-window.md has the figures.
#pragma once

#include <array>

#include "base/bytes.h"
#include "replica/policy/chase.h"

namespace understudy::replica {

enum class Backlog : uint8_t {
  kCommits,  // Bytes that two disks do not hold yet.
  kDisk,     // Bytes that the primary's own disk does not.
  kLog,      // Bytes that no checkpoint holds yet, on the primary or on both backups.
  kServer,   // Work that the primary's server has yet to run.
  kBackup,   // Work that a ready backup has yet to run.
  kJoiner,   // The gap of a replica that is not ready.
};

class Window {
 public:
  struct Reading {
    // Places in the whole log, in bytes.
    uint64_t logged = 0;
    uint64_t committed = 0;
    uint64_t stored = 0;
    uint64_t log_room = UINT64_MAX;  // What the primary's log can still take.
    std::array<std::optional<uint64_t>, kReplicas> backups_log_room;
    uint64_t log_size = 0;
    Duration latency{};  // What a commit may take with no backlog.
    bool clients_are_held = false;
    Chase::Copy own;
    std::array<std::optional<Chase::Copy>, kReplicas> backups;
  };

  struct Limit {
    Backlog backlog{};
    std::optional<Slot> backup;
  };

  void look(const Reading& reading, Instant now);

  // How many bytes may wait for their commit.
  uint64_t size() const { return size_; }
  // How much bulk input may follow that place in the log.
  uint64_t room(uint64_t logged) const;
  // The logs are at their limit, so not even small input may follow.
  bool is_shut() const { return log_room() == 0; }
  // Clients wait for the primary's checkpoint, and the backups could do far better without it.
  bool waits_for_own_checkpoint() const;
  // For each moment of work, the server rests so many.
  double rest() const { return rest_; }
  // The least time from the last entry to the next, if that one is `full` or not.
  Duration spacing(bool full) const;

  // The backlog that holds clients back, if any does.
  const std::optional<Limit>& tightest() const { return tightest_; }
  Chase::State state_of(Slot backup) const { return chases_.at(backup).state(); }

 private:
  struct Period {
    Instant began;
    uint64_t logged = 0;
    uint64_t committed = 0;
  };

  void measure_commits(const Reading& reading, Instant now);
  uint64_t log_room() const;
  void spread_log_room(Instant now);
  uint64_t end_for_commits() const { return last_.committed + size_; }
  uint64_t end_for_disk() const;
  uint64_t end_for_log() const { return static_cast<uint64_t>(end_for_log_); }

  Reading last_;
  // A new primary first gets all that gateways have held. This is 50 ms of the hot load.
  uint64_t size_ = 8 * kMiB;
  std::optional<Period> period_;
  Instant late_since_ = kNever;  // Commits, in every period.
  double end_for_log_ = 0x1p62;  // No limit, until the first look.
  Instant looked_at_;
  std::array<Chase, kReplicas> chases_;
  double rest_ = 0;
  std::optional<Limit> tightest_;
};

}  // namespace understudy::replica
