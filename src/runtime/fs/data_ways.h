// Keeps the way to the data folders the same on a host that lacks it.
#pragma once

#include "runtime/channel/host_questions.h"
#include "runtime/fs/node.h"

namespace understudy::runtime::fs {

// For a folder that the host lacks.
HostFacts stand_in_for(const std::string& path);
// If the step leads to a data folder, records it; or, if a cover made it, gives it the record's
// permissions. Returns whether it does lead to one.
bool reconcile_way(WalkStep& step);
// A data folder is at `place` on this host. If that lacks a link on the recorded way, these are
// the folders through which the link led.
std::vector<Ref<Node>> bypassed_guards(const std::string& path, const std::string& place);

// Whether the volume has this directory only on the way to data folders, past or present.
bool is_mere_way(const std::string& path);
// When such a directory becomes a data folder, the others in it get the host's last permissions.
void guard_ways_below(Thread& thread, const std::string& path);
// What a directory that comes into `data` takes from the host's, besides its ownership.
Xattrs xattrs_on_host(Thread& thread, const std::string& path);

}  // namespace understudy::runtime::fs
