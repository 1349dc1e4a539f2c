// How full the volume is, in bytes, as the server sees it.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/bytes.h"
#include "base/codec.h"

namespace understudy::runtime {

struct VolumeUse {
  uint64_t used = 0;
  uint64_t limit = 0;                // Zero before the server's first start.
  uint64_t free = 0;                 // Without the reserves.
  uint64_t in_snapshots = 0;         // Of what is used.
  Since<7, uint64_t> rescued_files;  // Old versions of files whose saves were refused.

  // An upload that fails is often removed, so the last hundredth does not count.
  bool is_full() const { return free < limit / 100; }
  bool is_nearly_full() const { return free < limit / 10; }
};

inline std::string describe_rescued(uint64_t files) {
  return fmt::format(
      "saves met a limit, and the old versions of their files were rescued: {} in "
      "`.snapshots/rescued` of each `data` folder. Copy them back with `understudy exec`, and "
      "remove them there",
      files);
}

inline std::string describe_full(const VolumeUse& use, uint64_t configured_limit) {
  return fmt::format("the volume is {}, with {} of {} MiB used: delete files, {}or {}",
                     use.is_full() ? "full" : "nearly full", use.used / kMiB, use.limit / kMiB,
                     use.in_snapshots > 0 ? "drop snapshots, " : "",
                     use.limit < configured_limit
                         ? "give the replicas more disk space"
                         : "raise `volume_limit` and run `systemctl reload` on the replicas");
}

}  // namespace understudy::runtime
