// The gateway process.
#pragma once

#include <string>

#include "base/files.h"

namespace understudy::gateway {

// Why it gives up its clients during a `roll`.
inline constexpr const char* kStepsAside = "it is about to be restarted";

// Serves until SIGTERM or SIGINT. SIGHUP rereads the configuration and the key.
// In a fleet it keeps the applied file in the folder `state`, unless that is empty.
void run(const Path& config_file, const std::string& name, const Path& state);

}  // namespace understudy::gateway
