// The old versions that have names in volume::kRescuedRoot. Each may be the only copy, so only the
// operator removes one. They are shared out as they are added, so that no owner takes all the room.
#pragma once

#include <map>
#include <set>

#include "runtime/fs/saves.h"
#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

class RescuedFiles {
 public:
  size_t size() const { return files_.size(); }
  bool has_equal_of(const Version& version) const;
  // What that owner may still add: it leaves the others as much as it has taken, or so many times
  // as much. Nothing if it has more.
  std::optional<volume::Amount> room_of(uint32_t owner, uint64_t times = 1) const;
  // Names it after the file, or its attribute. Returns whether it could.
  [[nodiscard]] bool add(const Version& version, uint32_t owner, const std::string& path);
  // It has lost its name. Returns whether it was known.
  bool remove(Inode version);
  // Takes those that another runtime has left, and tells of each.
  void adopt(const std::function<void(Inode)>& tell);

  void fields(Writer& writer) const { writer(files_); }
  void fields(Reader& reader);

 private:
  struct Rescued {
    Version version;
    uint32_t owner = UINT32_MAX;  // Of its file, unless another runtime rescued it.
  };

  // Nothing else changes the members below `files_`, so a restore gives the same.
  void tally(const Rescued& file, int sign);

  std::map<Inode, Rescued> files_;
  std::map<uint32_t, volume::Amount> by_owner_;
  std::set<uint64_t> fingerprints_;
  uint64_t blocks_ = 0;
};

}  // namespace understudy::runtime::fs
