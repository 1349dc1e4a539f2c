// Guesses what the server will read next. This is advice to the loader, and is not saved.
#pragma once

#include "volume/file_system.h"

namespace understudy::runtime::fs {

// Follows the reads of one open file.
class ReadAhead {
 public:
  // The bytes [start, end) of a file of that size are about to be read.
  void notice(volume::Inode file, uint64_t start, uint64_t end, uint64_t size);

 private:
  uint64_t next_ = 0;
  uint64_t streamed_ = 0;  // How much has been read more or less in order.
  uint64_t asked_to_ = 0;
};

// An entry's TCP events may hold requests for reads. See foresight.h.
void read_requests_ahead(ByteView events);
// The server has said that it will need the bytes [start, end).
void read_content_ahead(volume::Inode file, uint64_t start, uint64_t end);
// Whoever lists a directory tends to look at its entries, and into those that are directories.
void read_entry_ahead(const volume::Listed& entry);

}  // namespace understudy::runtime::fs
