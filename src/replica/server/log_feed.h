// Reads the log for a copy of the server, a bounded amount in each turn. After a failure it goes on
// without a runtime, since what gets the next one past may lie far ahead.
#pragma once

#include <optional>

#include "log/protocol/node.h"
#include "replica/group/log_survey.h"

namespace understudy::replica {

class LogFeed {
 public:
  // Replaying a backlog must leave time for beats.
  static constexpr uint64_t kBytesPerTurn = 2 * kMiB;

  struct Item {
    log::Entry entry;
    runtime::Entry content;
    std::optional<runtime::Kill> kill;  // Only the first time that the entry is read.
  };

  explicit LogFeed(log::Node& node) : node_(node) {}

  void start_from(const CheckpointNote& checkpoint) { survey_.start_from(checkpoint); }
  // Whether the log has lost entries that were read.
  bool is_void() const;
  // Forgets all that was read.
  void rewind(const std::optional<CheckpointNote>& checkpoint);

  // Asks for all that is committed now to be read before the next runtime starts.
  void read_ahead() { read_ahead_to_ = node_.commit().index; }
  void stop_reading_ahead() { read_ahead_to_.reset(); }
  bool reads_ahead() const;
  bool has_read_ahead() const;

  void begin_turn();
  // Nothing once this turn has had its share, or if the next entry may not be run yet.
  std::optional<Item> next();
  bool was_cut_short() const { return cut_short_; }

  // Set once an entry could not be decoded. Nothing more is read until retry().
  const std::string& obstacle() const { return obstacle_; }
  void retry() { obstacle_.clear(); }

  const LogSurvey& survey() const { return survey_; }

 private:
  // How far the present program could be given the log.
  Index readable() const;

  log::Node& node_;
  LogSurvey survey_;
  std::optional<Index> read_ahead_to_;
  uint64_t bytes_ = 0;  // In this turn.
  bool cut_short_ = false;
  std::string obstacle_;
};

}  // namespace understudy::replica
