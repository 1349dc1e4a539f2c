// Brings the applied file to machines and gateways that were away, and shows this machine whether
// it is cut off from the other zones.
#pragma once

#include <random>
#include <thread>

#include "machine/ledger.h"

namespace understudy::machine {

class Gossip {
 public:
  explicit Gossip(Ledger& ledger);

 private:
  void turn();
  void exchange_files(const Ledger::File& file, const config::Node& node,
                      const fleet::Edition& theirs, bool is_machine);

  Ledger& ledger_;
  std::minstd_rand random_{std::random_device()()};
  std::optional<config::Machine> last_heard_;  // So that dead machines do not pass for a cut.
  std::jthread thread_;
};

}  // namespace understudy::machine
