// Moves a host folder's children into its aside folder, and back. Each step is one rename, and the
// list of names is durable before the first, so either can follow a crash in either.
#pragma once

#include "base/files.h"

namespace understudy::view {

// `name` is the folder's in the table of mounts. What is mounted below it stays where it is, with
// the way there, and is treated likewise. Both do what they can, and then throw if anything is
// left.

// Leaves alone what is mounted read-only, what also has a place outside the folder, and what other
// machines may share.
void set_aside(const Fd& folder, const Path& name);
// Names the first such place in the folder. Empty if there is none.
std::string describe_unmovable(const Path& name);
// The same, but for what is also mounted outside. A replica's service makes every mount read-only,
// so without `trusts_mounts` only a file system that is read-only itself counts as that.
std::string describe_unmovable_file_system(const std::vector<std::string>& folders,
                                           bool trusts_mounts);
// Never mixes them with files that have been put in the folder meanwhile.
void put_back(const Fd& folder, const Path& name);

}  // namespace understudy::view
