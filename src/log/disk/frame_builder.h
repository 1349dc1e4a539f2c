// Lays out one frame.
#pragma once

#include "log/disk/frame.h"

namespace understudy::log {

class FrameBuilder {
 public:
  // No less than `record` takes of a frame's content.
  static uint64_t bound_of(const Record& record);
  static constexpr uint64_t kOverheadBound = 256;  // The header, and an Opening but for its note.

  void add(const StoredRecord& record) { Writer{records_}(record); }
  // For each entry, in order. Returns where it lies in the frame's content.
  uint64_t add_payload(SharedBytes payload);
  // Fills in the header's sizes and checksum.
  void finish(FrameHeader& header, uint64_t file);
  // After that, the sectors to write. It copies every payload, and is for any thread.
  SharedBytes sectors() const;

 private:
  FrameHeader header_;
  std::vector<SharedBytes> payloads_;
  Bytes records_;
  uint64_t size_ = sizeof header_;
  uint64_t file_ = 0;
};

}  // namespace understudy::log
