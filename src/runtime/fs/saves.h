// The files that have old versions, and the order in which those go when something must. No call
// says that a save is complete, so all guessing about that is here, and it only orders versions.
// It does no I/O. See old_versions.h.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "volume/inode.h"

namespace understudy::runtime::fs {

using volume::Inode;

struct Version {
  Inode inode = 0;
  uint64_t blocks = 0;   // The shared ones too.
  uint64_t written = 0;  // In bytes, without what was only allocated.
  // Equal only for equal contents of one file or attribute.
  std::optional<uint64_t> fingerprint;
  bool is_retry = false;  // It was refused a write, and so was the one before it.
};

// Which are likely to be needed, given the oldest first: the first, the latest, and the one that
// leads its successors by most. What is left of a retry is not.
std::vector<bool> likely_among(const std::vector<Version>& kept);

// Of a file that has been emptied or overwritten, or has lost an attribute.
struct Save {
  static constexpr const char* kContent = "";  // In place of an attribute's name.
  // Linux's NFS client may hold what it has been given for 35 s.
  static constexpr Duration kLongPause = 40s;

  enum class Opened : uint8_t { kNot, kByWriter, kBySaver };

  // Since the file was last emptied. It can change without Saves::edit(), which is too slow for
  // each write.
  struct Progress {
    Duration touched{};
    uint64_t written = 0;
    uint64_t expected = 0;                // The most that one of its versions has.
    std::optional<uint64_t> fingerprint;  // Of all its changes, if those determine its content.
    bool lacks_version = false;           // What it held just before could not be kept.
    bool was_closed = false;
    bool has_ended = false;  // The first close found it full, and it is unchanged since.
    bool was_refused = false;
    bool is_retry = false;
    bool is_in_place = false;
  };

  // A save in place copies what it is about to overwrite to its file's latest version, which is not
  // whole until all of that length has been copied.
  struct Copy {
    Inode version = 0;
    uint64_t done = 0;
    uint64_t length = 0;
  };

  bool is_full() const { return !progress.lacks_version && progress.written >= progress.expected; }
  Duration under_way_until() const;
  Duration room_until() const {
    return room_lasts ? progress.touched + *room_lasts : Duration::max();
  }

  // Oldest first. Those that have been rescued are left out.
  std::map<std::string, std::vector<Version>> versions;
  bool has_lost = false;  // A version is gone, or was never kept, and nobody has been told.
  uint32_t owner = 0;
  Opened opened = Opened::kNot;
  std::optional<Duration>
      room_lasts;       // Unchanged, it keeps its room so long, or else until closed.
  Inode directory = 0;  // With the name, where the file was last seen.
  std::string name;
  Progress progress;
  std::optional<Copy> copy;
};

class Saves {
 public:
  struct Victim {
    Inode file = 0;
    Inode version = 0;
  };

  const Save* find(Inode file) const;
  Save::Progress* progress_of(Inode file);
  bool is_under_way(Inode file) const;  // As of its last edit.
  std::vector<Inode> all_under_way(Duration now) const;
  Inode file_of(Inode version) const;  // It searches them all.
  // The only way to add or change one. Without a change, it follows the time.
  void edit(Inode file, Duration now, const std::function<void(Save&)>& change = {});
  Save extract(Inode file);

  // The next that stops being under way, loses its room or expires, if nothing happens to it. It
  // must be edited.
  std::optional<std::pair<Duration, Inode>> next_due() const;
  bool has_expired(Inode file, Duration now) const;

  size_t files() const { return records_.size(); }
  size_t versions() const { return versions_; }
  // Zero once only the last such file's likely ones are left: its save may have been cut off
  // beyond its old length.
  uint64_t replaced_blocks() const;
  // Of the lowest rank, and then from the owner who has most: blocks, or else versions.
  Victim next_to_go(bool by_blocks) const;
  // When there are too many files. One that has no versions goes first.
  Inode next_file_to_go() const;
  // If the file has more than it may.
  std::optional<Inode> one_too_many(Inode file) const;

  void fields(Writer& writer) const { writer(records_); }
  void fields(Reader& reader);

 private:
  // What is earlier goes first.
  enum class Rank : uint8_t {
    kReplaced,  // Its file has been written in full again.
    kUnlikely,
    kAtRest,
    kUnderWay,
  };

  struct Record {
    Save save;
    // These are as of its last edit, so that only an edit moves it in the lists.
    Rank rank{};
    Duration touched{};
    Duration due{};
  };

  struct Place {
    bool is_likely = false;
    bool is_likeliest = false;  // So each file keeps one for as long as it can.
    Duration touched{};
    Inode file = 0;
    int64_t lead = 0;
    Inode version = 0;

    auto operator<=>(const Place&) const = default;
  };

  struct Queue {
    uint64_t blocks = 0;
    std::map<Place, uint64_t> versions;  // With their blocks.
  };

  Victim first_of(Rank rank, bool by_blocks) const;
  // Nothing else changes the members below `records_`, so a restore gives the same.
  void list(Inode file, const Record& record, bool is_added);

  std::map<Inode, Record> records_;
  std::map<std::pair<Rank, uint32_t>, Queue> queues_;  // By owner, but for those replaced.
  std::set<std::pair<Duration, Inode>> by_due_;
  std::set<std::pair<Duration, Inode>> without_versions_;
  size_t versions_ = 0;
};

}  // namespace understudy::runtime::fs
