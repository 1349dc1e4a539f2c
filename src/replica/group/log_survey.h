// What a copy of the server must know of the entries ahead of it: those that reach back to end the
// server or one of its processes, and how far the log vouches for output. It outlives the runtime.
#pragma once

#include <map>
#include <vector>

#include "log/entry.h"
#include "replica/group/messages.h"

namespace understudy::replica {

class LogSurvey {
 public:
  LogSurvey() = default;
  explicit LogSurvey(const CheckpointNote& checkpoint);

  // The entry after end(). Returns its Kill, if it has one.
  const runtime::Kill* read(const log::Base& base, const runtime::Entry& entry);
  // The replica now starts from there. What was read of the log after it is kept.
  void start_from(const CheckpointNote& checkpoint);

  Index checkpoint() const { return checkpoint_; }
  const log::Base& end() const { return end_; }
  // The last entry that the checkpoint or a logged digest covers.
  Index vouched() const { return vouched_; }
  uint64_t starts() const { return starts_; }
  // The checkpoint's, in whose version the entries are.
  const runtime::ProgramId& program() const { return program_; }
  // A Switch that the checkpoint has yet to pass. Nothing behind it is read until then.
  std::optional<Index> switch_at() const { return switch_at_; }

  const std::map<Index, runtime::Abandon>& abandons() const { return abandons_; }
  // The latest few, and all after the checkpoint, in the log's order.
  const std::vector<runtime::Kill>& kills() const { return kills_; }
  Index last_kill() const { return kills_.empty() ? 0 : kills_.back().until; }
  // Kills of single processes, up to now, that have left the server no time to work.
  size_t kills_in_a_row() const { return time_ - killed_at_ < kRespite ? in_a_row_ : 0; }
  std::vector<runtime::Kill> kills_in(Index index) const;
  // For that entry's Run: those, and the ones ahead that need room.
  std::vector<runtime::Kill> kills_to_pass(Index index) const;
  // Whether digests of that entry may stem from before a Kill, which none of them released.
  bool is_rewritten(Index index) const;
  // False if the server is killed before it would run again.
  bool needs_memory() const;

 private:
  static constexpr Duration kRespite = 2s;

  void add(const runtime::Kill& kill);

  Index checkpoint_ = 0;
  log::Base end_;
  Index vouched_ = 0;
  uint64_t starts_ = 0;
  runtime::ProgramId program_;
  std::optional<Index> switch_at_;
  std::map<Index, runtime::Abandon> abandons_;
  std::vector<runtime::Kill> kills_;
  Duration time_{};  // Monotonic.
  Duration killed_at_{};
  size_t in_a_row_ = 0;
};

// An entry that opens an epoch has an empty payload.
runtime::Entry content_of(const log::Entry& entry, uint32_t version);

// Whether nobody may act on it before it is committed: it changes what earlier entries did, or it
// is a Switch.
bool awaits_commit(const runtime::Entry& entry);

// Whether a replay should keep its victim's memory on the disk until then. It could go no further
// back, so what is deadly may lie before it.
bool needs_room(const runtime::Kill& kill);

std::string describe_kill(const runtime::Kill& kill);

}  // namespace understudy::replica
