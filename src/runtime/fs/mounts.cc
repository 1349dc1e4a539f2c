#include "runtime/fs/mounts.h"

#include <dirent.h>

#include <algorithm>

#include "base/files.h"
#include "runtime/fs/data_admission.h"
#include "runtime/fs/data_spellings.h"
#include "runtime/fs/data_ways.h"
#include "runtime/fs/host_cache.h"
#include "runtime/fs/made_up_node.h"
#include "runtime/fs/overlay.h"
#include "runtime/fs/path.h"
#include "runtime/fs/snapshots.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

using Kind = Mounts::Kind;

using volume::kLogsRoot;
using volume::kScratchRoot;

std::string normalized(std::string_view path) {
  std::string result = Path(path).lexically_normal();
  if (result.size() > 1 && result.ends_with('/')) result.pop_back();
  return result;
}

// Scratch and logs folders go on to follow the host's, if it has them.
volume::Ownership first_ownership(Thread& thread, const Mounts::Mount& mount) {
  const auto [original, error] = host_cache().find_despite_errors(thread, mount.covered->path());
  if (original && original->is_directory() && !original->is_made_up()) {
    const HostFacts& facts = original->facts();
    return {facts.mode, facts.uid, facts.gid, facts.access_acl};
  }
  if (mount.kind == Kind::kScratch) return {mount.path == "/run" ? 0755U : 01777U};
  if (mount.kind == Kind::kData && error != 0 && error != ENOENT && error != ENOTDIR) {
    notice(
        "the permissions of {} on the host are unknown, so it is closed to all but the server's "
        "user; open it with `understudy exec -- chmod`",
        mount.path);
    return {0700, host.server.uid, host.server.gid};
  }
  return {0755, host.server.uid, host.server.gid};
}

Ref<VolumeNode> open_volume_folder(Thread& thread, const Mounts::Mount& mount) {
  const bool is_log = mount.kind == Kind::kLogs;
  const Inode found = find_directory(mount.volume_path);
  const bool was_way = found != 0 && mount.kind == Kind::kData && is_mere_way(mount.volume_path);
  if (found != 0 && !was_way) return VolumeNode::of(found, is_log);
  const volume::Ownership ownership = first_ownership(thread, mount);
  const Xattrs xattrs =
      mount.kind == Kind::kData ? xattrs_on_host(thread, mount.covered->path()) : Xattrs();
  if (was_way) guard_ways_below(thread, mount.volume_path);
  Ref<VolumeNode> folder = VolumeNode::of(make_directories(mount.volume_path), is_log);
  for (const auto& [name, value] : xattrs) copy_attribute(folder->inode(), name, value);
  set_ownership(folder->inode(), ownership);
  if (mount.kind != Kind::kData) overlay().lay_over(*folder, mount.covered->path());
  return folder;
}

Ref<Node> make_way_in_volume(Thread& thread, VolumeNode& directory, std::string_view name) {
  try {
    if (Ref<Node> found = directory.child(thread, name, {})) return found;
  } catch (const CallEnded& ended) {
    if (ended.result != -EACCES) throw;
  }
  const std::string path = join_path(store().path_of(directory.inode()).value_or(""), name);
  const bool is_new = find_directory(path) == 0;
  Ref<VolumeNode> made = directory.named(make_directories(path), name);
  if (is_new) overlay().stand_in(directory, name, *made);
  return made;
}

// For a link that shows through a scratch folder. The next primary's host may lack it.
void pin_with_its_folders(Thread& thread, Path path) {
  for (; path.has_relative_path(); path = path.parent_path()) host_cache().pin(thread, path);
}

// The directory or link at `name`, which is made if it is missing.
Ref<Node> make_step(Thread& thread, Node& directory, std::string_view name) {
  if (VolumeNode* folder = VolumeNode::from(directory)) {
    Ref<Node> step = make_way_in_volume(thread, *folder, name);
    if (step->is_link() && step->key().device == Device::kHost)
      pin_with_its_folders(thread, step->path());
    return step;
  }
  if (directory.key().device == Device::kMadeUp) return directory.child(thread, name, {});
  return host_cache().pin(thread, join_path(directory.path(), name));
}

bool is_configured(const Mounts::Mount& mount) {
  return mount.kind == Kind::kLogs || mount.kind == Kind::kData;
}

// The server can do without any but a data folder.
void attempt(const Mounts::Mount& mount, const std::function<void()>& work) {
  try {
    work();
  } catch (const CallEnded& ended) {
    if (is_blocked(ended.result)) throw;
    notice("cannot provide the folder {}: {}", mount.path, std::strerror(-ended.result));
    if (mount.kind == Kind::kData) throw;
  }
}

}  // namespace

