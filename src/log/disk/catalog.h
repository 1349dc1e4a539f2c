// What a run of stored records amounts to, and where each live entry's payload lies. Writing and
// recovery both build it, record by record.
#pragma once

#include <deque>

#include "log/disk/frame.h"

namespace understudy::log {

struct Location {
  uint64_t sequence = 0;
  uint64_t offset = 0;

  auto operator<=>(const Location&) const = default;
};

struct CatalogEntry {
  Base base;
  Location payload;  // Its offset counts only the content of the file's sectors.
  uint64_t size = 0;
};

// Enough of a log to weigh it against another.
struct Extent {
  Promise promise;
  Position last;

  bool operator==(const Extent&) const = default;
};

class Catalog {
 public:
  // Only an entry has a payload.
  void apply(const StoredRecord& record, Location payload = {});

  const Promise& promise() const { return promise_; }
  const Note& note() const { return note_; }
  const Base& base() const { return base_; }
  const std::deque<CatalogEntry>& entries() const { return entries_; }
  // Null if the entry is not live.
  const CatalogEntry* find(Index index) const;
  const Base& base_before(Index index) const;
  Opening opening() const { return {promise_, base_, last_, note_}; }
  Extent extent() const {
    return {promise_, (entries_.empty() ? base_ : entries_.back().base).position};
  }
  // False if some live entries lie in segments that were not applied.
  bool is_complete() const { return entries_.size() == last_ - base_.position.index; }

 private:
  void add(const StoredEntry& entry, Location payload);
  void trim(const Base& base);

  Promise promise_;
  Note note_;
  Base base_;
  Index last_ = 0;
  std::deque<CatalogEntry> entries_;  // Consecutive, and ending at `last_`.
};

}  // namespace understudy::log
