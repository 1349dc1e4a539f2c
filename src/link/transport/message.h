// A message as a link delivers it.
#pragma once

#include "base/codec.h"

namespace understudy::link {

// Attachments included.
inline constexpr size_t kMaxMessageSize = 256 * kMiB;

// Its views last until the handler returns, and an attachment for as long as it is shared.
struct Message {
  ByteView bytes;
  // The large SharedBytes and Pieces that were sent. Each is the front of a Buffer of its own.
  std::span<const SharedBytes> attachments;
  uint32_t version = kLatestVersion;  // Its link's.

  template <class T>
  T as() const {
    return decode<T>(bytes, attachments, version);
  }

  Message in_version(uint32_t spoken) const { return {bytes, attachments, spoken}; }

  size_t size() const {
    size_t size = bytes.size();
    for (const SharedBytes& attachment : attachments) size += attachment.size();
    return size;
  }

  // For the links whose messages have no attachments.
  operator ByteView() const { return bytes; }  // NOLINT(google-explicit-constructor)
};

inline std::string describe_malformed(const DecodeError& error) {
  return fmt::format("it sent a malformed message: {}", error.what());
}

}  // namespace understudy::link
