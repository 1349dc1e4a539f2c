// Adds up a run, and writes it out for people and for programs. bench/README.md has the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "load/client.h"

namespace understudy::load {

using Json = nlohmann::ordered_json;

enum class Phase : uint8_t { kConnecting, kWarmingUp, kMeasuring, kDraining, kVerifying };

class Report {
 public:
  explicit Report(const Workload& workload);

  // Takes what happened since the last call, by target.
  void add(Phase phase, const std::vector<Tally>& tallies);
  // Ends a row of the timeline, and returns it.
  Json end_interval(Phase phase);

  const Tally& total() const { return total_.whole_run; }
  Json result(const std::vector<ClientRecord>& clients, Duration pause_limit) const;

 private:
  struct Account {
    Tally whole_run;
    Tally measured;
    Tally interval;
    Duration worst_pause{};
    std::vector<double> pauses_ms;  // One for each row of the timeline.

    void add(Phase phase, const Tally& tally);
    void end_interval();
  };

  Json summarize(const Account& account) const;
  Json pauses_by_second(const std::vector<ClientRecord>& clients) const;
  double unix_time(Instant instant) const;

  const Workload& workload_;
  Instant start_ = Clock::now();
  std::chrono::system_clock::time_point start_by_calendar_ = std::chrono::system_clock::now();
  Instant last_addition_ = start_;
  Instant interval_start_ = start_;
  Duration connecting_{};
  Duration measured_{};
  Account total_;
  std::vector<Account> targets_;
  Json timeline_ = Json::array();
};

std::string describe_interval(const Json& row);
std::string describe_result(const Json& result);

}  // namespace understudy::load
