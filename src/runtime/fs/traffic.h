// Counts the server's requests and bytes for each folder at the top of a `data` folder, so that an
// operator sees which one to move. Each replica counts for itself, and the server sees none of it.
#pragma once

#include "runtime/fs/node.h"

namespace understudy::runtime::fs {

// For an opening, or a handle that is made. Looks up which folder the file is in by now.
void place_for_traffic(Node& node);
// An opening, a read, a write or a listing.
void count_traffic(const Thread& thread, Node& node, uint64_t bytes = 0);
// Call it in each entry. Now and then it puts the busiest folders into the Vitals.
void report_traffic();

}  // namespace understudy::runtime::fs
