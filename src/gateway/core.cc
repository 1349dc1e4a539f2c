#include "gateway/core.h"

#include <algorithm>
#include <utility>

namespace understudy::gateway {
namespace {

constexpr Duration kOutOfTouch = 3 * link::kLeaseRenewal;
// How long a primary that is known of, or an election, may take to come within reach.
constexpr Duration kLongestDoubt = 800ms;
// A gap in all input that is shorter than this, and the doubt after it, end before refusal begins.
constexpr Duration kHarmlessSilence = kRefuseAfter - kLongestDoubt;
constexpr int kRoundTripsToRedial = 4;
constexpr size_t kMostDoubtfulSyns = 4096;
constexpr size_t kLargestDoubtfulSyn = 256;

bool is_useful_icmp(ByteView packet, Ipv4 virtual_address) {
  const tcp::Packet parsed = tcp::parse_packet(packet);
  const auto* echo = std::get_if<tcp::EchoRequest>(&parsed);
  const auto* too_big = std::get_if<tcp::TooBig>(&parsed);
  return (echo != nullptr && echo->destination == virtual_address) ||
         (too_big != nullptr && too_big->source.address == virtual_address);
}

}  // namespace

Core::Core(Ipv4 virtual_address, Ports& ports, Instant now)
    : virtual_address_(virtual_address),
      ports_(ports),
      next_report_(now),
      last_served_(now),
      last_input_(now),
      doubtful_until_(now) {
  for (Replica& replica : replicas_) replica.heard = now;
}

void Core::set_control_link(Slot slot, bool up, Instant now) {
  Replica& replica = replicas_.at(slot);
  replica.control_up = up;
  replica.grant.serving = false;
  if (up) next_report_ = std::min(next_report_, now);
  choose_primary();
}

void Core::set_data_link(Slot slot, bool up) {
  replicas_.at(slot).data_up = up;
  // What the last connection carried may never have arrived.
  if (primary_ == slot) primary_.reset();
  choose_primary();
}

void Core::receive(Slot slot, const link::Grant& grant, Instant now) {
  Replica& replica = replicas_.at(slot);
  replica.grant = grant;
  if (const std::optional<Instant> asked = asked_for(grant)) replica.distance.add(now - *asked);
  // When one replica is heard again, the links to the others may be about to follow.
  if (now - std::exchange(replica.heard, now) > kOutOfTouch) doubt_for(time_to_redial(), now);
  if (grant.serving || grant.epoch > epoch_) doubt_for(kLongestDoubt, now);
  // One replica proves nothing: it may have been cut off together with this gateway.
  const auto in_touch = [&](const Replica& one) { return now - one.heard <= kOutOfTouch; };
  if (std::count_if(replicas_.begin(), replicas_.end(), in_touch) > 1) last_input_ = now;
  const bool had_lease = now < lease_end_;
  follow_group_id();
  if (group_ != 0 && grant.group == group_) {
    heed_grant(replica);
    // It may be that a replica has just begun to count.
    if (grant.serial == 0 && now >= lease_end_) next_report_ = Instant::min();
  }
  choose_primary();
  if (primary_ == slot || (primary_ && !had_lease)) note_service(now);
}

// The group is the one that two replicas name. If it was formed anew, its epochs start over.
void Core::follow_group_id() {
  const auto id = [this](Slot slot) { return replicas_.at(slot).grant.group; };
  const GroupId named = id(0) == id(1) || id(0) == id(2) ? id(0) : id(1) == id(2) ? id(1) : 0;
  if (named == 0 || named == group_) return;
  if (std::exchange(group_, named) != 0) backlog_.expire(0, kNever);
  epoch_ = acknowledged_ = log_bytes_ = 0;
  forget_what_clients_saw();
  primary_.reset();
  lease_end_ = Instant::min();
  for (Replica& replica : replicas_) replica.lease_end = Instant::min();
  for (Replica& replica : replicas_) {
    if (replica.grant.group == group_) heed_grant(replica);
  }
}

void Core::forget_what_clients_saw() {
  stamp_ = {};
  witness_ = false;
  next_report_ = Instant::min();
}

void Core::heed_grant(Replica& replica) {
  raise_epoch(replica.grant.epoch);
  if (replica.grant.leads && replica.grant.epoch > acknowledged_) {
    acknowledged_ = replica.grant.epoch;
    next_report_ = Instant::min();
  }
  extend_lease(replica);
  if (replica.grant.serving) log_bytes_ = std::max(log_bytes_, replica.grant.log_bytes);
}

void Core::raise_epoch(Epoch epoch) {
  if (epoch <= epoch_) return;
  epoch_ = epoch;
  primary_.reset();
  next_report_ = Instant::min();
}

std::optional<Instant> Core::asked_for(const link::Grant& grant) const {
  const uint64_t serial = grant.serial;
  if (serial == 0 || serial > serial_ || serial_ - serial >= asked_.size()) return std::nullopt;
  return asked_[serial % asked_.size()];
}

// The lease lasts while the grants of two replicas do.
void Core::extend_lease(Replica& replica) {
  const std::optional<Instant> asked = asked_for(replica.grant);
  if (!replica.grant.counts || !asked) return;
  replica.lease_end = std::max(replica.lease_end, *asked + link::kLease);
  std::array ends{replicas_[0].lease_end, replicas_[1].lease_end, replicas_[2].lease_end};
  std::sort(ends.begin(), ends.end());
  lease_end_ = ends[1];
}

void Core::choose_primary() {
  const Slot slot = epoch_ % kReplicas;
  const Replica& replica = replicas_[slot];
  const link::Grant& grant = replica.grant;
  if (!(replica.data_up && grant.serving && grant.epoch == epoch_ && grant.group == group_)) {
    primary_.reset();
  } else if (!primary_) {
    primary_ = slot;
    backlog_.rewind();
    check_ages_ = true;
  }
}

void Core::note_service(Instant now) {
  if (now >= lease_end_) return;
  last_served_ = now;
  refusing_ = false;
  if (std::exchange(stalled_, false)) next_report_ = Instant::min();
}

void Core::receive(Slot slot, const link::Outbound& outbound, Instant now) {
  const bool genuine =
      group_ != 0 && replicas_.at(slot).grant.group == group_ && outbound.epoch % kReplicas == slot;
  if (genuine) raise_epoch(outbound.epoch);
  const bool current = genuine && outbound.epoch == epoch_;
  if (current) {
    log_bytes_ = std::max(log_bytes_, outbound.log_bytes);
    if (primary_ == slot) backlog_.settle(outbound.settled);
  }
  if (!current || now >= lease_end_) {
    counters_.bytes_fenced += outbound.packets.size();
    return;
  }
  stamp_.committed = std::max(stamp_.committed, outbound.stamp.committed);
  if (outbound.stamp.released.index > stamp_.released.index)
    stamp_.released = outbound.stamp.released;
  if (!std::exchange(witness_, true)) next_report_ = Instant::min();
  if (primary_ == slot) note_service(now);
  if (outbound.packets.empty()) return;
  counters_.bytes_out += outbound.packets.size();
  ports_.pass_to_clients(outbound.packets);
}

void Core::receive_from_client(ByteView packet, Instant now) {
  const std::optional<tcp::Segment> segment = tcp::peek_segment(packet);
  if (!segment) {
    if (const auto fragment = tcp::parse_fragment(packet)) return take_fragment(*fragment, now);
  }
  const bool wanted = segment ? segment->destination.address == virtual_address_
                              : is_useful_icmp(packet, virtual_address_);
  if (!wanted) return;
  ++counters_.packets_in;
  counters_.bytes_in += packet.size();
  // Clients' packets show that this gateway ran and had a network. Else it may have had neither.
  if (now - std::exchange(last_input_, now) > kHarmlessSilence) doubt_for(time_to_redial(), now);
  if (segment && segment->opens()) {
    if (!published_.contains(segment->destination.port)) {
      return refuse(packet, counters_.connections_to_closed_ports);
    }
    if (refusing_) return turn_away(packet, now);
  }
  hold(packet, segment ? flow_of(*segment) : 0, now);
}

void Core::take_fragment(const tcp::Fragment& fragment, Instant now) {
  const std::optional<Bytes> whole = reassembler_.add(fragment, now);
  if (!whole) return;
  ++counters_.packets_reassembled;
  receive_from_client(*whole, now);
}

void Core::hold(ByteView packet, Flow flow, Instant now) {
  if (!backlog_.add(packet, flow, log_bytes_, now)) ++counters_.packets_dropped;
}

Duration Core::time_to_redial() const {
  Duration farthest{};
  for (const Replica& replica : replicas_) farthest = std::max(farthest, replica.distance.get());
  return std::min(kTimeToRedial + kRoundTripsToRedial * farthest, kLongestDoubt);
}

void Core::note_freeze(Instant now) {
  doubt_for(kLongestDoubt, now);
}

void Core::doubt_for(Duration time, Instant now) {
  doubtful_until_ = std::max(doubtful_until_, now + time);
}

void Core::turn_away(ByteView syn, Instant now) {
  if (now >= doubtful_until_) {
    refuse(syn, counters_.connections_refused);
  } else if (doubtful_.size() < kMostDoubtfulSyns && syn.size() <= kLargestDoubtfulSyn) {
    doubtful_.push_back({now + kLongestDoubt, copy_of(syn)});
  } else {
    ++counters_.packets_dropped;
  }
}

Instant Core::next_refusal() const {
  return doubtful_.empty() ? kNever : std::min(doubtful_.front().refuse_by, doubtful_until_);
}

void Core::resolve_doubts(Instant now) {
  for (; !doubtful_.empty(); doubtful_.pop_front()) {
    const DoubtfulSyn& syn = doubtful_.front();
    if (refusing_ && now < next_refusal()) return;
    if (refusing_) {
      refuse(syn.packet, counters_.connections_refused);
    } else if (now < syn.refuse_by) {
      hold(syn.packet, flow_of(*tcp::peek_segment(syn.packet)), now);
    }
  }
}

void Core::refuse(ByteView packet, uint64_t& count) {
  const std::optional<tcp::Segment> syn = tcp::parse_segment(packet);
  if (!syn) return;
  ++count;
  tcp::append_segment(refusals_, tcp::reset_for(*syn));
}

void Core::run(Instant now) {
  if (now >= next_report_) send_reports(now);
  if (std::exchange(check_ages_, false)) backlog_.expire(log_bytes_, now);
  if (!refusing_ && now >= last_served_ + kRefuseAfter) {
    refusing_ = true;
    backlog_.discard_syns();
  }
  resolve_doubts(now);
  if (!refusals_.empty()) ports_.refuse_clients(std::exchange(refusals_, {}));
  // Without a lease the replies would be dropped, and clients would have to wait for a timeout.
  if (primary_ && now < lease_end_) send_batches();
}

void Core::send_reports(Instant now) {
  asked_[++serial_ % asked_.size()] = now;
  next_report_ = now + link::kLeaseRenewal;
  check_ages_ = true;
  stalled_ |= now - last_served_ >= link::kLongStall;
  const link::Report report{serial_, group_, epoch_, stamp_, witness_, acknowledged_, stalled_};
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (replicas_[slot].control_up) ports_.send_report(slot, report);
  }
}

void Core::send_batches() {
  while (ports_.data_link_has_room(*primary_)) {
    const Backlog::Batch* batch = backlog_.take();
    if (batch == nullptr) return;
    if (batch->redelivered) counters_.bytes_redelivered += batch->packets.size();
    ports_.send_inbound(*primary_, {epoch_, batch->serial, batch->redelivered, batch->packets});
  }
}

Instant Core::deadline() const {
  return std::min(next_report_, refusing_ ? next_refusal() : last_served_ + kRefuseAfter);
}

}  // namespace understudy::gateway
