#include "log/entry.h"

#include <array>

#include "base/hash.h"
#include "base/probe.h"

namespace understudy::log {

Entry::Entry(Position place, SharedBytes bytes)
    : position(place), payload(std::move(bytes)), hash((probe::knob(probe::kNoHash) ? payload.size() : hash_of(payload))) {}

void Entry::fields(Reader& archive) {
  archive(position, payload);
  hash = (probe::knob(probe::kNoHash) ? payload.size() : hash_of(payload));
}

Base extend(const Base& previous, const Entry& entry) {
  return extend(previous, entry.position, entry.payload.size(), entry.hash);
}

Base extend(const Base& previous, Position position, uint64_t size, uint64_t hash) {
  const std::array<uint64_t, 3> link{position.epoch, position.index, hash};
  const ByteView link_bytes(reinterpret_cast<const uint8_t*>(link.data()), sizeof link);
  return {position, hash_of(link_bytes, previous.chain), previous.bytes + size};
}

}  // namespace understudy::log
