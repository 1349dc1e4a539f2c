// File handles, which name a file of the volume for as long as it lives, wherever it is moved.
// Clients keep them, so their layout and seal never change. See journal/file-handles.md.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// The file that the `file_handle` at `handle` names, with the checks of open_by_handle_at.
Ref<VolumeNode> resolve_handle(Thread& thread, int mount, Address handle);

// When the group may lack what its clients were told. An NFS client would otherwise keep its locks
// and its cache, and write on past that. No two calls may have the same `occasion`.
void end_file_handles(Duration occasion);

}  // namespace understudy::runtime::fs
