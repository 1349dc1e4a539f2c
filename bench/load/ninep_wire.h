// The part of 9P2000.L's encoding that the generator needs.
#pragma once

#include "load/wire.h"

namespace understudy::load::ninep {

inline constexpr uint32_t kLargestMessage = 64 * kKiB;
inline constexpr size_t kHeaderSize = 7;
inline constexpr uint16_t kNoTag = 0xffff;
inline constexpr uint32_t kNoFid = 0xffffffff;

// A reply's type is its request's plus one.
enum class Type : uint8_t {
  kError = 6,
  kOpen = 12,
  kCreate = 14,
  kRename = 20,
  kGetAttributes = 24,
  kList = 40,
  kLock = 52,
  kMakeFolder = 72,
  kVersion = 100,
  kAttach = 104,
  kWalk = 110,
  kRead = 116,
  kWrite = 118,
  kClunk = 120,
  kRemove = 122,
};

enum class LockType : uint8_t { kExclusive = 1, kUnlock = 2 };
enum class LockStatus : uint8_t { kGranted = 0, kBlocked = 1 };

using load::put;

inline void put(Bytes& out, std::string_view text) {
  put(out, static_cast<uint16_t>(text.size()));
  append(out, bytes_of(text));
}

template <class... Values>
void put_request(Bytes& out, Type type, uint16_t tag, const Values&... values) {
  const size_t start = out.size();
  put(out, uint32_t{0});
  put(out, type);
  put(out, tag);
  (put(out, values), ...);
  const auto size = static_cast<uint32_t>(out.size() - start);
  std::memcpy(out.data() + start, &size, sizeof size);
}

// Takes a qid.
inline uint64_t take_inode(Fields& fields) {
  fields.take_bytes(5);
  return fields.take<uint64_t>();
}

inline uint64_t take_nanoseconds(Fields& fields) {
  const auto seconds = fields.take<uint64_t>();
  return seconds * 1'000'000'000 + fields.take<uint64_t>();
}

// The fields after the header, unless it is an error or answers another kind of request.
inline Fields open_reply(ByteView reply, Type request) {
  Fields fields(reply.subspan(sizeof(uint32_t)));
  const auto type = static_cast<Type>(fields.take<uint8_t>() - 1);
  fields.take<uint16_t>();
  if (type == Type::kError) {
    throw WrongReply("9P request of type {} failed: {}", static_cast<int>(request),
                     std::strerror(fields.take<int32_t>()));
  }
  expect(type == request, "a reply of the wrong type to a request of type {}",
         static_cast<int>(request));
  return fields;
}

}  // namespace understudy::load::ninep
