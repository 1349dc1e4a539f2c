// One replica's part in the replicated log. It does no I/O and reads no clock.
//
// Each turn of the owner's loop feeds in what has arrived, proposes, calls tick(), and then drains
// take_messages(), take_probe(), take_reads() and take_write(). src/log/README.md has the protocol.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/protocol/message.h"
#include "log/protocol/options.h"
#include "log/protocol/trust.h"
#include "log/requests.h"

namespace understudy::log {

struct PeerView {
  bool connected = false;      // Heard from on the present control link.
  bool takes_entries = false;  // Its data link is up too.
  bool follows = false;        // It is connected, and has spoken in the present epoch.
  std::optional<Instant> last_heard;
  Duration round_trip{};
  Incarnation incarnation = 0;
  GroupId group = 0;
  bool counts = false;
  bool has_state = false;
  bool is_rationed = false;  // Its disk is slow. See Drain.
  Index matched = 0;         // On a leader: how much of its log is durable there.
  uint64_t skippable = 0;    // On a leader: the bytes that it lacks and could do without.
  std::string refusal;       // Why its messages are ignored, if they are.
};

struct CheckpointNeed {
  Slot from = 0;
  Index at_least = 0;  // An older checkpoint would not join up with the log.
};

class Node {
 public:
  // `checkpoint` is the one that the replica's state starts from. Delivery starts after it.
  Node(Options options, const Recovered& recovered, std::optional<Base> checkpoint, Instant now);
  ~Node();

  // Input. Nothing from a link may be passed in after anything from the link that replaced it.
  void receive(Slot from, const Message& message, Instant now);
  void link_up(Slot peer, Channel channel);
  void link_down(Slot peer, Channel channel);
  void probe_answered(Instant now);
  // Whether a node that names these is of this group, and of no foreign history. If it is of a
  // later one, then so is this replica from now on.
  bool meet(GroupId group, Epoch epoch, const Lineage& lineage, Instant now);
  void gateway_reported(size_t gateway, const GatewayReport& report, const Lineage& lineage,
                        Instant now);
  void gateway_lost(size_t gateway);
  // The cluster now has this many gateways. Forgets their reports.
  void set_gateways(size_t count);
  void set_retain_bytes(uint64_t bytes);
  // For a replay from an older checkpoint than the present one.
  void keep_log_from(std::optional<Index> index);
  void disk_finished(const DiskResult& result);

  // Acts on all input so far. Call it every turn, after reading the links.
  void tick(Instant now, const Hints& hints);
  // Between ticks, these two act on entries, their receipts and the disk's writes, and on nothing
  // else. The first counts what has arrived, and the second sends what has been proposed.
  void tally(Instant now);
  void send_proposals();
  Instant deadline() const;
  std::vector<Outgoing> take_messages();
  // A peer whose kernel should be asked for a sign of life. See Probing.
  std::optional<Slot> take_probe();
  std::vector<Read> take_reads();
  // The owner may leave the write for a later turn, and let more join it.
  std::optional<Unwritten> unwritten() const;
  std::optional<Write> take_write();

  // Stores it after the entries so far, in place of the last. Returns its number, from 1.
  uint64_t write_note(Bytes note);
  uint64_t durable_note() const;
  // The note must hold this, for Options::memo at the next start.
  const Memo& memo() const;
  // For a clean stop. The owner stores all that is unwritten and the memo, and sends nothing more.
  void seal();

  // False on a follower, during a hand-over, and while too much is uncommitted or unwritten.
  bool can_propose() const;
  Index propose(SharedBytes payload);
  // Meanwhile a leader sends a few small entries only to the follower that is quickest to answer.
  void hold_third_copy(bool holds);

  // The entry after delivered(), if it is replicated and need not be read back first. It lasts
  // until the next call that changes anything.
  const Entry* next_entry();
  void mark_delivered();
  Index delivered() const;
  // Starts delivery again after the checkpoint.
  void rewind();
  // Whether delivered entries have been replaced. That takes a restart elsewhere, and no client
  // saw them. Delivery stops until the owner drops what it built from them and calls rewind().
  bool delivered_is_void() const;

