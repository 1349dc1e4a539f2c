// Three Nodes on simulated machines, with the least replica and gateway that will drive them, and
// checks of the log's guarantees at every step.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "log/protocol/node.h"
#include "tests/simulation/world/disk.h"
#include "tests/simulation/world/network.h"

namespace understudy::log::testing {

using simulation::Link;
using simulation::Machine;
using simulation::Violation;
using simulation::World;

class Cluster;

// Its state is the chain of the entries that it has run. It applies those that are committed.
class Replica : public Machine {
 public:
  Replica(Cluster& cluster, Slot slot);

  Node& node() { return *node_; }
  Slot slot() const { return slot_; }
  const Base& applied() const { return applied_; }
  bool leads() const { return is_up() && node_->role() == Role::kLeader; }
  // Whether it has made up for any lost disk.
  bool is_whole() const;
  void form();
  void wipe();
  // Seals its disk, and does no more. It is up until the caller crashes it.
  void stop();
  // Runs `task` on the Node, in the machine's loop.
  void order(std::function<void(Node&, Instant)> task);
  void trust(const Trust& trust);
  // For every tick until the next crash.
  void hint(Hints hints);

  Link::End peer_end(Slot peer, Channel channel);
  Link::End gateway_end(size_t gateway);

  simulation::Disk disk;
  std::optional<Base> checkpoint;
  std::array<std::array<Link*, 2>, kReplicas> peer_links{};
  std::vector<Link*> gateway_links;
  uint64_t messages_sent = 0;
  uint64_t entries_received = 0;
  bool fetches_checkpoints = true;

 private:
  void on_start() override;
  void on_crash() override;
  Instant turn() override;
  void propose();
  void run();
  void apply();
  void write();
  void restore();
  void fetch_checkpoint();
  void tell_gateways();
  void trace_state();

  Cluster& cluster_;
  const Slot slot_;
  std::optional<Node> node_;
  Hints hints_;
  Base applied_;
  std::deque<Base> uncommitted_;  // What it has run after that.
  Instant next_proposal_;
  Instant write_at_ = kNever;
  bool fetching_ = false;
  bool stopped_ = false;
  std::pair<Memo, Lineage> noted_;
  std::vector<Bytes> told_;
  std::string traced_;
};

// Fences old epochs and remembers what it has passed. It needs no timed lease, because what the log
// relies on is only that a gateway hears from a majority after it starts.
class Gateway : public Machine {
 public:
  Gateway(Cluster& cluster, size_t number);

  bool is_witness() const { return is_up() && report_.witness; }
  Link::End replica_end(Slot slot);

  std::array<Link*, kReplicas> links{};

 private:
  void on_start() override;
  void on_crash() override {}
  Instant turn() override;

  Cluster& cluster_;
  GatewayReport report_;
  Lineage lineage_;
  std::array<bool, kReplicas> granted_{};
  Epoch reported_epoch_ = 0;
  Instant next_report_;
};

struct Workload {
  Duration interval = 5ms;  // Between proposals.
  uint64_t least_payload = 0;
  uint64_t most_payload = 200;
  uint64_t checkpoint_odds = 50;   // For each entry applied.
  Duration longest_write_delay{};  // For which a replica holds its records back.
};

class Cluster {
 public:
  explicit Cluster(uint64_t seed, size_t gateway_count = 1, bool traced = false);

  // Starts every machine and forms the group.
  void start();
  // Whether clients see a new entry, and every running replica applies it, within `limit`.
  bool settles(Duration limit);
  // Whether clients see an entry that is logged from now on.
  bool progresses(Duration limit);
  // What `understudy trust` would tell the replicas that are running.
  Trust survey();
  // The one that leads the highest epoch.
  Replica* leader();
  Replica& after(const Replica& replica, int steps = 1);
  std::vector<Machine*> machines();
  void cut_both_ways(const Machine& a, const Machine& b, Duration span);

  // The checks. Each throws a Violation.
  void note_leading(Replica& replica);
  void note_applied(Replica& replica, const Base& base);
  void note_lost_disk(const Replica& replica);
  void note_crash() { last_crash_ = world.now(); }
  void note_lost(const Replica& replica, Position run);
  void note_seen(const Base& base);
  const Base& seen() const { return seen_; }
  bool has_changed_era() const;

  World world;
  simulation::Network network{world};
  Options options;
  Workload workload;
  std::deque<Replica> replicas;
  std::deque<Gateway> gateways;

 private:
  bool descends_from(Base later, const Base& earlier) const;

  Base seen_;                          // The furthest that clients have been shown.
  std::map<uint64_t, Base> previous_;  // By chain, for every entry ever applied.
  struct Applied {
    Base base;
    // A follower can see that an entry is on two disks before its leader does.
    std::optional<Slot> known_only_to;
  };
  std::map<Index, Applied> applied_;
  std::map<Position, Duration> proposed_at_;  // Of the last entry in each of a leader's turns.
  Duration last_crash_ = Duration::min();
  Epoch highest_led_ = 0;
};

}  // namespace understudy::log::testing
