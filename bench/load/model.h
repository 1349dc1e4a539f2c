// What the models of both protocols are made of: seeded choices, content that can be recomputed
// instead of stored, and the way to say that a reply was wrong.
#pragma once

#include <cmath>
#include <initializer_list>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace understudy::load {

class WrongReply : public Error {
 public:
  using Error::Error;

  uint64_t wrong_bytes = 1;
};

template <class... Args>
void expect(bool condition, fmt::format_string<Args...> complaint, Args&&... args) {
  if (!condition) throw WrongReply(complaint, std::forward<Args>(args)...);
}

// Mixes numbers into one, for seeds and for content.
uint64_t key_of(std::initializer_list<uint64_t> parts);

// Eight bytes of state, since each of 400,000 connections has its own.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() { return key_of({++state_}); }
  size_t below(size_t limit) { return next() % limit; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  double exponential() { return -std::log1p(-fraction()); }
  // A rank below `count`, with odds close to 1 / (rank + 1).
  size_t zipf(size_t count) {
    return std::min(count, static_cast<size_t>(std::pow(count + 1., fraction()))) - 1;
  }

 private:
  uint64_t state_;
};

// Bytes that differ for every key and position, and do not compress.
struct Content {
  uint64_t key = 0;
  size_t size = 0;

  // `offset` is a multiple of eight.
  Content part(uint64_t offset, size_t most) const;
  void append_to(Bytes& out) const;
  // Throws a WrongReply that counts the bytes which differ.
  void check(ByteView received, std::string_view what) const;
};

// A value that many connections read and overwrite. They take turns, so that every read has exactly
// one right answer.
struct SharedValue {
  uint32_t version = 0;
  uint16_t readers = 0;
  bool being_written = false;

  bool may_read() const { return !being_written; }
  bool may_write() const { return !being_written && readers == 0; }
};

}  // namespace understudy::load
