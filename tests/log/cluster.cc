#include "tests/log/cluster.h"

#include <algorithm>

#include "base/codec.h"
#include "log/protocol/standing.h"

namespace understudy::log::testing {
namespace {

constexpr GroupId kGroup = 77;
constexpr Base kFirstCheckpoint{{0, 1}, kGroup, 0};

struct Notice {
  GroupId group = 0;
  Epoch epoch = 0;
  bool counts = false;
  std::optional<Base> shown;  // From a leader: output that reveals this much.
  Lineage lineage;
};

}  // namespace

Replica::Replica(Cluster& cluster, Slot slot)
    : Machine(cluster.world, std::string(1, static_cast<char>('a' + slot))),
      disk(*this, [this](const DiskResult& result) { node_->disk_finished(result); }),
      cluster_(cluster),
      slot_(slot) {}

void Replica::on_start() {
  hints_ = {};
  Options options = cluster_.options;
  options.slot = slot_;
  options.incarnation = world().random.next() | 1;
  options.gateways = gateway_links.size();
  options.make_vote_note = [this] { return Bytes{slot_}; };
  const Recovered recovered = disk.image.recover();
  if (!recovered.note.empty()) Reader(recovered.note)(options.memo, options.lineage);
  node_.emplace(options, recovered, checkpoint, now());
  noted_ = {};
  stopped_ = false;
  applied_ = checkpoint.value_or(Base{});
  uncommitted_.clear();
  next_proposal_ = now();
  write_at_ = kNever;
  fetching_ = false;
  told_.assign(gateway_links.size(), {});
}

void Replica::on_crash() {
  cluster_.note_crash();
  disk.lose_power();
  node_.reset();
}

bool Replica::is_whole() const {
  const Promise& promise = disk.image.promise;
  return is_up() && node_->counts() && node_->has_state() && !node_->delivered_is_void() &&
         node_->epoch_is_committed() && disk.image.last().epoch == node_->epoch() &&
         !promise.incomplete && promise.floor <= disk.image.last() && !node_->needs_checkpoint() &&
         disk.image.last() >= node_->commit() && node_->commit() >= cluster_.seen().position;
}

void Replica::form() {
  checkpoint = applied_ = kFirstCheckpoint;
  order([](Node& node, Instant now) { node.form(kGroup, kFirstCheckpoint, now); });
}

void Replica::wipe() {
  disk.image = {};
  checkpoint.reset();
}

void Replica::stop() {
  post([this] {
    if (std::exchange(stopped_, true)) return;
    node_->seal();
    write_at_ = now();
    write();
  });
}

void Replica::order(std::function<void(Node&, Instant)> task) {
  post([this, task = std::move(task)] { task(*node_, now()); });
}

void Replica::trust(const Trust& trust) {
  order([trust](Node& node, Instant now) { node.trust(trust, now); });
}

void Replica::hint(Hints hints) {
  post([=, this] { hints_ = hints; });
}

Link::End Replica::peer_end(Slot peer, Channel channel) {
  return {this, [=, this] { node_->link_up(peer, channel); },
          [=, this] { node_->link_down(peer, channel); },
          [=, this](ByteView bytes) {
            const auto message = decode<Message>(bytes);
            if (const auto* append = std::get_if<Append>(&message.body)) {
              entries_received += append->entries.size();
            }
            node_->receive(peer, message, now());
          }};
}

Link::End Replica::gateway_end(size_t gateway) {
  return {this, [=, this] { told_[gateway].clear(); }, [=, this] { node_->gateway_lost(gateway); },
          [=, this](ByteView bytes) {
            const auto [report, lineage] = decode<std::pair<GatewayReport, Lineage>>(bytes);
            node_->gateway_reported(gateway, report, lineage, now());
          }};
}

Instant Replica::turn() {
  if (stopped_) return kNever;
  propose();
  node_->tick(now(), hints_);
  if (leads()) cluster_.note_leading(*this);
  run();
  apply();
  fetch_checkpoint();
  tell_gateways();
  for (const Outgoing& outgoing : node_->take_messages()) {
    ++messages_sent;
    peer_links[outgoing.to][static_cast<size_t>(outgoing.channel)]->send(*this,
                                                                         encode(outgoing.message));
  }
  if (const std::optional<Slot> peer = node_->take_probe()) {
    cluster_.network.probe(*this, cluster_.replicas[*peer],
                           [this] { node_->probe_answered(now()); });
  }
  for (const Read& read : node_->take_reads()) disk.submit(read);
  write();
  if (world().traced()) trace_state();
  return std::min({node_->deadline(), write_at_, node_->can_propose() ? next_proposal_ : kNever});
}

void Replica::propose() {
  const Workload& workload = cluster_.workload;
  if (!node_->can_propose() || now() < next_proposal_) return;
  const uint64_t size = world().random.spread(workload.least_payload, workload.most_payload);
  node_->propose(SharedBytes(world().random.bytes(size)));
  next_proposal_ = now() + workload.interval;
}

void Replica::run() {
  if (node_->delivered_is_void()) {
    world().count("delivered entries replaced");
    const auto holds = [this](const Base& base) {
      const Index index = base.position.index;
      return node_->has_state() && index <= node_->last().index && node_->base_at(index) == base;
    };
    const auto lost = std::ranges::find_if_not(uncommitted_, holds);
    // note_applied() sees to entries that were committed.
    if (lost != uncommitted_.end() && holds(applied_)) cluster_.note_lost(*this, lost->position);
    restore();
  }
  while (const Entry* entry = node_->next_entry()) {
    const Base base = extend(uncommitted_.empty() ? applied_ : uncommitted_.back(), *entry);
    if (base != node_->base_at(entry->position.index)) {
      throw Violation("{} was given entry {} out of order", name(), entry->position.index);
    }
    node_->mark_delivered();
    uncommitted_.push_back(base);
  }
}

void Replica::apply() {
  while (!uncommitted_.empty() && uncommitted_.front().position.index <= node_->commit().index) {
    cluster_.note_applied(*this, uncommitted_.front());
    applied_ = uncommitted_.front();
    uncommitted_.pop_front();
    if (!world().random.one_in(cluster_.workload.checkpoint_odds)) continue;
    checkpoint = applied_;
    node_->discard_through(applied_.position.index);
  }
}

void Replica::write() {
  const std::pair note(node_->memo(), node_->lineage());
  if (std::exchange(noted_, note) != note) node_->write_note(encode(note));
  if (!node_->unwritten()) return;
  const Duration longest = cluster_.workload.longest_write_delay;
  if (write_at_ == kNever)
    write_at_ = now() + (longest == 0ns ? 0ns : world().random.between(0ns, longest));
  if (now() < write_at_) return;
  write_at_ = kNever;
  disk.submit(node_->take_write().value());
}

void Replica::restore() {
  applied_ = *checkpoint;
  uncommitted_.clear();
  node_->install(*checkpoint);
}

void Replica::fetch_checkpoint() {
  const std::optional<CheckpointNeed> need = node_->needs_checkpoint();
  if (!need || !fetches_checkpoints || std::exchange(fetching_, true)) return;
  Replica& source = cluster_.replicas[need->from];
  const bool reachable = source.is_running() && cluster_.network.between(source, *this).cuts == 0;
  const std::optional<Base> fetched = reachable ? source.checkpoint : std::nullopt;
  post_after(world().random.spread(1ms, 500ms), [this, fetched] {
    fetching_ = false;
    if (!fetched || !node_->needs_checkpoint()) return;
    world().count("checkpoint installed");
    checkpoint = fetched;
    restore();
  });
}

void Replica::tell_gateways() {
  Notice notice{node_->group(), node_->epoch(), node_->counts(), {}, node_->lineage()};
  if (leads() && applied_.position.epoch == node_->epoch()) notice.shown = applied_;
  const Bytes encoded = encode(notice);
  for (size_t gateway = 0; gateway < gateway_links.size(); ++gateway) {
    if (std::exchange(told_[gateway], encoded) == encoded) continue;
    gateway_links[gateway]->send(*this, encoded);
  }
}

void Replica::trace_state() {
  const Position floor = disk.image.promise.floor;
  const std::string state = fmt::format(
      "epoch {} role {} counts {} state {} floor {}/{} last epoch {} commit epoch {}",
      node_->epoch(), static_cast<int>(node_->role()), node_->counts(), node_->has_state(),
      floor.epoch, floor.index, node_->last().epoch, node_->commit().epoch);
  if (std::exchange(traced_, state) == state) return;
  world().trace("{}: {} last {} commit {}", name(), state, node_->last().index,
                node_->commit().index);
}

Gateway::Gateway(Cluster& cluster, size_t number)
    : Machine(cluster.world, fmt::format("g{}", number)), cluster_(cluster) {}

void Gateway::on_start() {
  report_ = {};
  lineage_ = {};
  granted_ = {};
  next_report_ = now();
}

Link::End Gateway::replica_end(Slot slot) {
  return {this, [this] { next_report_ = now(); }, [] {},
          [this, slot](ByteView bytes) {
            const auto notice = decode<Notice>(bytes);
            if (notice.group != kGroup || lineage_.is_foreign_to(notice.lineage)) return;
            lineage_.follow(notice.lineage);
            report_.group = notice.group;
            report_.epoch = std::max(report_.epoch, notice.epoch);
            granted_[slot] = granted_[slot] || notice.counts;
            const bool leased = std::count(granted_.begin(), granted_.end(), true) >= 2;
            if (!notice.shown || !leased || notice.epoch < report_.epoch) return;
            report_.witness = true;
            if (notice.shown->position < report_.committed) return;
            report_.committed = notice.shown->position;
            report_.chain = notice.shown->chain;
            cluster_.note_seen(*notice.shown);
          }};
}

Instant Gateway::turn() {
  if (now() >= next_report_ || report_.epoch != reported_epoch_) {
    for (Link* link : links) link->send(*this, encode(std::pair(report_, lineage_)));
    reported_epoch_ = report_.epoch;
    next_report_ = now() + 150ms;
  }
  return next_report_;
}

Cluster::Cluster(uint64_t seed, size_t gateway_count, bool traced)
    : world(seed, traced), seen_(kFirstCheckpoint) {
  for (Slot slot = 0; slot < kReplicas; ++slot) replicas.emplace_back(*this, slot);
  for (Replica& a : replicas) {
    Replica& b = after(a);
    for (const Channel channel : {Channel::kControl, Channel::kData}) {
      const auto which = static_cast<size_t>(channel);
      a.peer_links[b.slot()][which] = b.peer_links[a.slot()][which] =
          &network.connect(a.peer_end(b.slot(), channel), b.peer_end(a.slot(), channel));
    }
  }
  for (size_t number = 0; number < gateway_count; ++number) {
    Gateway& gateway = gateways.emplace_back(*this, number);
    for (Replica& replica : replicas) {
      Link& link =
          network.connect(gateway.replica_end(replica.slot()), replica.gateway_end(number));
      gateway.links[replica.slot()] = &link;
      replica.gateway_links.push_back(&link);
    }
  }
}

void Cluster::start() {
  for (Machine* machine : machines()) machine->start();
  replicas[0].form();
  if (!settles(10s)) throw Violation("the group does not form");
}

bool Cluster::progresses(Duration limit) {
  Position logged;
  for (Replica& replica : replicas) {
    if (replica.is_up()) logged = std::max(logged, replica.node().last());
  }
  const Position before = seen_.position;
  return world.run_until([&] { return seen_.position > std::max(before, logged); }, limit);
}

bool Cluster::settles(Duration limit) {
  const Duration end = world.now() + limit;
  if (!progresses(limit)) return false;
  const Position target = seen_.position;
  const auto has_applied = [&](Replica& replica) {
    return !replica.is_up() || (replica.applied().position >= target && replica.node().counts());
  };
  return world.run_until(
      [&] {
        return std::all_of(replicas.begin(), replicas.end(), has_applied) &&
               std::all_of(gateways.begin(), gateways.end(), std::mem_fn(&Gateway::is_witness));
      },
      end - world.now());
}

Trust Cluster::survey() {
  Trust trust{.id = world.now().count() + uint64_t{1}};
  for (Replica& replica : replicas) {
    if (!replica.is_up()) continue;
    trust.epoch = std::max(trust.epoch, begin_age(replica.node().epoch(), trust.id));
    trust.floor = std::max(trust.floor, replica.node().last());
  }
  return trust;
}

Replica* Cluster::leader() {
  Replica* found = nullptr;
  for (Replica& replica : replicas) {
    if (replica.leads() && (!found || replica.node().epoch() > found->node().epoch())) {
      found = &replica;
    }
  }
  return found;
}

Replica& Cluster::after(const Replica& replica, int steps) {
  return replicas[(replica.slot() + steps) % kReplicas];
}

std::vector<Machine*> Cluster::machines() {
  std::vector<Machine*> all;
  for (Replica& replica : replicas) all.push_back(&replica);
  for (Gateway& gateway : gateways) all.push_back(&gateway);
  return all;
}

void Cluster::cut_both_ways(const Machine& a, const Machine& b, Duration span) {
  network.cut(a, b, span);
  network.cut(b, a, span);
}

bool Cluster::descends_from(Base later, const Base& earlier) const {
  while (later.position.index > earlier.position.index) later = previous_.at(later.chain);
  return later == earlier;
}

bool Cluster::has_changed_era() const {
  return highest_led_ >= kEpochsPerEra;
}

void Cluster::note_leading(Replica& replica) {
  Node& node = replica.node();
  highest_led_ = std::max(highest_led_, node.epoch());
  proposed_at_.try_emplace(node.last(), world.now());
  if (owner_of(node.epoch()) != replica.slot() || node.vote_note().size() != 1 ||
      node.vote_note()[0] == replica.slot()) {
    throw Violation("{} leads epoch {} without being elected", replica.name(), node.epoch());
  }
  if (node.epoch() >= seen_.position.epoch && node.last().index < seen_.position.index) {
    throw Violation("{} leads epoch {} without entry {}, which clients have seen", replica.name(),
                    node.epoch(), seen_.position.index);
  }
}

// Only a new era may replace what was committed, and then only what no client saw.
void Cluster::note_applied(Replica& replica, const Base& base) {
  previous_.emplace(base.chain, replica.applied());
  Applied& first =
      applied_.emplace(base.position.index, Applied{base, replica.slot()}).first->second;
  if (first.base != base && !has_changed_era()) {
    throw Violation("two entries were committed at index {}", base.position.index);
  }
  const bool leader_may_know = owner_of(base.position.epoch) == replica.slot() ||
                               replica.node().commit().epoch != base.position.epoch;
  if (leader_may_know || first.known_only_to != replica.slot()) first.known_only_to.reset();
}

// No client can have seen what no leader knew to be committed, so no witness speaks for it.
void Cluster::note_lost_disk(const Replica& replica) {
  std::erase_if(applied_,
                [&](const auto& each) { return each.second.known_only_to == replica.slot(); });
}

void Cluster::note_lost(const Replica& replica, Position run) {
  if (last_crash_ < proposed_at_.lower_bound(run)->second) {
    throw Violation("{} ran entry {}, which was replaced although no replica restarted",
                    replica.name(), run.index);
  }
  world.count("entry lost that had run before its commit");
}

void Cluster::note_seen(const Base& base) {
  const bool is_further = base.position.index > seen_.position.index;
  if (is_further ? !descends_from(base, seen_) : !descends_from(seen_, base)) {
    throw Violation("clients saw entry {}/{} and then {}/{}, of another history",
                    seen_.position.epoch, seen_.position.index, base.position.epoch,
                    base.position.index);
  }
  if (is_further) seen_ = base;
}

}  // namespace understudy::log::testing