Mounts& mounts() {
  static auto* const instance = new Mounts;
  return *instance;
}

void Mounts::clear() {
  root_ = {};
  planned_.clear();
  mounted_.clear();
  is_ordered_ = false;
}

void Mounts::plan() {
  for (const char* path : {"/proc", "/sys", "/dev"}) planned_.push_back({Kind::kMadeUp, path});
  for (const char* path : volume::kScratchFolders) {
    planned_.push_back({Kind::kScratch, path, std::string(kScratchRoot) + path});
  }
  const auto fixed = static_cast<ptrdiff_t>(planned_.size());
  for (const std::string& path : host.server.logs) {
    planned_.push_back({Kind::kLogs, normalized(path), std::string(kLogsRoot) + normalized(path)});
  }
  for (const std::string& path : host.server.data) {
    planned_.push_back({Kind::kData, normalized(path), normalized(path)});
  }
  std::stable_sort(planned_.begin() + fixed, planned_.end(),
                   [](const Mount& a, const Mount& b) { return a.path.size() < b.path.size(); });
  for (const Mount& mount : planned_) host_cache().prefetch(mount.path, false);
}

const Ref<Node>& Mounts::root(Thread& thread) {
  if (!root_) root_ = host_cache().pin(thread, "/");
  if (planned_.empty()) return root_;
  for (; !planned_.empty(); planned_.erase(planned_.begin())) {
    if (is_configured(planned_.front()) && !is_ordered_) order(thread);
    attempt(planned_.front(), [&] { mount(thread, planned_.front()); });
  }
  record_served_folders(mounted_);
  show_snapshots_in_data();
  return root_;
}

// A folder comes before those inside it, wherever links lead them. In the same place, data comes
// last and so lies on top.
void Mounts::order(Thread& thread) {
  for (auto mount = planned_.begin(); mount != planned_.end(); ++mount) {
    if (!mount->leads_to.empty()) continue;
    std::string place = mount->path;
    const auto outer = std::find_if(planned_.begin(), mount, [&](const Mount& other) {
      return other.kind == Kind::kData && path_below(other.path, mount->path);
    });
    if (outer != mount) {
      // The host's copy of the outer folder says nothing of what is in it.
      place = outer->leads_to + std::string(*path_below(outer->path, mount->path));
    } else {
      attempt(*mount, [&] { place = make_way(thread, mount->path)->path(); });
    }
    mount->leads_to = std::move(place);
  }
  std::ranges::stable_sort(planned_, {}, [](const Mount& mount) {
    return std::pair(mount.leads_to.size(), mount.kind);
  });
  Mounts bare;
  bare.root_ = root_;
  const Resolve without_links{
      .for_server = [&](const std::string& path) { return resolve(thread, path); },
      .on_host = [&](const std::string& path) { return bare.resolve(thread, path); },
      .is_empty_on_host =
          [&](const std::string& path) { return host_has_empty_folder(thread, path); }};
  keep_latest_copies(planned_, without_links);
  require_separate_data_folders(planned_);
  follow_new_spellings(planned_, without_links);
  // The covers of the folders that have left are about to go.
  host_cache().forget_covered();
  is_ordered_ = true;
}

void Mounts::mount(Thread& thread, Mount mount) {
  mount.covered = make_way(thread, mount.path);
  if (mount.covered == root_) fail(EBUSY);
  if (mount.kind == Kind::kData) admit_data_folder(thread, mount);
  if (mount.kind == Kind::kMadeUp) {
    mount.root = MadeUpNode::at(mount.path);
  } else {
    const Ref<VolumeNode> folder = open_volume_folder(thread, mount);
    mount.root = folder;
    if (mount.kind == Kind::kData)
      mount.guards = bypassed_guards(mount.path, mount.covered->path());
    mount.path = mount.covered->path();
    if (mount.kind != Kind::kData) {
      overlay().lay_tree_over(*folder, mount.path);
      overlay().follow_host(thread, *folder);
    }
  }
  // A folder inside another of its kind is in its place already.
  if (mount.root != mount.covered) mounted_.push_back(std::move(mount));
}

void Mounts::follow_ways() {
  for (Mount& mount : mounted_) {
    if (mount.kind == Kind::kData) mount.guards = bypassed_guards(mount.volume_path, mount.path);
  }
}

Ref<Node> Mounts::make_way(Thread& thread, std::string path) const {
  return walk(thread, std::move(path), [&](Node& directory, std::string_view name) {
    return make_step(thread, directory, name);
  });
}

