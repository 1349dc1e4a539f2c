// Copies a peer's committed checkpoint, moving only the blocks that differ. The sink pulls: its
// requests and the source's answers are opaque, at most 1 MiB or so each, and travel in order.
// Every call blocks on the disk.
//
//   while (!sink.done()) {
//     while (auto request = sink.next_request()) send(*request);
//     sink.receive(next_answer());
//   }
#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "volume/bitmap.h"
#include "volume/disk.h"
#include "volume/lending.h"
#include "volume/stored.h"

namespace understudy::volume {

// Safe beside a running runtime, and holds nothing back by itself. If a commit overtakes the
// transfer, the sink turns to the newer checkpoint and keeps what it has. Under heavy writing that
// may never end, unless commits keep the checkpoint that was offered.
class Source {
 public:
  // It borrows what is bad in its own copy.
  explicit Source(const Folder& folder, std::vector<Lender> lenders = {});
  ~Source();

  // From now on it offers and gives nothing of the server's memory or of the hosts' files, and
  // counts as a reader.
  void give_only_files();

  // Throws Damaged at a bad block that no lender has, unless the sink can do without it, and
  // DecodeError at a bad request. The sink is told how long the request has been here.
  Bytes answer(ByteView request, std::optional<Instant> came_at = {});
  bool has_met_damage() const;           // That the sink was told of.
  std::optional<Index> offered() const;  // To a sink.
  std::vector<Index> held() const;       // By a reader of the files.

 private:
  struct State;
  std::unique_ptr<State> state_;
};

struct TransferProgress {
  Index index = 0;         // The checkpoint being copied; zero until the first answer.
  uint64_t fetched = 0;    // Bytes.
  uint64_t whole = 0;      // The checkpoint's size: what an empty sink would fetch.
  uint64_t lacking = 0;    // At most, in this round. It falls as blocks prove to be there already.
  uint64_t overtaken = 0;  // How often the source's commits forced a new round.
  uint64_t lost = 0;       // Blocks that are damaged in the copy, as they are everywhere.
};

// No Volume may be open on the folder, which may be missing, old or damaged. Its checkpoint stays
// valid until the new one is durable.
class Sink {
 public:
  // If damage was found in the folder, this reads all of it, to learn which blocks are bad.
  explicit Sink(const Folder& folder);
  // For a far copy: it never writes those blocks of the files' store.
  Sink(const Folder& folder, Bitmap of_rounds);
  // Works beside a Volume instead, after Draft::lend_attachments(), which gave `files_hash`. It
  // fetches only the attachments of a checkpoint with those files, and commits nothing.
  Sink(const Folder& folder, uint64_t files_hash);
  ~Sink();

  // Nothing when enough requests are in flight, or none is needed now.
  std::optional<Bytes> next_request();
  // The last answer commits the checkpoint. A bad answer throws DecodeError; restart() recovers.
  // After a SystemError this sink is of no more use.
  void receive(ByteView answer);
  // From the coming of the last request that was answered. Zero if the source did not say.
  Duration held_by_source() const;
  // Forgets the requests in flight but not what was fetched, to go on over a new link to any peer.
  void restart();
  // From now on, an offer of an earlier checkpoint is a bad answer.
  void insist_on(Index at_least);
  // Or else: it waits for a later one, and fetches from that one's preview meanwhile.
  void await(Index at_least);
  // Whether the source had nothing more for it. Wait a little before the next request.
  bool is_early() const;
  // From now on, a block of the files that is bad at the source is borrowed from these. One that
  // none of them has throws Damaged, or is skipped: it keeps its place and hash, without content.
  // Try throwing first, since the source's next checkpoint may not need the block.
  void get_past_damage(std::vector<Lender> lenders, OnDamage on_loss);

  // Until restart(), it does not wait for its disk in the last so many bytes, and then stages the
  // copy: see staged.h. It does not if the folder was damaged, or the last process to try has died.
  void stage_copy(uint64_t unsynced);
  // Once it has, a Volume may be open until restart(). It then asks only until the source has
  // committed, and throws if that will never be.
  const std::optional<Committed>& staged() const;
  // Syncs a staged copy for about so long, and returns how many bytes are left. When none are, and
  // it asks no more, this commits.
  uint64_t sync_staged(Duration time);

  // For a long path. Each answer has up to 512 KiB.
  void keep_in_flight(size_t requests);

  // In a folder with no checkpoint, a later sink goes on from what was fetched, but for so much.
  void risk_at_most(uint64_t bytes);

  // Throws a SystemError if the folder's manifest could not be read when the sink was made.
  void require_made_from(const Checkpoint& own);

  bool can_go_on() const;  // Not once its own disk has failed.
  bool done() const;
  const Committed& committed() const;  // Once done. Destroy the sink before starting a runtime.
  const Bytes& attachments() const;    // Once done, for Draft::take_attachments().
  const std::vector<Located>& lost() const;  // What it has skipped, with the folder's addresses.
  TransferProgress progress() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Makes a damaged folder's own checkpoint whole, by copying it onto itself with borrowed blocks in
// place of the bad ones. `sink` must be on that folder. Throws Damaged if some block is nowhere,
// unless that is content and is to be skipped. With kSkip, the others are mended either way.
void restore(const Folder& folder, Sink& sink, std::vector<Lender> lenders,
             OnDamage on_loss = OnDamage::kThrow);

// A whole transfer between two folders of this host.
TransferProgress transfer(const Folder& from, const Folder& to);

}  // namespace understudy::volume
