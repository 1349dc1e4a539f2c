// The access lists that an NFS mount shows. The runtime does not enforce them.
#pragma once

#include <string_view>

#include "base/bytes.h"

namespace understudy::volume {

inline constexpr std::string_view kNfs4Acl = "system.nfs4_acl";

// False if it speaks only of the owner, the group and everyone, as the mode does.
bool names_someone(ByteView nfs4_acl);

}  // namespace understudy::volume
