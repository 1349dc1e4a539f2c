// A replica's claims on disk. Two files take turns, so that a torn write leaves the one before.
#pragma once

#include <array>

#include "base/files.h"
#include "log/disk/frame.h"
#include "replica/group/messages.h"

namespace understudy::replica {

class ClaimFiles {
 public:
  // Creates them if need be. Throws if they have another format version.
  explicit ClaimFiles(const Path& folder);
  // What found() would be, with nothing changed in the folder.
  static StoredClaims peek(const Path& folder);

  // The newest sound record at start-up. Losing it is safe: another replica's disk has the same.
  const StoredClaims& found() const { return found_; }
  // Blocks until they are durable.
  void write(const StoredClaims& claims);

 private:
  ClaimFiles() = default;
  void take(ByteView content, const Path& path);

  std::array<Fd, 2> files_;
  uint64_t next_ = 0;  // Numbers the records, and so chooses the file.
  StoredClaims found_;
  log::BlockBuffer buffer_;
};

}  // namespace understudy::replica
