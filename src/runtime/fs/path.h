// Resolving a path as Linux does, one name at a time and with the caller's permissions. The host is
// only ever asked about paths that this walk has reached.
#pragma once

#include <string>

#include "runtime/fs/volume_node.h"
#include "runtime/kernel/credentials.h"

namespace understudy::runtime::fs {

inline constexpr int kMostLinks = 40;

// What to do if the last name is a symbolic link.
enum class LastLink : uint8_t {
  kFollow,
  kKeep,  // Unless a slash follows it.
  kName,  // The call makes or removes the name, and sees to a slash itself.
};

struct Lookup {
  LastLink last = LastLink::kFollow;
  bool may_be_empty = false;  // AT_EMPTY_PATH
  bool wants_content = false;
  bool creates_file = false;
  bool refuses_links = false;
  bool refuses_direct_links = false;
  const Credentials* credentials = nullptr;  // If not the thread's.
};

// From AT_SYMLINK_NOFOLLOW and AT_EMPTY_PATH. Flags other than these and `also` are EINVAL.
Lookup lookup_for(int flags, int also = 0);
// Likewise, from AT_SYMLINK_FOLLOW and AT_EMPTY_PATH.
Lookup lookup_without_following(int flags);

struct Place {
  Ref<Node> node;       // Null if only the last name is missing.
  Ref<Node> directory;  // Null if the path had no last name.
  std::string name;
  bool ends_in_slash = false;

  // False for "/", "." and "..", which cannot be made or removed.
  bool has_own_name() const { return directory && name != "." && name != ".."; }
  std::string path() const;
};

Place resolve(Thread& thread, int directory, std::string_view path, const Lookup& lookup);
Place resolve(Thread& thread, int directory, Address path, const Lookup& lookup);
// These fail with ENOENT or EBADF rather than return no node.
Place resolve_existing(Thread& thread, int directory, Address path, const Lookup& lookup);
Place place_of_descriptor(Thread& thread, int descriptor);

Ref<Node> root_directory(Thread& thread, const Process& process);
Ref<Node> working_directory(Thread& thread, Process& process);
// The node's path as seen from the process's root.
std::string path_in(const Process& process, const Node& node);

// Fail with EROFS, and tell the operator, unless the place is one that the server may change.
VolumeNode& writable_directory(const Place& place);
void require_writable(const Place& place);
bool is_writable(const Place& place);
// Also copies the file up from the host, if need be.
Ref<VolumeNode> writable_node(Thread& thread, const Place& place);

}  // namespace understudy::runtime::fs
