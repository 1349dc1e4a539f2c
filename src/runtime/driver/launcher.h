// A replica's handle on its runtime process. Nothing here blocks, except for the destructor
// before has_ended().
//
//   loop.wait(runtime.may_sleep() ? deadline : now);
//   while (auto outcome = runtime.receive()) ...
//   runtime.send(...); runtime.flush();
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/disk_pace.h"
#include "base/event_loop.h"
#include "base/files.h"
#include "runtime/channel/channel.h"
#include "runtime/driver/program.h"

namespace understudy::runtime {

class Launcher {
 public:
  // The server's thread that has the processor, for reporting one that spins.
  struct Whereabouts {
    std::string thread_name;
    int32_t thread_id = 0;
    uint64_t address = 0;  // Zero until a probe() has landed in the server's code.
  };

  // Starts the runtime from the checkpoint in `state`. Its first outcome is Restored or Failed.
  // It dies with the calling thread, and wakes `loop` when it has something to say.
  // Without its memory, the server must be killed as the first entry opens.
  Launcher(EventLoop& loop, const Path& state, const Program& program = installed_program(),
           bool with_memory = true, bool runs_ahead = false);
  // Kills all the runtime's processes and waits until they have let go of the state folder.
  ~Launcher();

  // Dying takes as long as a write that is under way. `loop` is woken when it is over.
  void kill_all() const;
  bool has_ended() const;

  // What waits in the channel is the caller's to bound.
  void send(const Command& command) { channel_.send(command); }
  // Call once a turn. It makes a system call only if the runtime sleeps.
  void flush() { channel_.flush(); }

  // If the runtime dies, its last outcome is Failed.
  std::optional<Outcome> receive();
  // Call just before sleeping, and sleep only if it returns true. It asks the runtime for a
  // wake-up, which the next receive() withdraws.
  bool may_sleep();

  // Tells of a committed Abandon at once, because a spinning server reads no more entries.
  void abandon(uint64_t after_calls);
  void hurry_checkpoints(bool hurries) { channel_.vitals().hurries_checkpoints = hurries; }
  void give_up_cut(Index index) { channel_.vitals().given_up_cut = index; }
  void end_head_start() { channel_.vitals().runs_ahead = false; }
  void set_log_progress(const LogProgress& log) {
    channel_.vitals().log_wait = log.wait;
    channel_.vitals().log_bytes = log.bytes;
  }
  void poll_until(Instant end) { channel_.vitals().polls_until = end; }
  void set_seeks_largest(bool seeks) { channel_.vitals().seeks_largest = seeks; }
  // How many times the server's code has been resumed, which is what Abandon counts.
  const Vitals& vitals() const { return channel_.vitals(); }
  uint64_t calls() const { return channel_.vitals().calls; }
  ServerUse use() const { return channel_.vitals().use.read(); }
  // Samples the server's instruction pointer. The server cannot tell. See whereabouts() a moment
  // later.
  void probe();
  Whereabouts whereabouts() const;
  Standstill standstill() const;

  // Leads the process group of all the runtime's processes.
  pid_t pid() const { return pid_; }

 private:
  void spawn(const Program& program, const Path& state);
  void send_probe() const;
  Failed describe_death() const;

  EventLoop& loop_;
  ProgramId program_;
  ReplicaEnd channel_{BufferPool::create_file(), program_.version};
  pid_t pid_ = 0;
  Fd first_exited_;  // A pidfd.
  Fd all_exited_;    // A pipe that every process of the runtime holds open.
  bool has_spoken_ = false;
  bool dead_ = false;
  bool failure_reported_ = false;
};

}  // namespace understudy::runtime
