#include "runtime/fs/volume_node.h"

#include <dirent.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/fs/growth.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/overlay.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/regular_file.h"
#include "runtime/fs/snapshots.h"
#include "runtime/fs/special_files.h"
#include "runtime/fs/watches.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/io/pipe.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

auto& live_nodes = *new boost::unordered_flat_map<Inode, VolumeNode*>;  // For look-up only.

}  // namespace

VolumeNode::VolumeNode(Inode inode, uint32_t mode, bool is_log)
    : Saved(mode), inode_(inode), is_log_(is_log) {
  enter();
}

void VolumeNode::enter() {
  live_nodes.emplace(inode_, this);
  store().hold(inode_);
}

VolumeNode::~VolumeNode() {
  if (live_nodes.erase(inode_) == 0) return;
  or_fail([this] {
    try {
      overlay().drop_if_unchanged(*this);
      end_watches_if_gone(*this);
      release_file(*this);
    } catch (const volume::Lost&) {
      store().release(inode_);
    }
  });
}

Ref<VolumeNode> VolumeNode::of(Inode inode, bool is_log) {
  const auto live = live_nodes.find(inode);
  if (live != live_nodes.end()) return Ref<VolumeNode>(live->second);
  return make<VolumeNode>(inode, store().mode_of(inode), is_log);
}

std::vector<VolumeNode*> VolumeNode::all() {
  std::vector<VolumeNode*> nodes;
  nodes.reserve(live_nodes.size());
  for (const auto& each : live_nodes) nodes.push_back(each.second);
  std::ranges::sort(nodes, {}, &VolumeNode::inode);
  return nodes;
}

Result VolumeNode::await_record(Thread& thread, Inode inode) {
  if (store().history().snapshots.empty())
    return await_portion(thread, Portion::of_inode(volume::untagged(inode)));
  return await_traced(
      thread, [&](const IsAtHand& is_at_hand) { return store().trace_inode(inode, is_at_hand); });
}

void VolumeNode::await_inode(Thread& thread, Inode inode) {
  checked(await_record(thread, inode));
  checked(await_portion(thread, store().portion_of_xattrs(inode)));
}

Result VolumeNode::await_attributes(Thread& thread) const {
  return await_record(thread, inode_);
}

Result VolumeNode::await_change(Thread& thread, uint64_t start, uint64_t end) const {
  const uint64_t size = attributes().size;
  if (size == 0) return 0;
  // Loading a block brings its index too, so these come first.
  for (const uint64_t edge : {start, end}) {
    const uint64_t within = edge % volume::kBlockSize;
    if (within == 0 || edge - within >= size) continue;
    const Portion block = Portion::of_content(inode_, edge, edge + 1);
    if (const Result parked = await_portion(thread, block)) return parked;
  }
  // The way to the file's last block is the way to those that are added.
  const auto trace = [&](const IsAtHand& is_at_hand) {
    return store().trace_change(inode_, std::min(start, size - 1), std::min(end, size), is_at_hand);
  };
  return await_traced(thread, std::ref(trace));
}

void VolumeNode::await_erasure(Thread& thread, uint64_t start, uint64_t end) const {
  checked(await_attributes(thread));
  checked(await_change(thread, start, std::min(end, attributes().size)));
}

void VolumeNode::await_path(Thread& thread) const {
  constexpr uint64_t kNamesAwaited = 256;
  checked(await_attributes(thread));
  for (Inode next = inode_; next != volume::kRootInode && store().attributes(next).links > 0;) {
    next = store().attributes(next).parent;
    checked(await_record(thread, next));
    checked(await_portion(thread, store().portion_to_list(next, 0, kNamesAwaited)));
  }
}

std::string VolumeNode::target(Thread& thread) {
  checked(await_portion(thread, Portion::of_content(inode_, 0, 1)));
  return store().read_link(inode_);
}

Ref<VolumeNode> VolumeNode::named(Inode inode, std::string_view name) {
  Ref<VolumeNode> node = of(inode, is_log_);
  node->set_name(Ref<VolumeNode>(this), name);
  node->is_rescued_ = is_rescued_;
  return node;
}

