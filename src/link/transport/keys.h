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

// With these, a mirror can read one group's files and do nothing else. They follow from the
// cluster's keys, so no node stores them, and the cluster's keys do not follow from them.
Keys mirror_keys(const Keys& keys, std::string_view group);
inline constexpr std::string_view kMirrorsOnlyRead = "a mirror's key can only read the files";
// From a mirror's key file, or from the cluster's.
Keys load_mirror_keys(const Path& file, std::string_view group);
// Lines that no release takes for the cluster's keys.
std::string format_mirror_keys(const Keys& keys, std::string_view group);

}  // namespace understudy::link
