// The volume as the server uses it: a file system of inodes. Paths, permissions and locks belong to
// the caller. Every answer is a function of the calls made so far, wherever checkpoints were cut.
//
// A negative result is an errno, with Linux's meaning. Local failures are never results: they throw
// Damaged or SystemError, after which the volume must not be used. An Inode argument must be linked
// or held. A call that needs a lost block throws Lost, and changes nothing. Nothing here waits for
// the disk to sync. An inode of the past may be given to any call that changes nothing.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "volume/block.h"
#include "volume/counted.h"
#include "volume/history.h"
#include "volume/inode_record.h"
#include "volume/portion.h"
#include "volume/quotas.h"

// A failed write of an access list that is ignored leaves a file open.
#pragma GCC diagnostic error "-Wunused-result"

namespace understudy::volume {

class Damaged;
class Directory;
class Whereabouts;
class Pool;
class Store;

struct NewInode {
  uint64_t blocks() const;  // That it takes from the start.

  uint32_t mode = 0;  // Any type, directories and symbolic links included.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t device = 0;
  std::string_view target;   // Of a symbolic link.
  Inode number = 0;          // In a copy, the original's. See continue_numbers_of().
  uint64_t xattr_bytes = 0;  // That it is about to get, and must have room for.
};

struct Change {
  std::optional<uint32_t> permissions;  // The low twelve bits of the mode.
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<FileTime> accessed;
  std::optional<FileTime> modified;
};

struct Listed {
  std::string_view name;
  Inode inode = 0;
  uint8_t type = 0;   // DT_REG and so on.
  uint64_t next = 0;  // The offset that continues after this entry; below 2^63.
};

struct Usage {
  uint64_t bytes = 0;  // Content and metadata.
  uint64_t limit = 0;
  uint64_t inodes = 0;
  uint64_t earmarked = 0;  // In bytes, besides.
};

struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const Extent&) const = default;
};

// Consecutive blocks of the pool, to each of which there are so many links.
struct Cloned {
  uint64_t first = 0;
  uint64_t count = 0;
  uint32_t links = 0;
};

class FileSystem {
 public:
  // `header` is what save() returned, or empty for a file system with only a root directory.
  FileSystem(Store& store, ByteView header);
  uint64_t seed() const;
  Bytes save() const;

  // Names. Results are an inode, or zero where there is none to return.
  int64_t lookup(Inode directory, std::string_view name);  // Knows "." and "..".
  int64_t create(Inode directory, std::string_view name, const NewInode& what, FileTime now);
  // Not a directory. Hold it at once.
  int64_t create_unnamed(const NewInode& what, FileTime now, Inode counted_in = 0);
  int link(Inode inode, Inode directory, std::string_view name, FileTime now);
  int unlink(Inode directory, std::string_view name, FileTime now);
  int remove_directory(Inode directory, std::string_view name, FileTime now);
  // `flags` is zero, RENAME_NOREPLACE or RENAME_EXCHANGE.
  int rename(Inode from_directory, std::string_view from_name, Inode to_directory,
             std::string_view to_name, unsigned flags, FileTime now);
  // Starts with "." and ".." at offset zero, and goes on while `visit` returns true. Offsets stay
  // valid whatever is added or removed. `visit` must not change this directory.
  // Given `skip`, it tells that of each damaged block of names, and goes on.
  int list(Inode directory, uint64_t offset, const std::function<bool(const Listed&)>& visit,
           const std::function<void(const Damaged&)>& skip = {});
  // What is linked and can be read, though damage has taken every name for it.
  std::vector<Inode> find_nameless();
  // A directory's absolute path, or nothing once it has been removed.
  std::optional<std::string> path_of(Inode directory);

  // For an empty file system: leaves the numbers that `original` has used to copies of its inodes.
  void continue_numbers_of(const FileSystem& original);
  // These take any number. The second does not read.
  bool exists(Inode inode);
  bool was_ever_used(Inode inode) const { return untagged(inode) < header_.next_inode; }

  Attributes attributes(Inode inode);
  uint32_t mode_of(Inode inode) { return attributes(inode).mode; }
  bool is_empty(Inode inode);  // Of bytes, or of names.
  void change(Inode inode, const Change& change, FileTime now);
  std::string read_link(Inode link);

