// Where inodes live in a store. An inode's content is the object of the same number.
#pragma once

#include "volume/inode_record.h"
#include "volume/store.h"

namespace understudy::volume {

constexpr Object xattr_object(Inode inode) {
  return inode | uint64_t{1} << 47;
}

// Of the block that has its record.
Place record_place(Inode inode);
bool has_inode(Store& store, Inode inode);
// Those below `end` whose records are not damaged.
std::vector<Inode> readable_inodes(Store& store, Inode end);
InodeRecord load_inode(Store& store, Inode inode);
void save_inode(Store& store, Inode inode, const InodeRecord& record);
// Frees its content too.
void erase_inode(Store& store, Inode inode);

}  // namespace understudy::volume
