// Remembers which block the server has found bad, so that repairing a large store need not begin
// with hours of reading. Any other bad blocks are then left to the scrub.
#pragma once

#include "volume/store.h"

namespace understudy::volume {

// Goes with the mark of damage that says `what`.
void note_bad_block(const Folder& folder, const std::string& what, const Place& place,
                    Address address);

// Erases that block from the files. False if it is better to check all of the store.
bool erase_bad_block(const Folder& folder, Store& files);

// Writes a bad block again where it is, if the tree has it cached or `content` is what it should
// be. Returns whether it did.
bool rewrite_block(Store& files, const BlockName& name, ByteView content);

}  // namespace understudy::volume
