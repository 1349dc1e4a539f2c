// Extended attributes, with Linux's rules for each of their namespaces.
#include <sys/xattr.h>

#include "runtime/fs/calls.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/quotas.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/thread.h"
#include "volume/scratch.h"

namespace understudy::runtime::fs {
namespace {

constexpr size_t kLongestName = 255;
constexpr size_t kLargestValue = 64 * kKiB;

Place following(Thread& thread, Address path) {
  return resolve_existing(thread, AT_FDCWD, path, {});
}

Place not_following(Thread& thread, Address path) {
  return resolve_existing(thread, AT_FDCWD, path, {.last = LastLink::kKeep});
}

bool is_acl(std::string_view name) {
  return name == kAccessAcl || name == kDefaultAcl;
}

std::string_view read_name(Address address) {
  const std::string_view name = guest::read_string(address, kLongestName + 1, ERANGE);
  if (name.empty()) fail(ERANGE);
  for (const std::string_view prefix : {"user.", "trusted.", "security."}) {
    if (name == prefix) fail(EINVAL);
    if (name.starts_with(prefix)) return name;
  }
  if (!is_acl(name)) fail(EOPNOTSUPP);
  return name;
}

bool is_visible(const Credentials& who, std::string_view name) {
  if (name == volume::kMirrorAttribute) return false;
  return !name.starts_with("trusted.") || who.can(CAP_SYS_ADMIN);
}

void require_may_change(const Credentials& who, const Place& place, std::string_view name) {
  require_writable(place);
  const Node& node = *place.node;
  const Attributes file = node.attributes();
  if (is_acl(name)) {
    if (node.is_link()) fail(EOPNOTSUPP);
    if (!acts_as_owner(who, file)) fail(EPERM);
  } else if (name.starts_with("user.")) {
    if (!node.is_regular() && !node.is_directory()) fail(EPERM);
    if (node.is_directory() && (file.mode & S_ISVTX) && !acts_as_owner(who, file)) fail(EPERM);
    require_access(who, node, W_OK);
  } else if (!who.can(CAP_SYS_ADMIN)) {
    fail(EPERM);
  }
}

// A size of zero asks how much room is needed.
Result copy_out(ByteView bytes, Address buffer, size_t size) {
  if (size == 0) return bytes.size();
  if (bytes.size() > size) return -ERANGE;
  guest::write_bytes(buffer, bytes);
  return bytes.size();
}

Result get(Thread& thread, const Place& place, Address name_address, Address value, size_t size) {
  const std::string_view name = read_name(name_address);
  if (name.starts_with("user.")) require_access(thread.credentials, *place.node, R_OK);
  const Xattrs xattrs = place.node->xattrs();
  const auto found = xattrs.find(name);
  if (found == xattrs.end() || !is_visible(thread.credentials, name)) return -ENODATA;
  return copy_out(found->second, value, size);
}

Result list(Thread& thread, const Place& place, Address buffer, size_t size) {
  std::string names;
  for (const auto& [name, value] : place.node->xattrs()) {
    if (is_visible(thread.credentials, name)) (names += name) += '\0';
  }
  return copy_out(bytes_of(names), buffer, size);
}

// An empty value removes the list.
Result set_acl(const Credentials& who, VolumeNode& node, std::string_view name, ByteView value) {
  const std::optional<Acl> acl = Acl::parse(value);
  if (!acl && value.size() > sizeof(uint32_t)) return -EINVAL;
  if (acl && name == kDefaultAcl && !node.is_directory()) return -EACCES;
  if (acl && (name == kDefaultAcl || acl->is_extended())) {
    checked(change_guard(node, name, acl->to_attribute()));
  } else {
    remove_guard(node, name);
  }
  if (acl && name == kAccessAcl) {
    const Attributes file = node.attributes();
    const uint32_t kept = S_ISUID | S_ISVTX | (may_set_group_id(who, file.gid) ? S_ISGID : 0);
    store().change(node.inode(), {.permissions = (file.mode & kept) | acl->permissions()},
                   host.clocks.real());
  }
  return 0;
}

// If an access list finds no room, its file stays open to all. So a short one may pass the limits,
// and so may the first that root gives a file, as Samba does. They stop at the volume's ceiling,
// and soon after a quota, unless root sets a POSIX list for itself. A long first list for an older
// file takes root's room on the volume.
void with_room_for(const Credentials& who, const VolumeNode& node, std::string_view name,
                   size_t size, const std::function<void()>& change) {
  const Xattrs old = node.xattrs();
  const bool is_guard = !name.starts_with("user.");
  const bool is_roots_first = is_guard && who.can(CAP_SYS_RESOURCE) && !old.contains(name);
  const bool is_new = store().is_empty(node.inode());
  const uint64_t blocks = volume::blocks_for(size);
  const bool is_short = size < volume::kBlockSize - 2 * kLongestName;
  const bool may_overdraw = is_short || is_new;
  const Growth growth(node, size, is_roots_first && !may_overdraw ? 0 : node.attributes().uid);
  if (!is_guard || !(is_short || is_roots_first)) return change();
  const bool fits = taken_blocks() + blocks <= reserves().common_limit() + store().margin();
  const auto pass = [&] { fits&& may_overdraw ? without_limit(change) : without_quotas(change); };
  if (is_short && is_acl(name) && who.uid.file == 0) return pass();
  if (!try_past_quotas(node.inode(), blocks, pass)) change();
}

// Samba keeps a file's streams in attributes, and saves over one by emptying it first. Another
// says whether the file may be deleted, so it is replaced like a list, up to the ceiling.
Result change_attribute(const VolumeNode& node, std::string_view name,
                        std::optional<ByteView> value, int flags = 0) {
  if (!name.starts_with("user.")) return change_guard(node, name, value, flags);
  const auto blocks = [&] { return store().portion_of_xattrs(node.inode()).count; };
  const uint64_t before = blocks();
  const Result result =
      value && room_below_ceiling() == 0
          ? store().set_xattr(node.inode(), name, *value, flags, host.clocks.real())
          : change_guard(node, name, value, flags);
  if (blocks() < before) keep_room_for_xattrs(node, before - blocks());
  return result;
}

// The value that a stream would lose by shrinking to `size`. Empty if it would not shrink.
Bytes value_at_stake(const VolumeNode& node, std::string_view name, size_t size) {
  if (!name.starts_with("user.")) return {};
  Xattrs xattrs = node.xattrs();
  const auto found = xattrs.find(name);
  return found != xattrs.end() && found->second.size() > size ? std::move(found->second) : Bytes();
}

Result set(Thread& thread, const Place& place, Address name_address, Address value, size_t size,
           int flags) {
  if (flags & ~(XATTR_CREATE | XATTR_REPLACE)) return -EINVAL;
  const std::string_view name = read_name(name_address);
  if (size > kLargestValue) return -E2BIG;
  const ByteView bytes = guest::readable(value, size);
  require_may_change(thread.credentials, place, name);
  const Ref<VolumeNode> node = writable_node(thread, place);
  node->digest_change({hash_of(bytes)}, name);
  const Bytes old = value_at_stake(*node, name, size);
  Result result = 0;
  with_room_for(thread.credentials, *node, name, size, [&] {
    result = is_acl(name) ? set_acl(thread.credentials, *node, name, bytes)
                          : change_attribute(*node, name, bytes, flags);
  });
  if (result == 0 && !old.empty()) old_versions().keep_attribute(*node, name, old);
  if (node->noting_refusal(result) == 0) note_written(store().portion_of_xattrs(node->inode()));
  return announce_unless_failed(result, *node, IN_ATTRIB);
}

Result remove(Thread& thread, const Place& place, Address name_address) {
  const std::string_view name = read_name(name_address);
  require_may_change(thread.credentials, place, name);
  const Ref<VolumeNode> node = writable_node(thread, place);
  node->digest_change({}, name);
  const Bytes old = value_at_stake(*node, name, 0);
  const Result result = is_acl(name) ? set_acl(thread.credentials, *node, name, {})
                                     : change_attribute(*node, name, std::nullopt);
  if (result == 0 && !old.empty()) old_versions().keep_attribute(*node, name, old);
  return announce_unless_failed(result, *node, IN_ATTRIB);
}

}  // namespace

Result sys_getxattr(Thread& thread, Address path, Address name, Address value, size_t size) {
  return get(thread, following(thread, path), name, value, size);
}

Result sys_lgetxattr(Thread& thread, Address path, Address name, Address value, size_t size) {
  return get(thread, not_following(thread, path), name, value, size);
}

Result sys_fgetxattr(Thread& thread, int descriptor, Address name, Address value, size_t size) {
  return get(thread, place_of_descriptor(thread, descriptor), name, value, size);
}

Result sys_listxattr(Thread& thread, Address path, Address names, size_t size) {
  return list(thread, following(thread, path), names, size);
}

Result sys_llistxattr(Thread& thread, Address path, Address names, size_t size) {
  return list(thread, not_following(thread, path), names, size);
}

Result sys_flistxattr(Thread& thread, int descriptor, Address names, size_t size) {
  return list(thread, place_of_descriptor(thread, descriptor), names, size);
}

Result sys_setxattr(Thread& thread, Address path, Address name, Address value, size_t size,
                    int flags) {
  return set(thread, following(thread, path), name, value, size, flags);
}

Result sys_lsetxattr(Thread& thread, Address path, Address name, Address value, size_t size,
                     int flags) {
  return set(thread, not_following(thread, path), name, value, size, flags);
}

Result sys_fsetxattr(Thread& thread, int descriptor, Address name, Address value, size_t size,
                     int flags) {
  return set(thread, place_of_descriptor(thread, descriptor), name, value, size, flags);
}

Result sys_removexattr(Thread& thread, Address path, Address name) {
  return remove(thread, following(thread, path), name);
}

Result sys_lremovexattr(Thread& thread, Address path, Address name) {
  return remove(thread, not_following(thread, path), name);
}

Result sys_fremovexattr(Thread& thread, int descriptor, Address name) {
  return remove(thread, place_of_descriptor(thread, descriptor), name);
}

}  // namespace understudy::runtime::fs
