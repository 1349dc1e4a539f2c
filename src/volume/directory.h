// A directory's entries, in buckets of one block that split by the names' hashes.
//
// The buckets form a binary trie, numbered like a heap, of which only the leaves are stored. An
// entry's position is its hash, so it is the same on every replica and no other entry can move it.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "volume/portion.h"
#include "volume/whereabouts.h"

namespace understudy::volume {

struct DirectoryEntry {
  ByteView name;
  Inode inode = 0;
  uint8_t type = 0;
};

class Directory {
 public:
  using Visit = std::function<bool(const DirectoryEntry&, uint64_t position)>;

  Directory(Store& store, Inode inode) : store_(store), inode_(inode) {}
  // An earlier version, which is only read.
  Directory(Store& store, Inode version, Whereabouts where)
      : store_(store), inode_(version), where_(std::move(where)) {}

  std::optional<Inode> find(std::string_view name);
  // Whether some entry, of this name or (once in 2^62 pairs) another, has the name's position.
  bool is_taken(std::string_view name);
  // Whether inserting that name may add buckets, and how many it has added.
  bool may_split_for(std::string_view name);
  uint64_t insert(const DirectoryEntry& entry);
  uint64_t count_buckets();
  // An empty bucket is merged with its neighbour, if `may_make` allows their common block. Returns
  // how many buckets have gone.
  using MayMake = std::function<bool(uint64_t block)>;
  uint64_t erase(std::string_view name, const MayMake& may_make);
  // Likewise for all. It reads as much as a listing.
  uint64_t merge_all(const MayMake& may_make);
  void clear();
  // The one that inserting or erasing that name changes. A split or a merge makes another.
  uint64_t block_for(std::string_view name) {
    return bucket_of(position_of(bytes_of(name))).block();
  }
  static uint64_t block_before_split(uint64_t block) { return (block - 1) / 2; }
  // In order of position, from `position` on, while `visit` returns true.
  // Given `skip`, it tells that of each damaged bucket, and goes on.
  void list(uint64_t position, const Visit& visit,
            const std::function<void(const Damaged&)>& skip = {});

  // These two do not read. The second gives about so many names from that position on, if the
  // directory has `entries`.
  uint64_t position_of(ByteView name);
  Portion portion_at(uint64_t position, uint64_t names, uint64_t entries) const;

 private:
  struct Bucket {
    int depth = 0;
    uint64_t prefix = 0;  // The first `depth` bits of its entries' positions.

    uint64_t block() const { return (uint64_t{1} << depth | prefix) - 1; }
  };

  Bucket bucket_of(uint64_t position);
  ByteView view(const Bucket& bucket);
  // The entries borrow their names from `copy`.
  std::vector<DirectoryEntry> load(const Bucket& bucket, Bytes& copy);
  uint64_t merge(Bucket bucket, const MayMake& may_make);
  uint64_t save(const Bucket& bucket, const std::vector<DirectoryEntry>& entries);

  Store& store_;
  Inode inode_;
  std::optional<Whereabouts> where_;
};

}  // namespace understudy::volume
