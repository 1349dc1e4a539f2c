// The runtime program that goes with a checkpoint. It is one object in the files' store, outside
// the file system, so every later checkpoint keeps it, and it is copied, scrubbed and mended with
// them.
#pragma once

#include "volume/disk.h"

namespace understudy::volume {

class Store;

void write_program(Store& files, ByteView program);
uint64_t blocks_of_program(Store& files);

// Of the committed checkpoint. It is empty if that has none.
Bytes read_program(const Folder& folder, bool is_staged = false);
// Commits the checkpoint again with that program and note. No runtime may be using the folder.
// Repeating it changes nothing.
void commit_program(const Folder& folder, ByteView program, Bytes note);

}  // namespace understudy::volume
