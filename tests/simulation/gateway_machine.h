// The shipped gateway::Core on a simulated machine.
#pragma once

#include "gateway/core.h"
#include "tests/simulation/replica_machine.h"

namespace understudy::simulation {

class GatewayMachine : public Machine, private gateway::Core::Ports {
 public:
  GatewayMachine(World& world, Auditor& auditor, tcp::Route route,
                 std::function<void(Bytes)> to_clients);

  void connect(ReplicaMachine& replica);
  // As at SIGHUP.
  void reload();
  void receive_from_client(Bytes packet);
  // Its side towards the clients loses all that it would receive, or send, for that long.
  void deafen(Duration span) { deaf_until_ = world().now() + span; }
  void mute(Duration span) { mute_until_ = world().now() + span; }
  bool hears_clients() const { return is_up() && world().now() >= deaf_until_; }
  // Whether it can vouch for a replica that restarts.
  bool is_witness() const { return is_up() && witness_; }
  bool is_carrying() const { return is_witness() && core_->primary() && !core_->refusing(); }

  Places file;

 private:
  struct Neighbour {
    const ReplicaMachine* machine = nullptr;
    std::array<Link*, 2> links{};
    std::array<bool, 2> is_open{};
  };

  struct Sender {
    SharedBytes batch;
    Epoch epoch = 0;
    Index released = 0;
  };

  bool dials(const ReplicaMachine& replica) const;
  Link::End end_at(Neighbour& neighbour, size_t channel);
  void set_open(Neighbour& neighbour, size_t channel, bool open);
  void hang_up_on_the_displaced();

  void on_start() override;
  void on_crash() override { core_.reset(); }
  Instant turn() override;
  void receive(Slot slot, ByteView bytes);
  void send_to_client(ByteView packet);

  void send_report(Slot slot, const link::Report& report) override;
  bool data_link_has_room(Slot slot) override;
  link::Delivery delivery_to(Slot slot) override;
  void send_trial(Slot slot, const link::Trial& trial) override;
  void send_inbound(Slot slot, const link::Inbound& inbound) override;
  void pass_to_clients(const SharedBytes& packets) override;
  void refuse_clients(ByteView packets) override;

  Auditor& auditor_;
  const tcp::Route route_;
  std::function<void(Bytes)> to_clients_;
  std::deque<Neighbour> neighbours_;
  std::array<std::array<Link*, 2>, kReplicas> links_{};  // To each seat's place.
  std::optional<gateway::Core> core_;
  // By the address of each batch that may yet pass, since two epochs may send the same bytes.
  std::map<const void*, Sender> senders_;
  Duration deaf_until_{};
  Duration mute_until_{};
  bool witness_ = false;
  bool waits_for_room_ = false;
};

}  // namespace understudy::simulation
