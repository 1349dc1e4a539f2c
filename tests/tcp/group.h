// One group in miniature: a leading Stack, a log that commits when told, and the server's Streams.
// Each stage is stepped by itself, so that a test can fail over between any two.
#pragma once

#include <deque>
#include <functional>

#include "base/packet_batch.h"
#include "tcp/packet.h"
#include "tcp/stack.h"
#include "tcp/streams.h"
#include "tests/tcp/family.h"

namespace understudy::tcp {

inline const IpEndpoint kServer{in_family(0xc6120001), 564};
inline const IpEndpoint kClient{in_family(0x0a000002), 40000};

class Group {
 public:
  // Runs once for each entry.
  using Server = std::function<void(Streams&, const Streams::Changes&)>;

  Instant now = Instant(1000h);
  Streams streams;
  Server server;
  std::vector<Route> open_routes;

  explicit Group(uint64_t seed = 1)
      : seed_(seed), leader_(make_stack({})), backup_(make_stack({})) {
    leader_->lead(now);
    streams.listen(kServer);
    settle();
  }

  Stack& stack() { return *leader_; }
  size_t logged_bytes() const { return logged_bytes_; }
  size_t uncommitted() const { return proposed_.size(); }
  size_t unrun() const { return committed_.size(); }

  void receive(const Segment& segment, Route route = 0, bool redelivered = false,
               Horizon horizon = UINT64_MAX) {
    Bytes batch;
    append_segment(batch, segment);
    leader_->receive_batch(batch, route, redelivered, now, horizon);
  }

  void receive(ByteView batch, Route route = 0, bool redelivered = false) {
    leader_->receive_batch(batch, route, redelivered, now);
  }

  void propose() { proposed_.push_back(leader_->take_events().encoded); }

  void commit(size_t entries = SIZE_MAX) {
    for (; entries > 0 && !proposed_.empty(); --entries, proposed_.pop_front()) {
      leader_->apply_events(proposed_.front(), now);
      backup_->apply_events(proposed_.front(), now);
      logged_bytes_ += proposed_.front().size();
      committed_.push_back(std::move(proposed_.front()));
    }
  }

  // The leader hears of the server's actions at once, and the backup only at backup_runs().
  void run(size_t entries = SIZE_MAX) {
    for (; entries > 0 && !committed_.empty(); --entries, committed_.pop_front()) {
      const Streams::Changes& changes = streams.apply(committed_.front());
      if (server) server(streams, changes);
      take_actions();
    }
  }

  void leader_runs(size_t entries = SIZE_MAX) { hand_over(for_leader_, *leader_, entries); }
  void backup_runs(size_t entries = SIZE_MAX) { hand_over(for_backup_, *backup_, entries); }

  // Takes everything through the log, the server and both Stacks.
  void settle() {
    do {
      propose();
      commit();
      run();
      leader_runs();
      backup_runs();
    } while (leader_->pending_event_bytes() > 0);
  }

  Bytes transmit(Route route = 0, size_t room = SIZE_MAX) {
    Pieces batch;
    leader_->run_timers(now, open_routes);
    leader_->transmit(
        [&](Route asked) { return asked == route && batch.size() < room ? &batch : nullptr; }, now);
    return copy_of(batch.joined());
  }

  // What becomes of the old leader, which is the next backup.
  enum class Old { kFollows, kRestarts };

  // The backup takes over, however far behind its actions are, and uncommitted entries are lost.
  void fail_over(Old old = Old::kRestarts) {
    proposed_.clear();
    take_actions();
    std::swap(leader_, backup_);
    std::swap(for_leader_, for_backup_);
    backup_->follow();
    if (old == Old::kRestarts) restart_backup();
    leader_->lead(now);
  }

  // As a forced restart does: the entry is logged while nobody leads.
  void abandon_all() {
    leader_->follow();
    proposed_ = {leader_->abandon_all().encoded};
    commit();
    leader_->lead(now);
  }

  uint64_t timeouts() const {
    return past_timeouts_ + leader_->counters().timeouts + backup_->counters().timeouts;
  }

 private:
  void take_actions() {
    for_backup_.push_back(streams.take_actions());
    for_leader_.push_back(for_backup_.back());
  }

  // From a checkpoint, which the server then goes on from too.
  void restart_backup() {
    past_timeouts_ += backup_->counters().timeouts;
    streams = decode<Streams>(encode(streams));
    backup_ = make_stack(streams.describe());
    for_backup_.clear();
    for (const SharedBytes& events : committed_) backup_->apply_events(events, now);
  }

  std::unique_ptr<Stack> make_stack(ByteView description) {
    return std::make_unique<Stack>(Stack::Options{kServer.address, seed_++, mtu_like(1500)},
                                   description);
  }

  void hand_over(std::deque<Actions>& actions, Stack& stack, size_t entries) const {
    for (; entries > 0 && !actions.empty(); --entries, actions.pop_front()) {
      stack.apply_actions(actions.front(), now);
    }
  }

  uint64_t seed_;
  std::unique_ptr<Stack> leader_;
  std::unique_ptr<Stack> backup_;
  std::deque<SharedBytes> proposed_;
  std::deque<SharedBytes> committed_;
  std::deque<Actions> for_leader_;
  std::deque<Actions> for_backup_;
  size_t logged_bytes_ = 0;
  uint64_t past_timeouts_ = 0;
};

// Sends back what it reads, and closes after the client has. It keeps no state of its own.
inline void echo(Streams& streams, const Streams::Changes& changes) {
  const auto serve = [&streams](StreamId id) {
    static Bytes buffer(64 * kKiB);
    while (const size_t size = streams.peek(id, buffer)) {
      if (streams.discard(id, streams.write(id, ByteView(buffer).first(size))) < size) break;
    }
    const Streams::Status status = streams.status(id);
    if (status.output_ended || (status.input_ended && status.unread == 0)) streams.close(id);
  };
  for (const auto& change : changes.streams) serve(change.id);
  while (const std::optional<StreamId> id = streams.accept(kServer)) serve(*id);
}

}  // namespace understudy::tcp
