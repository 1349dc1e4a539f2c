#include "runtime/fs/permissions.h"

#include "runtime/fs/growth.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime::fs {
namespace {

constexpr uint32_t kAnyExecute = S_IXUSR | S_IXGRP | S_IXOTH;
constexpr uint32_t kRunsAsGroup = S_ISGID | S_IXGRP;

bool mode_allows(const Credentials& who, const Node& node, const Attributes& file, int wanted) {
  if (who.uid.file == file.uid) return (wanted & ~(file.mode >> 6)) == 0;
  if (file.mode & S_IRWXG) {
    if (const std::optional<Acl> acl = acl_of(node, kAccessAcl)) {
      return acl->allows(who, file, wanted);
    }
  }
  return (wanted & ~(file.mode >> (who.in_group(file.gid) ? 3 : 0))) == 0;
}

void inherit_group(const Credentials& who, const Attributes& directory, volume::NewInode& what) {
  what.gid = who.gid.file;
  if (!(directory.mode & S_ISGID)) return;
  what.gid = directory.gid;
  if (S_ISDIR(what.mode)) {
    what.mode |= S_ISGID;
  } else if ((what.mode & kRunsAsGroup) == kRunsAsGroup && !may_set_group_id(who, what.gid)) {
    what.mode &= ~S_ISGID;
  }
}

Xattrs inherited_lists(uint32_t mode, Acl inherited) {
  Xattrs lists;
  if (S_ISDIR(mode)) lists.emplace(kDefaultAcl, inherited.to_attribute());
  inherited.set_permissions(mode);
  if (inherited.is_extended()) lists.emplace(kAccessAcl, inherited.to_attribute());
  return lists;
}

bool needs_more_blocks(Xattrs xattrs, std::string_view name, ByteView value) {
  if (xattrs.empty()) return true;
  const uint64_t before = volume::blocks_for(encode(xattrs).size());
  xattrs[std::string(name)] = copy_of(value);
  return volume::blocks_for(encode(xattrs).size()) > before;
}

}  // namespace

bool has_access(const Credentials& who, const Node& node, int wanted) {
  const bool executes_file = (wanted & X_OK) && !node.is_directory();
  if (who.can(CAP_DAC_OVERRIDE)) return !executes_file || (node.attributes().mode & kAnyExecute);
  if (who.can(CAP_DAC_READ_SEARCH) && !executes_file && !(wanted & W_OK)) return true;
  return mode_allows(who, node, node.attributes(), wanted);
}

bool acts_as_owner(const Credentials& who, const Attributes& file) {
  return who.uid.file == file.uid || who.can(CAP_FOWNER);
}

bool may_set_group_id(const Credentials& who, uint32_t group) {
  return who.in_group(group) || who.can(CAP_FSETID);
}

void require_access(const Credentials& who, const Node& node, int wanted) {
  if (!has_access(who, node, wanted)) fail(EACCES);
}

void require_may_remove(const Credentials& who, const Node& directory, const Node& victim) {
  require_access(who, directory, W_OK | X_OK);
  const Attributes folder = directory.attributes();
  if (!(folder.mode & S_ISVTX) || folder.uid == who.uid.file) return;
  if (!acts_as_owner(who, victim.attributes())) fail(EPERM);
}

// fs.protected_symlinks
void require_may_follow(const Credentials& who, const Node& directory, const Node& link) {
  constexpr uint32_t kPublic = S_ISVTX | S_IWOTH;
  const Attributes folder = directory.attributes();
  if ((folder.mode & kPublic) != kPublic) return;
  const uint32_t owner = link.attributes().uid;
  if (owner != who.uid.file && owner != folder.uid) fail(EACCES);
}

// fs.protected_hardlinks
void require_may_link(const Credentials& who, const Node& file) {
  const Attributes facts = file.attributes();
  if (acts_as_owner(who, facts)) return;
  const bool is_set_id = (facts.mode & S_ISUID) || (facts.mode & kRunsAsGroup) == kRunsAsGroup;
  if (!file.is_regular() || is_set_id || !has_access(who, file, R_OK | W_OK)) fail(EPERM);
}

