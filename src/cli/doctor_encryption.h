// Whether a folder lies on dm-crypt, as with LUKS. What a drive or a cloud does beneath the kernel
// cannot be seen.
#pragma once

#include "base/files.h"

namespace understudy::cli {

bool is_on_encrypted_disk(const Path& folder);

}  // namespace understudy::cli
