// The clients, and the lossy network between them and the gateways. Each checks promises 1 and 2
// from nothing but what it sends and receives.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "tests/simulation/gateway_machine.h"
#include "tests/tcp/model_client.h"

namespace understudy::simulation {

inline constexpr uint64_t kEagerRequest = 100;

class Clients : public Machine {
 public:
  struct Habits {
    size_t at_once = 3;
    uint64_t largest_request = 2000;
    Duration longest_thought = 200ms;
  };

  struct Weather {
    Duration delay = 200us;
    Duration jitter{};  // It reorders packets.
    uint64_t loss_odds = 0;
    uint64_t duplication_odds = 0;
    uint64_t reroute_odds = 0;
  };

  Clients(World& world, Auditor& auditor, std::deque<GatewayMachine>& gateways);

  void carry_to_client(Bytes packet);

  // While on, clients come and go by their habits.
  void set_busy(bool busy);
  // Opens a connection that asks again as soon as it is answered, until the clients stop being
  // busy. Returns its port.
  uint16_t open_eager(std::optional<size_t> gateway = {});
  // Opens a connection that sends one large request, that long from now. Returns its port.
  uint16_t open_upload(uint64_t bytes, Duration delay);
  // Waits for the server to connect, and then asks a few times. Returns its port.
  uint16_t await_dial();
  // For a run in which the server itself is made to exit. Until forgive_no_more(), a connection may
  // be reset, or be left waiting for a reset that was lost.
  void forgive_resets();
  void forgive_no_more();
  // For one whose own process may be killed.
  void forgive_reset(uint16_t port);
  // Whether every connection has been refused, or has closed with every byte answered.
  bool all_done() const { return live_.empty(); }
  bool is_live(uint16_t port) const { return live_.contains(port); }
  bool are_uploading() const;
  bool was_refused(uint16_t port) const;
  size_t received(uint16_t port) const { return connections_.at(port).tcp.received().size(); }
  const tcp::ModelClient& tcp_of(uint16_t port) const { return connections_.at(port).tcp; }
  std::string describe_unfinished() const;

  Habits habits;
  Weather weather;

 private:
  struct Connection {
    tcp::ModelClient tcp;
    size_t gateway = 0;
    uint64_t requests_left = 0;
    uint64_t request_size = 0;  // Zero: as the habits say.
    bool eager = false;
    bool reads_slowly = false;
    bool shut = false;
    bool given_up = false;
    bool may_be_reset = false;
    Instant next_request;
    Instant next_read;
    size_t checked = 0;
    size_t read = 0;
    uint8_t check = 0;
  };

  void on_start() override {}
  void on_crash() override {}
  Instant turn() override;

  Connection& open(bool uploads = false, bool listens = false);
  void receive(ByteView packet);
  void check(Connection& connection);
  Instant act(Connection& connection);
  void transmit(Connection& connection);
  void carry(const World::Task& arrive);

  Auditor& auditor_;
  std::deque<GatewayMachine>& gateways_;
  Random& random_;
  bool busy_ = false;
  bool forgiving_ = false;
  Instant next_open_;
  std::map<uint16_t, Connection> connections_;  // By port. None is ever reused.
  std::set<uint16_t> live_;
};

}  // namespace understudy::simulation
