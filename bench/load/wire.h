// Numbers and bytes as 9P and SMB send them: least significant byte first, with no padding.
#pragma once

#include <cstring>

#include "load/model.h"

namespace understudy::load {

template <class Number>
requires std::is_integral_v<Number> || std::is_enum_v<Number>
void put(Bytes& out, Number number) {
  append(out, {reinterpret_cast<const uint8_t*>(&number), sizeof number});
}

inline void put(Bytes& out, ByteView bytes) {
  append(out, bytes);
}

inline void put(Bytes& out, const Content& content) {
  content.append_to(out);
}

template <class... Values>
Bytes joined(const Values&... values) {
  Bytes out;
  (put(out, values), ...);
  return out;
}

class Fields {
 public:
  explicit Fields(ByteView bytes) : bytes_(bytes) {}

  ByteView rest() const { return bytes_; }

  ByteView take_bytes(size_t size) {
    expect(size <= bytes_.size(), "a reply is too short");
    return std::exchange(bytes_, bytes_.subspan(size)).first(size);
  }

  template <class Number>
  Number take() {
    Number number;
    std::memcpy(&number, take_bytes(sizeof number).data(), sizeof number);
    return number;
  }

  Fields from(size_t offset) const {
    Fields later = *this;
    later.take_bytes(offset);
    return later;
  }

  template <class Number>
  Number at(size_t offset) const {
    return from(offset).take<Number>();
  }

 private:
  ByteView bytes_;
};

}  // namespace understudy::load
