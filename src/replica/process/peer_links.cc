#include "replica/process/peer_links.h"

#include "base/report.h"

namespace understudy::replica {
namespace {

using link::Purpose;
using log::Channel;

constexpr Duration kIntakePeriod = 500ms;

}  // namespace

PeerLinks::PeerLinks(link::Hub& hub, Core& core) : hub_(hub), core_(core) {
  for (Slot peer = 0; peer < kReplicas; ++peer) {
    peers_.at(peer).data.emplace(hub_, handlers(peer, Channel::kData));
  }
}

link::Handlers PeerLinks::handlers(Slot peer, Channel channel) {
  return {
      .message =
          [=, this](const link::Message& message) {
            if (channel == Channel::kData) intake_ += message.size();
            core_.peer_said(peer, message.as<PeerMessage>(), Clock::now());
          },
      .up = [=, this] { core_.peer_link_changed(peer, channel, true, Clock::now()); },
      .down =
          [=, this](const std::string& reason) {
            if (channel == Channel::kControl) {
              report_warning("lost the link to {}: {}", peers_.at(peer).node.name, reason);
            }
            core_.peer_link_changed(peer, channel, false, Clock::now());
          },
  };
}

void PeerLinks::replace_control(Slot peer, link::Link link) {
  const bool was_up = std::exchange(peers_.at(peer).control, std::move(link)).up();
  if (was_up) core_.peer_link_changed(peer, Channel::kControl, false, Clock::now());
}

void PeerLinks::configure(const Membership& membership) {
  slot_ = membership.slot;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    Peer& peer = peers_.at(slot);
    const config::Node& node = membership.node(slot);
    const config::Node old = std::exchange(peer.node, node);
    if (old.name == node.name && old.address == node.address) continue;
    replace_control(slot, {});
    peer.data->close();
    if (slot <= slot_) continue;
    peer.control = link::Dialer(hub_, node.address, membership.hello(Purpose::kPeerControl, slot),
                                handlers(slot, Channel::kControl));
    peer.data->dial(node.address, membership.hello(Purpose::kPeerData, slot));
  }
}

bool PeerLinks::accept(Slot peer, Purpose purpose, link::Link link) {
  if (purpose == Purpose::kPeerControl) {
    link.set_handlers(handlers(peer, Channel::kControl));
    replace_control(peer, std::move(link));
    core_.peer_link_changed(peer, Channel::kControl, true, Clock::now());
  } else if (purpose == Purpose::kPeerData || purpose == Purpose::kStrand) {
    peers_.at(peer).data->accept(purpose, std::move(link));
  } else {
    return false;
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
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == slot_) continue;
    link::Bundle& data = *peers_.at(slot).data;
    peers_.at(slot).control.set_resting(core_.rests(), now);
    data.set_resting(core_.rests(), now);
    data.set_round_trip(node.distance_to(slot), now);
    if (changed && leader != slot_) data.warm_up(leader ? 0 : std::max(last_intake_, intake_), now);
  }
}

void PeerLinks::send(Slot peer, Channel channel, const PeerMessage& message) {
  Peer& links = peers_.at(peer);
  channel == Channel::kControl ? links.control.send(message) : links.data->send(message);
}

}  // namespace understudy::replica
