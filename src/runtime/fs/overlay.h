// Scratch and logs folders lie over what the host has at the same path.
//
// A host directory is copied into the volume, empty, as soon as it is looked up, and remembers
// where it came from. Any other file stays the host's until the server changes it.
#pragma once

#include <set>

#include "runtime/fs/host_node.h"
#include "runtime/fs/path.h"
#include "volume/scratch.h"

namespace understudy::runtime::fs {

class Overlay {
 public:
  void lay_over(VolumeNode& directory, std::string host_path);
  // Also the directories in it, as the volume records them: after an upgrade that is all there is.
  void lay_tree_over(VolumeNode& directory, const std::string& host_path);
  // For a new directory on the way to a mount, which the host lacks.
  void stand_in(const VolumeNode& parent, std::string_view name, VolumeNode& directory);
  bool lies_over_host(const VolumeNode& directory) const {
    return beneath_.contains(directory.inode());
  }

  // For names that the volume lacks. Both give nothing if the directory does not lie over the host.
  Ref<Node> child_from_host(Thread& thread, VolumeNode& directory, std::string_view name,
                            const Ahead& ahead);
  std::vector<DirectoryEntry> entries_from_host(Thread& thread, VolumeNode& directory);

  // Passes on changes to the host directory's owner, mode and lists.
  void follow_host(Thread& thread, VolumeNode& directory);
  // After that: removes the copy of a directory that the host has removed, unless the server has
  // made it its own. A host that never had the directory removes nothing.
  bool remove_if_gone(const VolumeNode& directory);

  // The name under which a host file that is open shows through. If it no longer does, the name is
  // empty, and the folder is the scratch or logs folder that it was in.
  Place place_of(Thread& thread, const Ref<Node>& file);

  // Without a name, the copy lasts while it is open.
  Ref<VolumeNode> copy_up(Thread& thread, VolumeNode& directory, std::string_view name, Node& file);
  // Once nothing holds it. A call that might have changed a host file, and did not, must not hide
  // the host's later changes.
  void drop_if_unchanged(const VolumeNode& file);
  // Precedes the removal of a name, which would otherwise uncover the host's file.
  void hide_host_name(Thread& thread, VolumeNode& directory, std::string_view name);
  // Precedes a move into `data`, where all must be in the volume. It fails with EXDEV if the host's
  // files show anywhere in the tree, so that the caller copies them.
  void require_only_own_files(Thread& thread, const VolumeNode& top);
  void take_off_host(const VolumeNode& top);
  void directory_removed(const VolumeNode& directory) { beneath_.erase(directory.inode()); }

  void fields(auto& archive) { archive(beneath_, fresh_copies_); }

 private:
  using Ownership = volume::Ownership;

  struct Beneath {
    std::string path;
    Ownership ownership;      // The host's, when it was last seen.
    uint64_t generation = 0;  // The cache's, then.
    std::set<std::string, std::less<>> hidden;
    uint64_t machine = 0;  // That last had the original. Zero unless the directory is a copy.
    bool is_gone = false;
    // It is from an earlier release, or the server made it. If it differs from the host's, that may
    // be the server's doing.
    bool is_unrecorded = false;
    uint64_t file = 0;  // As in HostFacts. The last that it followed.
    // Another user has made a folder of that name on the host. Nothing of it shows.
    bool is_usurped = false;
    Bytes default_acl;  // The host's, when it was last seen.
  };

  // A regular file that has been held ever since it was copied up.
  struct FreshCopy {
    Inode directory = 0;
    std::string host_path;
    uint64_t facts_hash = 0;
    uint64_t content_hash = 0;
  };

  Beneath* beneath(const VolumeNode& directory);
  static Ref<HostNode> find_listed(Thread& thread, const Beneath& beneath);
  static Ref<HostNode> find_child(Thread& thread, const Beneath& beneath, std::string_view name,
                                  const Ahead& ahead);
  void record(Inode directory) const;
  bool is_plain_copy(Inode directory) const;
  bool is_usurped(const VolumeNode& directory, const HostFacts& facts) const;
  void take_permissions(VolumeNode& directory, const HostFacts& facts);
  void take_default_acl(VolumeNode& directory, const HostFacts& facts);
  void remove_gone_children(Thread& thread, VolumeNode& directory, const HostNode& listed);
  Ref<VolumeNode> copy_directory(Thread& thread, VolumeNode& parent, std::string_view name,
                                 const HostNode& original);

  std::map<Inode, Beneath> beneath_;
  std::map<Inode, FreshCopy> fresh_copies_;
};

Overlay& overlay();

}  // namespace understudy::runtime::fs
