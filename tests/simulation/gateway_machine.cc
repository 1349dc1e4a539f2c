#include "tests/simulation/gateway_machine.h"

#include "base/packet_batch.h"

namespace understudy::simulation {
namespace {

constexpr size_t kControl = 0;
constexpr size_t kData = 1;
constexpr uint64_t kMostQueued = 64 * kKiB;

}  // namespace

GatewayMachine::GatewayMachine(World& world, Auditor& auditor, tcp::Route route,
                               std::function<void(Bytes)> to_clients)
    : Machine(world, fmt::format("g{}", route)),
      auditor_(auditor),
      route_(route),
      to_clients_(std::move(to_clients)) {}

void GatewayMachine::connect(ReplicaMachine& replica) {
  Neighbour& neighbour = neighbours_.emplace_back(Neighbour{&replica});
  neighbour.links =
      replica.connect_gateway(route_, end_at(neighbour, kControl), end_at(neighbour, kData));
  if (!links_[replica.slot()][kControl]) links_[replica.slot()] = neighbour.links;
}

bool GatewayMachine::dials(const ReplicaMachine& replica) const {
  return core_->place_of(replica.slot()).address == replica.address && !replica.is_destroyed;
}

Link::End GatewayMachine::end_at(Neighbour& neighbour, size_t channel) {
  const auto is_willing = [this, &neighbour] { return dials(*neighbour.machine); };
  const auto on_up = [=, this, &neighbour] {
    if (!is_willing()) return neighbour.links[channel]->sever();
    hang_up_on_the_displaced();
    links_[neighbour.machine->slot()] = neighbour.links;
    set_open(neighbour, channel, true);
  };
  const auto on_message = [=, this, &neighbour](ByteView bytes) {
    if (!neighbour.is_open[channel]) return;
    receive(neighbour.machine->slot(), bytes);
    if (channel == kControl) hang_up_on_the_displaced();
  };
  return {this, on_up, [=, this, &neighbour] { set_open(neighbour, channel, false); }, on_message,
          is_willing};
}

void GatewayMachine::set_open(Neighbour& neighbour, size_t channel, bool open) {
  if (std::exchange(neighbour.is_open[channel], open) == open) return;
  const Slot slot = neighbour.machine->slot();
  channel == kControl ? core_->set_control_link(slot, open) : core_->set_data_link(slot, open);
}

void GatewayMachine::hang_up_on_the_displaced() {
  for (Neighbour& neighbour : neighbours_) {
    for (const size_t channel : {kControl, kData}) {
      if (!neighbour.is_open[channel] || dials(*neighbour.machine)) continue;
      set_open(neighbour, channel, false);
      neighbour.links[channel]->sever();
    }
  }
}

void GatewayMachine::reload() {
  post([this] {
    core_->list(file);
    hang_up_on_the_displaced();
  });
}

void GatewayMachine::on_start() {
  core_.emplace(kServerEndpoint.address, static_cast<Ports&>(*this), now());
  core_->list(file);
  for (Neighbour& neighbour : neighbours_) neighbour.is_open = {};
  witness_ = false;
}

Instant GatewayMachine::turn() {
  waits_for_room_ = false;
  core_->run(now());
  return std::min(core_->deadline(), waits_for_room_ ? now() + 1ms : kNever);
}

void GatewayMachine::receive(Slot slot, ByteView bytes) {
  const auto message = decode<link::ToGateway>(bytes);
  if (const auto* grant = std::get_if<link::Grant>(&message)) {
    return core_->receive(slot, *grant, now());
  }
  if (const auto* trial = std::get_if<link::Trial>(&message))
    return core_->receive(slot, *trial, now());
  auto outbound = std::get<link::Outbound>(message);
  const SharedBytes batch = outbound.packets.joined();
  outbound.packets = Pieces(batch);
  const uint64_t fenced = core_->counters().bytes_fenced;
  if (core_->waiting_bytes() == 0) senders_.clear();
  senders_[batch.data()] = {batch, outbound.epoch, outbound.stamp.released.index};
  core_->receive(slot, outbound, now());
  if (core_->counters().bytes_fenced != fenced) world().count("batch fenced");
  if (core_->waiting_bytes() > 0) world().count("batch waited for a lease");
}

void GatewayMachine::send_to_client(ByteView packet) {
  if (world().now() >= mute_until_) to_clients_(copy_of(packet));
}

void GatewayMachine::receive_from_client(Bytes packet) {
  if (!hears_clients()) return;
  post([this, packet = std::move(packet)] { core_->receive_from_client(packet, now()); });
}

void GatewayMachine::send_report(Slot slot, const link::Report& report) {
  witness_ = report.witness;
  links_[slot][kControl]->send(*this, encode(link::ToReplica(report)));
}

bool GatewayMachine::data_link_has_room(Slot slot) {
  waits_for_room_ = links_[slot][kData]->queued_bytes(*this) >= kMostQueued;
  return !waits_for_room_;
}

link::Delivery GatewayMachine::delivery_to(Slot slot) {
  return links_[slot][kData]->delivery(*this);
}

void GatewayMachine::send_trial(Slot slot, const link::Trial& trial) {
  world().count("path tried");
  links_[slot][kData]->send(*this, encode(link::ToReplica(trial)));
}

void GatewayMachine::send_inbound(Slot slot, const link::Inbound& inbound) {
  if (inbound.redelivered) world().count("batch re-delivered");
  links_[slot][kData]->send(*this, encode(link::ToReplica(inbound)));
}

void GatewayMachine::pass_to_clients(const SharedBytes& packets) {
  const Sender sender = senders_.at(packets.data());
  auditor_.output_passes(sender.epoch, sender.released);
  for_each_packet(packets, [&](ByteView packet) {
    auditor_.gateway_passes(sender.epoch, tcp::peek_segment(packet).value());
    send_to_client(packet);
  });
}

void GatewayMachine::refuse_clients(ByteView packets) {
  for_each_packet(packets, [&](ByteView packet) { send_to_client(packet); });
}

}  // namespace understudy::simulation
