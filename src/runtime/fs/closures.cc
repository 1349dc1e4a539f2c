#include "runtime/fs/closures.h"

#include "runtime/fs/old_versions.h"
#include "runtime/fs/regular_file.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/process.h"
#include "volume/closed_folders.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::Closure;

auto& closed = *new volume::ClosedFolders;  // As the volume records them.
auto& held = *new WaitQueue;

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

std::vector<Inode> saves_in(Inode folder) {
  std::vector<Inode> files = old_versions().under_way();
  std::erase_if(files, [&](Inode file) { return !volume::is_closed_with(store(), file, folder); });
  return files;
}

// In any folder.
std::vector<Inode> saves_of(uint64_t pid) {
  const auto found = kernel.processes.find(static_cast<Pid>(pid));
  if (found == kernel.processes.end()) return {};
  const DescriptorTable& descriptors = found->second->descriptors;
  std::set<Inode> open;
  for (int number = 0; number < descriptors.end(); ++number) {
    auto* file = dynamic_cast<RegularFile*>(descriptors.find(number));
    if (file && file->may_write() && VolumeNode::from(file->node()))
      open.insert(file->node().key().inode);
  }
  std::vector<Inode> files = old_versions().under_way();
  std::erase_if(files, [&](Inode file) { return !open.contains(file); });
  return files;
}

Result rescue(const std::vector<Inode>& files) {
  for (const Inode file : files) old_versions().rescue(file);
  return std::ssize(files);
}

Result set_closure(const VolumeNode& folder, Closure closure) {
  const Inode inode = folder.inode();
  const bool closes = closure != Closure::kOpen && !has_left(closure);
  if (closes && !store().quotas().folders.contains(inode)) return -EINVAL;
  // A store to a mapping is no call, and so could not be refused.
  if (closes && std::ranges::any_of(nodes_in(inode), &VolumeNode::mapping)) return -ETXTBSY;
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
  held.wake_all();
  if (has_left(closure)) {
    for (VolumeNode* node : nodes_in(inode)) node->set_closure(closure);
  }
  return closes ? rescue(saves_in(inode)) : 0;
}

Closure closure_around(Node& node) {
  const VolumeNode* file = VolumeNode::from(node);
  if (!file || file->is_past()) return Closure::kOpen;
  if (file->closure() != Closure::kOpen) return file->closure();
  for (const auto& [folder, closure] : closed) {
    if (volume::is_closed_with(store(), file->inode(), folder)) return closure;
  }
  return Closure::kOpen;
}

}  // namespace

Result closure_error(Node& node) {
  const Closure closure = closure_around(node);
  return closure == Closure::kOpen ? 0 : has_left(closure) ? -ESTALE : -EBUSY;
}

void require_open(Thread& thread, Node& node) {
  const Closure closure = closure_around(node);
  if (closure == Closure::kOpen || is_mover(thread)) return;
  if (thread.process->job == kServer) {
    if (!has_left(closure)) {
      notice(
          "the server needed a folder that was closed for a move; if `understudy namespace list` "
          "still shows it so, run the move again");
    }
    if (closure == Closure::kHolding && !kernel.stop)
      checked(block_on(thread, held, kBlockedNoSignals));
    if (closure == Closure::kHolding || closure == Closure::kDeadly)
      send_signal(*thread.process, {.number = SIGKILL});
  }
  checked(closure_error(node));
}

void require_visible(Thread& thread, Node& node) {
  const auto own =
      closed.empty() || !VolumeNode::from(node) ? closed.end() : closed.find(node.key().inode);
  if (own == closed.end() || own->second == Closure::kStale) require_open(thread, node);
}

std::optional<Result> control_closure(const Thread& thread, Node& folder, uint32_t request,
                                      uint64_t argument) {
  const VolumeNode* own = VolumeNode::from(folder);
  if (!own || own->is_read_only() || !is_mover(thread)) return std::nullopt;
  switch (request) {
    case volume::kGetClosure:
      return static_cast<Result>(closed.contains(own->inode()) ? closed.at(own->inode())
                                                               : Closure::kOpen);
    case volume::kSetClosure:
      if (argument > static_cast<uint64_t>(Closure::kStale)) return -EINVAL;
      return set_closure(*own, static_cast<Closure>(argument));
    case volume::kCountSaves:
      return std::ssize(saves_in(own->inode()));
    case volume::kCountSavesOf:
      return std::ssize(saves_of(argument));
    case volume::kRescueSavesOf:
      return rescue(saves_of(argument));
    default:
      return std::nullopt;
  }
}

void release_held_if_stopping() {
  if (kernel.stop) held.wake_all();
}

void start_closures() try {
  closed = volume::recorded_closed_folders(store());
} catch (const volume::Lost&) {
  notice("the record of folders that are moving is damaged: run any unfinished move again");
}

void save_closures(Writer& writer) {
  writer(closed, held);
}

void load_closures(Reader& reader) {
  reader(closed, held);
}

}  // namespace understudy::runtime::fs
