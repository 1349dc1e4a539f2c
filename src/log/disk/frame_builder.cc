#include "log/disk/frame_builder.h"

namespace understudy::log {

uint64_t FrameBuilder::bound_of(const Record& record) {
  constexpr uint64_t kRecordBound = 128;
  if (const auto* note = std::get_if<Note>(&record)) return kRecordBound + note->bytes.size();
  const auto* entry = std::get_if<Entry>(&record);
  return kRecordBound + (entry ? entry->payload.size() : 0);
}

uint64_t FrameBuilder::add_payload(const SharedBytes& payload) {
  payloads_.push_back(payload);
  return std::exchange(size_, size_ + payload.size());
}

void FrameBuilder::finish(FrameHeader& header, uint64_t file) {
  header.records_start = size_;
  header.records_size = records_.size();
  header.checksum = checksum_of(header, records_);
  header_ = header;
  file_ = file;
}

SharedBytes FrameBuilder::sectors() const {
  std::vector<ByteView> pieces{header_.bytes()};
  pieces.insert(pieces.end(), payloads_.begin(), payloads_.end());
  pieces.emplace_back(records_);
  return seal(pieces, {header_.salt, file_, header_.offset}, header_.tag());
}

}  // namespace understudy::log
