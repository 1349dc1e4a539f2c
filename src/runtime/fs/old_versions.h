// Programs save a file by emptying it and writing it again, and nobody knows how long the new
// version will be. So what an emptied file held is kept, outside the limit and the quotas, in the
// room below the volume's ceiling. If the file is then refused room, that version is *rescued*: it
// gets a name in volume::kRescuedRoot, where it stays until the operator removes it.
// Samba's streams are attributes, so one that is removed or shortened has old versions too.
#pragma once

#include <map>
#include <set>

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

class OldVersions {
 public:
  // These three are for a file that is about to be emptied. The last takes all its blocks, of which
  // `shared` have been counted as shared, and replaces its last version if that is just as large.
  bool is_worth_keeping(const VolumeNode& file) const;
  bool has_room_for(const VolumeNode& file, bool keeps_its_room) const;
  void keep(VolumeNode& file, std::optional<uint64_t> shared);
  void note_emptied(const VolumeNode& file);
  // The attribute had `value`, and has been removed or shortened.
  void keep_attribute(const VolumeNode& file, std::string_view name, ByteView value);
  // The file has been opened or closed for writing.
  void follow_writers(const VolumeNode& file);
  void note_write(Inode file);
  // It has been refused room. Only a refused write shows that it is not whole.
  void rescue(const VolumeNode& file);
  void note_refused_write(const VolumeNode& file);
  void forget(Inode file);
  // A rescued version has lost its name.
  void note_removed(Inode version);

  // What is off the server's account: the blocks that no clone or snapshot would keep anyway.
  uint64_t blocks() const { return blocks_; }
  uint64_t rescued_blocks() const { return rescued_blocks_; }
  uint64_t blocks_in_snapshots() const { return in_snapshots_; }
  uint64_t rescued_files() const { return rescued_.size(); }

  // Blocks that were shared may have become a version's alone. These find that out, in the
  // background.
  void count_anew();
  bool may_free_room() const;

  // At each start of the server. Another runtime may have left rescued files.
  void start();
  void end_entry();

  void fields(Writer& writer);
  void fields(Reader& reader);

 private:
  struct Version {
    uint64_t blocks = 0;  // Off the server's account.
    uint64_t shared = 0;
    uint64_t in_snapshots = 0;  // All of those, unless clones may have some.
  };

  // Of a file that has been emptied, or has lost an attribute.
  struct Save {
    // By the attribute's name, or an empty one for the content, oldest first. Any but the first may
    // be a save that was cut off. None once rescued.
    std::map<std::string, std::vector<Inode>> versions;
    Duration until{};  // The largest there is, while a saver has the file open.
    bool was_closed = false;
    // The file's blocks when it was last refused a write, if that came before it was closed.
    std::optional<uint64_t> stopped_at;
    uint64_t old_size = 0;  // These two are of its largest version.
    uint64_t old_blocks = 0;
    // Its versions' blocks, if it is *replaced*: closed, and as long and as full as before.
    uint64_t replaced_blocks = 0;
  };

  struct Rescued {
    std::string name;
    uint32_t owner = UINT32_MAX;  // Of its file, unless another runtime rescued it.
  };

  struct Count {
    uint64_t offset = 0;
    uint64_t shared = 0;
  };

  void make_way(Inode file, const std::string& attribute, const Attributes& next);
  void drop_outgrown(Inode file, size_t spared);
  void add(Inode version, std::optional<uint64_t> shared);
  void set_shared(Inode version, uint64_t shared);
  void tally(Inode version, int sign);
  void remove(Inode version);
  void drop(Inode version);
  void set_until(Inode file, Duration until);
  void note_if_replaced(const VolumeNode& file, Save& save);
  bool has_too_many_replaced() const;
  bool lacks_room() const;
  void list_as_replaced(Inode file, const Save& save);
  void unlist(Inode file, Save& save);
  bool has_had_its_share(uint32_t owner) const;
  void drop_last_rescued();
  void count_some();

  std::map<Inode, Version> versions_;
  std::map<Inode, Save> saves_;
  std::map<Inode, Rescued> rescued_;  // The latest comes last.
  std::map<Inode, Count> uncounted_;
  std::set<Inode> outgrown_;  // Files that may have a version which is no larger than a later one.
  FileTime counted_for_;      // The snapshots' last change, at the last count.
  // These follow from the above.
  std::set<std::pair<Duration, Inode>> by_until_;
  std::set<std::pair<Duration, Inode>> replaced_;
  uint64_t replaced_blocks_ = 0;
  std::map<uint32_t, volume::Amount> rescued_by_owner_;
  uint64_t blocks_ = 0;
  uint64_t rescued_blocks_ = 0;
  uint64_t shared_blocks_ = 0;
  uint64_t in_snapshots_ = 0;
};

OldVersions& old_versions();

}  // namespace understudy::runtime::fs
