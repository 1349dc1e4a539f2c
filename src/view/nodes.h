// The inodes that the kernel knows of. To the kernel, a file that has changed is another file, with
// the same inode number. So nothing that it caches of a file can ever be out of date, and whoever
// has the old one open keeps it.
#pragma once

#include <unordered_map>

#include "view/version.h"

namespace understudy::view {

using NodeId = uint64_t;  // Never reused.

inline constexpr NodeId kTopNode = 1;

class Nodes {
 public:
  struct Node {
    Inode inode = 0;
    uint64_t identity = 0;
    uint64_t lookups = 0;
    std::weak_ptr<Version> shown_by;  // The last that was found to have it.
    // While it is open, unless it is a folder.
    uint64_t opens = 0;
    std::shared_ptr<Version> opened_at;
    volume::Attributes as_opened;
  };

  NodeId remember(const std::shared_ptr<Version>& version, Inode inode);
  void forget(NodeId id, uint64_t lookups);
  // Null for the top.
  Node* find(NodeId id);
  // Throws ESTALE if that version does not show it, which has the kernel look its path up again.
  Inode inode_in(const std::shared_ptr<Version>& version, NodeId id);

 private:
  std::unordered_map<NodeId, Node> nodes_;
  std::map<std::pair<Inode, uint64_t>, NodeId> ids_;
  NodeId last_ = kTopNode;
};

// An answer to a call, as opposed to a failure of ours.
struct Refusal {
  int code = 0;
};

}  // namespace understudy::view
