// Looks at the data folders before and after an import, to tell whether the copy is true.
#pragma once

#include <map>

#include "base/file_time.h"
#include "base/files.h"
#include "config/config.h"

namespace understudy::replica {

struct ImportSurvey {
  // Linux dates a store through a mapping only if its page was clean, and some file systems only
  // as they write it out. After this, any further store shows in the next survey.
  void flush() const;
  // Names a file that has changed, or may have. Empty if none has.
  std::string changed_since(const ImportSurvey& before) const;

  bool is_whole = true;  // If not, a file went away meanwhile, or cannot be read.
  uint64_t sum = 0;      // Any change to a file changes it.
  std::pair<FileTime, std::string> latest;
  // A file system in memory never dates stores, so its files are hashed.
  std::map<std::string, uint64_t> hashes;
  std::map<dev_t, Fd> file_systems;
  // The first of the files that hold a server's records by inode number.
  std::string by_inode_number;
};

ImportSurvey survey_for_import(const config::Server& server);
// The copies have other numbers.
void require_no_use_of_inode_numbers(const ImportSurvey& survey);

}  // namespace understudy::replica