std::optional<Acl> acl_of(const Node& node, std::string_view attribute) {
  const Xattrs xattrs = node.xattrs();
  const auto found = xattrs.find(attribute);
  return found == xattrs.end() ? std::nullopt : Acl::parse(found->second);
}

Result change_guard(const VolumeNode& node, std::string_view name, std::optional<ByteView> value,
                    int flags) {
  Result result = 0;
  const auto change = [&] {
    result = value ? store().set_xattr(node.inode(), name, *value, flags, host.clocks.real())
                   : store().remove_xattr(node.inode(), name, host.clocks.real());
  };
  if (value && needs_more_blocks(node.xattrs(), name, *value)) {
    change();
  } else {
    without_limit(change);
  }
  return result;
}

void remove_guard(const VolumeNode& node, std::string_view name) {
  const Result result = change_guard(node, name, std::nullopt);
  if (result != -ENODATA) checked(result);
}

void set_permissions(VolumeNode& node, uint32_t permissions) {
  if (std::optional<Acl> acl = acl_of(node, kAccessAcl)) {
    acl->set_permissions(permissions);
    checked(change_guard(node, kAccessAcl, acl->to_attribute()));
  }
  node.digest_change({permissions});
  store().change(node.inode(), {.permissions = permissions & ALLPERMS}, host.clocks.real());
}

uint32_t without_set_id(const Credentials& who, const Attributes& file) {
  const bool loses_group = (file.mode & S_IXGRP) || !may_set_group_id(who, file.gid);
  return file.mode & ~(S_ISUID | (loses_group ? S_ISGID : 0));
}

void drop_capabilities(VolumeNode& file) {
  remove_guard(file, "security.capability");
}

void drop_privileges_for_write(const Credentials& who, VolumeNode& file) {
  drop_capabilities(file);
  if (who.can(CAP_FSETID)) return;
  const Attributes facts = file.attributes();
  const uint32_t mode = without_set_id(who, facts);
  if (mode != facts.mode) set_permissions(file, mode);
}

Ref<VolumeNode> create_node(Thread& thread, VolumeNode& directory, std::string_view name,
                            volume::NewInode what) {
  const Credentials& who = thread.credentials;
  const Attributes folder = directory.attributes();
  if (folder.links == 0) fail(ENOENT);
  require_access(who, directory, W_OK | X_OK);
  what.uid = who.uid.file;
  inherit_group(who, folder, what);

  std::optional<Acl> inherited;
  if (!S_ISLNK(what.mode)) {
    inherited = acl_of(directory, kDefaultAcl);
    what.mode &= ~(inherited ? ACCESSPERMS & ~inherited->permissions() : thread.process->fs.umask);
  }
  const Xattrs lists = inherited ? inherited_lists(what.mode, *inherited) : Xattrs();
  if (!lists.empty()) what.xattr_bytes = encode(lists).size();
  const Duration now = host.clocks.real();
  const Growth growth(directory, 0, what.uid);
  const Inode inode = checked(name.empty() ? store().create_unnamed(what, now, directory.inode())
                                           : store().create(directory.inode(), name, what, now));
  Ref<VolumeNode> node = name.empty() ? directory.named(inode, fmt::format("#{}", inode))
                                      : directory.named(inode, name);
  // There was room for them before the inode and the name took some.
  if (!lists.empty()) without_limit([&] { checked(store().store_xattrs(inode, lists, now)); });
  note_written(Portion::of_inode(inode));
  note_written(store().portion_of_xattrs(inode));
  note_written(Portion::of_content(inode, 0, what.target.size()));
  directory.digest_change({}, name);
  node->digest_change({what.mode, what.uid, what.gid, what.device}, what.target);
  if (!name.empty()) announce_name(directory, name, *node, IN_CREATE);
  return node;
}

}  // namespace understudy::runtime::fs
