// Carries out the steps of a copy.
#pragma once

#include "shares/orders.h"

namespace understudy::shares {

// Throws if it fails.
void take_step(const Step& step);

}  // namespace understudy::shares