  // Contents of regular files. Results are byte counts; a write is short when the volume fills.
  // Without `now`, the file's times stay as they are.
  int64_t read(Inode file, uint64_t offset, MutableBytes into);
  int64_t write(Inode file, uint64_t offset, ByteView bytes, std::optional<FileTime> now);
  // Of the bytes that the last successful write() took. It is the same on every replica.
  uint64_t last_write_hash() const { return last_write_hash_; }
  int truncate(Inode file, uint64_t size, FileTime now);
  // Empties the file without reading its index. Its blocks go to the unnamed file that is returned,
  // which must be held at once.
  Inode set_content_aside(Inode file, FileTime now);
  // Gives that file a name. Snapshots may find their blocks in it, so it must only be read or
  // unlinked from then on.
  int name_aside(Inode aside, Inode directory, std::string_view name, FileTime now);
  // The offset of the first block at or after that one, also beyond the file's end.
  std::optional<uint64_t> next_block(Inode file, uint64_t offset);
  // Where its last block ends, likewise.
  uint64_t end_of_blocks(Inode file);
  int punch_hole(Inode file, uint64_t offset, uint64_t length, FileTime now);  // Keeps the size.
  // As fallocate(2): fills the range's holes, so that writing there cannot meet ENOSPC.
  int allocate(Inode file, uint64_t offset, uint64_t length, bool keep_size,
               std::optional<FileTime> now);
  // Also clears what the range held. If there is no room for its holes, nothing changes.
  int zero_range(Inode file, uint64_t offset, uint64_t length, bool keep_size, FileTime now);
  // Makes `count` blocks of one file the same as another's, holes included, by sharing them. The
  // target then has at least `size` bytes. No block of the volume may be lost.
  int share(const Place& from, const Place& to, uint64_t count, uint64_t size, FileTime now);
  // Whether that block can be written without taking room. The second makes it so.
  bool owns_block(Inode file, uint64_t block);
  void own_block(Inode file, uint64_t block);
  bool has_room_to_write(Inode file, uint64_t offset, uint64_t length);
  int lack_of_room(Inode file);  // The error if not.
  Whereabouts whereabouts_of(Inode inode);
  bool has_clones(Inode file) { return record_of(file).has_links; }  // Or has had.
  bool is_plain(Inode inode) { return !is_past(inode) && record_of(inode).is_plain(); }
  // As SEEK_DATA and SEEK_HOLE. Having come `most` bytes, they may instead return how far that is.
  int64_t seek_data(Inode file, uint64_t offset, uint64_t most = kLargestFile);
  int64_t seek_hole(Inode file, uint64_t offset, uint64_t most = kLargestFile);
  // What allocate() has taken beyond the file's last block.
  std::vector<Extent> reserved_past_end(Inode file);

  // How many of its blocks in [start, end) a clone or a snapshot would keep, if they were cut. The
  // first is false if none can be, and reads only the inode.
  bool may_share_blocks(Inode file) { return !is_plain(file) || is_as_in_snapshot(file); }
  uint64_t shared_blocks(Inode file, uint64_t start, uint64_t end);
  // Those among them that only clones would keep.
  std::vector<Cloned> cloned_blocks(Inode file, uint64_t start, uint64_t end);
  // It is set whenever some file's count of those may have fallen. It is not saved.
  bool& has_unshared() { return has_unshared_; }

  // How much more index it has than a dense file of as many blocks. It may read all but the lowest.
  uint64_t index_for_holes(Inode file);

  // Like holds, earmarks are not in checkpoints. One ends with its file.
  const std::map<Inode, Earmark>& earmarks() const { return earmarks_; }
  Earmark earmark_of(Inode file) const;
  void set_earmark(Inode file, std::optional<Earmark> earmark);
  // For blocks that it has just lost. The caller has seen to it that there is room.
  void add_earmark(Inode file, uint64_t blocks, uint64_t reach, int64_t index);
  void earmark_copies(Inode file, uint64_t blocks);  // It must have an earmark.
  // The blocks between the volume's limit and its ceiling. It is not saved.
  uint64_t margin() const { return margin_; }
  void set_margin(uint64_t blocks) { margin_ = blocks; }
  // So many shared blocks may be copied beyond the limit, in one call. It is not saved.
  void set_overdraft(uint64_t blocks) { overdraft_ = blocks; }

