#include "tests/simulation/replica_machine.h"

namespace understudy::simulation {
namespace {

constexpr size_t kControl = 0;
constexpr size_t kData = 1;

}  // namespace

ReplicaMachine::ReplicaMachine(Network& network, Auditor& auditor, replica::Settings settings,
                               Slot number)
    : Machine(network.world(), settings.names[settings.slot] + (number < kReplicas ? "" : "2")),
      file(settings.listed),
      address(file[settings.slot].address),
      disk(*this, [this](const log::DiskResult& result) { core_->disk_finished(result); }),
      runtime(*this, disk, checkpoint, [this](const runtime::Outcome& outcome) { hear(outcome); }),
      network_(network),
      auditor_(auditor),
      number_(number),
      settings_(std::move(settings)) {
  disk.on_durable = [this](const log::Record& record) { audit(record); };
}

void ReplicaMachine::audit(const log::Record& stored) {
  if (const auto* entry = std::get_if<log::Entry>(&stored)) {
    auditor_.order.entry_is_stored(number_, disk.image.promise.epoch,
                                   disk.image.at(entry->position.index - 1), *entry);
  } else if (const auto* note = std::get_if<log::Note>(&stored)) {
    for (const replica::Claim claim : decode<replica::StoredNote>(note->bytes).claims) {
      auditor_.order.digest_is_stored(number_, claim.digest);
    }
  }
}

void ReplicaMachine::hear(Slot peer, ByteView bytes) {
  core_->peer_said(peer, decode<replica::PeerMessage>(bytes), now());
  auditor_.order.look_at(number_, core_->node());
}

void ReplicaMachine::hear(const runtime::Outcome& outcome) {
  if (std::holds_alternative<runtime::Restored>(outcome)) {
    auditor_.order.runtime_starts(number_, runtime.origin().note.base.position,
                                  runtime.server().digest());
  }
  core_->runtime_said(outcome, now());
  if (std::holds_alternative<runtime::CheckpointCommitted>(outcome)) {
    world().trace("{} commits checkpoint {}, {}", name(), checkpoint->index(),
                  checkpoint->note.origin ? "not yet agreed" : "agreed");
  }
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
  checkpoint = {{.group = group, .base = {kFounding, group, 0}}, encode(ModelServer{})};
  order([this](replica::Core& core, Instant now) { core.requests().form(checkpoint->note, now); });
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

log::Holdings ReplicaMachine::holdings() const {
  return disk.image.holdings(checkpoint ? std::optional(checkpoint->note.base) : std::nullopt);
}

void ReplicaMachine::fall_back() {
  crash();
  network_.sever_links_of(*this);
  disk.image.fall_back(checkpoint ? checkpoint->note.base : log::Base{});
  start();
}

void ReplicaMachine::reload() {
  order([this](replica::Core& core, Instant now) {
    settings_.listed = file;
    core.reconfigure(settings_, now);
  });
}

void ReplicaMachine::list_gateways(size_t count) {
  order([this, count](replica::Core& core, Instant now) {
    settings_.gateways = every_gateway_;
    settings_.gateways.resize(count);
    core.reconfigure(settings_, now);
  });
}

void ReplicaMachine::stop() {
  post([this] {
    if (!std::exchange(stopped_, true)) core_->seal();
  });
}

void ReplicaMachine::on_start() {
  stopped_ = false;
  settings_.installed.release = package;
  settings_.listed = file;
  Random& random = world().random;
  // An empty folder has a new id, and so has any after its machine has booted.
  if (disk.image.promise.group == 0 || random.one_in(2)) settings_.holder = random.next() | 1;
  spare_log_room_ = random.one_in(4) ? random.below(2 * settings_.log_size) : 0;
  host_room_ = {.memory = random.between(4 * kGiB, 64 * kGiB)};
  core_.emplace(settings_, replica::Environment{*this, *this, *this, *this}, disk.image.recover(),
                stored_checkpoint(), now());
}

void ReplicaMachine::on_crash() {
  core_.reset();
  forget_links();
  fetches_image_ = false;
  runtime.lose_power();
  auditor_.order.replica_crashes(number_);
  for (PeerLinks& peer : peers_) {
    peer.lent.reset();
    if (peer.machine) peer.machine->peers_[slot()].lent.reset();
  }
  disk.lose_power();
}

Instant ReplicaMachine::turn() {
  if (stopped_) return kNever;
  core_->turn(now());
  follow_seats();
  auditor_.order.look_at(number_, core_->node());
  if (runtime.runs_ahead && (core_->soundness(now()).own || core_->serving())) {
    throw Violation("{} counts on a copy that its disk does not hold", name());
  }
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
  const auto* said = std::get_if<log::Message>(&message);
  if (const auto* append = said ? std::get_if<log::Append>(&said->body) : nullptr) {
    auditor_.order.leader_sends(number_, said->epoch, *append);
  }
  Link* link = link_to(peer, channel);
  if (link == nullptr) return;
  std::optional<size_t> timed_size;
  if (std::holds_alternative<replica::Condition>(message)) {
    timed_size = encode(message, kTimedVersion).size();
  }
  link->send(*this, encode(message), timed_size);
}

void ReplicaMachine::probe(Slot peer) {
  network_.probe(*this, *peers_[peer].machine, [this] { core_->probe_answered(now()); });
}

void ReplicaMachine::clear_data_link(Slot peer) {
  world().count("backlog skipped");
  if (Link* link = link_to(peer, log::Channel::kData)) link->sever();
}

void ReplicaMachine::send_grant(tcp::Route gateway, const link::Grant& grant) {
  gateways_.at(gateway)[kControl]->send(*this, encode(link::ToGateway(grant)));
}

void ReplicaMachine::send_outbound(tcp::Route gateway, const link::Outbound& outbound) {
  auditor_.order.primary_sends(number_, outbound);
  gateways_.at(gateway)[kData]->send(*this, encode(link::ToGateway(outbound)));
}

size_t ReplicaMachine::queued_for(tcp::Route gateway) const {
  return gateways_.at(gateway)[kData]->queued_bytes(*this);
}

link::Delivery ReplicaMachine::delivery_to(tcp::Route gateway) const {
  return gateways_.at(gateway)[kData]->delivery(*this);
}

void ReplicaMachine::send_trial(tcp::Route gateway, const link::Trial& trial) {
  gateways_.at(gateway)[kData]->send(*this, encode(link::ToGateway(trial)));
}

void ReplicaMachine::pause_intake(bool paused) {
  if (paused) world().count("intake paused");
  for (const auto& [route, links] : gateways_) links[kData]->pause_reading(*this, paused);
}

void ReplicaMachine::send_to_caller(const runtime::FromJob& reply) {
  // The primary's own word to hurry comes from no entry, and tells nothing of the job.
  if (!reply.remark.empty() &&
      encode(reply) == encode(runtime::FromJob{.job = reply.job, .remark = reply.remark}))
    return;
  auditor_.order.job_reply_leaves(number_, reply.input_taken);
  world().count("job answered");
  if (reply.job == kReadingJob && reply.status) ++wrong_answers;
}

void ReplicaMachine::ask_disk(log::DiskRequest request) {
  if (const auto* write = std::get_if<log::Write>(&request)) check_memory(*write);
  disk.submit(std::move(request));
}

// A write may take it past the limit, but none with entries may follow.
void ReplicaMachine::check_memory(const log::Write& write) {
  const bool has_entries = std::ranges::any_of(write.records, [](const log::Record& record) {
    const auto* entry = std::get_if<log::Entry>(&record);
    return entry && !entry->payload.empty();
  });
  if (!has_entries) return;
  if (disk.queued_bytes() >= 2 * settings_.log_window) {
    throw Violation("{} takes entries while {} bytes wait for its disk", name(),
                    disk.queued_bytes());
  }
  if (disk.queued_bytes() >= settings_.log_window) world().count("entries queued beyond a window");
}

void ReplicaMachine::check_log_through(Index index) const {
  uint64_t bytes = 0;
  for (const log::Entry& entry : disk.image.entries) {
    if (entry.position.index <= index) bytes += replica::log_weight(1, entry.payload.size());
  }
  if (bytes <= settings_.log_size * 3 / 2 + spare_log_room_) return;
  throw Violation("{}'s log takes {} bytes, with a log_size of {}", name(), bytes,
                  settings_.log_size);
}

std::optional<replica::CheckpointNote> ReplicaMachine::stored_checkpoint() {
  return checkpoint ? std::optional(checkpoint->note) : std::nullopt;
}

void ReplicaMachine::start_runtime(const runtime::ProgramId& program, bool with_memory) {
  if (program.release != text_of(runtime.origin().program)) {
    throw Violation("{} starts a program that its checkpoint does not hold", name());
  }
  INVARIANT(!fetches_image_);
  ++runtime_starts_;
  world().count("runtime started");
  runtime.start(with_memory);
}

void ReplicaMachine::start_runtime_ahead(const runtime::ProgramId& program) {
  world().count("head start");
  runtime.runs_ahead = true;
  start_runtime(program, true);
}

void ReplicaMachine::stop_runtime() {
  runtime.stop();
  auditor_.order.runtime_stops(number_);
  for (PeerLinks& peer : peers_) peer.lent.reset();
}

void ReplicaMachine::command(const runtime::Command& command) {
  if (const auto* asked = std::get_if<runtime::Run>(&command)) return run(*asked);
  INVARIANT(!runtime.runs_ahead);
  // Neither writes to the stored checkpoint.
  INVARIANT(!fetches_image_ || std::holds_alternative<runtime::BeginSweep>(command) ||
            std::holds_alternative<runtime::GiveUp>(command));
  const auto* cut = std::get_if<runtime::CutCheckpoint>(&command);
  if (cut && !cut->files_only && core_->serving()) world().count("memory cut while serving");
  const auto* commit = std::get_if<runtime::CommitCheckpoint>(&command);
  if (commit && !runtime.is_halted()) {
    auditor_.order.checkpoint_is_committed(number_, runtime.written().note.base.position);
    for (PeerLinks& peer : peers_) {
      if (peer.lent && peer.lent->index() != commit->keep) peer.lent.reset();
    }
  }
  runtime.command(command);
}

void ReplicaMachine::run(const runtime::Run& run) {
  const log::Node& node = core_->node();
  auditor_.order.look_at(number_, node);
  auditor_.order.entry_is_given(number_, node.base_at(run.index).position, run.payload);
  auditor_.program_runs(node.base_at(run.index).position, runtime.origin().program);
  for (const runtime::Kill& kill : run.kills) {
    if (kill.from.entry > run.index) continue;
    auditor_.kill_is_run(node.base_at(kill.until).position.epoch, kill);
  }
  runtime.command(run);
  if (runtime.is_halted()) return;
  auditor_.order.entry_has_run(number_, runtime.server().digest(), runtime.server().writes());
}

runtime::Standstill ReplicaMachine::standstill() const {
  const std::optional<uint64_t> moment = runtime.spinning_since();
  constexpr runtime::Standstill kInOwnCode{.moment = 2};
  return moment ? runtime::Standstill{*moment, kSpinningJob, true} : kInOwnCode;
}

void ReplicaMachine::ask_host(const runtime::HostRequest& request) {
  auditor_.order.host_is_asked(number_, decode<Index>(request.request));
  const Duration delay = world().random.spread(100us, waits_for_network(request) ? 50ms : 5ms);
  post_after(delay, [this, id = request.id, starts = runtime_starts_] {
    if (starts == runtime_starts_) core_->host_answered({id, world().random.bytes(8)});
  });
}

bool ReplicaMachine::reaches(const ReplicaMachine& source) const {
  return source.is_running() && source.is_at_its_place() && !is_destroyed &&
         network_.between(source, *this).cuts == 0;
}

Duration ReplicaMachine::time_to_copy(const ReplicaMachine& source) {
  const uint64_t bytes = runtime.costs.image_bytes;
  const Duration copying = std::max(
      disk.in_background(bytes), time_for(bytes, network_.between(source, *this).bytes_per_second));
  return world().random.spread(1ms, 500ms) + copying;
}

void ReplicaMachine::fetch_checkpoint(Slot peer, Index at_least) {
  INVARIANT(!runtime.lingers() && !fetches_image_);
  INVARIANT(!runtime.runs_ahead);
  runtime.staged.reset();
  copy_is_stopped_ = false;
  copy_once_committed(*peers_[peer].machine, at_least);
}

void ReplicaMachine::stage(const Checkpoint& copy) {
  if (runtime.staged || copy.damaged || copy.server.empty() || world().random.one_in(2)) return;
  runtime.staged = copy;
  post([this, note = copy.note] { core_->copy_is_staged(note); });
}

void ReplicaMachine::copy_once_committed(ReplicaMachine& source, Index at_least) {
  if (!copy_is_stopped_ && reaches(source) && source.checkpoint &&
      source.checkpoint->index() < at_least) {
    if (source.runtime.written().index() >= at_least) stage(source.runtime.written());
    return post_after(20ms, [=, this, &source] { copy_once_committed(source, at_least); });
  }
  std::optional<Checkpoint>& lent = source.peers_[slot()].lent;
  if (reaches(source)) lent = source.checkpoint;
  if (lent && lent->index() >= at_least) stage(*lent);
  post_after(copy_is_stopped_ ? 0ns : time_to_copy(source), [this, &source, &lent, at_least] {
    const std::optional<Checkpoint> copy =
        lent ? std::exchange(lent, std::nullopt) : source.checkpoint;
    const bool arrives = world().now() >= copies_fail_until && !copy_is_stopped_ &&
                         reaches(source) && copy && !copy->damaged && copy->index() >= at_least &&
                         (!runtime.staged || (encode(runtime.staged->note) == encode(copy->note) &&
                                              runtime.staged->server == copy->server));
    if (arrives) checkpoint = copy;
    world().count(arrives ? "checkpoint copied" : "transfer failed");
    end_transfer(arrives);
  });
}

void ReplicaMachine::fetch_image(Slot peer, uint64_t files_hash) {
  INVARIANT(!std::exchange(fetches_image_, true));
  const ReplicaMachine& source = *peers_[peer].machine;
  const std::optional<Checkpoint> offered = reaches(source) ? source.checkpoint : std::nullopt;
  end_image_fetch(time_to_copy(source), [=, this, &source] {
    const bool arrives = world().now() >= copies_fail_until && reaches(source) && offered &&
                         !offered->damaged && offered->files_hash() == files_hash;
    world().count(arrives ? "memory image borrowed" : "memory image lost");
    return arrives ? offered->server : Bytes();
  });
}

void ReplicaMachine::stop_fetching_image() {
  INVARIANT(fetches_image_);
  world().count("memory image given up");
  end_image_fetch(world().random.spread(10us, 20ms), [] { return Bytes(); });
}

void ReplicaMachine::end_image_fetch(Duration delay, std::function<Bytes()> image) {
  post_after(delay, [this, fetch = ++image_fetches_, image = std::move(image)] {
    if (fetch != image_fetches_) return;
    fetches_image_ = false;
    core_->image_fetched(image());
  });
}

// A peer may or may not hold the blocks that it needs.
bool ReplicaMachine::mend_checkpoint() {
  INVARIANT(!runtime.lingers() && !fetches_image_);
  if (!checkpoint || !checkpoint->damaged) return false;
  post_after(world().random.spread(1ms, 500ms), [this] {
    const ReplicaMachine* source = peers_[world().random.below(kReplicas)].machine;
    checkpoint->damaged = !(source && reaches(*source) && source->checkpoint);
    world().count(checkpoint->damaged ? "mending failed" : "checkpoint mended");
    end_transfer(!checkpoint->damaged);
  });
  return true;
}

void ReplicaMachine::examine_blocks(std::vector<volume::BlockName> blocks, bool) {
  post_after(world().random.spread(1ms, 100ms), [this, blocks] {
    std::vector<replica::BlockFinding> findings;
    for (const volume::BlockName& block : blocks) {
      replica::BlockFinding& finding = findings.emplace_back(replica::BlockFinding{block});
      for (Slot other = 0; other < kReplicas; ++other) {
        const ReplicaMachine& holder = other == slot() ? *this : *peers_[other].machine;
        if (other != slot() && !reaches(holder)) continue;
        const bool is_damaged = !holder.checkpoint || holder.runtime.bad_blocks.contains(block);
        (is_damaged ? finding.is_damaged_at[other] : finding.is_curable) = true;
      }
    }
    core_->blocks_examined(findings);
  });
}

// A crash can come after the new checkpoint is in place and before the core hears of it.
void ReplicaMachine::end_transfer(bool succeeded) {
  post_after(world().random.spread(10us, 20ms), [this, succeeded] {
    core_->transfer_ended(succeeded ? stored_checkpoint() : std::nullopt, now());
  });
}

std::vector<Index> ReplicaMachine::checkpoints_being_copied() const {
  std::vector<Index> indices;
  for (const PeerLinks& peer : peers_) {
    if (peer.lent) indices.push_back(peer.lent->index());
  }
  return indices;
}

void ReplicaMachine::report(replica::Severity, const std::string& message) {
  world().trace("{} reports: {}", name(), message);
  for (const char* event :
       {"serving as the primary", "handing over", "went on without entries",
        "restarting the server", "starting it again", "killed the whole server",
        "killed the server's process", "killed the server's largest", "the server gets EIO"}) {
    if (message.find(event) != std::string::npos) world().count(event);
  }
  if (message.starts_with("handing over")) {
    world().count("handing over" + message.substr(message.find(':')));
  }
}

}  // namespace understudy::simulation
