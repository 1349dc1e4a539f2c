// The stamp that tells a state folder of this release from one that must be upgraded first.
#pragma once

#include "base/files.h"

namespace understudy::replica {

// A folder that has it is no replica's.
inline constexpr const char* kMirrorFile = "mirror";

enum class WrittenBy { kNobody, kRelease02, kRelease03, kRelease04, kThisRelease };

// Throws if it is a release that this one does not know. It changes nothing.
WrittenBy who_wrote(const Path& state);
// Throws, with what to run, if it must be upgraded. It changes nothing.
void refuse_old_state(const Path& state);
// Durably. A new folder gets it before any state.
void stamp_state(const Path& state);
void remove_stamps(const Path& state);

// Makes release 0.3 or 0.4 refuse its folder, which this one refuses too until it is stamped.
// Release 0.2 reads no stamp.
void shut_out_old_release(const Path& state);
bool is_old_release_shut_out(const Path& state);
// Whether release 0.4 has shut out 0.3, and has yet to stamp the folder.
bool is_between_03_and_04(const Path& state);

}  // namespace understudy::replica
