// What a Node asks of its disk, as plain data, so that a Store or a simulated disk can serve it.
#pragma once

#include <algorithm>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"
#include "log/entry.h"

namespace understudy::log {

// What a replica remembers besides its entries.
struct Promise {
  GroupId group = 0;
  Epoch epoch = 0;
  Position floor;           // It votes for no candidate whose log ends before this.
  bool incomplete = false;  // The disk was empty or damaged, and no floor makes up for that yet.
  bool borrowed = false;    // It lost or gave up entries, and has yet to reach the floor for that.

  // Whether the log holds all that it ever acknowledged, as far as the disk can tell.
  bool is_whole() const { return !incomplete && !borrowed; }
  // For a log that drops entries up to there, which it may have acknowledged.
  Promise giving_up(Position last) const {
    return {group, epoch, std::max(floor, last), incomplete, true};
  }

  // The two flags share a number.
  void fields(Writer& archive) const {
    archive(group, epoch, floor, (incomplete ? 1U : 0U) | (borrowed ? 2U : 0U));
  }
  void fields(Reader& archive) {
    archive(group, epoch, floor);
    const auto flags = archive.read<unsigned>();
    if (flags > 3) throw DecodeError("a promise has unknown flags");
    incomplete = (flags & 1) != 0;
    borrowed = (flags & 2) != 0;
  }

  bool operator==(const Promise&) const = default;
};

// Drops every entry. The log starts again after `base`.
struct Reset {
  Base base;
};

// Drops the entries up to and including `base`.
struct Trim {
  Base base;
};

// Opaque to the log, and small. It replaces the Note before it, and no other record touches it.
struct Note {
  Bytes bytes;
};

// A stored format: alternatives are only ever added at the end. An Entry replaces the one at its
// index, and drops all later ones.
using Record = std::variant<Promise, Entry, Reset, Trim, Note>;

// Writes become durable in order: a crash keeps some prefix of the unfinished records.
struct Write {
  uint64_t serial = 0;
  std::vector<Record> records;
};

// The records that a Node has ready for its next Write.
struct Unwritten {
  Index first = 0;
  uint64_t bytes = 0;
  bool entries_only = true;
};

// Asks for entries that were durable when it was made.
struct Read {
  uint64_t serial = 0;
  Index first = 0;
  Index last = 0;
  bool may_fail = false;  // The replica can do without them.
};

using DiskRequest = std::variant<Write, Read>;

// This write and all earlier ones are durable.
struct Written {
  uint64_t serial = 0;
  Duration latency{};  // What even a small write has lately taken.
};

// Stops short, or is empty, where entries were dropped after the Read was made.
struct ReadBack {
  uint64_t serial = 0;
  std::vector<Entry> entries;
  bool is_damaged = false;  // Only if the Read may fail.
};

using DiskResult = std::variant<Written, ReadBack>;

// What the scrub has found since start-up. A segment counts once, however much of it is damaged.
struct Flaws {
  uint64_t mended = 0;
  uint64_t left = 0;
};

// The replica's checkpoint. A damaged log is taken up again from there.
struct Foothold {
  GroupId group = 0;
  Base base;
};

// What was on the disk at start-up.
struct Recovered {
  Promise promise;
  Base base;                  // What comes before the first entry.
  std::vector<Base> entries;  // Payloads stay on the disk.
  std::string damage;         // For the operator, if more than a torn tail was cut.
  Bytes note;                 // The latest. After damage it may be an older one, or empty.
};

}  // namespace understudy::log