  // Extended attributes. `flags` is zero, XATTR_CREATE or XATTR_REPLACE.
  using Xattrs = std::map<std::string, Bytes, std::less<>>;
  Xattrs xattrs(Inode inode);
  [[nodiscard]] int set_xattr(Inode inode, std::string_view name, ByteView value, int flags,
                              FileTime now);
  [[nodiscard]] int remove_xattr(Inode inode, std::string_view name, FileTime now);
  // Replaces them all. Each of the calls above costs as much as this one.
  [[nodiscard]] int store_xattrs(Inode inode, const Xattrs& xattrs, FileTime now);

  // Blocks that no replica has: see Tree::set_lost().
  void set_lost(std::vector<BlockName> blocks);
  std::vector<BlockName> lost() const;
  // False if its inode or any of its index is lost, or those of the versions that would inherit
  // from it. It can then be neither changed nor freed.
  bool is_intact(Inode inode);
  // Also false if any of those bytes are lost.
  bool is_intact(Inode file, uint64_t offset, uint64_t length);

  // What a call would read, for a Loader. These read only the inode itself.
  Portion portion_to_look_up(Inode directory, std::string_view name);
  Portion portion_to_list(Inode directory, uint64_t offset, uint64_t names);
  Portion portion_of_xattrs(Inode inode);
  // Where blocks are shared, one portion leads to others. These name each in turn, and stop rather
  // than read one for which `is_at_hand` has been false. They return whether it never was.
  using IsAtHand = std::function<bool(const Portion&)>;
  bool leads_elsewhere(const Portion& portion);
  bool trace(const Portion& portion, const IsAtHand& is_at_hand);
  bool trace_inode(Inode inode, const IsAtHand& is_at_hand);
  // The index that a change to the bytes [start, end) needs.
  bool trace_change(Inode file, uint64_t start, uint64_t end, const IsAtHand& is_at_hand);
  // The same for sharing them.
  bool trace_sharing(Inode file, uint64_t start, uint64_t end, const IsAtHand& is_at_hand);

  // Taking or dropping a snapshot reads and writes nothing.
  const History& history() const { return header_.history.get(); }
  std::map<Interval, History::Schedule>& schedules_to_change() {
    return header_.history.edit().schedules;
  }
  SnapshotNumber take_snapshot(std::set<Inode> tops, std::set<Interval> keepers, FileTime now);
  // The file as it is now, in a snapshot that has nothing else. It must be held at once.
  Inode freeze(Inode file, FileTime now);
  // Each of those directories shows all the snapshots that have it from now on.
  void add_tops(const std::vector<Inode>& tops);
  void set_keepers(SnapshotNumber snapshot, std::set<Interval> keepers, FileTime now);
  // Whether the next change to it would be the first since a snapshot.
  bool is_as_in_snapshot(Inode inode) { return is_seen(record_of(inode)); }
  // Undoes that for a file that the last snapshot has only just made so, and to which no top leads.
  void leave_out(Inode file);
  // No later snapshot sees it, or what is made in it. No top may lead to it, and its parent must be
  // marked first, or never move.
  void mark_as_scratch(Inode directory);
  bool is_scratch(Inode inode) { return !is_past(inode) && record_of(inode).is_scratch(); }
  // Looks at the version history().unsorted.back(). If no snapshot sees it, it becomes an unlinked
  // inode, which is returned and must be held at once.
  std::optional<Inode> sort_version();
  // From now on every inode is as that snapshot has it.
  void show(SnapshotNumber snapshot);

  // An inode outlives its last link until every hold is released. Holds are not in checkpoints:
  // whoever restores an open file holds it again.
  void hold(Inode inode);
  void release(Inode inode);
  bool is_orphan(Inode inode) const { return header_.orphans.contains(inode); }
  const std::set<Inode>& orphans() const { return header_.orphans; }
  // Frees unlinked inodes that nobody holds again, because the server was not restored.
  void free_orphans();

  // Beyond the limit, whatever needs more room fails with ENOSPC. Checkpoints keep it.
  void set_limit(uint64_t bytes) { header_.limit = bytes; }
  Usage usage() const;
  // Moves with every change to a file, a quota, a snapshot or a schedule. It is not saved.
  uint64_t changes() const;
  // The inodes that have changed since the last call, some more than once. None if they are many.
  std::vector<Inode> take_changed();

