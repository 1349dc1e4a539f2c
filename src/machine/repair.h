// Finds a new holder for a group's lost seat. It runs on the machine of the group's primary, and
// stores nothing: the next primary's machine begins again.
#pragma once

#include <set>

#include "machine/policy.h"

namespace understudy::machine {

// How long a machine keeps a newcomer that nobody seats or asks for again.
inline constexpr Duration kNewcomerPatience = 1min;

// The calls that a repair makes. Each may block, and each string is a failure, or empty.
class Surroundings {
 public:
  virtual ~Surroundings() = default;

  virtual std::optional<Sight> look(Slot slot, Endpoint address) = 0;
  // Nothing for a machine that is silent.
  virtual std::vector<std::optional<Offer>> ask_for_offers(const Machines& machines,
                                                           const Need& need) = 0;
  virtual std::string take(const config::Machine& machine, const Need& need, Endpoint address) = 0;
  virtual void release(const config::Machine& machine, const Need& need) = 0;
  // The primary does that only if it still misses the same holder.
  virtual std::string replace(const Need& need, Slot primary, Endpoint address) = 0;
};

class Repair {
 public:
  // `own` is what this machine's replica has just said.
  void turn(const config::Config& config, const config::Group& group, Slot home, const Sight& own,
            Surroundings& surroundings, Instant now);

  // Why a seat that is due has not moved. Empty if none is.
  const std::string& obstacle() const { return obstacle_; }
  bool awaits_a_newcomer() const { return newcomer_.has_value(); }

 private:
  struct Newcomer {
    config::Machine machine;
    Need need;
    Endpoint address;
    Instant taken_at;
  };

  std::string advance(const config::Config& config, const config::Group& group, const Need& need,
                      const Sight& primary, Surroundings& surroundings, Instant now);
  std::string seek(const config::Config& config, const Need& need, Surroundings& surroundings,
                   Instant now);

  std::optional<Newcomer> newcomer_;
  size_t next_candidate_ = 0;
  std::set<std::string> shunned_;  // The machines whose newcomers could not be seated.
  std::string last_refusal_;
  std::string obstacle_;
};

}  // namespace understudy::machine
