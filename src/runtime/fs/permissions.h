// Linux's rules on who may do what to a file, with Debian's protections for links. The runtime may
// be root and the volume checks nothing, so these are all that restrain the server.
#pragma once

#include <unistd.h>

#include "runtime/fs/acl.h"
#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// `wanted` is R_OK, W_OK and X_OK.
bool has_access(const Credentials& who, const Node& node, int wanted);
bool acts_as_owner(const Credentials& who, const Attributes& file);
// Whether a file of this group may be given the set-group-ID bit.
bool may_set_group_id(const Credentials& who, uint32_t group);

// These end the call with EACCES or EPERM.
void require_access(const Credentials& who, const Node& node, int wanted);
void require_may_remove(const Credentials& who, const Node& directory, const Node& victim);
void require_may_follow(const Credentials& who, const Node& directory, const Node& link);
void require_may_link(const Credentials& who, const Node& file);

std::optional<Acl> acl_of(const Node& node, std::string_view attribute);
// Sets an attribute that may decide access, or removes it. Taking access away must work
// on a full volume, so no limit applies unless the file's attributes need more blocks than before.
[[nodiscard]] Result change_guard(const VolumeNode& node, std::string_view name,
                                  std::optional<ByteView> value, int flags = 0);
// The file need not have it. These two end the call if they fail.
void remove_guard(const VolumeNode& node, std::string_view name);
// Keeps the access control list in step.
void set_permissions(VolumeNode& node, uint32_t permissions);
// The mode without the set-ID bits that a write or a change of owner takes away.
uint32_t without_set_id(const Credentials& who, const Attributes& file);
// Likewise. They grant nothing here, but would in an export.
void drop_capabilities(VolumeNode& file);
void drop_privileges_for_write(const Credentials& who, VolumeNode& file);

// Makes a file with the owner, mode and lists that Linux would give it, if the thread may. Without
// a name it is not linked into the directory.
Ref<VolumeNode> create_node(Thread& thread, VolumeNode& directory, std::string_view name,
                            volume::NewInode what);

}  // namespace understudy::runtime::fs
