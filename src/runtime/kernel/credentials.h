// Who a thread acts as.
#pragma once

#include <linux/capability.h>

#include <algorithm>
#include <cstdint>
#include <vector>

namespace understudy::runtime {

inline constexpr uint64_t kAllCapabilities = (uint64_t{1} << (CAP_LAST_CAP + 1)) - 1;

struct Credentials {
  struct Ids {
    uint32_t real = 0;
    uint32_t effective = 0;
    uint32_t saved = 0;
    uint32_t file = 0;  // Decides file permissions.
  };

  Ids uid;
  Ids gid;
  std::vector<uint32_t> groups;
  uint64_t effective = 0;  // Capability sets.
  uint64_t permitted = 0;
  uint64_t inheritable = 0;
  uint64_t bounding = kAllCapabilities;
  bool keep_capabilities = false;

  bool can(int capability) const { return (effective >> capability) & 1; }
  bool acts_for_another() const { return uid.real != uid.effective || gid.real != gid.effective; }
  bool in_group(uint32_t group) const {
    return group == gid.file || std::find(groups.begin(), groups.end(), group) != groups.end();
  }
};

}  // namespace understudy::runtime