  // For an index from the checkpoint's to last().index, while has_state(). Keep it in a
  // checkpoint's note.
  Base base_at(Index index) const;
  // Keep these there too, and give them back after each start and install(). They show whether the
  // log went on without an entry whose place it has trimmed.
  std::vector<Position> epochs_through(Index index) const;
  void recall_epochs(const std::vector<Position>& epochs);
  // This replica's own checkpoint at a delivered index is durable: the log before it may go.
  void discard_through(Index index);
  // Drops durable, committed entries though no checkpoint covers them. Both peers must hold them.
  void drop_through(Index index);
  // The entries stored so far go as soon as a checkpoint allows, even if a peer lacks them.
  void keep_for_no_peer();
  // The state now starts from this durable checkpoint, from a peer or not. Keeps whatever follows
  // it in the log, and rewinds unless it has run ahead from there.
  void install(const Base& checkpoint);
  // Rewinds, and delivers what follows that copy, which is not durable yet. So it is no state, and
  // the log is not trimmed for it. End that with nothing, or by installing the same.
  void run_ahead(std::optional<Base> copy);
  bool holds(const Base& base) const;
  // The checkpoint is damaged or wrong. Delivery stops until install(); the log is kept.
  void forget_checkpoint();
  // Whether the checkpoint joins up with the log. If not, nothing is delivered.
  bool has_state() const;
  // Whether it or a connected peer has one that can be taken as far as its log.
  bool state_is_within_reach() const;
  // Set when a checkpoint is needed and a connected peer has one. The leader is preferred.
  std::optional<CheckpointNeed> needs_checkpoint() const;

  // Founds a group, on one of three empty replicas, from its first checkpoint.
  void form(GroupId group, const Base& checkpoint, Instant now);
  // Others have made promises in this slot that the log lacks. It is as good as a damaged one.
  void doubt_log();
  // Does nothing while there is a leader. It must be given to two replicas.
  void trust(const Trust& trust, Instant now);
  // Appends entries that were found in a damaged log, as if their leader had sent them late. Throws
  // if there is a leader, or if the log does not end at `after`.
  void extend(const Base& after, const std::vector<Entry>& entries, Instant now);
  Base end() const;
  // Stops proposing, catches `successor` up and has it elected. Gives up after a while, and
  // returns false at once if this replica does not lead or that one cannot.
  bool hand_over(Slot successor, Instant now);
  bool handing_over() const;
  // Stops leading at once, and leaves it to the other two to elect one of themselves.
  void resign(Instant now);

  Incarnation incarnation() const;
  // Whether that is the process at the other end of the control link to the peer.
  bool is_current(Slot peer, Incarnation incarnation) const;
  GroupId group() const;
  const Lineage& lineage() const;  // The note must hold this too, for Options::lineage.
  Epoch epoch() const;  // Tell the gateways whenever it changes, even while not counting.
  Role role() const;
  std::optional<Slot> leader() const;
  // Whether the leader beats slowly. See Hints.
  bool is_idle() const;
  Index first_index() const;  // Of the base, which the first entry follows.
  Position last() const;
  bool has_gone_on_without(Position entry) const;
  // Two replicas hold the log up to here in memory, so no election alone can replace it.
  Index replicated() const;
  Position commit() const;
  // Whether an entry of the present epoch is committed, and so the whole inherited log.
  bool epoch_is_committed() const;
  // On a leader: the index of the empty entry that opened its epoch.
  Index epoch_start() const;
  // On a leader: the note of the peer that elected it.
  const Bytes& vote_note() const;
  // Whether this replica may vote, grant leases and count towards a commit.
  bool counts() const;
  // Whether it came to count on the word of disks that had restarted together, without every
  // gateway's. Nothing would then have shown that two of them had lost their last writes.
  bool took_the_disks_word() const;
  // Why it does not count, or cannot help to elect a leader. Empty if nothing is in the way.
  std::string obstacle() const;
  PeerView peer(Slot slot) const;
  // The round trip that the path to a peer takes by itself, without the waits of busy machines.
  Duration distance_to(Slot slot) const;
  // This replica's disk holds the log up to here.
  Index durable() const;
  // When the oldest write that the disk has not finished was asked for.
  std::optional<Instant> oldest_unfinished_write() const;
  Duration write_latency() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::log
