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
  // For each entry, in order. It must last until finish(). Returns where it lies in the content.
  uint64_t add_payload(const SharedBytes& payload);
  // Fills in the header's sizes and checksum, and returns the sectors to write into that file.
  void finish(FrameHeader& header, uint64_t file);
  SharedBytes sectors() const;

 private:
  FrameHeader header_;
  uint64_t file_ = 0;
  std::vector<SharedBytes> payloads_;
  uint64_t size_ = sizeof(FrameHeader);
  Bytes records_;
};

}  // namespace understudy::log
