// Reads a log's folder at start-up, and tells a torn tail from damage.
//
// The first bad frame was torn by a crash, and never acknowledged, if its sectors show that. It is
// damage if they do not, or if an intact frame says that it was durable. So is any other hole in
// the live log, and any sector that cannot be read.
#pragma once

#include <map>
#include <string>

#include "base/error.h"
#include "log/disk/fallback.h"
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
  Fallback fallback;
};

enum class Frames : uint8_t { kIntact, kDamagedToo };

// Labels the folder if it holds no log yet. Throws if the log has another format version.
Survey survey_log(const Path& folder, const std::optional<Foothold>& checkpoint = {});
// The same from the segments' outlines, where there are any. Nothing if that shows damage, or the
// files take no more than `least` bytes.
std::optional<Survey> skim_log(const Path& folder, uint64_t least);
// Only the catalog and the segments, of all entries in the folder that continue the checkpoint.
Survey glean_log(const Path& folder, const Foothold& checkpoint, Frames frames = Frames::kIntact);
// Frees its space, and leaves a log that every survey finds damaged.
void void_log(const Path& folder);
// Writes an open log's label again if it is damaged, and returns whether it was.
bool mend_label(const Path& folder, uint64_t salt);
// Whether a read failed through the fault of the file.
bool shows_damage(const SystemError& error);

}  // namespace understudy::log