// A folder that has left `data` is still covered, so it is not entered if its parent can tell.
std::string Mounts::resolve(Thread& thread, const std::string& path) const {
  const auto look = [&](Node& directory, std::string_view name) {
    return directory.child(thread, name, {});
  };
  const Ref<Node> parent = walk(thread, std::string(directory_of(path)), look);
  for (const DirectoryEntry& entry : parent->entries(thread)) {
    if (entry.name == last_name_of(path) && entry.type == DT_DIR) {
      return join_path(parent->path(), entry.name);
    }
  }
  return walk(thread, path, look)->path();
}

Ref<Node> Mounts::walk(Thread& thread, std::string path, const Step& step) const {
  Ref<Node> directory = root_;
  std::string_view rest = path;
  for (int links = 0;;) {
    const std::string_view name = take_name(rest);
    if (name.empty()) return directory;
    if (name == ".") continue;
    Ref<Node> next = name == ".." ? parent_of(thread, directory) : step(*directory, name);
    if (!next) fail(ENOENT);
    if (next->is_link()) {
      if (++links > kMostLinks) fail(ELOOP);
      rest = path = next->target(thread) + std::string(rest);
      if (path.starts_with('/')) directory = root_;
    } else {
      if (!next->is_directory()) fail(ENOTDIR);
      directory = enter(std::move(next));
    }
  }
}

// Mounts are in the order they were made, so one pass goes through those that are stacked.
Ref<Node> Mounts::enter(Ref<Node> directory) const {
  NodeKey key = directory->key();
  for (const Mount& mount : mounted_) {
    if (mount.covered->key() != key) continue;
    directory = mount.root;
    key = directory->key();
  }
  return directory;
}

Ref<Node> Mounts::parent_of(Thread& thread, Ref<Node> directory) const {
  for (auto mount = mounted_.rbegin(); mount != mounted_.rend(); ++mount) {
    if (mount->root->key() == directory->key()) directory = mount->covered;
  }
  return enter(directory->parent(thread));
}

bool Mounts::is_mount(const Node& directory) const {
  return std::any_of(mounted_.begin(), mounted_.end(),
                     [&](const Mount& mount) { return mount.root->key() == directory.key(); });
}

bool Mounts::is_at_or_above_mount(const Node& directory) const {
  const auto lies_below = [&](const Mount& mount) {
    const VolumeNode* covered = VolumeNode::from(*mount.covered);
    return covered && is_within(covered->inode(), directory.key().inode);
  };
  return is_mount(directory) || std::any_of(mounted_.begin(), mounted_.end(), lies_below);
}

const Mounts::Mount* Mounts::holder_of(Inode directory) const {
  const auto holds = [&](const Ref<Node>& top) {
    return VolumeNode::from(*top) && is_within(directory, top->key().inode);
  };
  for (auto mount = mounted_.rbegin(); mount != mounted_.rend(); ++mount) {
    if (holds(mount->root)) return &*mount;
    if (holds(mount->covered)) break;
  }
  return nullptr;
}

Ref<VolumeNode> Mounts::visible_directory(Inode inode) const {
  const Mount* mount = holder_of(inode);
  return mount ? VolumeNode::of(inode, mount->kind == Kind::kLogs) : nullptr;
}

std::vector<Inode> Mounts::data_folders() const {
  std::vector<Inode> folders;
  for (const Mount& mount : mounted_) {
    if (mount.kind == Kind::kData) folders.push_back(mount.root->key().inode);
  }
  return folders;
}

int Mounts::id_of_holder(Inode directory) const {
  const Mount* mount = holder_of(directory);
  return mount ? id_of(*mount) : 0;
}

int Mounts::device_of(const Node& node) const {
  const auto* file = dynamic_cast<const VolumeNode*>(&node);
  const Mount* mount = file ? holder_of(file->directory()) : nullptr;
  if (mount && mount->kind == Kind::kData) return 64 + id_of(*mount);
  return static_cast<int>(node.key().device);
}

Ref<VolumeNode> Mounts::folder_over(const Node& file) const {
  if (file.key().device != Device::kHost) return nullptr;
  for (auto mount = mounted_.rbegin(); mount != mounted_.rend(); ++mount) {
    const bool lies_over_host = mount->kind == Kind::kScratch || mount->kind == Kind::kLogs;
    if (lies_over_host && path_below(mount->path, file.path())) {
      return Ref<VolumeNode>(VolumeNode::from(*mount->root));
    }
  }
  return nullptr;
}

std::string Mounts::path_of(std::string_view volume_path) const {
  for (auto mount = mounted_.rbegin(); mount != mounted_.rend(); ++mount) {
    if (mount->volume_path.empty()) continue;
    if (const auto rest = path_below(mount->volume_path, volume_path)) {
      return mount->path + std::string(*rest);
    }
  }
  return "/(unreachable)";
}

}  // namespace understudy::runtime::fs
