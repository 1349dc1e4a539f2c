// A real runtime with a log that the test writes, one entry at a time.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/temporary_folder.h"
#include "runtime/channel/entry.h"
#include "runtime/driver/host_fetch.h"
#include "runtime/driver/launcher.h"

namespace understudy::runtime {

Start start_of(std::vector<std::string> command);
Start start_of_script(const std::string& script);

class Rig {
 public:
  explicit Rig(std::vector<Bytes> log = {});

  Launcher& launcher() { return *launcher_; }
  // Kills the runtime, and starts another from the last checkpoint.
  void restart(bool with_memory = true);
  void stop() { launcher_.reset(); }

  // Logs and sends an entry, with the host's answers and at the time that the server waits for.
  void send(std::vector<Control> controls = {});
  // Sends the next entry of the log again.
  void resend();
  // Runs the rest of a log that begins with its own.
  void follow(const Rig& leader);
  // The same, but from the entry `first` on it is restored from a new checkpoint after each, so
  // that it never has what a checkpoint leaves out. Returns the first entry after which its
  // digest is not the leader's.
  std::optional<Index> follow_with_restores(const Rig& leader, Index first);
  // Sends the rest of its own log at once, as to a replica that is behind.
  Ran catch_up();
  Index next_index() const;
  bool has_caught_up() const { return next_ == log_.size(); }

  // Nothing if the runtime has been silent for that long.
  std::optional<Outcome> receive(Duration patience = 20s);
  Ran run(std::vector<Control> controls = {});
  // Until the server ends, or has nothing to do and no timer within a minute.
  Ran settle(std::vector<Control> controls = {});
  // Until the server makes no more calls in the middle of an entry.
  void run_until_spinning(std::vector<Control> controls);

  // Entries may run between the two.
  void cut();
  void commit();
  void checkpoint() {
    cut();
    commit();
  }

  void begin_sweep(uint64_t log_room = 0);
  void let_pass(Duration time) { now_ += time; }
  void let_outage_pass() { answers_.emplace_back(Outage{}); }

  const std::vector<Bytes>& log() const { return log_; }
  const Path& state() const { return state_.path(); }
  std::string output() const;
  std::vector<pid_t> carriers() const;

  std::vector<std::string> notices;
  std::vector<Kill> kills;  // In force in the next entry.
  Bytes network;            // TCP's events, for the next entry.
  // All that threads have parked on. Unless it is held, the next entry says that it has come.
  std::vector<volume::Portion> wanted;
  bool holds_loads = false;
  Loaded loaded;  // All that the runtime has reported.
  std::optional<Swept> swept;
  HostPolicy policy;

 private:
  Ran await_ran();

  const TemporaryFolder state_;
  EventLoop loop_;
  std::unique_ptr<Launcher> launcher_;
  std::vector<Bytes> log_;
  std::map<Index, uint64_t> digests_;
  size_t next_ = 0;
  size_t cut_at_ = 0;
  size_t checkpointed_ = 0;
  bool written_ = false;
  Duration now_ = 1h;
  std::vector<Control> answers_;
};

}  // namespace understudy::runtime
