#include "gateway/core.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "base/packet_batch.h"
#include "base/rest.h"
#include "base/probe.h"

namespace understudy::gateway {
namespace {

// A lease is kept for so long after the last packet. The next request has one before its reply.
constexpr Duration kLeaseLinger = 500ms;
constexpr size_t kMostWaitingBytes = 32 * kMiB;

bool is_useful_beside_tcp(ByteView packet, const DualAddress& virtual_address) {
  return virtual_address.contains(
      std::visit(Overloaded{
                     [](const tcp::EchoRequest& echo) { return echo.destination; },
                     [](const tcp::TooBig& report) { return report.source.address; },
                     [](const tcp::Unreachable& report) { return report.source.address; },
                     [](const tcp::Datagram& datagram) { return datagram.destination.address; },
                     [](const auto&) { return IpAddress(); },
                 },
                 tcp::parse_packet(packet)));
}

}  // namespace

Core::Core(const DualAddress& virtual_address, Ports& ports, Instant now)
    : virtual_address_(virtual_address), ports_(ports), refusal_(now) {}

void Core::set_control_link(Slot slot, bool up) {
  replicas_.at(slot).control_up = up;
  fence_.lose_touch(slot);
  if (up) fence_.report_soon();
  choose_primary();
}

void Core::set_data_link(Slot slot, bool up) {
  replicas_.at(slot).data_up = up;
  // What the last connection carried may never have arrived.
  if (primary_ == slot) primary_.reset();
  choose_primary();
}

void Core::receive(Slot slot, const link::Grant& grant, Instant now) {
  const GroupId group_before = fence_.group();
  const Epoch epoch_before = epoch();
  const bool had_contact = has_contact(now);
  measure_distance(slot, grant, now);
  refusal_.hear_replica(slot, grant.serving || grant.epoch > epoch_before, now);
  if (grant.serving) refusal_.hear_of_service(now, now);
  if (grant.served) refusal_.hear_of_service(now - link::kOldestHearsay, now);
  if (grant.outdone) service_.slow = now;
  service_.heard_majority = refusal_.heard_majority();
  fence_.hear(slot, grant, now);

  const bool new_group = fence_.group() != group_before;
  if (new_group && group_before != 0) backlog_.start_over();
  if (new_group || epoch() != epoch_before) {
    primary_.reset();
    drop_waiting();
  }
  backlog_.note_log_bytes(fence_.log_bytes());
  choose_primary();
  if (primary_ == slot || (primary_ && !had_contact)) note_service(now);
  pass_waiting(now);
}

void Core::measure_distance(Slot slot, const link::Grant& grant, Instant now) {
  const std::optional<Instant> asked = fence_.lease().asked_at(grant.serial);
  if (!asked) return;
  replicas_.at(slot).distance.add(now - *asked);
  refusal_.set_distance(longest_distance());
}

Duration Core::longest_distance() const {
  return std::max({distance_to(0), distance_to(1), distance_to(2)});
}

void Core::choose_primary() {
  const std::optional<Slot> slot = fence_.primary();
  if (!slot || !replicas_.at(*slot).data_up) {
    primary_.reset();
  } else if (!primary_) {
    primary_ = slot;
    backlog_.rewind();
    check_ages_ = true;
  }
}

Service Core::service() const {
  Service service = service_;
  service.confirmed = refusal_.confirmed();
  return service;
}

void Core::note_service(Instant now) {
  if (!has_contact(now)) return;
  service_.note(now);
  refusal_.note_service(now);
  if (std::exchange(stalled_, false)) fence_.report_soon();
}

void Core::receive(Slot slot, const link::Outbound& outbound, Instant now) {
  const Epoch epoch_before = epoch();
  const Fence::Verdict verdict = fence_.judge(slot, outbound, now);
  if (epoch() != epoch_before) drop_waiting();
  choose_primary();
  if (verdict != Fence::Verdict::kStale) {
    backlog_.note_log_bytes(outbound.log_bytes);
    backlog_.note_horizon(outbound.horizon);
    if (primary_ == slot) {
      backlog_.settle(outbound.settled,
                      [this](const tcp::Segment& syn) { refusal_.note_accepted(syn); });
    }
  }
  if (verdict != Fence::Verdict::kPass) {
    counters_.bytes_fenced += outbound.packets.size();
    return;
  }
  INVARIANT(outbound.epoch == epoch() && fence_.awaits_lease(now));
  if (primary_ == slot) note_service(now);
  if (outbound.packets.empty()) return;
  heard_output_ = now;
  if (waiting_bytes_ >= kMostWaitingBytes) drop_waiting();
  waiting_bytes_ += waiting_.emplace_back(outbound.packets.joined()).size();
  pass_waiting(now);
}

void Core::take_back(SharedBytes packets) {
  waiting_bytes_ += packets.size();
  waiting_.insert(waiting_.begin(), std::move(packets));
}

void Core::pass_waiting(Instant now) {
  if (!fence_.has_lease(now)) return;
  counters_.bytes_out += std::exchange(waiting_bytes_, 0);
  for (const SharedBytes& packets : waiting_) ports_.pass_to_clients(packets);
  waiting_.clear();
}

void Core::drop_waiting() {
  counters_.bytes_fenced += std::exchange(waiting_bytes_, 0);
  waiting_.clear();
}

bool Core::needs_lease(Instant now) const {
  return now < std::max(heard_client_, heard_output_) + kLeaseLinger || !waiting_.empty();
}

bool Core::is_calm(Instant now) const {
  const auto is_linked = [](const Replica& each) { return each.control_up && each.data_up; };
  return !needs_lease(now) && primary_ && !stalled_ && held_bytes() == 0 && has_contact(now) &&
         now >= woken_at_ + kRest && std::ranges::all_of(replicas_, is_linked);
}

// At rest the answers to one report stand until the next, which anything at all brings forward.
void Core::follow_rest(Instant now) {
  if (!said_calm_ || now >= fence_.next_report()) return;
  const bool has_begun = service_.rests(now);
  if (!is_calm(now) || (has_begun && !rests())) return fence_.report_soon();
  if (has_begun || !rests() || !fence_.is_answered()) return;
  service_.last = tick_before(reported_at_ + kRest);
  refusal_.rest_until(service_.last);
  fence_.rest_until(service_.last);
}

void Core::receive(Slot slot, const link::Trial& trial, Instant) {
  if (ports_.data_link_has_room(slot)) ports_.send_trial(slot, trial);
}

void Core::receive_from_client(ByteView packet, Instant now) {
  if (packet.size() > kMaxPacketSize) return;
  const std::optional<tcp::Segment> segment = tcp::peek_segment(packet);
  if (!segment) {
    if (const auto fragment = tcp::parse_fragment(packet)) return take_fragment(*fragment, now);
  }
  const bool wanted = segment ? virtual_address_.contains(segment->destination.address)
                              : is_useful_beside_tcp(packet, virtual_address_);
  // The server would take it for a local client.
  if (!wanted || (segment && segment->source.address.is_loopback())) return;
  ++counters_.packets_in;
  counters_.bytes_in += packet.size();
  heard_client_ = now;
  if (segment)
    std::tie(service_.client, service_.client_heard) = std::tie(segment->source.address, now);
  refusal_.hear_client(now);
  if (segment && segment->opens()) return take_syn(packet, *segment, now);
  hold(packet, segment, now);
}

void Core::take_fragment(const tcp::Fragment& fragment, Instant now) {
  const std::optional<Bytes> whole = reassembler_.add(fragment, now);
  if (!whole) return;
  ++counters_.packets_reassembled;
  receive_from_client(*whole, now);
}

void Core::take_syn(ByteView packet, const tcp::Segment& syn, Instant now) {
  if (!published_.contains(syn.destination.port)) {
    return refuse(packet, counters_.connections_to_closed_ports);
  }
  switch (refusal_.judge(packet, now)) {
    case Refusal::Verdict::kAdmit:
      return hold(packet, syn, now);
    case Refusal::Verdict::kRefuse:
      return refuse(packet, counters_.connections_refused);
    case Refusal::Verdict::kNoRoom:
      ++counters_.packets_dropped;
      return;
    case Refusal::Verdict::kWait:
      return;
  }
}

void Core::hold(ByteView packet, const std::optional<tcp::Segment>& segment, Instant now) {
  const bool is_syn = segment && segment->opens();
  const bool is_bare = segment && segment->flags == tcp::kAck && segment->payload.empty();
  send_at_ = std::min(send_at_, now + (is_bare ? 1us * probe::knob(probe::kHoldAcks) : 0us));
  if (!backlog_.add(packet, flow_of(segment), is_syn, now)) ++counters_.packets_dropped;
}

void Core::refuse(ByteView packet, uint64_t& count) {
  const std::optional<tcp::Segment> syn = tcp::parse_segment(packet);
  if (!syn) return;
  ++count;
  tcp::append_segment(resets_, tcp::reset_for(*syn));
}

void Core::run(Instant now) {
  meter_link(now);
  fence_.awaits_lease(now) ? pass_waiting(now) : drop_waiting();
  if (fence_.term() == 0ns && needs_lease(now)) fence_.report_soon();
  follow_rest(now);
  if (now >= fence_.next_report()) send_reports(now);
  if (std::exchange(check_ages_, false)) backlog_.expire(now);
  run_refusal(now);
  // Without contact the replies would be dropped, and clients would have to wait for a timeout.
  if (probe::knob(probe::kHoldAcks) && now < send_at_ && send_at_ != kNever) return;
  send_at_ = kNever;
  if (primary_ && has_contact(now)) send_batches();
}

void Core::meter_link(Instant now) {
  if (std::exchange(metered_epoch_, epoch()) != epoch()) choke_ = {};
  if (now < choke_.next_sample()) return;
  const bool was_choked = choke_.rate().has_value();
  choke_.sample(ports_.delivery_to(epoch() % kReplicas), now);
  if (choke_.rate() && !was_choked) fence_.report_soon();
}

void Core::run_refusal(Instant now) {
  if (refusal_.run(now)) backlog_.discard_syns();
  while (const std::optional<Refusal::Resolved> resolved = refusal_.resolve(now)) {
    if (resolved->refused) {
      refuse(resolved->syn, counters_.connections_refused);
    } else {
      hold(resolved->syn, tcp::peek_segment(resolved->syn), now);
    }
  }
  if (!resets_.empty()) ports_.refuse_clients(std::exchange(resets_, {}));
}

void Core::send_reports(Instant now) {
  check_ages_ = true;
  if (service_.rests(now)) refusal_.rest_until(service_.last = now);
  stalled_ |= now - refusal_.last_served() >= link::kLongStall;
  said_calm_ = is_calm(now) && fence_.is_answered();
  reported_at_ = now;
  const Duration term = needs_lease(now) ? fence_.lease().term_for(longest_distance()) : 0ns;
  link::Report report = fence_.make_report(term, now);
  report.stalled = stalled_;
  report.calm = said_calm_;
  if (held_bytes() > 0) report.choke = choke_.rate();  // Otherwise it is only returning a Trial.
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (replicas_[slot].control_up) ports_.send_report(slot, report);
  }
}

void Core::send_batches() {
  INVARIANT(primary_ == fence_.primary());
  while (ports_.data_link_has_room(*primary_)) {
    const Batch* batch = backlog_.take();
    if (batch == nullptr) return;
    if (batch->redelivered) counters_.bytes_redelivered += batch->packets.size();
    ports_.send_inbound(*primary_, {epoch(), batch->serial, batch->redelivered, batch->packets,
                                    batch->age.horizon});
  }
}

Instant Core::deadline() const {
  const Instant sample = primary_ && held_bytes() > 0 ? choke_.next_sample() : kNever;
  return std::min({fence_.next_report(), refusal_.deadline(), sample, send_at_});
}

}  // namespace understudy::gateway
