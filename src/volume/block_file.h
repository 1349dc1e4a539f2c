// A file of blocks, which knows what it has yet to write back. Block zero names its format.
// Several threads may write to different blocks at once.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <functional>
#include <memory>
#include <utility>

#include "base/disk_pace.h"
#include "volume/block.h"
#include "volume/disk.h"
#include "volume/manifest.h"

namespace understudy::volume {

// The blocks that a reader wanted were reused, because the writer committed a newer checkpoint.
class Overtaken : public Error {
 public:
  using Error::Error;
};

std::string describe_bad_block(const Folder& folder, Part part, Address address);

// Hears of each run that is not known to come from the page cache, before and after it.
class ReadWatch {
 public:
  virtual ~ReadWatch() = default;

  virtual void may_wait(const Place& first, size_t blocks, Cached cached) = 0;
  virtual void has_read() = 0;
  // Before the folder is marked, and Damaged is thrown.
  virtual void found_unsound(Address address) = 0;
};

class BlockFile final : public BlockSource {
 public:
  BlockFile(Folder folder, Part part, Access access);

  // Whole blocks, unchecked. What lies beyond the end of the file, or on a bad sector, reads as
  // zeros.
  void read(Address first, MutableBytes into);
  void read_run(const Place& first, std::span<const Pointer> run, MutableBytes into) override;
  // From now on those blocks read so, whatever the file has.
  void read_instead(std::map<Address, Bytes> blocks) { instead_ = std::move(blocks); }
  void write(Address first, ByteView blocks);
  void watch_reads(ReadWatch& watch) { watch_ = &watch; }
  bool is_watched() const { return watch_ != nullptr; }
  ReadWatch* swap_watch(ReadWatch* watch) { return std::exchange(watch_, watch); }
  std::unique_ptr<DiskFile> open_again(Access access) const;

  // Asked between steps. What is left then waits for the next call.
  using Stops = std::function<bool()>;

  // All writing back takes turns with the log: see base/disk_turns.h.
  void write_back(const Stops& stops = {});
  // Leaves out, within a bound, what was written lately: that may yet be overwritten, or freed and
  // used again. Call it about ten times a second. Returns whether any is left.
  bool write_back_settled();
  // For a file that nobody writes meanwhile.
  void sync();
  // These two do the same beside a writer, for one thread. The second makes durable what was
  // written before the first, in one pass. A sync of the whole file would take the rest too, in one
  // burst. It passes over steps that hold none of the `needed` blocks, and returns how many bytes
  // are left, which is zero unless it was stopped.
  void mark();
  uint64_t sync_marked(const Bitmap* needed = nullptr, const Stops& stops = {});
  void hurry_while(const std::atomic<bool>& hurries) { hurries_ = &hurries; }
  bool hurries() const { return hurries_ != nullptr && *hurries_; }
  uint64_t bytes_written() const { return bytes_written_; }
  DiskFile& disk_file() { return *file_; }
  // Which blocks that checkpoint uses. A reader may learn only how many.
  Bitmap used_blocks(const Manifest& manifest) const;

  // For a reader: the checkpoint that its pointers come from.
  void read_as_of(uint64_t identity) { identity_ = identity; }
  // Throws Damaged, or Overtaken if that checkpoint has been replaced. Only the writer marks the
  // folder.
  [[noreturn]] void fail(Address address) const override;

 private:
  static constexpr uint64_t kStep = kMiB;
  // The least that is written back at once.
  static constexpr uint64_t kGrain = 64 * kKiB;
  static constexpr uint64_t kGrainsInStep = kStep / kGrain;
  using Grains = uint16_t;  // Of a step, a bit for each.
  // In a larger file, steps this far apart share an age.
  static constexpr uint64_t kAges = 65536;

  Urgency urgency() const { return hurries() ? Urgency::kHurried : Urgency::kRoutine; }
  void write_steps(uint64_t step, uint64_t due, Urgency urgency);
  bool holds_any(uint64_t step, const Bitmap& blocks) const;
  void sync_steps(uint64_t first, uint64_t end);
  void write_header();

  Folder folder_;
  Part part_;
  Access access_;
  std::unique_ptr<DiskFile> file_;
  std::optional<uint64_t> identity_;
  std::pair<Place, Address> last_run_;  // Where it began.
  std::map<Address, Bytes> instead_;
  ReadWatch* watch_ = nullptr;
  const std::atomic<bool>* hurries_ = nullptr;
  std::array<std::atomic<Grains>, kAges> dirty_{};
  // A write makes it zero, and write_back_settled() counts it up.
  std::array<std::atomic<uint8_t>, kAges> ages_{};
  std::array<std::atomic<bool>, kAges> is_unmarked_{};  // Written since the last mark().
  std::bitset<kAges> marked_;                           // And not known to be durable.
  std::atomic<bool> is_syncing_ = false;
  std::atomic<uint64_t> last_step_ = 0;
  std::atomic<uint64_t> bytes_written_ = 0;
};

}  // namespace understudy::volume
