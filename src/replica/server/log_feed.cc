#include "replica/server/log_feed.h"

#include <algorithm>

namespace understudy::replica {

bool LogFeed::is_void() const {
  const log::Base& read = survey_.end();
  const bool stands = !node_.has_state() || (read.position.index <= node_.last().index &&
                                             node_.base_at(read.position.index) == read);
  return !stands || node_.delivered_is_void();
}

void LogFeed::rewind(const std::optional<CheckpointNote>& checkpoint) {
  survey_ = checkpoint ? LogSurvey(*checkpoint) : LogSurvey();
  node_.rewind();
}

Index LogFeed::readable() const {
  const bool is_blocked =
      survey_.switch_at() || !obstacle_.empty() || !survey_.program().can_be_run();
  return is_blocked ? survey_.end().position.index : node_.commit().index;
}

bool LogFeed::reads_ahead() const {
  return read_ahead_to_ && survey_.end().position.index < readable();
}

bool LogFeed::has_read_ahead() const {
  return survey_.end().position.index >= std::min(read_ahead_to_.value_or(0), readable());
}

void LogFeed::begin_turn() {
  bytes_ = 0;
  cut_short_ = false;
}

std::optional<LogFeed::Item> LogFeed::next() {
  if (cut_short_ || !obstacle_.empty() || node_.delivered() == survey_.switch_at())
    return std::nullopt;
  const log::Entry* entry = node_.next_entry();
  if (!entry) return std::nullopt;
  Item item{*entry};
  try {
    item.content = content_of(*entry, survey_.program().version);
  } catch (const DecodeError& error) {
    obstacle_ = fmt::format("cannot decode log entry {}: {}", entry->position.index, error.what());
    return std::nullopt;
  }
  const Index index = item.entry.position.index;
  if (index > node_.commit().index && awaits_commit(item.content)) return std::nullopt;
  node_.mark_delivered();
  if (index > survey_.end().position.index) {
    if (const auto* kill = survey_.read(node_.base_at(index), item.content)) item.kill = *kill;
  }
  bytes_ += item.entry.payload.size() + kKiB;
  // A checkpoint is cut just after a Kill.
  cut_short_ = bytes_ >= kBytesPerTurn || index == survey_.last_kill();
  return item;
}

}  // namespace understudy::replica
