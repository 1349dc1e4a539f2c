// Files are stored under a data folder's path as it is spelled. They follow it to another spelling.
#pragma once

#include "runtime/fs/mounts.h"

namespace understudy::runtime::fs {

// Each gives the path without links, or ends the call. They differ below a scratch folder, which
// has the server's own links, and may have kept its copy of a folder that the host has renamed.
struct Resolve {
  std::function<std::string(const std::string&)> for_server;
  std::function<std::string(const std::string&)> on_host;
  std::function<bool(const std::string&)> is_empty_on_host;
};

// Moves the files of folders that have left `data` into the new ones that lead where they do, or
// once did. Ends the call with an error and a notice if a new one may be an old one, renamed.
void follow_new_spellings(const std::vector<Mounts::Mount>& planned, const Resolve& resolve);

// Releases before 0.4.0 imported a folder twice if two in `data` led to it. Where one of those has
// left, this gives the other the copy that was written last.
void keep_latest_copies(const std::vector<Mounts::Mount>& planned, const Resolve& resolve);

// Once all are mounted.
void record_served_folders(const std::vector<Mounts::Mount>& mounted);

}  // namespace understudy::runtime::fs
