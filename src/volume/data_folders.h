// Which of a volume's directories are the server's `data` folders. Others only lead to those, or
// were data folders once. The record is in the volume, so it outlasts upgrades and is in images.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/files.h"
#include "volume/file_system.h"

namespace understudy::volume {

using DataFolders = std::vector<std::string>;  // Absolute paths in the volume, free of dots.

// Releases before 0.4.0 recorded nothing.
std::optional<DataFolders> recorded_data_folders(FileSystem& files);
// Without a record, all that lies beyond the directories that look as if they only lead the way.
DataFolders data_folders(FileSystem& files);
// Returns zero, or a negative errno.
int record_data_folders(FileSystem& files, DataFolders folders);

// Those that have left `data`, or of which only a part is still in it, unless they are empty.
DataFolders former_data_folders(FileSystem& files);

// Whether it seems to have been made only on the way to another folder, and so is open to all.
bool looks_like_a_way(FileSystem& files, Inode directory);

// Whether nothing in the folder has changed since it was made. True if there is no such folder.
bool is_as_imported(FileSystem& files, const Path& folder);

// Whether `path` is one of the folders, or lies in one.
bool lies_in(const DataFolders& folders, const std::string& path);

}  // namespace understudy::volume
