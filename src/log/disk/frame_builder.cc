#include "log/disk/frame_builder.h"

#include <cstring>

namespace understudy::log {
namespace {

constexpr uint64_t kRecordBound = 64;
constexpr uint64_t kLeastPiece = 64 * kKiB;
constexpr std::array<uint8_t, kBlockSize> kZeros{};

bool is_aligned(const uint8_t* memory) {
  return reinterpret_cast<uintptr_t>(memory) % kBlockSize == 0;
}

}  // namespace

uint64_t FrameBuilder::bound_of(const Record& record) {
  if (const auto* note = std::get_if<Note>(&record)) return kRecordBound + note->bytes.size();
  const auto* entry = std::get_if<Entry>(&record);
  const uint64_t size = entry ? entry->payload.size() : 0;
  return payload_start(kRecordBound, size) + kRecordBound + size;
}

FrameBuilder::FrameBuilder() {
  copy(ByteView(kZeros).first(sizeof(FrameHeader)));
  header_ = copied_.data();
}

uint64_t FrameBuilder::add_payload(const SharedBytes& payload) {
  ByteView rest = payload;
  if (payload.size() >= kLargePayload) pad_to_block();
  const uint64_t start = size_;
  if (payload.size() >= kLargePayload && is_aligned(payload.data())) {
    // Whatever follows the payload in its last block is not ours to write, so that part is copied.
    const ByteView blocks = rest.first(rest.size() / kBlockSize * kBlockSize);
    end_piece();
    pieces_.push_back(payload.share(blocks));
    size_ += blocks.size();
    rest = rest.subspan(blocks.size());
  }
  copy(rest);
  return start;
}

std::vector<SharedBytes> FrameBuilder::finish(FrameHeader& header) && {
  header.records_start = size_;
  header.records_size = records_.size();
  header.checksum = checksum_of(header, records_);
  std::memcpy(header_, &header, sizeof header);
  copy(records_);
  pad_to_block();
  end_piece();
  return std::move(pieces_);
}

void FrameBuilder::copy(ByteView bytes) {
  size_ += bytes.size();
  while (!bytes.empty()) {
    if (copied_.room().empty()) {
      end_piece();
      copied_ = Buffer(std::max(kLeastPiece, bytes.size()));
    }
    const size_t count = std::min(bytes.size(), copied_.room().size());
    copied_.append(bytes.first(count));
    bytes = bytes.subspan(count);
  }
}

void FrameBuilder::pad_to_block() {
  copy(ByteView(kZeros).first(round_up_to_block(size_) - size_));
}

void FrameBuilder::end_piece() {
  INVARIANT(copied_.size() % kBlockSize == 0);
  if (!copied_.empty()) pieces_.push_back(copied_.share());
  copied_ = {};
}

}  // namespace understudy::log
