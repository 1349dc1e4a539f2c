// Whom the folders around a namespace's folders keep out.
#pragma once

#include "shares/orders.h"

namespace understudy::shares {

// Two groups that give the same answer treat each user alike. `files` is the top of the share.
Guards guards_of(const Path& files, Protocol protocol);

}  // namespace understudy::shares
