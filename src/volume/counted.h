// A value that is stored beside the volume's blocks, where the store cannot count changes to it.
#pragma once

#include <cstdint>

namespace understudy::volume {

template <class T>
class Counted {
 public:
  const T& get() const { return value_; }
  T& edit() {
    ++edits_;
    return value_;
  }
  // Only for a sum that changes together with blocks, or by what is not stored.
  T& tally() { return value_; }
  uint64_t edits() const { return edits_; }

  void fields(auto& archive) { archive(value_); }

 private:
  T value_;
  uint64_t edits_ = 0;
};

}  // namespace understudy::volume
