// The shipped replica::Core on a simulated machine.
#pragma once

#include "replica/core.h"
#include "tests/simulation/auditor.h"
#include "tests/simulation/model_runtime.h"
#include "tests/simulation/world/disk.h"
#include "tests/simulation/world/network.h"

namespace understudy::simulation {

class ReplicaMachine : public Machine,
                       private replica::Links,
                       private replica::Storage,
                       private replica::Runtime,
                       private replica::Host {
 public:
  ReplicaMachine(Network& network, Auditor& auditor, replica::Settings settings, Slot number);

  static void connect(ReplicaMachine& a, ReplicaMachine& b);
  // Makes the control link and the data link, in that order.
  std::array<Link*, 2> connect_gateway(tcp::Route route, Link::End control, Link::End data);

  Slot slot() const { return settings_.slot; }
  Slot number() const { return number_; }
  // Where its own file has it listen.
  const Place& place() const { return settings_.listed[slot()]; }
  bool is_at_its_place() const { return address == place().address && !is_destroyed; }
  const replica::Core& core() const { return *core_; }
  replica::Status status() const { return core_->status(now()); }
  bool is_serving() const { return is_up() && core_->serving(); }
  uint64_t runtime_starts() const { return runtime_starts_; }
  // As `understudy init` does.
  void form();
  log::Holdings holdings() const;
  // As `understudy trust` has a stranded replica do.
  void fall_back();
  // As at SIGHUP.
  void reload();
  // Likewise, with only the first so many gateways in its file.
  void list_gateways(size_t count);
  // Seals its disk, and takes no more turns. It is up until the caller crashes it.
  void stop();
  // Makes an operator's request, and ignores a refusal.
  void order(std::function<void(replica::Core&, Instant)> request);
  // Throws if its log, up to that entry, takes more of the disk than the manual allows.
  void check_log_through(Index index) const;

  Places file;
  Endpoint address;           // Where calls reach it.
  bool is_destroyed = false;  // Whatever still runs there is heard by nobody.
  std::string package;        // The release that its next start runs.
  Duration copies_fail_until{};
  uint64_t wrong_answers = 0;  // To kReadingJob.
  Disk disk;
  std::optional<Checkpoint> checkpoint;
  ModelRuntime runtime;

 private:
  // A few more bytes of news would change the course of every seed, and so lose the rare ones.
  static constexpr uint32_t kTimedVersion = 7;

  // A link, and whether this machine's process has it open.
  struct Socket {
    Link* link = nullptr;
    bool is_open = false;

    void close();
  };

  // A machine that may hold another seat.
  struct Neighbour {
    ReplicaMachine* machine = nullptr;
    std::array<Socket, 2> by_channel{};
    Socket call;  // Its roll call of that machine, made while the seat was `dialled`.
    Socket called;
    Seat dialled;
  };

  // One for each seat.
  struct PeerLinks {
    ReplicaMachine* machine = nullptr;  // At the seat's place.
    uint64_t severances = 0;
    bool is_heard = false;
    std::optional<Checkpoint> lent;  // What that peer is copying, while it stays readable.
  };

  // These are in replica_links.cc.
  Link::End peer_end(Neighbour& neighbour, log::Channel channel);
  bool is_in_question(const ReplicaMachine& other) const;
  void introduce_on(Link& link);
  Link::End calling_end(Neighbour& neighbour);
  Link::End called_end(Neighbour& neighbour);
  Link* link_to(Slot peer, log::Channel channel);
  void close_outdated_links();
  void follow_seats();
  void forget_links();

  void hear(Slot peer, ByteView bytes);
  void hear(const runtime::Outcome& outcome);
  void audit(const log::Record& stored);
  void check_memory(const log::Write& write);
  void run(const runtime::Run& run);
  bool reaches(const ReplicaMachine& source) const;
  Duration time_to_copy(const ReplicaMachine& source);
  void copy_once_committed(ReplicaMachine& source, Index at_least);
  void stage(const Checkpoint& copy);
  void end_transfer(bool succeeded);
  void end_image_fetch(Duration delay, std::function<Bytes()> image);
  void trace_state();

  void on_start() override;
  void on_crash() override;
  Instant turn() override;

  void send_to_peer(Slot peer, log::Channel channel, const replica::PeerMessage& message) override;
  void probe(Slot peer) override;
  void clear_data_link(Slot peer) override;
  void send_grant(tcp::Route gateway, const link::Grant& grant) override;
  void send_outbound(tcp::Route gateway, const link::Outbound& outbound) override;
  size_t queued_for(tcp::Route gateway) const override;
  link::Delivery delivery_to(tcp::Route gateway) const override;
  void send_trial(tcp::Route gateway, const link::Trial& trial) override;
  void pause_intake(bool paused) override;
  void send_to_caller(const runtime::FromJob& reply) override;
  void ask_disk(log::DiskRequest request) override;
  uint64_t spare_log_room() const override { return spare_log_room_; }
  uint64_t utmost_log_room() const override { return kGiB; }
  std::optional<replica::CheckpointNote> stored_checkpoint() override;
  void start_runtime(const runtime::ProgramId& program, bool with_memory) override;
  void start_runtime_ahead(const runtime::ProgramId& program) override;
  void end_head_start() override { runtime.runs_ahead = false; }
  void stop_runtime() override;
  bool runtime_lingers() const override { return runtime.lingers(); }
  void command(const runtime::Command& command) override;
  // A stalled server looks like one that spins. This one makes its calls as entries arrive, so it
  // has none to take back.
  void abandon(uint64_t) override {}
  void hurry_checkpoints(bool) override {}
  void give_up_cut(Index index) override { runtime.given_up_cut = index; }
  void set_seeks_largest(bool seeks) override { runtime.set_seeks_largest(seeks); }
  uint64_t server_calls() const override { return runtime.calls(); }
  bool server_reads_disk() const override { return runtime.reads_disk(); }
  Duration wait_for_turn() const override { return {}; }
  runtime::Standstill standstill() const override;
  const runtime::ProposedPoints& proposed_points() const override {
    static const runtime::ProposedPoints kNone{};  // The model server has no code.
    return kNone;
  }
  runtime::ServerUse server_use() const override { return runtime.use(); }
  void mark_server_size() override {}
  uint64_t server_growth() override { return runtime.growth(); }
  void leave_testament(const replica::Testament& testament, bool) override {
    testament_ = testament;
  }
  replica::Testament inherited_testament() const override { return testament_; }
  replica::HostRoom host_room() const override { return host_room_; }
  uint64_t granted_memory() const override { return 0; }
  uint64_t free_memory() const override { return host_room_.memory; }
  void ask_host(const runtime::HostRequest& request) override;
  bool waits_for_network(const runtime::HostRequest& request) const override {
    return request.id % 2 == 0;
  }
  void fetch_checkpoint(Slot peer, Index at_least) override;
  void stop_fetching_checkpoint() override { copy_is_stopped_ = true; }
  void fetch_image(Slot peer, uint64_t files_hash) override;
  void stop_fetching_image() override;
  bool mend_checkpoint() override;
  void examine_blocks(std::vector<volume::BlockName> blocks, bool) override;
  std::vector<Index> checkpoints_being_copied() const override;
  ServerSpec describe_server() override { return {.command = {"/model"}}; }
  Bytes installed_program() override { return copy_of(bytes_of(settings_.installed.release)); }
  uint64_t random() override { return world().random.next(); }
  Duration time_worked() const override { return 0ns; }
  Duration real_time() const override { return now().time_since_epoch(); }
  void report(replica::Severity severity, const std::string& message) override;

  Network& network_;
  Auditor& auditor_;
  const Slot number_;
  replica::Settings settings_;
  const std::vector<replica::GatewaySetting> every_gateway_ = settings_.gateways;
  std::deque<Neighbour> neighbours_;
  Bytes introduced_;
  std::array<PeerLinks, kReplicas> peers_;
  std::map<tcp::Route, std::array<Link*, 2>> gateways_;
  std::optional<replica::Core> core_;
  uint64_t spare_log_room_ = 0;
  replica::HostRoom host_room_;
  bool stopped_ = false;
  replica::Testament testament_;
  uint64_t runtime_starts_ = 0;
  bool copy_is_stopped_ = false;
  bool fetches_image_ = false;
  uint64_t image_fetches_ = 0;
  std::string traced_;
};

}  // namespace understudy::simulation
