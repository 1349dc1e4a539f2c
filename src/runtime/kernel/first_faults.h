// Spares a new child the page faults that its elder siblings have taken, while it waits for its
// first turn on another core. The server cannot tell: no byte changes, and no page becomes the
// child's own that was not already. journal/one-core.md has the gain.
#pragma once

#include "runtime/carrier/carrier.h"

namespace understudy::runtime {

class AddressSpace;

// For the parent's next child. Null if the family has no siblings to learn from.
Carrier::Pastime plan_first_faults(const AddressSpace& parent);

}  // namespace understudy::runtime
