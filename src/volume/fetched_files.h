// The files of a running group's checkpoint, read from another machine as they are needed.
#pragma once

#include <map>

#include "volume/fetcher.h"
#include "volume/file_system.h"
#include "volume/inode_table.h"

namespace understudy::volume {

// The files must only be read, and throw what Fetcher::read() does.
class FetchedFiles : private BlockSource {
 public:
  FetchedFiles(Fetcher& fetcher, Fetcher::Origin origin);

  const Fetcher::Origin& origin() const { return origin_; }
  FileSystem& files() { return files_; }
  // Moves whenever a block is needed. Any thread may ask.
  uint64_t reads() const { return reads_; }
  bool has(Inode inode) { return files_.exists(inode); }
  // Equal in two checkpoints only if the inode's attributes and all that it holds are.
  uint64_t fingerprint(Inode inode);
  // Likewise for one piece of a file's content.
  static constexpr uint64_t kPieceBytes = kFanout * kBlockSize;
  uint64_t fingerprint_of_piece(Inode file, uint64_t piece);
  // Sharing them changes the fingerprint, but not the file.
  bool shares_blocks(Inode inode);

  // These fetch together what would otherwise take round trips for each inode.
  void expect_attributes(std::span<const Inode> inodes);
  void expect_contents(std::span<const Inode> inodes);
  // For a walk, which knows only of one directory at a time. Once it has needed half of the inodes
  // of one stretch, the next stretch is fetched too.
  void expect_in_walk(std::span<const Inode> inodes);
  // For a reader that cannot say what comes next. Files that were made together tend to be read
  // together, so a few of them bring the start of the rest.
  void notice_opening(Inode file);

 private:
  // How far the reading of one object has come, in blocks.
  struct Stream {
    uint64_t next = 0;
    uint64_t wanted_to = 0;
    uint64_t window = 0;
  };

  void expect_neighbours(Inode first, uint64_t count);
  void read_run(const Place& first, std::span<const Pointer> run, MutableBytes into) override;
  [[noreturn]] void fail(Address address) const override;
  void read_ahead(const Place& first, uint64_t count);
  void read_index_ahead(const Place& place);
  void list_content(Object object, uint64_t first, uint64_t end, std::vector<Located>& into);
  void list_block(const Place& place, std::vector<Located>& into);

  Fetcher& fetcher_;
  Fetcher::Origin origin_;
  std::atomic<uint64_t> reads_ = 0;
  Store store_;
  FileSystem files_;
  std::map<Object, Stream> streams_;
  uint64_t setbacks_ = 0;
  std::map<uint64_t, int> openings_;     // By neighbourhood.
  std::map<uint64_t, uint64_t> walked_;  // By stretch.
};

}  // namespace understudy::volume
