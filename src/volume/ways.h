// The folders above a data folder are the host's, and may be all that protects it. The volume
// records them as the server last found them, for hosts that lack them and for exports.
#pragma once

#include <sys/stat.h>

#include <map>
#include <string>

#include "base/files.h"
#include "volume/file_system.h"

namespace understudy::volume {

struct Way {
  uint32_t mode = 0;  // Of a folder, or of a symbolic link.
  uint32_t uid = 0;
  uint32_t gid = 0;
  Bytes access_acl;  // A link has its target here instead, unless 0.5.0 recorded it.

  bool operator==(const Way&) const = default;
};

inline const Way kClosedWay{S_IFDIR | S_IRWXU};

using Ways = std::map<std::string, Way>;  // By absolute path, data folders included.

Ways recorded_ways(FileSystem& files);
// What guards the way from `folder` to `data`, which lies below it. That is root's alone if it is
// not known, or if a symbolic link leads on through folders that may be closed.
Way guard_of(const Ways& ways, const Path& folder, const Path& data);
// Every name that a look-up of `path` passes, the last included, by the recorded links. They are
// free of links.
std::vector<Path> names_on_way(const Ways& ways, const Path& path);
// Returns zero, or a negative errno.
[[nodiscard]] int record_ways(FileSystem& files, const Ways& ways);

}  // namespace understudy::volume
