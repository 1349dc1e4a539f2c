// A replica's log as the protocol sees it: the identity of every entry, the payloads of the recent
// ones, and how much of it the disk has caught up with.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <utility>

#include "log/protocol/options.h"
#include "log/requests.h"

namespace understudy::log {

class History {
 public:
  // Each reader moves forward at its own pace: a peer's slot, or this replica's own for delivery.
  using ReaderId = Slot;

  History(const Options& options, const Recovered& recovered);

  const Promise& promise() const { return promise_; }
  const Promise& durable_promise() const { return durable_promise_; }
  Epoch epoch() const { return promise_.epoch; }
  const Base& base() const { return base_; }
  const Base& last() const { return items_.empty() ? base_ : items_.back(); }
  Index first_index() const { return base_.position.index; }
  Index last_index() const { return first_index() + items_.size(); }
  // From first_index(), which is the base, to last_index().
  const Base& at(Index index) const;
  bool holds(const Base& base) const;
  // The last index whose entry is of that epoch or an earlier one. At least first_index().
  Index end_of_epoch(Epoch epoch) const;
  // Whether the log has reached that epoch and has another's entry at that index, or has passed the
  // epoch before the index. It remembers what it has trimmed.
  bool has_gone_on_without(Position position) const;
  // The first entry of each of the last epochs up to there.
  std::vector<Position> epochs_through(Index through) const;
  // Takes those of a checkpoint that joins the log.
  void recall_epochs(std::vector<Position> starts);
  // The memory that the entries in (after, through] take. Both are clamped to the log.
  uint64_t weight(Index after, Index through) const;

  // The disk holds this log up to here.
  Index durable() const { return durable_; }
  Position durable_position() const;
  // Never goes back, except where entries are replaced.
  Index commit() const { return commit_; }
  void commit_through(Index index);
  // Two replicas hold it in memory, so no election alone can replace it. At least commit().
  Index replicated() const { return replicated_; }
  void replicate_through(Index index);

  void set_promise(const Promise& promise);
  // Replaces the entry at its index, if there is one, and all later ones.
  void append(const Entry& entry);
  void reset(const Base& base);
  uint64_t resets() const { return resets_; }
  void trim(Index through);
  uint64_t write_note(Bytes note);
  uint64_t durable_note() const { return durable_note_; }
  // The lowest replicated index that was replaced since the last call.
  std::optional<Index> take_replaced();

  // Nothing while the entry is being read from disk.
  std::optional<Entry> fetch(ReaderId id, Index index);
  // The memory that this replica's own reader may take in order to keep the disk busy.
  void set_room_to_read_ahead(uint64_t bytes) { room_to_read_ahead_ = bytes; }
  // Some committed entry up to here could not be read for a peer.
  Index damaged_through() const { return std::min(damaged_through_, commit_); }
  // Frees durable payloads up to `unwanted`, and further while they take over `limit` bytes.
  void evict(Index unwanted, uint64_t limit);

  void disk_finished(const DiskResult& result);
  std::optional<Unwritten> unwritten() const;
  std::optional<Write> take_write(Instant now);
  std::vector<Read> take_reads() { return std::exchange(unsent_reads_, {}); }
  std::optional<Instant> oldest_unfinished_write() const;
  Duration write_latency() const { return write_latency_; }
  uint64_t written() const { return written_; }
  // Whether so much waits for the disk that no more should. Entries that were dropped since count.
  bool is_backed_up() const { return recorded_ - written_ >= 2 * options_.window_bytes; }

 private:
  struct PendingWrite {
    uint64_t serial = 0;
    Index last = 0;
    Promise promise;
    uint64_t note = 0;
    Instant asked;
    uint64_t recorded = 0;
  };

  struct ReadAhead {
    std::deque<Entry> entries;
    uint64_t awaited = 0;           // A Read's serial.
    std::optional<Index> asked_at;  // The log's end at that time.
    Index asked_through = 0;
    uint64_t size = 0;
    bool was_starved = false;  // Since it last asked.
  };

  // Payloads up to here are only on the disk.
  Index evicted() const { return last_index() - cached_.size(); }
  void record(Record record);
  void note_replaced(Index from);
  void read_ahead(ReadAhead& reader, Index first);
  void finish(const Written& written);
  void finish(const ReadBack& read);

  const Options& options_;
  Promise promise_;
  Promise durable_promise_;
  Base base_;
  std::deque<Base> items_;
  std::vector<Position> trimmed_epochs_;  // The first trimmed entry of each of the last few.
  std::deque<Entry> cached_;              // The last few.
  Index durable_ = 0;
  Index commit_ = 0;
  Index replicated_ = 0;
  Index damaged_through_ = 0;
  std::optional<Index> replaced_;

  uint64_t resets_ = 0;
  uint64_t note_ = 0;
  uint64_t durable_note_ = 0;
  uint64_t serial_ = 0;
  uint64_t recorded_ = 0;  // The weight of all entries given to the disk, and of those it has.
  uint64_t written_ = 0;
  Duration write_latency_{};
  std::vector<Record> unsent_records_;
  Unwritten unwritten_;
  std::vector<Read> unsent_reads_;
  std::deque<PendingWrite> pending_writes_;
  std::array<ReadAhead, kReplicas> readers_;
  uint64_t room_to_read_ahead_ = 0;
};

}  // namespace understudy::log
