// The folders that a replica's `data` has and the server has yet to be given, as its host has them.
// The runtime admits them by what it finds on the primary's host alone. Which replica leads is
// chance, so the other two hosts have their say as well.
#pragma once

#include <string>
#include <vector>

namespace understudy::replica {

struct NewFolders {
  struct Folder {
    std::string path;
    std::string objection;  // Follows "on the host of c, ". Empty if the server may have it.

    bool operator==(const Folder&) const = default;
  };

  bool are_unknown = false;  // No runtime has yet said which folders the server has.
  std::vector<Folder> all;

  bool operator==(const NewFolders&) const = default;
};

}  // namespace understudy::replica