  // Only what lies in a folder that has been given a limit, even kUnlimited, is counted. Beyond a
  // limit, whatever needs more fails with EDQUOT.
  const Quotas& quotas() const { return header_.quotas.get(); }
  void limit_folder(Inode directory, Amount limit, std::string path);
  void note_path(Inode folder, std::string path) {
    header_.quotas.edit().folders.at(folder).path = std::move(path);
  }
  // No quota limits that user's scratch files. It is not saved.
  void set_server_user(uint32_t uid) { server_user_ = uid; }
  void limit_user(uint32_t uid, std::optional<Amount> limit);
  void limit_each_user(Amount limit) { header_.quotas.edit().each_user = limit; }
  // For that user's files in a directory, or beside a file.
  Quota quota_at(Inode place, uint32_t uid);
  // Returns whether they were. It is not saved.
  bool enforce_quotas(bool on) { return std::exchange(enforces_quotas_, on); }
  // The caller works through quotas().uncounted with these. Without an offset, it is done.
  void count_child(Inode directory, Inode child);
  void note_counted(Inode directory, std::optional<uint64_t> up_to);
  // Does that early for a directory and those above it, and for a child if one is given.
  void count_ahead(Inode directory, Inode child = 0);
  // Has all that is counted gone through again.
  void count_anew();
  // A file that had names in two folders may be left with the one that it does not count for.
  void note_found(Inode directory, Inode child);
  Inode quota_folder_of(Inode inode) { return record_of(inode).folder; }
  bool is_counted(Inode inode) { return quota_folder_of(inode) != 0; }
  void stop_counting(Inode inode) { count_for(inode, 0); }

 private:
  struct Header {
    Inode next_inode = kRootInode;
    uint64_t inodes = 0;
    uint64_t limit = UINT64_MAX;
    std::set<Inode> orphans;
    Counted<Quotas> quotas;  // These two are left out until they are first used.
    Counted<History> history;

    void fields(Writer& writer) {
      writer(next_inode, inodes, limit, orphans);
      if (quotas.get().are_used() || history.get().is_used()) writer(quotas);
      if (history.get().is_used()) writer(history);
    }
    void fields(Reader& reader) {
      reader(next_inode, inodes, limit, orphans);
      if (!reader.empty()) reader(quotas);
      if (!reader.empty()) reader(history);
    }
  };

  void require_intact(Inode inode, std::initializer_list<uint64_t> edges = {});
  bool has_own_blocks_intact(Inode inode) const;
  Inode take_number();
  int check_new_name(Inode directory, std::string_view name);
  Inode add_inode(const NewInode& what, Inode parent, FileTime now);
  void add_name(Inode directory, std::string_view name, Inode inode, FileTime now);
  void remove_name(Inode directory, std::string_view name, Inode inode, FileTime now);
  int check_removal(Inode inode, bool as_directory);
  int remove(Inode directory, std::string_view name, bool as_directory, FileTime now);
  std::string name_in(Inode directory, Inode child);
  bool contains(Inode ancestor, Inode directory);
  // How many names each inode has below a directory. Nothing if they are more than `most`.
  std::optional<std::map<Inode, uint32_t>> names_below(Inode top, uint64_t most);
  void free_if_unused(Inode inode);
  int check_allocation(Inode file, uint64_t offset, uint64_t length, bool overwrites = false);
  bool has_room_to_cut(Inode file, std::initializer_list<uint64_t> edges);
  InodeRecord clear_bytes(Inode file, uint64_t start, uint64_t end);
  void fill_holes(Inode file, InodeRecord record, Extent range, bool keep_size,
                  std::optional<FileTime> now);
  uint64_t free_blocks() const;
  uint64_t room_for(Inode file, uint64_t object, uint64_t offset, uint64_t length,
                    bool overwrites = false);
  Amount grace_for(const InodeRecord& place, uint32_t uid) const;
  Amount room_at(Inode place, uint32_t uid);
  int check_room(Inode directory, const NewInode& what);
  int check_move(Inode inode, Inode to_directory, Inode replaced, uint32_t names_left);
  bool has_names_elsewhere(Inode directory);
  Amount held_by(Inode inode);
  bool fits_owner(Inode inode, Inode to_directory, Inode replaced);
  int check_room_for_name(Inode directory, std::string_view name, uint64_t besides = 0);
  void count_for(Inode inode, Inode folder);

