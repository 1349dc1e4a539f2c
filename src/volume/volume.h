// A replica's files and checkpoints, as its runtime uses them. Opening gives the last committed
// checkpoint exactly, whatever happened since.
//
// The volume starts no thread, keeps no mapping and holds four descriptors. The work that waits for
// the disk (all of Draft, write_back and the helper's jobs) is for its owner to run in the
// background, on any thread or process that shares the heap and the descriptors.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/position.h"
#include "volume/block_cache.h"
#include "volume/disk.h"
#include "volume/file_system.h"

namespace understudy::volume {

// A checkpoint carries the runtime's own data as sparse, numbered attachments. Only blocks that
// differ from the last checkpoint's, at the same number and offset, are written or transferred. So
// a memory image is best attached with its addresses as the offsets.
using AttachmentId = uint32_t;

// A checkpoint that has been cut. Its calls block, are made one at a time and in this order, and
// may run beside the server's use of the files. It must not outlive the Volume.
class Draft {
 public:
  virtual ~Draft() = default;

  // Has every block of the attachments written anew, since some stored one is bad.
  virtual void share_no_attachment() = 0;
  // Offsets are multiples of kBlockSize, below 2^63, and ascend within an attachment.
  virtual void attach(AttachmentId id, uint64_t offset, ByteView bytes) = 0;
  // An attachment of whole blocks may instead come in any order. Each block up to its last must
  // then be put or cleared, since it is otherwise as in the last checkpoint.
  virtual void put(AttachmentId id, uint64_t offset, ByteView blocks) = 0;
  virtual void clear(AttachmentId id, Extent blocks) = 0;
  // Makes everything durable, in small steps. Returns the bytes written since the previous cut.
  uint64_t write() { return write_unless({}).value(); }
  // The same, or nothing if it ends early, as that asks. It can then never be committed.
  virtual std::optional<uint64_t> write_unless(const std::function<bool()>& is_given_up) = 0;
  // These two stand in for all of the above, with the attachments of a peer's checkpoint of the
  // same entry. A Sink fetches those in between, and must have ended before the next cut. The first
  // returns the hash of the files, and the second the same as write().
  virtual uint64_t lend_attachments() = 0;
  virtual uint64_t take_attachments(ByteView fetched) = 0;
  // Makes this the checkpoint to restart from, with one rename.
  void commit() { commit_keeping({}, {}); }
  // The checkpoint at `copied` stays readable until the next commit, if it is the one that this
  // replaces, or was kept by the last commit. It does not outlast the Volume. Of those at `read`,
  // the files alone stay likewise.
  virtual void commit_keeping(const std::vector<Index>& copied, const std::vector<Index>& read) = 0;
};

class Volume {
 public:
  static constexpr size_t kDefaultCacheBytes = 32 * kMiB;

  // Throws Damaged if there is no sound checkpoint. The helper takes files' writes off the caller's
  // thread; its jobs must not outlive the Volume. One that `runs_ahead` opens the copy that a sink
  // has staged, and must make no cut before that is committed.
  explicit Volume(const Folder& folder, Helper helper = {}, size_t cache_bytes = kDefaultCacheBytes,
                  bool runs_ahead = false);
  ~Volume();

  FileSystem& files();
  Store& store_of_files();  // For a Loader, and write_program().

  // The checkpoint that was opened. Its attachments can be read until the first cut.
  Index index() const;
  const Bytes& note() const;
  uint64_t seed() const;  // For hashes. All replicas have the same, and no client knows it.
  std::vector<AttachmentId> attachments() const;  // None in the checkpoint that `init` makes.
  std::vector<Extent> attachment_extents(AttachmentId id);  // What was attached, merged.
  void read_attachment(AttachmentId id, uint64_t offset, MutableBytes into);  // Gaps are zeros.
  Bytes read_attachment(AttachmentId id);  // All of one that has no gaps.
  // The same in two steps, for one block. A gap has no address. Any threads may read side by side,
  // and the disk is quickest in the order of the addresses.
  Pointer find_attached(AttachmentId id, uint64_t offset);
  void read_attached(const Pointer& block, MutableBytes into);
  // For another thread, beside those reads. They go by the server's addresses, which have no order
  // on the disk. The attachments and their copy in the page cache must both fit in `free_memory`.
  void read_attachments_ahead(uint64_t free_memory, const std::stop_token& stop);

  // Freezes the files, without I/O. The previous draft must have been written or given up; if it
  // was not committed, it never can be.
  std::shared_ptr<Draft> cut(Index index, Bytes note);

  // While that is set, writing back takes more of the disk, and a draft shows a preview: see
  // preview.h.
  void hurry_while(const std::atomic<bool>& hurries);

  // For the thread that uses the files, now and then, with any clock that does not go back.
  void tend(Duration now);

  // Sends settled writes to the disk in small steps, so that they never go as one burst that stalls
  // the log, and gives some spare space back to the file system. Blocks. One thread calls it about
  // every 100 ms, or less often while it returns false. It may run beside anything.
  bool write_back();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::volume
