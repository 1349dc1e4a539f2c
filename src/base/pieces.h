// A run of bytes that is gathered from several places, such as packet headers between references
// to their payloads.
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace understudy {

class Pieces {
 public:
  // Fewer bytes than this are cheaper to copy than to refer to.
  static constexpr size_t kLeastReference = 512;

  Pieces() = default;
  explicit Pieces(SharedBytes whole) { add_reference(std::move(whole)); }
  explicit Pieces(Bytes whole) : copied_(std::move(whole)) {}

  size_t size() const { return copied_.size() + referred_size_; }
  bool empty() const { return size() == 0; }

  void copy(ByteView bytes) { append(copied_, bytes); }
  // What the caller appends to the result comes next in the run.
  Bytes& tail() { return copied_; }
  void refer(SharedBytes bytes) {
    bytes.size() < kLeastReference ? copy(bytes) : add_reference(std::move(bytes));
  }
  // Adds up to `count` of the bytes of `other`, from its byte `offset` on.
  void add(const Pieces& other, size_t offset = 0, size_t count = SIZE_MAX) {
    other.walk([&](ByteView piece, const SharedBytes* owner) {
      const size_t skipped = std::min(offset, piece.size());
      piece = piece.subspan(skipped, std::min(count, piece.size() - skipped));
      offset -= skipped;
      count -= piece.size();
      owner != nullptr ? refer(owner->share(piece)) : copy(piece);
    });
  }

  // Keeps its capacity.
  void clear() {
    copied_.clear();
    references_.clear();
    referred_size_ = 0;
  }

  // Calls `visit(ByteView)` for each piece, in order. None is empty.
  template <class Visitor>
  void for_each(Visitor&& visit) const {
    walk([&](ByteView piece, const SharedBytes*) { visit(piece); });
  }

  // Copies nothing if the run is one reference, as a decoded one is.
  SharedBytes joined() const {
    if (copied_.empty() && references_.size() == 1) return references_.front().bytes;
    Bytes whole;
    whole.reserve(size());
    for_each([&](ByteView piece) { append(whole, piece); });
    return SharedBytes(std::move(whole));
  }

 private:
  struct Reference {
    size_t after = 0;  // How many of the copied bytes come before it.
    SharedBytes bytes;
  };

  void add_reference(SharedBytes bytes) {
    if (bytes.empty()) return;
    referred_size_ += bytes.size();
    references_.push_back({copied_.size(), std::move(bytes)});
  }

  template <class Visitor>
  void walk(Visitor&& visit) const {
    size_t done = 0;
    const auto visit_copied = [&](size_t end) {
      if (end > done) visit(ByteView(copied_).subspan(done, end - done), nullptr);
      done = end;
    };
    for (const Reference& reference : references_) {
      visit_copied(reference.after);
      visit(ByteView(reference.bytes), &reference.bytes);
    }
    visit_copied(copied_.size());
  }

  Bytes copied_;
  std::vector<Reference> references_;
  size_t referred_size_ = 0;
};

}  // namespace understudy
