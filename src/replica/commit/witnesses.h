// How much of a primary's log would be missed if a disk lost it.
//
// A replica that restarts with an empty or old disk takes the word of one peer and the gateways. A
// packet tells its gateway what it reveals. A reply to a command passes none, so it must wait.
#pragma once

#include "replica/group/view.h"

namespace understudy::replica {

// The last entry that a gateway has said it knows of. While none can, it is the last that all three
// disks hold. `stored` is the last on this replica's.
Index witnessed(const GroupView& group, Index stored, Instant now);

}  // namespace understudy::replica
