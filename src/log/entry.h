// Log entries, and the names for places between them.
#pragma once

#include "base/codec.h"
#include "base/position.h"

namespace understudy::log {

// Identifies an entry together with everything before it.
struct Base {
  Position position;
  uint64_t chain = 0;  // A checksum of every entry up to here.
  uint64_t bytes = 0;  // Payload logged up to here, in the group's whole life.

  bool operator==(const Base&) const = default;
};

// Each replica hashes the payload once: when it makes the entry, receives it or reads it back.
struct Entry {
  Entry() = default;
  Entry(Position place, SharedBytes bytes);

  void fields(Writer& archive) const { archive(position, payload); }
  void fields(Reader& archive);

  Position position;
  SharedBytes payload;  // Empty in the entry that opens an epoch.
  uint64_t hash = 0;
};

inline constexpr uint64_t kMaxPayload = 64 * kMiB;

// The Base of `entry`, given that of its predecessor.
Base extend(const Base& previous, const Entry& entry);
Base extend(const Base& previous, Position position, uint64_t size, uint64_t hash);

}  // namespace understudy::log
