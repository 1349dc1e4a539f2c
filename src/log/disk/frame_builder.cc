#include "log/disk/frame_builder.h"

namespace understudy::log {

uint64_t FrameBuilder::bound_of(const Record& record) {
  constexpr uint64_t kRecordBound = 128;
  if (const auto* note = std::get_if<Note>(&record)) return kRecordBound + note->bytes.size();
  const auto* entry = std::get_if<Entry>(&record);
  return kRecordBound + (entry ? entry->payload.size() : 0);
}

uint64_t FrameBuilder::add_payload(ByteView payload) {
  pieces_.push_back(payload);
  return std::exchange(size_, size_ + payload.size());
}

SharedBytes FrameBuilder::finish(FrameHeader& header, uint64_t file) && {
  header.records_start = size_;
  header.records_size = records_.size();
  header.checksum = checksum_of(header, records_);
  pieces_.front() = header.bytes();
  pieces_.emplace_back(records_);
  return seal(pieces_, {header.salt, file, header.offset}, header.tag());
}

}  // namespace understudy::log
