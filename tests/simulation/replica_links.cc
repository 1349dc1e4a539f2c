// A simulated replica's links to its peers follow the seats, as in
// src/replica/process/peer_links.cc and roll_call.cc.
#include "tests/simulation/replica_machine.h"

namespace understudy::simulation {

void ReplicaMachine::Socket::close() {
  if (std::exchange(is_open, false)) link->sever();
}

void ReplicaMachine::connect(ReplicaMachine& a, ReplicaMachine& b) {
  Neighbour& of_a = a.neighbours_.emplace_back(Neighbour{&b});
  Neighbour& of_b = b.neighbours_.emplace_back(Neighbour{&a});
  for (const log::Channel channel : {log::Channel::kControl, log::Channel::kData}) {
    const auto number = static_cast<size_t>(channel);
    of_a.by_channel[number].link = of_b.by_channel[number].link =
        &a.network_.connect(a.peer_end(of_a, channel), b.peer_end(of_b, channel));
  }
  of_a.call.link = of_b.called.link = &a.network_.connect(a.calling_end(of_a), b.called_end(of_b));
  of_b.call.link = of_a.called.link = &a.network_.connect(b.calling_end(of_b), a.called_end(of_a));
  if (!a.peers_[b.slot()].machine) a.peers_[b.slot()].machine = &b;
  if (!b.peers_[a.slot()].machine) b.peers_[a.slot()].machine = &a;
}

// The lower slot dials. So a machine that has lost its address can still link with higher ones.
Link::End ReplicaMachine::peer_end(Neighbour& neighbour, log::Channel channel) {
  const ReplicaMachine* other = neighbour.machine;
  const Slot peer = other->slot();
  Socket* socket = &neighbour.by_channel[static_cast<size_t>(channel)];
  const auto is_willing = [=, this] {
    return !is_destroyed && (peer < slot() || other->is_at_its_place()) &&
           core_->seating().admits(peer, other->settings_.holder, other->place());
  };
  const auto on_up = [=, this] {
    close_outdated_links();
    if (!is_willing()) return socket->link->sever();
    socket->is_open = true;
    core_->peer_link_changed(peer, channel, true, now());
  };
  const auto on_down = [=, this] {
    if (!std::exchange(socket->is_open, false)) return;
    if (channel == log::Channel::kControl) peers_[peer].is_heard = false;
    core_->peer_link_changed(peer, channel, false, now());
  };
  const auto on_message = [=, this](ByteView bytes) {
    if (!socket->is_open) return;
    if (channel == log::Channel::kControl) peers_[peer].is_heard = true;
    hear(peer, bytes);
  };
  return {this, on_up, on_down, on_message, is_willing};
}

// A holder that has lost its address may keep its links, so a rival's call prompts a roll call too.
bool ReplicaMachine::is_in_question(const ReplicaMachine& other) const {
  const Seat seat = core_->seating().seat_to_call(other.slot());
  return seat.place.address == other.address &&
         (!peers_[other.slot()].is_heard || std::ranges::any_of(neighbours_, [&](const auto& each) {
           return each.called.is_open && each.machine->place() == seat.place &&
                  each.machine->settings_.holder != seat.holder;
         }));
}

void ReplicaMachine::introduce_on(Link& link) {
  const replica::Introduction own = core_->introduction();
  link.send(*this, encode(own), encode(own, kTimedVersion).size());
}

Link::End ReplicaMachine::calling_end(Neighbour& neighbour) {
  const Slot peer = neighbour.machine->slot();
  const auto is_willing = [this, &neighbour] {
    return !is_destroyed && is_in_question(*neighbour.machine);
  };
  const auto on_up = [=, this, &neighbour] {
    if (!is_willing()) return neighbour.call.link->sever();
    neighbour.call.is_open = true;
    neighbour.dialled = core_->seating().seat_to_call(peer);
    introduce_on(*neighbour.call.link);
  };
  const auto on_message = [=, this, &neighbour](ByteView bytes) {
    if (!neighbour.call.is_open) return;
    core_->peer_answered(peer, neighbour.dialled, decode<replica::Introduction>(bytes), now());
  };
  return {this, on_up, [&neighbour] { neighbour.call.is_open = false; }, on_message, is_willing};
}

Link::End ReplicaMachine::called_end(Neighbour& neighbour) {
  const auto on_up = [this, &neighbour] {
    neighbour.called.is_open = true;
    introduce_on(*neighbour.called.link);
  };
  const auto on_message = [this](ByteView bytes) {
    core_->peer_introduced(decode<replica::Introduction>(bytes), now());
  };
  return {this, on_up, [&neighbour] { neighbour.called.is_open = false; }, on_message,
          [this] { return !is_destroyed; }};
}

Link* ReplicaMachine::link_to(Slot peer, log::Channel channel) {
  if (peers_[peer].severances != core_->severances(peer)) return nullptr;
  for (const Neighbour& neighbour : neighbours_) {
    const Socket& socket = neighbour.by_channel[static_cast<size_t>(channel)];
    if (neighbour.machine->slot() == peer && socket.is_open) return socket.link;
  }
  return nullptr;
}

void ReplicaMachine::close_outdated_links() {
  for (Slot peer = 0; peer < kReplicas; ++peer) {
    const uint64_t severances = core_->severances(peer);
    if (std::exchange(peers_[peer].severances, severances) == severances) continue;
    peers_[peer].is_heard = false;
    for (Neighbour& neighbour : neighbours_) {
      if (neighbour.machine->slot() != peer) continue;
      std::ranges::for_each(neighbour.by_channel, &Socket::close);
    }
  }
}

void ReplicaMachine::follow_seats() {
  close_outdated_links();
  bool is_in_a_call = false;
  for (Neighbour& neighbour : neighbours_) {
    PeerLinks& peer = peers_[neighbour.machine->slot()];
    const Seat& seat = core_->seating().seats().of[neighbour.machine->slot()];
    if (seat.place.address == neighbour.machine->address) peer.machine = neighbour.machine;
    if (neighbour.call.is_open &&
        (!is_in_question(*neighbour.machine) || neighbour.dialled != seat))
      neighbour.call.close();
    is_in_a_call |= neighbour.call.is_open || neighbour.called.is_open;
  }
  if (is_in_a_call && std::exchange(introduced_, encode(core_->introduction())) != introduced_) {
    for (const Neighbour& neighbour : neighbours_) {
      for (const Socket& socket : {neighbour.call, neighbour.called}) {
        if (socket.is_open) introduce_on(*socket.link);
      }
    }
  }
  if (!core_->must_start_again()) return;
  stopped_ = true;
  world().count("holder ousted");
  world().after(0ns, [this, ousted = life()] {
    if (life() != ousted) return;
    crash();
    network_.sever_links_of(*this);
    start();
  });
}

void ReplicaMachine::forget_links() {
  introduced_ = {};
  for (PeerLinks& peer : peers_) {
    peer.severances = 0;
    peer.is_heard = false;
  }
  for (Neighbour& neighbour : neighbours_) {
    for (Socket& socket : neighbour.by_channel) socket.is_open = false;
    neighbour.call.is_open = neighbour.called.is_open = false;
  }
}

}  // namespace understudy::simulation
