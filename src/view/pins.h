// The flags of chattr(1) that keep a file, or a folder's children, from being renamed.
#pragma once

#include "base/files.h"

namespace understudy::view {

// Immutable and append-only. Zero on a file system that has neither.
uint32_t pins_of(const Fd& file);
// Needs CAP_LINUX_IMMUTABLE, unless it changes nothing. It is durable when it returns.
void set_pins(const Fd& file, uint32_t pins, const Path& name);

}  // namespace understudy::view