// Each data folder's `.snapshots` shows the same one. Its ".." must never be the volume's own.
Ref<VolumeNode> VolumeNode::rescued_folder() {
  Ref<VolumeNode> folder = of(find_directory(volume::kRescuedRoot), false);
  folder->is_rescued_ = true;
  folder->directory_ = Ref<VolumeNode>(this);
  return folder;
}

void VolumeNode::set_name(Ref<VolumeNode> directory, std::string_view name) {
  if (is_directory()) return;
  directory_ = std::move(directory);
  name_ = name;
}

void VolumeNode::opened(uint64_t opening) {
  if (directory_ && !name_.empty()) opened_as_[opening] = {directory_, name_};
}

void VolumeNode::use_name_of(uint64_t opening) {
  const auto own = opened_as_.find(opening);
  if (own != opened_as_.end()) set_name(own->second.directory, own->second.name);
}

std::string VolumeNode::path_of(uint64_t opening) const {
  const auto own = opened_as_.find(opening);
  return own == opened_as_.end() ? path()
                                 : join_path(own->second.directory->path(), own->second.name);
}

void VolumeNode::renamed(const VolumeNode& from, std::string_view old_name, VolumeNode& to,
                         std::string_view new_name) {
  set_name(Ref<VolumeNode>(&to), new_name);
  for (auto& [opening, own] : opened_as_) {
    if (own.directory.get() == &from && own.name == old_name) own = {directory_, name_};
  }
}

void VolumeNode::assume_directory(Ref<VolumeNode> directory) {
  if (name_.empty()) directory_ = std::move(directory);
}

Inode VolumeNode::directory() const {
  if (is_directory()) return inode_;
  return directory_ ? directory_->inode() : volume::kRootInode;
}

std::string VolumeNode::path() const {
  if (is_directory() && is_rescued_) return join_path(directory_->path(), kRescuedName);
  if (is_directory()) return mounts().path_of(store().path_of(inode_).value_or(""));
  return join_path(directory_ && !name_.empty() ? directory_->path() : "/", name_);
}

Ref<Node> VolumeNode::child(Thread& thread, std::string_view name, const Ahead& ahead) {
  if (name == kRescuedName && shows_rescued(thread, *this)) return rescued_folder();
  const Portion names = store().portion_to_look_up(inode_, name);
  // Whatever an empty directory comes to hold starts in memory.
  if (names.count == 0 && !is_past()) note_written(Portion::of_small_directory(inode_));
  checked(await_portion(thread, names));
  const int64_t found = store().lookup(inode_, name);
  if (found == -ENOENT && name == volume::kSnapshotsName) {
    if (Ref<VolumeNode> snapshots = snapshots_of(*this, sees_rescued(thread))) {
      if (sees_snapshots(thread)) return snapshots;
      notice("the server looked for `.snapshots`, which it sees only with `show_snapshots`");
    }
  }
  if (found == -ENOENT) return overlay().child_from_host(thread, *this, name, ahead);
  await_inode(thread, checked(found));
  store().note_found(inode_, found);
  const Ref<VolumeNode> node = named(found, name);
  if (!node->is_directory()) return node;
  overlay().follow_host(thread, *node);
  if (overlay().remove_if_gone(*node)) return overlay().child_from_host(thread, *this, name, ahead);
  return node;
}

Ref<Node> VolumeNode::parent(Thread&) {
  if (is_rescued_) return directory_;
  const Attributes own = attributes();
  if (own.links == 0) fail(ENOENT);
  return of(own.parent, is_log_);
}

std::vector<DirectoryEntry> VolumeNode::entries(Thread& thread) {
  std::vector<DirectoryEntry> entries = overlay().entries_from_host(thread, *this);
  checked(store().list(inode_, 0, [&](const volume::Listed& listed) {
    if (listed.name != "." && listed.name != "..") {
      entries.push_back({std::string(listed.name), listed.inode, listed.type});
    }
    return true;
  }));
  if (shows_rescued(thread, *this))
    entries.push_back({std::string(kRescuedName), find_directory(volume::kRescuedRoot), DT_DIR});
  return entries;
}

