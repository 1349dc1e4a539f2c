#include "view/nodes.h"

namespace understudy::view {

NodeId Nodes::remember(const std::shared_ptr<Version>& version, Inode inode) {
  const uint64_t identity = version->identity(inode);
  NodeId& id = ids_[{inode, identity}];
  if (id == 0) nodes_[id = ++last_] = {inode, identity};
  Node& node = nodes_.at(id);
  ++node.lookups;
  node.shown_by = version;
  return id;
}

void Nodes::forget(NodeId id, uint64_t lookups) {
  Node* node = find(id);
  if (node == nullptr || (node->lookups -= lookups) > 0) return;
  ids_.erase({node->inode, node->identity});
  nodes_.erase(id);
}

Nodes::Node* Nodes::find(NodeId id) {
  const auto found = nodes_.find(id);
  return found != nodes_.end() ? &found->second : nullptr;
}

Inode Nodes::inode_in(const std::shared_ptr<Version>& version, NodeId id) {
  if (id == kTopNode) return version->top();
  Node& node = nodes_.at(id);
  if (node.shown_by.lock() != version && !version->shows(node.inode, node.identity)) {
    throw Refusal{ESTALE};
  }
  node.shown_by = version;
  return node.inode;
}

}  // namespace understudy::view
