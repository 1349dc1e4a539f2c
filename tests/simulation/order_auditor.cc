#include "tests/simulation/order_auditor.h"

#include "base/overloaded.h"
#include "base/packet_batch.h"
#include "tcp/messages.h"
#include "tcp/sequence.h"

namespace understudy::simulation {

void OrderAuditor::leader_sends(Slot slot, Epoch epoch, const log::Append& append) {
  Position previous = append.previous.position;
  // Only the leader holds that one, so the follower will refuse these.
  if (!entries_.knows(previous)) return;
  for (const log::Entry& entry : append.entries) {
    entries_.add(std::exchange(previous, entry.position), entry, world_.now(), last_crash_);
  }
  if (!append.entries.empty() && previous.epoch == epoch) entries_.is_in_memory(slot, previous);
}

void OrderAuditor::entry_is_stored(Slot slot, Epoch promised, Position previous,
                                   const log::Entry& entry) {
  entries_.add(previous, entry, world_.now(), last_crash_);
  if (entry.position.epoch >= promised) entries_.is_on_disk(slot, entry.position);
}

void OrderAuditor::entry_is_committed(Position position, ByteView payload) {
  if (payload.empty()) return;
  ++commits_;
  const auto entry = decode<runtime::Entry>(payload);
  for (const runtime::Control& control : entry.controls) {
    const auto* logged = std::get_if<runtime::LoggedDigest>(&control);
    if (!logged) continue;
    digests_.is_in_a_committed_entry(logged->value);
    last_released_ = std::max(last_released_, logged->value.index);
  }
  note_input(position, entry.network);
}

uint16_t OrderAuditor::port_of(tcp::StreamId id, Position position) const {
  for (const auto& [opened, port] : ports_.at(id)) {
    if (entries_.agree(opened, position)) return port;
  }
  throw Violation("entry {} has input for a connection that was never opened", position.index);
}

// A deposed primary may answer the same client from a history that was dropped.
uint32_t OrderAuditor::server_isn(uint16_t port, Position position) const {
  for (const auto& [opened, isn] : server_isns_.at(port)) {
    if (entries_.agree(opened, position)) return isn;
  }
  throw Violation("port {} has output, and was never opened", port);
}

void OrderAuditor::note_input(Position position, ByteView events) {
  for (Reader reader(events); !reader.empty();) {
    tcp::Event event;
    reader(event);
    const auto arrivals = [&]() -> auto& {
      return inputs_.at(port_of(event.id, position)).arrivals;
    };
    const auto open = [&](const tcp::Handshake& handshake) {
      ports_[event.id][position] = handshake.peer.port;
      server_isns_[handshake.peer.port][position] = handshake.local_isn;
      inputs_[handshake.peer.port].client_isn = handshake.peer_isn;
    };
    std::visit(Overloaded{
                   [&](const tcp::event::Opened& opened) { open(opened.handshake); },
                   [&](const tcp::event::Connected& connected) { open(connected.handshake); },
                   [&](const tcp::event::Data& data) {
                     const tcp::Range range{data.at, data.at + data.bytes.size()};
                     while (const auto gap = arrivals().first_gap_in(range)) arrivals().add(*gap);
                   },
                   [&](const tcp::event::Fin& fin) { arrivals().add_fin(fin.at); },
                   [](const auto&) {},
               },
               event.what);
  }
}

void OrderAuditor::replica_crashes(Slot slot) {
  last_crash_ = world_.now();
  in_memory_[slot] = {};
  runtime_stops(slot);
}

void OrderAuditor::look_at(Slot slot, const log::Node& node) {
  const Position last = node.last();
  if (last != in_memory_[slot] && last.epoch == node.epoch() && last > kFounding &&
      node.role() != log::Role::kLeader && node.counts() && entries_.knows(last)) {
    entries_.is_in_memory(slot, in_memory_[slot] = last);
  }
  const Position commit = node.commit();
  const auto [last_before, commit_before] = std::exchange(checked_[slot], {last, commit});
  if (last != last_before) check_replacement(slot, last);
  if (commit != commit_before && commit.index > 0 && !entries_.is_committed(commit)) {
    throw Violation("promise 1: replica {} calls entry {} committed before two disks hold it", slot,
                    commit.index);
  }
}

void OrderAuditor::check_replacement(Slot slot, Position last) {
  Life& life = lives_[slot];
  if (life.given.empty() || life.is_void || !entries_.knows(last)) return;
  if (entries_.agree(last, life.given.back())) return;
  life.is_void = true;
  const Position lost = *std::ranges::partition_point(
      life.given, [&](Position given) { return entries_.agree(last, given); });
  if (last_crash_ < entries_.made_at(lost)) {
    throw Violation("replica {} ran entry {}, which was replaced although no replica restarted",
                    slot, lost.index);
  }
  world_.count(entries_.is_committed(lost) ? "entry lost that had run and was committed"
                                           : "entry lost that had run before its commit");
}

void OrderAuditor::runtime_starts(Slot slot, Position checkpoint, DigestAt digest) {
  lives_[slot] = {{checkpoint}, {digest.digest}};
}

void OrderAuditor::entry_is_given(Slot slot, Position position, ByteView payload) {
  if (!entries_.two_have_held(position)) {
    throw Violation("promise 1: replica {} ran entry {} before two replicas held it", slot,
                    position.index);
  }
  std::vector<Position>& given = lives_[slot].given;
  if (!entries_.is_next(given.back(), position, payload)) {
    throw Violation("promise 1: replica {} ran an entry {} that does not follow the one before",
                    slot, position.index);
  }
  given.push_back(position);
}

void OrderAuditor::entry_has_run(Slot slot, DigestAt digest,
                                 const std::vector<ModelServer::Write>& writes) {
  Life& life = lives_[slot];
  digests_.add(life.digests.back(), digest);
  life.digests.push_back(digest.digest);
  for (const auto& [port, offset] : writes) life.writes[port].push_back({offset, digest.index});
}

bool OrderAuditor::runs_ahead(Slot slot) const {
  const Life& life = lives_[slot];
  return !life.given.empty() && !entries_.is_committed(life.given.back());
}

void OrderAuditor::require_commit(Slot slot, Index entry, std::string_view what) const {
  const Life& life = lives_[slot];
  if (entry <= life.first() || entries_.is_committed(life.given.at(entry - life.first()))) return;
  throw Violation("promise 2: replica {} let {} follow from entry {}, which is not committed", slot,
                  what, entry);
}

void OrderAuditor::primary_sends(Slot slot, const link::Outbound& outbound) {
  const Position committed = outbound.stamp.committed;
  const DigestAt released = outbound.stamp.released;
  const Life& life = lives_[slot];
  for_each_packet(outbound.packets.joined(), [&](ByteView packet) {
    const tcp::Segment segment = tcp::peek_segment(packet).value();
    check_acknowledgment(segment);
    check_output(life, segment, released.index);
  });
  require_commit(slot, released.index, "output");
  if (!entries_.is_committed(committed) || released.index > committed.index) {
    throw Violation("promise 1: a stamp with output of entry {} calls entry {} committed",
                    released.index, committed.index);
  }
  if (committed > answered_ && answered_.index != 0 && !entries_.agree(committed, answered_)) {
    throw Violation("promise 1: replica {} serves without entry {}, which a job was told of", slot,
                    answered_.index);
  }
  if (released != life.digest(released.index) || !digests_.is_on_two_disks(released)) {
    throw Violation("promise 2: output of entry {} leaves before two disks hold its digest",
                    released.index);
  }
  last_released_ = std::max(last_released_, released.index);
}

void OrderAuditor::check_acknowledgment(const tcp::Segment& segment) const {
  if (!segment.has(tcp::kAck) || segment.has(tcp::kRst)) return;
  const uint16_t port = segment.destination.port;
  const auto found = inputs_.find(port);
  if (found == inputs_.end()) {
    throw Violation("promise 1: port {}'s SYN is acknowledged, and not committed", port);
  }
  const auto& [client_isn, arrivals] = found->second;
  const tcp::Offset committed = arrivals.acknowledgment();
  const tcp::Alleged acknowledged = tcp::from_wire(client_isn, segment.acknowledgment, committed);
  if (acknowledged > tcp::alleged(committed)) {
    throw Violation("promise 1: {} bytes from port {} are acknowledged, and only {} committed",
                    acknowledged, port, committed);
  }
}

void OrderAuditor::check_output(const Life& life, const tcp::Segment& segment, Index released) {
  const uint16_t port = segment.destination.port;
  const auto found = life.writes.find(port);
  if (segment.has(tcp::kSyn) || segment.length() == 0 || found == life.writes.end()) return;
  const std::vector<Write>& writes = found->second;
  const auto held =
      std::ranges::partition_point(writes, [&](Write write) { return write.entry <= released; });
  if (held == writes.end()) return;
  const uint32_t end = segment.sequence + static_cast<uint32_t>(segment.length());
  if (tcp::precedes(tcp::to_wire(server_isn(port, life.given.back()), held->offset), end)) {
    throw Violation("promise 2: output of entry {} leaves under the digest of entry {}",
                    held->entry, released);
  }
}

void OrderAuditor::job_reply_leaves(Slot slot, Index entry) {
  require_commit(slot, entry, "a job's reply");
  const Life& life = lives_[slot];
  answered_ = std::max(answered_, life.given.at(entry - life.first()));
  if (digests_.is_logged(life.digest(entry))) return;
  throw Violation("promise 2: a job's reply of entry {} leaves before its digest is logged", entry);
}

void OrderAuditor::host_is_asked(Slot slot, Index entry) const {
  require_commit(slot, entry, "a request to its host");
}

void OrderAuditor::checkpoint_is_committed(Slot slot, Position position) const {
  require_commit(slot, position.index, "a checkpoint");
  const Life& life = lives_[slot];
  if (life.given.at(position.index - life.first()) != position) {
    throw Violation("promise 2: replica {}'s checkpoint names another entry {} than it ran", slot,
                    position.index);
  }
}

}  // namespace understudy::simulation
