// What a view shows of one checkpoint: the data folders, and the way to them, and nothing else of
// the volume.
#pragma once

#include <map>
#include <memory>

#include "volume/fetched_files.h"

namespace understudy::view {

using volume::Inode;

struct Ownership {
  uint32_t permissions = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;

  bool operator==(const Ownership&) const = default;
};

// A group's files, as a replica has vouched for them.
struct Vouched {
  std::shared_ptr<volume::FetchedFiles> fetched;
  Instant as_of;  // It has every write that was acknowledged by then.
  // Asks whether that replica still keeps it for us. It may wait for the network.
  std::function<bool()> is_kept;
  // Likewise, asks which inodes have changed since the checkpoint or the last call. Nothing if the
  // group cannot say.
  std::function<std::optional<std::vector<Inode>>()> take_changes;
  std::vector<std::string> data;
  // The folders above them, if that replica's host has them. They may be all that protects the
  // data.
  std::map<std::string, Ownership> above;
};

// When a caller must be able to pass the group's folders above the top. A cover has its host's
// above it instead, but that host may lack a link that leads through a closed one.
enum class Gates : uint8_t { kNever, kForALink, kAlways };

class Version {
 public:
  // Throws an Error unless `top` is a folder that it shows.
  Version(const Vouched& vouched, const Path& top);

  volume::FetchedFiles& fetched() const { return *fetched_; }
  Inode top() const { return top_; }
  const std::vector<Inode>& above_top() const { return above_top_; }
  bool is_like(const Version& other) const {
    return fetched_ == other.fetched_ && ways_ == other.ways_;
  }
  // The folders above the top, whose permissions the kernel cannot apply. One that has an access
  // list is open to its owner alone.
  const std::vector<Ownership>& gates() const { return gates_; }
  bool is_behind_closed_link() const { return is_behind_closed_link_; }

  // As in volume::FileSystem.
  int64_t lookup(Inode directory, std::string_view name) const;
  void list(Inode directory, uint64_t offset,
            const std::function<bool(const volume::Listed&)>& visit) const;
  volume::Attributes attributes(Inode inode) const;
  volume::FileSystem::Xattrs xattrs(Inode inode) const;

  // What makes an inode the same one in another version. A folder stays so for as long as it is
  // shown, and anything else until it changes in any way.
  uint64_t identity(Inode inode) const;
  bool shows(Inode inode, uint64_t its_identity) const;

 private:
  struct Way {
    Ownership ownership{0755};
    std::map<std::string, Inode, std::less<>> leads_to;

    bool operator==(const Way&) const = default;
  };

  void add_data_folder(const Path& folder, const std::map<std::string, Ownership>& above);
  bool is_below_top(Inode directory) const;

  std::shared_ptr<volume::FetchedFiles> fetched_;
  volume::FileSystem& files_;
  std::map<Inode, Way> ways_;
  Inode top_ = volume::kRootInode;
  std::vector<Inode> above_top_{volume::kRootInode};  // The root also says which folders are shown.
  std::vector<Ownership> gates_;                      // Only those that stop somebody.
  bool is_behind_closed_link_ = false;
};

}  // namespace understudy::view
