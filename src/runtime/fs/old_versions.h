// Programs save a file by emptying it and writing it again, and nobody knows how long the new
// version will be. So what an emptied file held is kept, outside the limit and the quotas, in the
// room below the volume's ceiling. If the file is then refused room, its versions are *rescued*.
// Near a limit, the same goes for a file that is overwritten in order from its start, as by `scp`.
// Samba's streams are attributes, so one that is removed or shortened has old versions too.
//
// Every emptying keeps a version. One goes only when a bound is passed, in the order of saves.h,
// and a refusal that finds one gone gives a notice with the file's name.
#pragma once

#include "runtime/fs/rescued_files.h"
#include "runtime/fs/saves.h"
#include "runtime/fs/version_blocks.h"
#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

class OldVersions {
 public:
  enum class Keeping : uint8_t { kNothingToKeep, kDamaged, kNoRoom, kPossible };
  enum class Refused : uint8_t { kWrite, kOther, kEmptying };

  // These two are for a file that is about to be emptied. The second takes all its blocks, of which
  // `shared` have been counted as shared.
  Keeping keeping_of(const VolumeNode& file, bool keeps_its_room) const;
  void keep(VolumeNode& file, std::optional<uint64_t> shared);
  // It is left with `header`.
  void note_emptied(const VolumeNode& file, Keeping keeping, ByteView header);
  // The attribute had `value`, and has been removed or shortened.
  void keep_attribute(const VolumeNode& file, std::string_view name, ByteView value);

  // The file has been opened or closed for writing.
  void follow_writers(const VolumeNode& file);
  // Before each write, which must return this unless it is zero. In old_versions_in_place.cc.
  [[nodiscard]] Result prepare_write(Thread& thread, const VolumeNode& file, volume::Extent range);
  // Each change to a file's content is told. `what` is empty if no numbers determine it.
  void note_write(Inode file, volume::Extent range, uint64_t hash);
  void note_change(Inode file, uint64_t written, std::initializer_list<uint64_t> what);
  void note_mapped(Inode file);
  // Such a server keeps descriptors that its clients have closed, and closes others early.
  void note_open_by_handle() { serves_handles_ = true; }
  bool serves_handles() const { return serves_handles_; }

  // Those that seem to be in the middle of a save.
  std::vector<Inode> under_way() const;
  // Its save has been refused room, or is cut short.
  void rescue(Inode file, Refused refused = Refused::kOther);
  void forget(Inode file);
  // A rescued version has lost its name.
  void note_removed(Inode version);

  VersionBlocks& blocks() { return blocks_; }
  uint64_t rescued_files() const { return rescued_.size(); }

  // At each start of the server. Another runtime may have left rescued files.
  void start();
  void begin_entry();
  void end_entry();

  void fields(auto& archive) { archive(saves_, blocks_, rescued_, serves_handles_); }

 private:
  void edit(Inode file, const std::function<void(Save&)>& change = {});
  void follow(const VolumeNode& file, Save& save) const;
  Version as_version(const VolumeNode& file) const;
  void add(const VolumeNode& file, const std::string& attribute, const Version& version);
  std::string path_of(Inode file) const;
  bool rescue_versions(Inode file, const std::string& attribute, const std::string& path);
  void take_out(Inode file, Inode version, bool is_lost);
  void drop(Inode version);
  void note_progress(Inode file, uint64_t written, std::initializer_list<uint64_t> what);
  void begin_in_place(const VolumeNode& file);
  Result copy_some(Thread& thread, const VolumeNode& file, uint64_t end);
  void abandon_copy(Inode file);
  void drop_damaged();
  void follow_time(Inode file);
  void evict(bool by_blocks);

  Saves saves_;
  VersionBlocks blocks_;
  RescuedFiles rescued_;
  bool serves_handles_ = false;
};

OldVersions& old_versions();

}  // namespace understudy::runtime::fs
