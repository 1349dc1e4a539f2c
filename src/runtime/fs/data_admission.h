// Decides whether the server may start on its `data` folders. It must never get an empty or a stale
// folder in place of files that it had, and each file must have one home, which backups read.
#pragma once

#include "runtime/fs/mounts.h"

namespace understudy::runtime::fs {

// Both end the call with an error and a notice if the server must not start.
void require_separate_data_folders(const std::vector<Mounts::Mount>& planned);
// The mount has found what it will cover.
void admit_data_folder(Thread& thread, const Mounts::Mount& mount);

bool host_has_empty_folder(Thread& thread, const std::string& path);

}  // namespace understudy::runtime::fs
