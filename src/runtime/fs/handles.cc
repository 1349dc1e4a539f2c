#include "runtime/fs/handles.h"

#include <fcntl.h>
#include <sodium.h>

#include "base/codec.h"
#include "base/hash.h"
#include "runtime/fs/calls.h"
#include "runtime/fs/closures.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/path.h"
#include "runtime/fs/reaper.h"
#include "runtime/fs/snapshots.h"
#include "runtime/fs/traffic.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"
#include "volume/handle_key.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

// What opens a `file_handle`.
struct Header {
  uint32_t bytes = 0;
  int32_t type = 0;

  bool operator==(const Header&) const = default;
};

struct Handle {
  Inode inode = 0;
  uint64_t seal = 0;
};

constexpr Header kHeader{sizeof(Handle), 1};
constexpr Header kDoesNotFit{sizeof(Handle), 0xff};
constexpr int32_t kTypeBits = 0xffff;  // Linux keeps the rest for flags.

int64_t snapshot_behind(Inode inode) {
  const auto number =
      volume::tag_of(inode) != 0 ? store().history().snapshot_of(inode) : std::nullopt;
  if (!number) return 0;
  if (*number < volume::first_dated_snapshot(store()).value_or(UINT32_MAX)) return *number;
  return static_cast<int64_t>(
      hash_of(bytes_of(store().history().snapshots.at(*number).name), *number));
}

// The time of birth tells apart two files with one number, as after a return to an older image. The
// key does so for two volumes, and keeps a client from guessing the handle of a file.
uint64_t seal_of(Inode inode, const volume::HandleKey& key) {
  static_assert(sizeof(key) == crypto_shorthash_siphash24_KEYBYTES);
  const volume::Attributes file = store().attributes(inode);
  const timespec born = file.born.to_timespec();
  const uint64_t generation = S_ISDIR(file.mode) ? 0 : volume::file_handle_generation(store());
  const std::array<int64_t, 4> facts{static_cast<int64_t>(inode ^ generation), born.tv_sec,
                                     born.tv_nsec, snapshot_behind(inode)};
  uint64_t seal = 0;
  crypto_shorthash_siphash24(reinterpret_cast<uint8_t*>(&seal),
                             reinterpret_cast<const uint8_t*>(facts.data()), sizeof(facts),
                             key.data());
  return seal;
}

Handle handle_of(Inode inode) {
  std::optional<volume::HandleKey> key = volume::recorded_handle_key(store());
  const auto record = [](const auto& write) {
    int result = 0;
    on_own_account([&] { result = write(); });
    checked(result);
  };
  if (!volume::first_dated_snapshot(store())) {
    const volume::SnapshotNumber first = key ? store().history().next : 0;
    record([&] { return volume::record_first_dated_snapshot(store(), first); });
  }
  if (!key) {
    host.random.fill(key.emplace());
    record([&] { return volume::record_handle_key(store(), *key); });
  }
  return {inode, seal_of(inode, *key)};
}

bool is_current(const Handle& handle) {
  const std::optional<volume::HandleKey> key = volume::recorded_handle_key(store());
  return key && store().exists(handle.inode) && !reaper().has(handle.inode) &&
         seal_of(handle.inode, *key) == handle.seal;
}

// Null if the node's file system has no handles. A logs folder counts as one of its own. So do
// the rescued files, which no handle may reach past their folder.
VolumeNode* with_handles(Node& node) {
  VolumeNode* file = VolumeNode::from(node);
  return file && !file->is_log() && !file->is_rescued() ? file : nullptr;
}

}  // namespace

void end_file_handles(Duration occasion) try {
  if (!volume::recorded_handle_key(store())) return;
  const uint64_t generation =
      hash_of(encode(occasion), volume::file_handle_generation(store())) | 1;
  on_own_account([&] {
    if (volume::record_file_handle_generation(store(), generation) < 0)
      notice("the volume cannot end the old file handles: have NFS clients mount again");
  });
} catch (const volume::Lost&) {
  // Then no handle opens anything.
}

Ref<VolumeNode> resolve_handle(Thread& thread, int mount, Address handle) {
  const auto header = guest::read<Header>(handle);
  if (header.bytes == 0 || header.bytes > MAX_HANDLE_SZ || (header.type & ~kTypeBits)) fail(EINVAL);
  const Ref<Node> anchor = mount == AT_FDCWD ? working_directory(thread, *thread.process)
                                             : place_of_descriptor(thread, mount).node;
  if (!thread.credentials.can(CAP_DAC_READ_SEARCH)) fail(EPERM);
  guest::readable(handle + sizeof(Header), header.bytes);
  const VolumeNode* beside = with_handles(*anchor);
  if (!beside || header != kHeader) fail(ESTALE);
  const auto given = guest::read<Handle>(handle + sizeof(Header));
  if (!store().was_ever_used(given.inode)) fail(ESTALE);
  if (volume::tag_of(given.inode) != 0 && !sees_snapshots(thread)) fail(ESTALE);
  checked(VolumeNode::await_record(thread, given.inode));
  if (!is_current(given)) fail(ESTALE);
  VolumeNode::await_inode(thread, given.inode);

  if (thread.process->job == kServer) old_versions().note_open_by_handle();
  Ref<VolumeNode> node = VolumeNode::of(given.inode, false);
  require_visible(thread, *node);
  if (!node->is_directory()) {
    node->assume_directory(VolumeNode::of(beside->directory(), false));
  } else if (node->attributes().links > 0 && !mounts().visible_directory(given.inode)) {
    fail(ESTALE);  // Its folder has left `data`, and ".." would lead to the volume's own root.
  }
  return node;
}

Result sys_name_to_handle_at(Thread& thread, int directory, Address path, Address handle,
                             Address mount_id, int flags) {
  const Place place = resolve(thread, directory, path, lookup_without_following(flags));
  if (!place.node) return -ENOENT;
  const VolumeNode* file = with_handles(*place.node);
  if (!file && place.node->key().device == Device::kHost) {
    notice(
        "the server was refused a file handle for {}, which is not replicated; if it exports that "
        "folder, add it to `data`",
        place.node->is_directory() ? place.path() : directory_of(place.path()));
  }
  if (!file) return -EOPNOTSUPP;
  const uint32_t room = guest::read<Header>(handle).bytes;
  if (room > MAX_HANDLE_SZ) return -EINVAL;

  guest::write(mount_id, mounts().id_of_holder(file->directory()));
  guest::write(handle, room < sizeof(Handle) ? kDoesNotFit : kHeader);
  if (room < sizeof(Handle)) return -EOVERFLOW;
  guest::write(handle + sizeof(Header), handle_of(file->inode()));
  note_handle_made(*file);
  place_for_traffic(*place.node);
  return 0;
}

}  // namespace understudy::runtime::fs
