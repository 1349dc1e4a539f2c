// Lays out one frame for a gathered write. Large payloads stay where they lie, if they are aligned.
#pragma once

#include "log/disk/frame.h"

namespace understudy::log {

class FrameBuilder {
 public:
  // No less than `record` takes in a frame.
  static uint64_t bound_of(const Record& record);
  static constexpr uint64_t kOverheadBound = 256;  // The header, and an Opening but for its note.

  FrameBuilder();

  void add(const StoredRecord& record) { Writer{records_}(record); }
  // For each entry, in order. Returns where it lies in the frame.
  uint64_t add_payload(const SharedBytes& payload);
  // Fills in the header's sizes and checksum. Each piece is aligned, and is whole blocks.
  std::vector<SharedBytes> finish(FrameHeader& header) &&;

 private:
  void copy(ByteView bytes);
  void pad_to_block();
  void end_piece();

  std::vector<SharedBytes> pieces_;
  Buffer copied_;  // What follows `pieces_`.
  uint8_t* header_ = nullptr;
  uint64_t size_ = 0;
  Bytes records_;
};

}  // namespace understudy::log
