// The cluster's key file: one key a line, as 64 hexadecimal digits. It holds two during a rotation.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/files.h"

namespace understudy::link {

struct Key {
  std::array<uint8_t, 32> secret{};

  static Key generate();
  // Safe to show and to send in the clear.
  std::string fingerprint() const;

  bool operator==(const Key&) const = default;
};

// Oldest first, and never empty. A node accepts all of them, and dials with each in turn.
using Keys = std::vector<Key>;

// Throws if the file is missing, malformed, or open to other users.
Keys load_keys(const Path& file);
std::string format_keys(const Keys& keys);
std::vector<Bytes> secrets_of(const Keys& keys);

}  // namespace understudy::link
