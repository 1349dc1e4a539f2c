// The requests about one placed group, for services and commands alike.
#pragma once

#include "machine/repair.h"

namespace understudy::machine {

// From a replica's answer to "status".
Sight sight_in(const fleet::Json& status);

class Calls final : public Surroundings {
 public:
  Calls(link::Keys keys, const config::Group& group) : keys_(std::move(keys)), group_(group) {}

  fleet::Answer ask_replica(Slot slot, Endpoint address, const fleet::Json& request) const;
  // Of whichever of those serves.
  std::optional<Sight> look_for_primary(const fleet::Whereabouts& where) const;
  // How long the machines that take a replica from now on let it wait for its seat.
  void set_patience(Duration patience) { patience_ = patience; }

  std::optional<Sight> look(Slot slot, Endpoint address) override;
  std::vector<std::optional<Offer>> ask_for_offers(const Machines& machines,
                                                   const Need& need) override;
  std::string take(const config::Machine& machine, const Need& need, Endpoint address) override;
  void release(const config::Machine& machine, const Need& need) override;
  std::string replace(const Need& need, Slot primary, Endpoint address) override;

 private:
  const link::Keys keys_;
  const config::Group& group_;
  Duration patience_ = kNewcomerPatience;
};

}  // namespace understudy::machine
