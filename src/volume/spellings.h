// A data folder's files are stored under its path as `data` spells it. The volume records where
// each such path has led on the hosts, so that the files are found under any other spelling.
#pragma once

#include <string>
#include <vector>

#include "volume/file_system.h"

namespace understudy::volume {

struct Spelling {
  std::string folder;               // In the volume.
  std::vector<std::string> places;  // What else its files have been called, the latest first.

  bool operator==(const Spelling&) const = default;
};

// Of past folders too. The one that was served last comes first.
using Spellings = std::vector<Spelling>;

// Releases before 0.5.0 recorded nothing.
Spellings recorded_spellings(FileSystem& files);
// Forgets the oldest that do not fit. Returns zero, or a negative errno.
int record_spellings(FileSystem& files, Spellings spellings);
// Puts it first, and its places before those that the folder had.
void note_spelling(Spellings& spellings, Spelling latest);
// Folders that are served together are different ones, whatever either was once called. So none of
// `served` keeps an earlier place that another now has.
void note_served(Spellings& spellings, const Spellings& served);

struct Newcomer {
  std::string folder;  // As in `data`.
  std::string place;   // Free of symbolic links.
};

// Files that belong in a newcomer. If `from` is `to`, they are there already.
struct Respelling {
  std::string source;  // The folder that has them.
  std::string from;
  Spelling to;
};

// Where several folders have files for one place, the one that was served last wins. Nothing is
// taken from a folder in `data`. An outer one comes before those inside it.
std::vector<Respelling> plan_respellings(const Spellings& spellings,
                                         const std::vector<Newcomer>& newcomers,
                                         const std::vector<std::string>& data);

}  // namespace understudy::volume
