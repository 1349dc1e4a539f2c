// Reads a log's folder at start-up, and tells a torn tail from damage.
//
// Each frame says how much of the log was durable when it was begun. A bad frame that no intact one
// vouches for was torn by a crash, and never acknowledged; any other hole in the live log is
// damage. So is any sector that cannot be read.
#pragma once

#include <map>
#include <string>

#include "base/error.h"
#include "log/disk/catalog.h"
#include "log/disk/segment_pool.h"

namespace understudy::log {

struct Segment {
  SegmentFile file;
  uint64_t end = 0;  // Of its last frame.
};

struct Survey {
  uint64_t salt = 0;
  Catalog catalog;                       // After damage: as much as can be relied on.
  std::map<uint64_t, Segment> segments;  // By sequence.
  uint64_t last_checksum = 0;
  std::vector<SegmentFile> spares;
  uint64_t next_number = 0;
  std::string damage;
};

// Labels the folder if it holds no log yet. Throws if the log has another format version.
Survey survey_log(const Path& folder);
// Frees its space, and leaves a log that every survey finds damaged.
void void_log(const Path& folder);
// Writes an open log's label again if it is damaged, and returns whether it was.
bool mend_label(const Path& folder, uint64_t salt);
// Whether a read failed through the fault of the file.
bool shows_damage(const SystemError& error);

}  // namespace understudy::log
