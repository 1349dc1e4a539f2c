// Keeps the server, and commands, out of a folder that moves to another group. Nothing in it can
// then change, by a name, a descriptor or a handle. See volume/closed_folders.h.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// These end the call, parked or with an error. The second lets the folder itself be looked at, so
// that it stays in its parent's listing.
void require_open(Thread& thread, Node& node);
void require_visible(Thread& thread, Node& node);
// For mapping or locking a file, which the mover does not do. Returns zero, or an error.
Result closure_error(Node& node);

// Nothing unless it is the mover's, and one of those in volume/closed_folders.h.
std::optional<Result> control_closure(const Thread& thread, Node& folder, uint32_t request,
                                      uint64_t argument);

// Call it in each entry. Those who wait take no signal, and so would hold a stop up for good.
void release_held_if_stopping();

void start_closures();
void save_closures(Writer& writer);
void load_closures(Reader& reader);

}  // namespace understudy::runtime::fs