  Pool pool();

  // file_overhead.cc
  uint64_t measure_overhead(Inode inode, const InodeRecord& record);
  static void add_links(InodeRecord& record, int count);
  // Every change to a file's blocks is made within this. `change` keeps the record's count of them.
  void change_blocks(Inode file, InodeRecord& record, Extent range,
                     const std::function<void()>& change);

  // file_earmarks.cc
  void follow_earmark(Inode file, const InodeRecord& before, const InodeRecord& after);
  // Before those blocks are changed.
  void note_use_of_earmark(Inode file, uint64_t first, uint64_t end);
  void spend_copies(Inode file, uint64_t first, uint64_t end);

  // file_versions.cc
  bool is_seen(const InodeRecord& record) const;
  InodeRecord record_to_change(Inode inode);
  void unmark_scratch(Inode inode);
  void keep_version(Inode inode, SnapshotNumber seer);
  void list_version(Inode version, SnapshotNumber seer);
  Inode add_version(Inode inode, uint64_t reach);
  void change_lineage(Inode inode, const std::function<void(Lineage&)>& change);
  Inode heir_to(Inode older, uint64_t block);
  bool is_awaited(const InodeRecord& record, uint64_t block);
  bool is_kept(Inode file, uint64_t block);
  uint64_t vacate(Inode inode, uint64_t first, uint64_t end);
  uint64_t vacate_bytes(Inode file, uint64_t start, uint64_t end);
  void keep_holes(Inode file, uint64_t first, uint64_t end);
  Inode heir_to_bucket(Inode directory, uint64_t block);
  void keep_bucket(Inode directory, std::string_view name);
  bool has_heir_to_xattrs(const InodeRecord& record);
  void vacate_xattrs(Inode inode);
  void erase(Inode inode);

  // file_snapshots.cc
  bool is_past(Inode inode) const { return tag_of(inode | shown_) != 0; }
  Inode version_of(Inode inode);
  Directory names_of(Inode directory);
  Inode holder_of_xattrs(Inode inode);
  Attributes past_attributes(Inode inode);
  void list_snapshots(Inode top, uint64_t from,
                      const std::function<bool(const Listed&)>& visit) const;
  std::vector<Inode> held_in(SnapshotNumber snapshot, size_t most = SIZE_MAX) const;
  std::optional<SnapshotNumber> seer_of(Inode version);
  void sort_anew(SnapshotNumber snapshot);
  void release_past(Inode inode);
  void forget_dropped();

  // A name that was found lately. Scanning its bucket again would be most of a stat's cost.
  struct Found {
    Inode directory = 0;
    Inode inode = 0;
    std::string name;
  };
  Found& slot_for(Inode directory, std::string_view name);

  // Likewise an inode, which most calls need several times.
  struct Decoded {
    Inode inode = UINT64_MAX;
    InodeRecord record;
  };
  Decoded& slot_for(Inode inode) { return decoded_[inode % kDecoded]; }
  const InodeRecord& record_of(Inode inode);  // Valid until the next call.
  void note_change(Inode inode);
  void save_record(Inode inode, const InodeRecord& record);

  static constexpr size_t kDecoded = 1024;

  Store& store_;
  Header header_;
  std::map<Inode, Earmark> earmarks_;
  uint64_t earmarked_ = 0;  // The blocks that they keep.
  uint64_t margin_ = 0;
  uint64_t overdraft_ = 0;
  bool has_unshared_ = false;
  Inode shown_ = 0;  // A tag.
  bool enforces_quotas_ = true;
  uint32_t server_user_ = 0;
  uint64_t last_write_hash_ = 0;
  std::vector<Inode> changed_;
  std::unordered_map<Inode, uint64_t> holds_;
  std::set<Inode> held_in_the_past_;
  std::vector<Found> found_ = std::vector<Found>(1 << 14);
  std::vector<uint16_t> found_by_inode_ = std::vector<uint16_t>(found_.size());  // Only hints.
  std::vector<Decoded> decoded_ = std::vector<Decoded>(kDecoded);
};

}  // namespace understudy::volume
