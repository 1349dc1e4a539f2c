// Joins one group's Core to its TUN device and its six links.
#pragma once

#include <mutex>

#include "config/config.h"
#include "fleet/whereabouts.h"
#include "gateway/core.h"
#include "gateway/egress.h"
#include "gateway/seat_store.h"
#include "gateway/stages.h"
#include "gateway/write_budget.h"
#include "link/gateway/allowance.h"
#include "link/transport/bundle.h"

namespace understudy::gateway {

struct RelayStatus {
  std::string group;
  DualAddress virtual_address;
  PortSet published;
  bool has_clients = false;  // One was heard in the last second.
  Epoch epoch = 0;
  std::optional<std::string> primary;
  bool has_lease = false;  // Or can have one for the asking.
  bool refusing = false;
  size_t held_bytes = 0;
  Places replicas;                       // As it dials them.
  Places listed;                         // As its file has them.
  std::vector<std::string> unreachable;  // Each replica that is, and why.
  Core::Counters counters;
  service::StageHistograms stages;
};

// Where a relay and the main thread leave news for each other, without waking it.
class Bulletin {
 public:
  // Returns when another gateway was last served.
  Instant post(const Service& service) {
    const std::lock_guard lock(mutex_);
    service_ = service;
    return served_elsewhere_;
  }
  Service read(Instant served_elsewhere) {
    const std::lock_guard lock(mutex_);
    served_elsewhere_ = served_elsewhere;
    return service_;
  }

 private:
  std::mutex mutex_;
  Service service_;
  Instant served_elsewhere_ = Instant::min();
};

class Relay final : private Core::Ports {
 public:
  // What the relays of one thread share.
  struct Home {
    std::string gateway_name;
    EventLoop& loop;
    link::Hub& hub;
    WriterPool& writers;
    SeatStore& seats;
    WriteBudget write_budget{};
    Instant carried_at = Instant::min();  // When a packet last came from a client, or left for one.
    Instant starved_at = Instant::min();
    Instant polls_until;
  };

  Relay(Home& home, const config::Group& group, Tun tun, std::shared_ptr<Bulletin> bulletin);
  ~Relay() override;

  // Redials only the replicas whose place has changed, or all if the gateway has moved.
  void configure(const config::Group& group, const fleet::Whereabouts& found,
                 size_t held_bytes_limit);
  void forget_what_clients_saw() { core_.forget_what_clients_saw(); }
  void wake() {
    has_news_ = true;
    core_.wake(Clock::now());
  }
  void run(Instant now);
  Instant deadline() const { return std::min(core_.deadline(), read_at_); }
  RelayStatus status() const;
  Fd copy_device() const { return Fd(dup(egress_->tun().fd())); }

 private:
  struct Replica {
    Place place;
    std::string greeted_as;
    link::Dialer control;
    std::optional<link::Bundle> data;
  };

  void send_report(Slot slot, const link::Report& report) override;
  bool data_link_has_room(Slot slot) override;
  link::Delivery delivery_to(Slot slot) override { return replicas_.at(slot).data->delivery(); }
  void send_trial(Slot slot, const link::Trial& trial) override;
  void send_inbound(Slot slot, const link::Inbound& inbound) override;
  void pass_to_clients(const SharedBytes& packets) override;
  void refuse_clients(ByteView packets) override;

  void follow_seats();
  void dial(Slot slot);
  link::Handlers handlers(Slot slot, const std::function<void(bool up)>& changed);
  void fit_links_to_paths(Instant now);
  bool has_work(Instant now) const;
  void read_clients();
  void gather_as_told(const link::Outbound& outbound);
  void read_again_at(Instant time);
  void update_fence() { egress_->set_fence(core_.epoch(), core_.lease_end()); }
  void exchange_news();
  void report_changes();

  Home& home_;
  const std::string name_;
  const std::shared_ptr<Egress> egress_;
  const std::shared_ptr<Bulletin> bulletin_;
  Core core_;
  Stages stages_{core_, name_};
  std::array<Replica, kReplicas> replicas_;
  link::Allowance allowance_;
  Duration gathering_{};
  uint64_t horizon_ = 0;
  Instant read_at_ = kNever;  // Until then, the device is not watched.
  Instant ran_at_ = Clock::now();
  bool has_news_ = true;  // Since it last ran.
  bool lacked_room_ = false;
  bool paused_ = false;
  bool polls_ = false;
  Epoch warmed_epoch_ = 0;
  Epoch reported_epoch_ = 0;
  bool reported_refusing_ = false;
};

}  // namespace understudy::gateway
