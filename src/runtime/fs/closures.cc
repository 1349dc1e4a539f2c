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

// The server's processes, as a closed folder divides them.
struct Visitors {
  std::set<Pid> inside;  // They had something open in it when it was closed.
  std::set<Pid> waiting;
};

auto& closed = *new volume::ClosedFolders;  // As the volume records them.
auto& visitors = *new std::map<Inode, Visitors>;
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

Inode find_lock_in(Inode folder) {
  for (VolumeNode* node : nodes_in(folder)) {
    if (node->locks().range_count() > 0) return node->inode();
  }
  return 0;
}

std::set<Pid> processes_in(Inode folder) {
  const std::vector<VolumeNode*> nodes = nodes_in(folder);
  const std::set<const Node*> within(nodes.begin(), nodes.end());
  std::set<Pid> found;
  for (const auto& [pid, process] : kernel.processes) {
    for (int number = 0; number < process->descriptors.end(); ++number) {
      const auto* file = dynamic_cast<OpenFile*>(process->descriptors.find(number));
      if (file && within.contains(&file->node())) found.insert(pid);
    }
  }
  return found;
}

// Its client never hears of the error that follows, and it tidies up as after any disconnection.
// Returns how many saves that cuts short.
Result disconnect(const Process& process) {
  for (int number = 0; number < process.descriptors.end(); ++number) {
    if (File* file = process.descriptors.find(number)) file->hang_up();
  }
  return rescue(saves_of(process.pid));
}

// Returns how many saves it cuts short.
Result follow_visitors(Inode folder, Closure closure) {
  if (closure == Closure::kHolding || closure == Closure::kDraining) {
    if (!visitors.contains(folder)) visitors[folder].inside = processes_in(folder);
    return 0;
  }
  const auto gone = visitors.extract(folder);
  if (!gone || closure != Closure::kDeadly) return 0;
  Result cut = 0;
  for (const Pid pid : gone.mapped().waiting) {
    if (kernel.processes.contains(pid)) cut += disconnect(*kernel.processes.at(pid));
  }
  return cut;
}

bool is_kept_out(Pid process, Inode folder) {
  return !visitors.contains(folder) || !visitors.at(folder).inside.contains(process);
}

Result set_closure(const VolumeNode& folder, Closure closure) {
  const Inode inode = folder.inode();
  const bool closes = closure == Closure::kHolding || closure == Closure::kRefusing;
  if (closes && !store().quotas().folders.contains(inode)) return -EINVAL;
  // A store to a mapping is no call, and so could not be refused.
  if (closes && std::ranges::any_of(nodes_in(inode), &VolumeNode::mapping)) return -ETXTBSY;
  // Its holder would never learn that another client can have it in the other group.
  if (closure == Closure::kRefusing && find_lock_in(inode) != 0) return -ENOLCK;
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
  const Result cut = follow_visitors(inode, closure);
  return closes ? rescue(saves_in(inode)) : cut;
}

// The folder is zero if the node has a closure of its own.
std::pair<Inode, Closure> closure_around(Node& node) {
  const VolumeNode* file = VolumeNode::from(node);
  if (!file || file->is_past()) return {0, Closure::kOpen};
  if (file->closure() != Closure::kOpen) return {0, file->closure()};
  for (const auto& [folder, closure] : closed) {
    if (volume::is_closed_with(store(), file->inode(), folder)) return {folder, closure};
  }
  return {0, Closure::kOpen};
}

}  // namespace

Result closure_error(Node& node) {
  const Closure closure = closure_around(node).second;
  if (closure == Closure::kOpen || closure == Closure::kDraining) return 0;
  return has_left(closure) ? -ESTALE : -EBUSY;
}

void require_open(Thread& thread, Node& node) {
  const auto [folder, closure] = closure_around(node);
  if (closure == Closure::kOpen || is_mover(thread)) return;
  const Process& process = *thread.process;
  const bool is_server = process.job == kServer;
  if (closure == Closure::kDraining && (!is_server || !is_kept_out(process.pid, folder))) return;
  if (is_server) {
    const bool holds = closure == Closure::kHolding || closure == Closure::kDraining;
    if (!has_left(closure)) {
      notice(
          "the server needed a folder that was closed for a move; if `understudy namespace list` "
          "still shows it so, run the move again");
    }
    if (holds && !kernel.stop) {
      visitors[folder].waiting.insert(process.pid);
      checked(block_on(thread, held, kBlockedNoSignals));
    }
    if (holds || closure == Closure::kDeadly) disconnect(process);
  }
  fail(has_left(closure) ? ESTALE : EBUSY);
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
      if (argument > static_cast<uint64_t>(Closure::kDraining)) return -EINVAL;
      return set_closure(*own, static_cast<Closure>(argument));
    case volume::kIsKeptOut:
      return is_kept_out(static_cast<Pid>(argument), own->inode()) ? 1 : 0;
    case volume::kFindLock:
      return static_cast<Result>(find_lock_in(own->inode()));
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
  writer(closed, visitors, held);
}

void load_closures(Reader& reader) {
  reader(closed, visitors, held);
}

}  // namespace understudy::runtime::fs
