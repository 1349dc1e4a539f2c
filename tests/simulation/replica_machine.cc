#include "tests/simulation/replica_machine.h"

#include "base/packet_batch.h"

namespace understudy::simulation {
namespace {

constexpr size_t kControl = 0;
constexpr size_t kData = 1;

}  // namespace

ReplicaMachine::ReplicaMachine(Network& network, Auditor& auditor, replica::Settings settings)
    : Machine(network.world(), settings.names[settings.slot]),
      disk(*this, [this](const log::DiskResult& result) { core_->disk_finished(result); }),
      runtime(*this, checkpoint,
              [this](const runtime::Outcome& outcome) { core_->runtime_said(outcome, now()); }),
      network_(network),
      auditor_(auditor),
      settings_(std::move(settings)) {
  disk.on_durable = [this](const log::Entry& entry) { auditor_.entry_is_durable(slot(), entry); };
}

Link::End ReplicaMachine::peer_end(Slot peer, log::Channel channel) {
  return {this, [=, this] { core_->peer_link_changed(peer, channel, true, now()); },
          [=, this] { core_->peer_link_changed(peer, channel, false, now()); },
          [=, this](ByteView bytes) {
            core_->peer_said(peer, decode<replica::PeerMessage>(bytes), now());
          }};
}

void ReplicaMachine::connect(ReplicaMachine& a, ReplicaMachine& b) {
  PeerLinks links;
  for (const log::Channel channel : {log::Channel::kControl, log::Channel::kData}) {
    links.by_channel[static_cast<size_t>(channel)] =
        &a.network_.connect(a.peer_end(b.slot(), channel), b.peer_end(a.slot(), channel));
  }
  a.peers_[b.slot()] = {&b, links.by_channel};
  b.peers_[a.slot()] = {&a, links.by_channel};
}

std::array<Link*, 2> ReplicaMachine::connect_gateway(tcp::Route route, Link::End control,
                                                     Link::End data) {
  const auto on_message = [=, this](ByteView bytes) {
    core_->gateway_said(route, decode<link::ToReplica>(bytes), now());
  };
  const auto control_changed = [=, this] { core_->gateway_control_lost(route); };
  return gateways_[route] = {
             &network_.connect(std::move(control),
                               {this, control_changed, control_changed, on_message}),
             &network_.connect(
                 std::move(data),
                 {this, [=, this] { core_->gateway_data_changed(route, true); },
                  [=, this] { core_->gateway_data_changed(route, false); }, on_message})};
}

void ReplicaMachine::form() {
  const GroupId group = random() | 1;
  checkpoint = {{.group = group, .base = {{0, 1}, group, 0}}, encode(ModelServer{})};
  order([this](replica::Core& core, Instant now) { core.form(checkpoint->note, now); });
}

void ReplicaMachine::order(std::function<void(replica::Core&, Instant)> request) {
  post([this, request = std::move(request)] {
    try {
      request(*core_, now());
    } catch (const Error& refusal) {
      world().trace("{} refuses: {}", name(), refusal.what());
    }
  });
}

void ReplicaMachine::on_start() {
  core_.emplace(settings_, static_cast<Environment&>(*this), disk.image.recover(),
                stored_checkpoint(), now());
}

void ReplicaMachine::on_crash() {
  core_.reset();
  runtime.stop();
  disk.lose_power();
}

Instant ReplicaMachine::turn() {
  core_->turn(now());
  if (world().traced()) trace_state();
  return core_->deadline(now());
}

void ReplicaMachine::trace_state() {
  replica::Status status = this->status();
  if (status.why_not_ready.ends_with("behind")) status.why_not_ready = "its server is behind";
  const std::string state =
      fmt::format("{} in epoch {}{}{}; {:.40}", status.role, status.epoch,
                  status.counts ? "" : ", not counting", status.serving ? ", serving" : "",
                  status.why_not_ready.empty() ? "ready" : status.why_not_ready);
  if (std::exchange(traced_, state) == state) return;
  world().trace("{}: {} (last {}, committed {}, run {})", name(), state, core_->node().last().index,
                status.committed, status.executed);
}

void ReplicaMachine::send_to_peer(Slot peer, log::Channel channel,
                                  const replica::PeerMessage& message) {
  peers_[peer].by_channel[static_cast<size_t>(channel)]->send(*this, encode(message));
}

void ReplicaMachine::send_grant(tcp::Route gateway, const link::Grant& grant) {
  gateways_.at(gateway)[kControl]->send(*this, encode(link::ToGateway(grant)));
}

void ReplicaMachine::send_outbound(tcp::Route gateway, const link::Outbound& outbound) {
  for_each_packet(outbound.packets, [&](ByteView packet) {
    if (runtime.is_poisoned()) return;
    auditor_.primary_sends(tcp::peek_segment(packet).value(), runtime.server());
  });
  gateways_.at(gateway)[kData]->send(*this, encode(link::ToGateway(outbound)));
}

size_t ReplicaMachine::queued_for(tcp::Route gateway) const {
  return gateways_.at(gateway)[kData]->queued_bytes(*this);
}

void ReplicaMachine::ask_disk(log::DiskRequest request) {
  disk.submit(std::move(request));
}

std::optional<replica::CheckpointNote> ReplicaMachine::stored_checkpoint() {
  return checkpoint ? std::optional(checkpoint->note) : std::nullopt;
}

void ReplicaMachine::command(const runtime::Command& command) {
  if (const auto* run = std::get_if<runtime::Run>(&command)) {
    auditor_.entry_is_run(slot(), run->index, run->payload);
    for (const runtime::Kill& kill : run->kills) {
      auditor_.kill_is_run(core_->node().base_at(kill.until).position.epoch, kill);
    }
  }
  runtime.command(command);
}

void ReplicaMachine::ask_host(const runtime::HostRequest& request) {
  post_after(world().random.spread(100us, 50ms), [this, id = request.id] {
    core_->host_answered({id, world().random.bytes(8)});
  });
}

// A crash can come after the new checkpoint is in place and before the core hears of it.
void ReplicaMachine::fetch_checkpoint(Slot peer, Index at_least) {
  post_after(world().random.spread(1ms, 500ms), [this, peer, at_least] {
    const ReplicaMachine& source = *peers_[peer].machine;
    const bool arrives = source.is_running() && source.checkpoint && !source.checkpoint->damaged &&
                         source.checkpoint->note.base.position.index >= at_least &&
                         network_.between(source, *this).cuts == 0;
    if (arrives) checkpoint = source.checkpoint;
    world().count(arrives ? "checkpoint copied" : "transfer failed");
    post_after(world().random.spread(10us, 20ms), [this, arrives] {
      core_->transfer_ended(arrives ? stored_checkpoint() : std::nullopt, now());
    });
  });
}

void ReplicaMachine::report(replica::Severity, const std::string& message) {
  world().trace("{} reports: {}", name(), message);
  for (const char* event : {"serving as the primary", "handing over", "went on without entries",
                            "restarting the server", "starting it again", "killed the whole server",
                            "killed the server's process", "killed the server's largest"}) {
    if (message.find(event) != std::string::npos) world().count(event);
  }
}

}  // namespace understudy::simulation
