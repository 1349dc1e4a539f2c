// The way from one runtime program to the next: see Switch, and journal/pinned-runtime.md.
// A group may run a released program for ever, so its way out can never be mended. Keep it small.
#pragma once

#include "runtime/channel/entry.h"

namespace understudy::volume {
class Volume;
}

namespace understudy::runtime {

// Once, at the start. Returns whether the checkpoint is a Switch's, which it has then loaded.
bool take_over_after_switch(volume::Volume& volume);

// Once the Switch's Ran is sent. It only cuts and commits that checkpoint, and waits to be killed.
[[noreturn]] void hand_over(const Switch& next);

}  // namespace understudy::runtime
