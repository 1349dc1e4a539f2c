// Decides whether the server may start on its `data` folders. It must never get an empty or a stale
// folder in place of files that it had, and each file must have one home, which backups read.
#pragma once

#include "runtime/fs/mounts.h"

namespace understudy::runtime::fs {

// Gives the path without links, or ends the call.
using Resolve = std::function<std::string(const std::string&)>;

// Files are stored under a folder's path as it is spelled. This moves those of a folder that has
// left `data`, if a new one leads to them.
void follow_new_spellings(const std::vector<Mounts::Mount>& planned, const Resolve& resolve);

// Both end the call with an error and a notice if the server must not start.
void require_separate_data_folders(const std::vector<Mounts::Mount>& planned);
// The mount has found what it will cover.
void admit_data_folder(Thread& thread, const Mounts::Mount& mount);

}  // namespace understudy::runtime::fs
