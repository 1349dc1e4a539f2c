#include "runtime/fs/closures.h"

#include "runtime/host/host.h"
#include "runtime/kernel/process.h"
#include "volume/closed_folders.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::Closure;

auto& closed = *new volume::ClosedFolders;  // As the volume records them.

bool is_mover(const Thread& thread) {
  return thread.process->job != kServer && thread.name == volume::kMoverName &&
         thread.credentials.can(CAP_SYS_ADMIN);
}

std::vector<VolumeNode*> nodes_in(Inode folder) {
  std::vector<VolumeNode*> nodes = VolumeNode::all();
  std::erase_if(nodes, [&](const VolumeNode* node) {
    return node->is_past() || !volume::is_closed_with(store(), node->inode(), folder);
  });
  return nodes;
}

Result set_closure(const VolumeNode& folder, Closure closure) {
  const Inode inode = folder.inode();
  if (closure == Closure::kClosed) {
    if (!store().quotas().folders.contains(inode)) return -EINVAL;
    // A store to a mapping is no call, and so could not be refused.
    if (std::ranges::any_of(nodes_in(inode), &VolumeNode::mapping)) return -ETXTBSY;
  }
  volume::ClosedFolders next = closed;
  next[inode] = closure;
  std::erase_if(next, [](const auto& each) {
    return each.second == Closure::kOpen || !store().exists(each.first);
  });
  int result = 0;
  on_own_account([&] { result = volume::record_closed_folders(store(), next); });
  if (result < 0) return result;
  closed = std::move(next);
  folder.digest_change({static_cast<uint64_t>(closure)});
  // They outlive the folder, which is about to be removed.
  if (closure == Closure::kLeft) std::ranges::for_each(nodes_in(inode), &VolumeNode::mark_as_left);
  return 0;
}

}  // namespace

Result closure_error(Node& node) {
  const VolumeNode* file = VolumeNode::from(node);
  if (!file) return 0;
  if (file->has_left()) return -ESTALE;
  for (const auto& [folder, closure] : closed) {
    if (file->is_past() || !volume::is_closed_with(store(), file->inode(), folder)) continue;
    return closure == Closure::kLeft ? -ESTALE : -EBUSY;
  }
  return 0;
}

void require_open(const Thread& thread, Node& node) {
  const Result error = closure_error(node);
  if (error == 0 || is_mover(thread)) return;
  if (error == -EBUSY) {
    notice(
        "the server was refused a file in a folder that is moving to another group; if "
        "`understudy namespace list` still shows it as closed, run the move again");
  }
  checked(error);
}

void require_visible(const Thread& thread, Node& node) {
  const auto own =
      closed.empty() || !VolumeNode::from(node) ? closed.end() : closed.find(node.key().inode);
  if (own == closed.end() || own->second != Closure::kClosed) require_open(thread, node);
}

Result control_closure(const Thread& thread, Node& folder, uint32_t request, uint64_t argument) {
  const VolumeNode* own = VolumeNode::from(folder);
  if (!own || own->is_read_only() || !is_mover(thread)) return -ENOTTY;
  if (request == volume::kGetClosure) {
    const auto found = closed.find(own->inode());
    return static_cast<Result>(found == closed.end() ? Closure::kOpen : found->second);
  }
  if (argument > static_cast<uint64_t>(Closure::kLeft)) return -EINVAL;
  return set_closure(*own, static_cast<Closure>(argument));
}

void start_closures() try {
  closed = volume::recorded_closed_folders(store());
} catch (const volume::Lost&) {
  notice("the record of folders that are moving is damaged: run any unfinished move again");
}

void save_closures(Writer& writer) {
  writer(closed);
}

void load_closures(Reader& reader) {
  reader(closed);
}

}  // namespace understudy::runtime::fs
