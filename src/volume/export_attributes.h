// Gives an exported item its owner, extended attributes, mode and times, as far as the target and
// the user's rights allow. Whatever fails, nobody gains access that they did not have.
#pragma once

#include "volume/host_tree.h"

namespace understudy::volume {

struct Shortfall {
  std::vector<std::string> lacks;  // Each with its reason.
  bool rounds_times = false;       // By less than two seconds.
};

// The item must be new, open to its owner alone, and have no access list.
Shortfall set_attributes(const HostEntry& entry, const Attributes& wanted,
                         const FileSystem::Xattrs& xattrs);

// Takes from a new item the access lists and the set-group-ID bit that its directory gave it.
// Returns an errno, or zero.
int disinherit(const HostEntry& entry, uint32_t mode);

}  // namespace understudy::volume
