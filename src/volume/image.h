// An image is a backup that holds everything, whatever its file system: a folder with a volume in
// it, as a replica's state folder has, but with no note. Whoever reads one accounts for all of it.
#pragma once

#include "volume/file_system.h"
#include "volume/stored.h"

namespace understudy::volume {

// At the top of an export, a tree or an image, that lacks something.
inline constexpr const char* kLossesFile = "export-losses.txt";

Folder volume_of_image(const Path& image);
bool is_image(const Path& folder);

// The folders in which a copy of a damaged volume has put the files that had lost their names,
// unless they are empty. They go into every further copy.
std::vector<std::string> rescued_folders(FileSystem& files);

// What counts for its limit. Those in kRescuedRoot do not, unless they may share their blocks.
uint64_t bytes_without_rescued_files(FileSystem& files);

// All that a copy of `paths` and of the scratch folders would lack.
std::vector<std::string> paths_besides(FileSystem& files, std::vector<std::string> paths);

struct Restored {
  Copied copied;
  std::vector<std::string> rescued;   // Copied, though `data` does not have them.
  std::vector<std::string> left_out;  // They stay in the image alone.
};

// As create(), with an image's `data` folders, scratch files and rescued folders.
Restored restore(FileSystem& image, const std::vector<std::string>& data, const Folder& to,
                 Index index, Bytes note, const Follower& follower = {});

// For a volume that has just been restored. An NFS client would otherwise take that for a restart,
// keep its locks and its cache, and write on past what the image lacks. Returns whether the server
// had given out any handle.
bool end_file_handles(const Folder& folder);

}  // namespace understudy::volume
