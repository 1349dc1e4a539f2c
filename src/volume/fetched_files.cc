#include "volume/fetched_files.h"

#include <numeric>

#include "base/codec.h"
#include "base/hash.h"

namespace understudy::volume {
namespace {

// In blocks. The window doubles for as long as an object is read in order.
constexpr uint64_t kFirstWindow = 32;
constexpr uint64_t kWidestWindow = 1024;
constexpr uint64_t kIndexWindow = 32;
constexpr size_t kMostStreams = 64;
constexpr uint64_t kNeighbours = 64;
constexpr int kOpeningsBeforeNeighbours = 4;
constexpr uint64_t kStretch = 128;
constexpr size_t kCacheBytes = 16 * kMiB;

}  // namespace

FetchedFiles::FetchedFiles(Fetcher& fetcher, Fetcher::Origin origin)
    : fetcher_(fetcher),
      origin_(std::move(origin)),
      store_(*this, origin_.checkpoint),
      files_(store_, origin_.checkpoint.file_system) {
  store_.set_cache_limit(kCacheBytes);
}

uint64_t FetchedFiles::fingerprint(Inode inode) {
  InodeRecord record = load_inode(store_, inode);
  record.lineage = {};
  record.folder = 0;
  uint64_t hash = hash_of(encode(record), origin_.checkpoint.seed);
  for (const Object object : {inode, xattr_object(inode)}) {
    const Slot* root = store_.tree().find_root(object);
    hash = hash_of(encode(root != nullptr ? root->pointer.hash : 0), hash);
  }
  return hash;
}

uint64_t FetchedFiles::fingerprint_of_piece(Inode file, uint64_t piece) {
  const Slot* slot = store_.tree().find({file, piece * kFanout, 1});
  if (slot == nullptr && piece == 0) slot = store_.tree().find_root(file);
  return slot != nullptr ? slot->pointer.hash : 0;
}

bool FetchedFiles::shares_blocks(Inode inode) {
  return load_inode(store_, inode).has_links;
}

void FetchedFiles::expect_attributes(std::span<const Inode> inodes) try {
  std::vector<Located> wanted;
  for (const Inode inode : inodes) {
    list_block(record_place(inode), wanted);
    for (const Object object : {inode, xattr_object(inode)}) {
      list_block(above({object}, kTallestObject + 1), wanted);
    }
  }
  fetcher_.want(origin_, wanted);
  wanted.clear();
  for (const Inode inode : inodes) list_content(xattr_object(inode), 0, 1, wanted);
  fetcher_.want(origin_, wanted);
} catch (const Damaged&) {
  return;
}

void FetchedFiles::expect_contents(std::span<const Inode> inodes) try {
  expect_attributes(inodes);
  std::vector<Located> wanted;
  for (const Inode inode : inodes) {
    if (const Slot* root = store_.tree().find_root(inode)) {
      list_block({inode, 0, root->pointer.height}, wanted);
    }
  }
  fetcher_.want(origin_, wanted);
  wanted.clear();
  for (const Inode inode : inodes) list_content(inode, 0, kFirstWindow, wanted);
  fetcher_.want(origin_, wanted);
} catch (const Damaged&) {
  return;  // Only the file that has the block is to fail.
}

void FetchedFiles::notice_opening(Inode file) {
  if (openings_.size() > kMostStreams) openings_.clear();
  if (++openings_[file / kNeighbours] != kOpeningsBeforeNeighbours) return;
  expect_neighbours(file / kNeighbours * kNeighbours, kNeighbours);
}

void FetchedFiles::expect_in_walk(std::span<const Inode> inodes) {
  expect_contents(inodes);
  if (walked_.size() > kMostStreams) walked_.clear();
  for (const Inode inode : inodes) {
    const uint64_t stretch = inode / kStretch;
    if (++walked_[stretch] == kStretch / 2) expect_neighbours((stretch + 1) * kStretch, kStretch);
  }
}

void FetchedFiles::expect_neighbours(Inode first, uint64_t count) {
  std::vector<Inode> neighbours(count);
  std::iota(neighbours.begin(), neighbours.end(), first);
  std::erase(neighbours, Inode{0});
  expect_contents(neighbours);
}

void FetchedFiles::read_run(const Place& first, std::span<const Pointer> run, MutableBytes into) {
  ++reads_;
  if (first.height == 1 && first.block > 0) read_index_ahead(first);
  for (size_t i = 0; i < run.size(); ++i) {
    const Located block{kFiles, {first.object, first.block + i, first.height}, run[i]};
    if (first.height == 0) read_ahead(block.place, run.size() - i);
    fetcher_.read(origin_, block, block_of(into, i));
  }
}

void FetchedFiles::fail(Address) const {
  throw Error("the checkpoint at log entry {} is malformed", origin_.checkpoint.index);
}

void FetchedFiles::read_ahead(const Place& first, uint64_t count) {
  const uint64_t setbacks = fetcher_.setbacks();
  if (std::exchange(setbacks_, setbacks) != setbacks || streams_.size() > kMostStreams)
    streams_.clear();
  Stream& stream = streams_[first.object];
  // The kernel's own reading ahead may arrive a little out of order.
  if (stream.window == 0 || first.block + count + stream.window < stream.next ||
      first.block > stream.wanted_to) {
    stream = {.wanted_to = first.block, .window = kFirstWindow};
  }
  stream.next = first.block + count;
  if (stream.next + stream.window / 2 <= stream.wanted_to) return;
  const uint64_t end = std::max(stream.next, first.block + stream.window);
  std::vector<Located> wanted;
  // Index blocks go ahead of the content, so that the next round need not wait behind it for them.
  for (uint64_t block = end; stream.window > kFirstWindow && block <= end + 2 * stream.window;
       block += kFanout) {
    list_block(above({first.object, block}, 1), wanted);
  }
  list_content(first.object, std::exchange(stream.wanted_to, end), end, wanted);
  stream.window = std::min(2 * stream.window, kWidestWindow);
  fetcher_.want(origin_, wanted);
}

// A search for a hole passes every index block, and no content. Each group's first asks for the
// rest.
void FetchedFiles::read_index_ahead(const Place& place) {
  if (place.block / kFanout % kIndexWindow != 1) return;
  std::vector<Located> wanted;
  for (uint64_t i = 0; i < 2 * kIndexWindow; ++i) {
    list_block({place.object, place.block + i * kFanout, 1}, wanted);
  }
  fetcher_.want(origin_, wanted);
}

void FetchedFiles::list_content(Object object, uint64_t first, uint64_t end,
                                std::vector<Located>& into) {
  const Slot* root = store_.tree().find_root(object);
  if (root == nullptr) return;
  end = std::min(end, span_of(root->pointer.height));
  for (uint64_t block = first; block < end; ++block) list_block({object, block}, into);
}

void FetchedFiles::list_block(const Place& place, std::vector<Located>& into) {
  const Slot* slot = store_.tree().find(place);
  if (slot == nullptr || slot->node || is_stored_nowhere(slot->pointer.address)) return;
  into.push_back({kFiles, place, slot->pointer});
}

}  // namespace understudy::volume
