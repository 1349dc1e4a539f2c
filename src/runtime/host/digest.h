// The running digest of what the server does: its calls, its output and its file writes.
#pragma once

#include "base/hash.h"
#include "runtime/host/aside.h"

namespace understudy::runtime {

class Digest {
 public:
  Digest() = default;
  explicit Digest(uint64_t value) : value_(value) {}

  // Cheap enough for every call. Each step is a bijection, so a difference never fades by itself.
  void add(uint64_t number) {
    expect_replicated();
    value_ = (value_ ^ number) * 0x9e3779b97f4a7c15;
    value_ ^= value_ >> 32;
  }
  void add(ByteView bytes) { add(hash_of(bytes)); }

  uint64_t value() const { return value_; }

  void fields(auto& archive) { archive(value_); }

 private:
  uint64_t value_ = 1;
};

}  // namespace understudy::runtime
