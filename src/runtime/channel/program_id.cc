#include "runtime/channel/program_id.h"

#include <fmt/format.h>

#include <bit>

namespace understudy::runtime {

const uint32_t kRuntimeVersion = 8;

std::string ProgramId::hash_in_hex() const {
  return fmt::format("{:02x}", fmt::join(std::bit_cast<std::array<uint8_t, 32>>(hash), ""));
}

std::string ProgramId::name() const {
  return fmt::format("{} ({:.8})", release, hash_in_hex());
}

std::string describe_own_release() {
  return fmt::format("understudy-runtime {}, runtime version {}\n", UNDERSTUDY_VERSION,
                     kRuntimeVersion);
}

}  // namespace understudy::runtime
