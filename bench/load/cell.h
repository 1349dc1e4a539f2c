// Connections to one server that share a model. They live on one thread, so the model needs no
// locks and sees their requests and replies in one order.
#pragma once

#include <memory>

#include "load/client.h"
#include "load/shift.h"

namespace understudy::load {

class Cell {
 public:
  Cell(Shift& shift, const Workload& workload, const CellPlan& plan)
      : shift_(shift), workload_(workload), plan_(plan) {}
  Cell(const Cell&) = delete;
  Cell& operator=(const Cell&) = delete;
  virtual ~Cell() = default;

  void connect();
  void begin_traffic();
  void end_traffic() { running_ = false; }
  void begin_verifying();
  const std::vector<std::unique_ptr<Client>>& clients() const { return clients_; }

  Shift& shift() const { return shift_; }
  const Workload& workload() const { return workload_; }
  const CellPlan& plan() const { return plan_; }
  IpEndpoint server() const { return workload_.targets[plan_.target].endpoint; }
  size_t count(Role role) const;
  bool running() const { return running_; }
  Tally& tally() { return tally_; }

  void on_accepted();
  void on_opened();
  void on_verified();
  void on_lost_while_verifying() { verify_next(); }

 protected:
  virtual std::unique_ptr<Client> make_client(size_t index) = 0;

 private:
  void connect_next();
  void verify_next();

  Shift& shift_;
  const Workload& workload_;
  const CellPlan& plan_;
  std::vector<std::unique_ptr<Client>> clients_;
  Tally tally_;
  size_t next_to_connect_ = 0;
  size_t next_to_verify_ = 0;
  bool prepared_ = false;
  bool running_ = false;
};

}  // namespace understudy::load
