// The replica process.
#pragma once

#include <optional>
#include <string>

#include "base/files.h"

namespace understudy::replica {

// Returns once told to stop. Throws if it cannot start. The log moves to `log`, if that is given.
void run(const Path& config_file, const std::string& name, const Path& state,
         const std::optional<Path>& log = {});

}  // namespace understudy::replica
