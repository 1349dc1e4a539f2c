// Keeps a replica's log in a folder of its own, for another device. `log` in the state folder is
// then a link to `log` in that folder, and both hold the same random id. A copy of either has that
// id too, so the log's folder also records where the two are.
#pragma once

#include <optional>

#include "base/files.h"

namespace understudy::replica {

class LogFolder {
 public:
  // `state` is locked, and its path is real. The log stays where it is, unless another place is
  // `wanted`, which may be `state` itself. Throws, and leaves the folder as it is, if that is not
  // mounted or holds anything else.
  LogFolder(const Path& state, const std::optional<Path>& wanted);
  // The same check alone, for a reader. Nothing if the log has no folder of its own.
  static std::optional<Path> find(const Path& state);
  // Also keeps replicas out of that folder, for as long as the result is open.
  static Fd hold(const Path& state);

  const std::optional<Path>& path() const { return path_; }

 private:
  void lock(const Path& folder);
  void take_up(const Path& state, const Path& folder);
  void move_out(const Path& state, const Path& folder);

  std::optional<Path> path_;
  std::vector<Fd> locks_;
  Fd marker_;
};

}  // namespace understudy::replica