Ref<File> VolumeNode::open(Thread& thread, int flags) {
  if (type() == S_IFIFO) {
    return open_named_pipe(thread, make<PathFile>(Ref<Node>(this), O_PATH), flags);
  }
  if (is_log_ && is_regular()) return make<LogFile>(Ref<Node>(this), flags, path());
  return Node::open(thread, flags);
}

size_t VolumeNode::read(uint64_t offset, MutableBytes into) const {
  const size_t count = checked(store().read(inode_, offset, into));
  if (mapping()) mapping()->add_stores(offset, into.first(count));
  return count;
}

Result VolumeNode::write(uint64_t offset, ByteView bytes) try {
  const Growth growth(*this, bytes.size());
  const int64_t count = store().write(inode_, offset, bytes, host.clocks.real());
  if (count > 0) {
    host.digest.add(inode_ ^ (offset << 16));
    host.digest.add(store().last_write_hash());
    old_versions().note_write(inode_, {offset, static_cast<uint64_t>(count)},
                              store().last_write_hash());
    note_written(Portion::of_content(inode_, offset, offset + count));
  }
  if (mapping()) mapping()->follow_write(offset, bytes.first(std::max<int64_t>(count, 0)));
  if (count == -ENOSPC || count == -EDQUOT || (count > 0 && std::cmp_less(count, bytes.size())))
    old_versions().rescue(inode_, OldVersions::Refused::kWrite);
  return count;
} catch (const volume::Lost&) {
  return -EIO;  // The call may have written something already.
}

Result VolumeNode::noting_refusal(Result result) const {
  if (result == -ENOSPC || result == -EDQUOT) old_versions().rescue(inode_);
  return result;
}

void VolumeNode::remove_writer(RegularFile& writer) {
  writers_.erase(&writer);
  old_versions().follow_writers(*this);
  if (store().earmarks().contains(inode_) && !has_savers()) give_up_room();
}

void VolumeNode::give_up_room() {
  or_fail([this] {
    try {
      end_earmark(*this, false);
    } catch (const volume::Lost&) {
      store().set_earmark(inode_, std::nullopt);
    }
  });
}

bool VolumeNode::has_savers() const {
  return std::ranges::any_of(writers_, &RegularFile::is_saver);
}

bool VolumeNode::has_sure_savers() const {
  return std::ranges::any_of(writers_, &RegularFile::is_sure_saver);
}

void VolumeNode::tell_writers_of_emptying(Pid emptier, bool leaves_header) {
  for (RegularFile* writer : writers_) writer->follow_emptying(emptier, leaves_header);
}

Result VolumeNode::allocate(uint64_t offset, uint64_t length, bool keep_size) {
  if (is_log_) return 0;
  const Growth growth(*this, length);
  const Result result = store().allocate(inode_, offset, length, keep_size, host.clocks.real());
  if (result == 0) old_versions().note_change(inode_, 0, {attributes().size});
  if (mapping()) mapping()->follow_size();
  return noting_refusal(result);
}

Result VolumeNode::zero_range(uint64_t offset, uint64_t length, bool keep_size) {
  if (is_log_) return 0;
  const Growth growth(*this, length);
  const Result result = store().zero_range(inode_, offset, length, keep_size, host.clocks.real());
  if (result == 0) old_versions().note_change(inode_, 0, {});
  if (result == 0 && mapping()) {
    mapping()->follow_hole(offset, length);
    mapping()->follow_size();
  }
  return noting_refusal(result);
}

Result VolumeNode::punch_hole(uint64_t offset, uint64_t length) {
  if (is_log_) return 0;
  const Result result = store().punch_hole(inode_, offset, length, host.clocks.real());
  if (result == 0) old_versions().note_change(inode_, 0, {offset, length});
  if (result == 0 && mapping()) mapping()->follow_hole(offset, length);
  return result;
}

}  // namespace understudy::runtime::fs
