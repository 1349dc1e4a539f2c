// Looks after one replica of a machine, on a thread of its own: keeps it running, tells it of a new
// file, repairs its group while it is the primary, and deletes it once it has been replaced.
#pragma once

#include <thread>

#include "machine/calls.h"
#include "machine/ledger.h"
#include "machine/runner.h"

namespace understudy::machine {

// Returns false once the thread is to stop.
bool rest(const std::stop_token& stop, Duration time);

class Minder {
 public:
  Minder(Ledger& ledger, const fleet::MachineFolder& folder, std::string name,
         std::unique_ptr<Runner> runner);

  bool has_ended() const { return has_ended_; }
  void request_stop() { thread_.request_stop(); }

 private:
  void run(const std::stop_token& stop);
  // Returns the trouble, if there is one.
  std::string turn();
  void tell_news(const Calls& calls, const fleet::Assignment& assignment,
                 const std::shared_ptr<const Ledger::File>& file);
  // These two return the trouble too.
  std::string keep_stopped(std::string_view reason);
  std::string leave(const Ledger::Replica& replica, const Sight& primary);
  bool may_take_lost_seat(const Ledger::File& file, const config::Group& group,
                          const Sight& primary) const;
  std::optional<Sight> find_primary(const Calls& calls, const Ledger::File& file);
  void discard(const Ledger::Replica& replica, std::string_view reason);

  Ledger& ledger_;
  const fleet::MachineFolder folder_;
  const std::string name_;
  const std::unique_ptr<Runner> runner_;
  Repair repair_;
  std::weak_ptr<const Ledger::File> told_;
  std::string refusal_;  // The replica's, of that file.
  bool is_stopped_ = false;
  bool is_left_out_ = false;
  bool is_changing_ = false;
  Instant led_or_sought_at_ = Clock::now();
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace understudy::machine
