// Linux reads at most one page of an access list from FUSE, whether to apply it or to show it. To
// apply a longer one, it needs only the entries that concern the caller.
#pragma once

#include <sys/types.h>

#include <span>

#include "base/bytes.h"

namespace understudy::view {

// It grants that user exactly what the whole list does, and no more if the groups are wrong, as
// they are when an NFS server's thread asks for a client. An overlay asks as root for everybody, so
// root's part grants nobody more than the whole, and may leave root to its capabilities.
Bytes entries_for(ByteView list, uid_t user, std::span<const gid_t> groups);

// Both requests look alike, so this goes by the call that the thread is in. If that is unknown, it
// may be reading the list, and must not get a part of it.
bool may_be_reading_a_list(pid_t thread);
// For a thread that asks for the names of a file's attributes: whether the kernel does so within
// another call, as an overlay does to copy the file up. It would then read the list there too.
bool is_copying_attributes(pid_t thread);

}  // namespace understudy::view
