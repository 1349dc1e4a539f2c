// A running replica's seal, in the service's runtime folder. It outlives a process that is killed,
// but not its machine, and shows whether the disk is still as that process left it.
#pragma once

#include "log/disk/store.h"
#include "log/protocol/message.h"

namespace understudy::replica {

class SealFile {
 public:
  // It keeps nothing unless $RUNTIME_DIRECTORY is set.
  SealFile();
  SealFile(const SealFile&) = delete;
  ~SealFile();

  // Puts the last process's seal into the note, if the log has lost no write since.
  log::Recovered restore(log::Recovered recovered, const log::Store::Mark& found) const;
  // It must be true whenever a message can leave.
  void write(const std::optional<log::Seal>& seal, const log::Store::Mark& mark);

 private:
  struct Record;
  Record* record_ = nullptr;
};

}  // namespace understudy::replica
