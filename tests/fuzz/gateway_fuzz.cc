// Any sequence of messages, packets and link changes, against a gateway's core and its promises.
#include <map>

#include "base/overloaded.h"
#include "gateway/core.h"
#include "tests/gateway/packets.h"

namespace understudy::gateway {
namespace {

constexpr size_t kHeldBytes = 640 * kKiB;

struct LinkChange {
  bool control = false;
  bool up = false;
};

struct ClientPacket {
  uint8_t port = 0;
  uint8_t flags = 0;
  uint8_t size = 0;
};

struct Step {
  Slot slot = 0;
  uint16_t wait_ms = 0;
  std::variant<link::Grant, link::Outbound, LinkChange, ClientPacket, ByteView> event;
};

class Run : Core::Ports {
 public:
  Run() { core_.set_held_bytes_limit(kHeldBytes); }

  void take(const Step& step) {
    const Slot slot = step.slot % kReplicas;
    now_ += std::chrono::milliseconds(step.wait_ms);
    std::visit(Overloaded{[&](const link::Grant& grant) { core_.receive(slot, grant, now_); },
                          [&](link::Outbound outbound) {
                            const SharedBytes batch = outbound.packets.joined();
                            outbound.packets = Pieces(batch);
                            sent_[batch.data()] = {outbound.epoch, batch};
                            core_.receive(slot, outbound, now_);
                          },
                          [&](LinkChange change) {
                            change.control ? core_.set_control_link(slot, change.up)
                                           : core_.set_data_link(slot, change.up);
                          },
                          [&](ClientPacket client) {
                            core_.receive_from_client(
                                packet(client.port, 0, client.size * 256, client.flags), now_);
                          },
                          [&](ByteView raw) { core_.receive_from_client(raw, now_); }},
               step.event);
    core_.run(now_);
    std::erase_if(sent_, [this](const auto& batch) { return batch.second.first != core_.epoch(); });
    INVARIANT(core_.deadline() > now_ && core_.held_memory() <= kHeldBytes);
  }

 private:
  void send_report(Slot, const link::Report&) override {}
  bool data_link_has_room(Slot) override { return true; }
  link::Delivery delivery_to(Slot) override { return {}; }
  void send_trial(Slot, const link::Trial&) override {}
  void send_inbound(Slot slot, const link::Inbound& inbound) override {
    INVARIANT(inbound.epoch % kReplicas == slot);
    for_each_packet(inbound.packets, [](ByteView) {});
  }
  void pass_to_clients(const SharedBytes& packets) override {
    const auto batch = sent_.extract(packets.data());
    INVARIANT(batch && batch.mapped().first == core_.epoch() && now_ < core_.lease_end());
    INVARIANT(core_.lease_end() <= now_ + link::kLease);
  }
  void refuse_clients(ByteView) override { INVARIANT(core_.refusing()); }

  Instant now_;
  // By address. Each may pass once, and only if its epoch has held since it arrived.
  std::map<const void*, std::pair<Epoch, SharedBytes>> sent_;
  Core core_{kVirtual, *this, now_};
};

}  // namespace
}  // namespace understudy::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace understudy;
  gateway::Run run;
  try {
    for (Reader reader({data, size}); !reader.empty();) run.take(reader.read<gateway::Step>());
  } catch (const DecodeError&) {
  }
  return 0;
}
