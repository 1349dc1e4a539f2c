// A runtime on a state folder of its own, with no replica and no log around it.
#pragma once

#include <optional>
#include <utility>

#include "base/error.h"
#include "runtime/driver/launcher.h"

namespace understudy::runtime {

class RuntimeFailed : public Error {
 public:
  explicit RuntimeFailed(Failed given)
      : Error("the runtime failed: {}", given.message), failure(std::move(given)) {}

  Failed failure;
};

// The runner may go on waiting afterwards.
class RuntimeStalled : public Error {
 public:
  RuntimeStalled(Standstill given, std::string_view message)
      : Error("{}", message), where(std::move(given)) {}

  Standstill where;
};

class Runner {
 public:
  // Waits until the runtime has restored the folder's checkpoint. A server that makes no call for
  // `patience` is taken to spin.
  Runner(EventLoop& loop, const Path& state, Duration patience = 10s, bool with_memory = true,
         const Program& program = installed_program());

  const DigestAt& restored() const { return restored_; }

  void abandon(uint64_t after_calls) { launcher_.abandon(after_calls); }
  void run(Index index, ByteView entry, std::vector<Kill> kills = {});
  // These throw if the runtime fails or the server spins.
  std::optional<Ran> poll();
  Ran await();
  // Sleeps until the runtime has news, or anything else in the loop has.
  void wait(Instant deadline);
  // What the runtime has loaded since the last call. Threads may wait until it is in an entry.
  std::optional<Loaded> take_loaded() { return std::exchange(loaded_, std::nullopt); }

  // Cuts, writes and commits one. No entry may be running.
  void checkpoint();

  uint64_t calls() const { return launcher_.calls(); }
  const ProposedPoints& proposed_points() const { return launcher_.vitals().proposed_points; }

 private:
  std::optional<Outcome> receive();
  template <class Expected>
  Expected await_outcome();
  void check_progress();

  EventLoop& loop_;
  Launcher launcher_;
  Duration patience_;
  DigestAt restored_;
  std::optional<Loaded> loaded_;  // Since the last entry was sent.
  size_t running_ = 0;            // Entries.
  uint64_t calls_seen_ = 0;
  Instant last_progress_;
};

}  // namespace understudy::runtime
