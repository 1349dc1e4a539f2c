#include "tcp/stream_buffer.h"

namespace understudy::tcp {

void StreamBuffer::refer(SharedBytes bytes) {
  if (!references_) references_ = std::make_unique<References>();
  const size_t size = bytes.size();
  references_->list.push_back({back(), references_->bytes, std::move(bytes)});
  references_->bytes += size;
}

void StreamBuffer::copy_references() {
  if (!references_) return;
  const Offset begin = front();
  const Offset end = back();
  const std::unique_ptr<References> all = std::move(references_);
  INVARIANT(all->list.back().end() == end);
  copies_.renumber(all->dropped);
  for (auto next = first_beyond(all->list, begin); next != all->list.end(); ++next) {
    INVARIANT(copies_.back() == std::max(begin, next->at));
    copies_.push(ByteView(next->bytes).subspan(copies_.back() - next->at));
  }
}

void StreamBuffer::drop_before(Offset offset) {
  if (references_) drop_references_before(offset = std::max(offset, front()));
  copies_.drop_before(offset - (references_ ? references_->dropped : 0));
}

void StreamBuffer::drop_references_before(Offset offset) {
  List& list = references_->list;
  const auto kept = first_beyond(list, offset);
  if (kept == list.end()) {
    copies_.renumber(references_->bytes);
    return references_.reset();
  }
  references_->dropped = kept->referred_before + (offset - std::min(offset, kept->at));
  for (auto gone = kept; gone != list.begin() && !(--gone)->bytes.empty();) gone->bytes = {};
  // Closing up at every drop would take quadratic time.
  if (kept - list.begin() > list.end() - kept) list.erase(list.begin(), kept);
}

void StreamBuffer::copy(Offset from, MutableBytes into) const {
  uint8_t* to = into.data();
  visit(from, from + into.size(), [&to](ByteView piece, const SharedBytes*) {
    to = std::copy(piece.begin(), piece.end(), to);
  });
}

void StreamBuffer::save(Writer& archive, Offset begin, Offset end) const {
  std::array<uint8_t, kSavedPiece> chunk;
  for (; begin < end; begin += kSavedPiece) {
    const MutableBytes used = MutableBytes(chunk).first(std::min(end - begin, kSavedPiece));
    copy(begin, used);
    archive(ByteView(used));
  }
}

void StreamBuffer::load(Reader& archive, Offset begin, Offset end) {
  for (; begin < end; begin += kSavedPiece) put(begin, archive.read<ByteView>());
}

void StreamBuffer::fields(Writer& archive) const {
  archive(front(), back());
  save(archive, front(), back());
}

void StreamBuffer::fields(Reader& archive) {
  *this = StreamBuffer(archive.read<Offset>());
  load(archive, front(), archive.read<Offset>());
}

}  // namespace understudy::tcp
