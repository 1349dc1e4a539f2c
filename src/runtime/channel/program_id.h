// Names one build of the runtime program. A server keeps the one that it started under.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace understudy::runtime {

// Of all that a runtime and its replica both read: see tests/formats/README.md. A replica speaks
// every version from the oldest on, and a runtime only its own.
extern const uint32_t kRuntimeVersion;
inline constexpr uint32_t kOldestRuntimeVersion = 5;

// The same in every version.
struct ProgramId {
  uint32_t version = kRuntimeVersion;
  std::string release;
  std::array<uint64_t, 4> hash{};  // BLAKE2b-256 of the file.

  bool can_be_run() const { return version >= kOldestRuntimeVersion && version <= kRuntimeVersion; }
  // As `b2sum -l 256` prints it.
  std::string hash_in_hex() const;
  // Such as "0.5.0 (3fa2c41b)".
  std::string name() const;

  bool operator==(const ProgramId&) const = default;
};

// What `understudy-runtime --version` prints in this release.
std::string describe_own_release();

}  // namespace understudy::runtime
