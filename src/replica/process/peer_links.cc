#include "replica/process/peer_links.h"

#include "base/report.h"
#include "link/transport/sender_name.h"

namespace understudy::replica {
namespace {

using link::Purpose;
using log::Channel;

constexpr Duration kIntakePeriod = 500ms;
// Releases before it have no holders.
constexpr uint32_t kFirstProtocolWithSeats = 7;

// These words follow a caller's name and address, where earlier releases ignore them.
std::string holders_of_link(HolderId caller, HolderId callee) {
  return fmt::format(" from {:016x} to {:016x}", caller, callee);
}

}  // namespace

PeerLinks::PeerLinks(link::Hub& hub, Core& core, const Membership& membership)
    : hub_(hub), core_(core), membership_(membership) {
  for (Slot peer = 0; peer < kReplicas; ++peer) {
    peers_.at(peer).data.emplace(hub_, handlers(peer, Channel::kData));
  }
}

link::Handlers PeerLinks::handlers(Slot slot, Channel channel) {
  Peer& peer = peers_.at(slot);
  return {
      .message =
          [=, this, &peer](const link::Message& message) {
            if (channel == Channel::kData) intake_ += message.size();
            if (channel == Channel::kControl) peer.is_heard = true;
            core_.peer_said(slot, message.as<PeerMessage>(), Clock::now());
          },
      .up = [=, this] { link_came_up(slot, channel); },
      .down =
          [=, this, &peer](const std::string& reason) {
            if (channel == Channel::kControl && std::exchange(peer.is_heard, false)) {
              report_warning("lost the link to {}: {}", peer.seat.place.name, reason);
            }
            core_.peer_link_changed(slot, channel, false, Clock::now());
          },
  };
}

// An earlier release answers a call that is meant for any holder.
void PeerLinks::link_came_up(Slot slot, Channel channel) {
  Peer& peer = peers_.at(slot);
  if (is_outdated(slot)) return;
  if (channel == Channel::kControl && peer.seat.holder != 0 &&
      peer.control.version() < kFirstProtocolWithSeats) {
    return peer.control.drop("it does not hold the seat");
  }
  core_.peer_link_changed(slot, channel, true, Clock::now());
}

void PeerLinks::replace_control(Slot peer, link::Link link) {
  peers_.at(peer).is_heard = false;
  const bool was_up = std::exchange(peers_.at(peer).control, std::move(link)).up();
  if (was_up) core_.peer_link_changed(peer, Channel::kControl, false, Clock::now());
}

bool PeerLinks::is_outdated(Slot peer) const {
  return peers_.at(peer).severances != core_.severances(peer);
}

void PeerLinks::hang_up(Slot slot) {
  Peer& peer = peers_.at(slot);
  replace_control(slot, {});
  peer.data->close();
  peer.is_dialled = false;
  peer.seat = core_.seating().seats().of.at(slot);
  peer.severances = core_.severances(slot);
}

// It dials without waiting for the roll call, so that a holder which restarts is linked at once.
void PeerLinks::follow_seat(Slot slot) {
  Peer& peer = peers_.at(slot);
  const Seating& seating = core_.seating();
  const bool is_unwelcome = !peer.is_heard && roll_call_.is_turned_away_by(slot);
  if (is_outdated(slot) || (peer.is_dialled && is_unwelcome)) hang_up(slot);
  if (slot < membership_.slot || peer.is_dialled || is_unwelcome) return;
  if (!seating.admits(slot, peer.seat.holder, peer.seat.place)) return;
  const auto hello = [&](Purpose purpose) {
    link::Hello hello = membership_.hello(purpose, peer.seat.place);
    hello.sender += holders_of_link(seating.holder(), peer.seat.holder);
    return hello;
  };
  peer.is_dialled = true;
  peer.control = link::Dialer(hub_, peer.seat.place.address, hello(Purpose::kPeerControl),
                              handlers(slot, Channel::kControl));
  peer.data->dial(peer.seat.place.address, hello(Purpose::kPeerData));
}

bool PeerLinks::accept(const link::Hello& hello, link::Link& link) {
  if (hello.purpose == Purpose::kRollCall) {
    roll_call_.accept(std::move(link));
    return true;
  }
  const Seating& seating = core_.seating();
  const auto& seats = seating.seats().of;
  const auto seat = std::ranges::find_if(seats, [&](const Seat& each) {
    return link::is_name_at(hello.sender, each.place.name, each.place.address);
  });
  const Slot slot = seat - seats.begin();
  const bool is_data = hello.purpose == Purpose::kPeerData || hello.purpose == Purpose::kStrand;
  if (slot >= membership_.slot || (!is_data && hello.purpose != Purpose::kPeerControl))
    return false;
  if (is_outdated(slot)) hang_up(slot);

  const bool is_holder =
      hello.version < kFirstProtocolWithSeats
          ? seat->holder == 0
          : hello.sender.ends_with(holders_of_link(seat->holder, seating.holder()));
  if (!is_holder || !seating.admits(slot, seat->holder, seat->place)) {
    // A refusal would put the next call off for a second, and the roll call settles this sooner.
    if (!peers_.at(slot).is_heard) return true;
    throw Error("another replica holds the seat of {}; stop this one if it has been replaced",
                describe_place(seat->place));
  }
  if (is_data) {
    peers_.at(slot).data->accept(hello.purpose, std::move(link));
  } else {
    link.set_handlers(handlers(slot, Channel::kControl));
    replace_control(slot, std::move(link));
    link_came_up(slot, Channel::kControl);
  }
  return true;
}

// Whoever wins an election must at once pass on what clients sent meanwhile, over a link that was
// idle. Padding in proportion to the recent load asks no more of the path than that load did.
void PeerLinks::turn(Instant now) {
  if (now >= period_end_) {
    last_intake_ = std::exchange(intake_, 0);
    period_end_ = now + kIntakePeriod;
  }
  const log::Node& node = core_.node();
  const std::optional<Slot> leader = node.leader();
  const bool changed = std::exchange(leader_, leader) != leader;
  std::array<bool, kReplicas> missing{};
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == membership_.slot) continue;
    follow_seat(slot);
    missing.at(slot) = !peers_.at(slot).is_heard;
    link::Bundle& data = *peers_.at(slot).data;
    peers_.at(slot).control.set_resting(core_.rests(), now);
    data.set_resting(core_.rests(), now);
    data.set_round_trip(node.distance_to(slot), now);
    if (leader && leader != membership_.slot && leader != slot) data.try_full_packet(now);
    if (changed && leader != membership_.slot) {
      data.warm_up(leader ? 0 : std::max(last_intake_, intake_), now);
    }
  }
  roll_call_.turn(missing);
}

void PeerLinks::send(Slot peer, Channel channel, const PeerMessage& message) {
  Peer& links = peers_.at(peer);
  channel == Channel::kControl ? links.control.send(message) : links.data->send(message);
}

}  // namespace understudy::replica
