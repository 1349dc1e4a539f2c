// What the intact frames of a log hold, wherever they lie. Entries are chained, so those
// that continue a checkpoint prove themselves, whatever is lost before them.
#pragma once

#include "log/disk/recovery.h"

namespace understudy::log {

class Gleaning {
 public:
  explicit Gleaning(const Foothold& checkpoint, Frames frames = Frames::kIntact)
      : checkpoint_(checkpoint), frames_(frames) {}

  Frames frames() const { return frames_; }  // Those that it wants.
  void add(const SegmentFile& file, const Frame& frame);
  // A log that begins at the checkpoint, whatever the last one began at.
  Survey from_checkpoint() const;
  // Has the survey begin at the checkpoint, if it then ends later.
  void improve(Survey& survey) const;

 private:
  struct Found {
    StoredEntry entry;
    Location payload;
  };

  std::vector<const Found*> latest_chain() const;

  Foothold checkpoint_;
  Frames frames_;
  std::multimap<Index, Found> found_;
  std::map<uint64_t, Segment> segments_;
  Promise promise_;
  Note note_;
  Location promised_at_;
  Location noted_at_;
};

}  // namespace understudy::log
