// The server's memory that one call reads into or writes from, already checked, as a cursor.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstring>

#include "base/bytes.h"

namespace understudy::runtime {

class Buffers {
 public:
  Buffers() = default;
  explicit Buffers(MutableBytes piece) { add(piece); }

  void add(MutableBytes piece) {
    if (piece.empty()) return;
    pieces_.push_back(piece);
    size_ += piece.size();
  }

  // The server named more than these pieces, but it cannot be reached.
  void cut_short() { is_cut_short_ = true; }
  bool is_cut_short() const { return is_cut_short_; }

  // What is left, and its first contiguous piece, which is empty only at the end.
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  MutableBytes front() const { return empty() ? MutableBytes() : pieces_[first_]; }

  void advance(size_t count) {
    consume(count, [](MutableBytes) {});
  }

  // Both advance, and return how many bytes they copied.
  size_t fill_from(ByteView source) {
    return consume(source.size(), [&](MutableBytes piece) {
      std::memcpy(piece.data(), source.data(), piece.size());
      source = source.subspan(piece.size());
    });
  }
  size_t append_to(Bytes& target, size_t most = SIZE_MAX) {
    return consume(most, [&](MutableBytes piece) { append(target, piece); });
  }

  template <class T>
  size_t fill_with(const T& value) {
    return fill_from({reinterpret_cast<const uint8_t*>(&value), sizeof value});
  }

  // Passes up to `most` bytes to `visit`, piece by piece, and returns their count.
  template <class Visitor>
  size_t consume(size_t most, Visitor&& visit) {
    const size_t total = std::min(most, size_);
    for (size_t left = total; left > 0;) {
      MutableBytes& piece = pieces_[first_];
      const size_t count = std::min(left, piece.size());
      visit(piece.first(count));
      piece = piece.subspan(count);
      if (piece.empty()) ++first_;
      left -= count;
      size_ -= count;
    }
    return total;
  }

 private:
  boost::container::small_vector<MutableBytes, 4> pieces_;
  size_t first_ = 0;
  size_t size_ = 0;
  bool is_cut_short_ = false;
};

}  // namespace understudy::runtime
