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
  void receive_from_client(Bytes packet);
  // Whether it can vouch for a replica that restarts.
  bool is_witness() const { return is_up() && witness_; }
  bool is_carrying() const { return is_witness() && core_->primary() && !core_->refusing(); }

 private:
  void on_start() override;
  void on_crash() override { core_.reset(); }
  Instant turn() override;
  void receive(Slot slot, ByteView bytes);

  void send_report(Slot slot, const link::Report& report) override;
  bool data_link_has_room(Slot slot) override;
  void send_inbound(Slot slot, const link::Inbound& inbound) override;
  void pass_to_clients(const SharedBytes& packets) override;
  void refuse_clients(ByteView packets) override;

  Auditor& auditor_;
  const tcp::Route route_;
  std::function<void(Bytes)> to_clients_;
  std::array<std::array<Link*, 2>, kReplicas> links_{};
  std::optional<gateway::Core> core_;
  Index sender_released_ = 0;
  Epoch sender_epoch_ = 0;  // Of the batch in hand.
  bool witness_ = false;
  bool waits_for_room_ = false;
};

}  // namespace understudy::simulation
