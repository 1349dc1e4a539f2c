// Keeps the server, and commands, out of a folder that moves to another group. Nothing in it can
// then change, by a name, a descriptor or a handle. See volume/closed_folders.h.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// These end the call with EBUSY or ESTALE. The second lets a closed folder itself be looked at, so
// that it stays in its parent's listing.
void require_open(const Thread& thread, Node& node);
void require_visible(const Thread& thread, Node& node);
// For mapping a file, which the mover never does. Returns zero, or one of those errors.
Result closure_error(Node& node);

// volume::kGetClosure and volume::kSetClosure.
Result control_closure(const Thread& thread, Node& folder, uint32_t request, uint64_t argument);

void start_closures();
void save_closures(Writer& writer);
void load_closures(Reader& reader);

}  // namespace understudy::runtime::fs
