// Programs save a file by cutting it and writing it again, so what is cut from a file is kept for
// it: see volume/claim.h. No call says that a save is over. This decides when the room is lent,
// yielded and let go.
#pragma once

#include <map>
#include <set>

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

class Saves {
 public:
  // The file has just been cut, and had so many blocks.
  void begin(const VolumeNode& file, uint64_t blocks);
  // It has just been emptied, and had so many holes besides.
  void lend_for_holes(const VolumeNode& file, uint64_t holes);
  // Its start is being overwritten by a program that only writes, and so is no database.
  void begin_in_place(const VolumeNode& file);
  // Its attributes have just lost so many blocks. Quotas count them until it is no longer open.
  void keep_for_xattrs(const VolumeNode& file, uint64_t blocks);
  // It has been given a claim for one long call, which may never finish.
  void watch(const VolumeNode& file);
  // It was `open` that cut it, so its room is lent once the descriptor is closed.
  void tie_to_writers(Inode file);
  // The last descriptor that could be saving it has been closed.
  void closed(Inode file);
  void expire();

  void fields(Writer& writer);
  void fields(Reader& reader);

 private:
  // A save's room is lent after a period in which it has hardly come any further.
  static constexpr Duration kPeriod = 60s;

  // An NFS server may empty a file with one descriptor, and open another for each write.
  enum class AtClose : uint8_t { kEnds, kEndsIfWritten, kGoesOn };

  struct Save {
    AtClose at_close{};
    bool was_trimmed = false;  // As a log or a database is, whose later writes are no save.
    bool was_sparse = false;   // As a disk image is, which may stay open and never be filled.
    bool was_cut_again = false;
    std::optional<Reserves::Account> account;
    Duration period_end{};
    // The claim's count at the last cut, and when the period began.
    uint64_t uses_at_cut = 0;
    uint64_t uses_before = 0;
    uint64_t left_before = 0;
    uint64_t largest = 0;           // The most blocks that it had at a cut in this period.
    uint32_t periods_given_up = 0;  // In a row, for which it has seemed to be over.
    uint32_t trickles = 0;          // Periods with writes since its last headway.
  };

  static bool goes_on(const Save& save, const volume::Claim& claim);
  static void forget_larger_versions(Inode file, Save& save);
  static bool has_stalled(Inode file, Save& save);
  bool is_over(Inode file, Save& save) const;
  static void lend(Inode file, const Save& save, uint64_t blocks = UINT64_MAX);
  void begin_period(Inode file, Save& save);
  void end(Inode file);

  std::map<Inode, Save> saves_;
  std::set<std::pair<Duration, Inode>> by_period_end_;
};

Saves& saves();

}  // namespace understudy::runtime::fs
