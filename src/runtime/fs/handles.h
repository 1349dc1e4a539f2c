// File handles, which name a file of the volume for as long as it lives, wherever it is moved.
// Clients keep them, so their layout and seal never change. See journal/file-handles.md.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// The file that the `file_handle` at `handle` names, with the checks of open_by_handle_at.
Ref<VolumeNode> resolve_handle(Thread& thread, int mount, Address handle);

}  // namespace understudy::runtime::fs
