// The link between a replica and its runtime: messages in each side's Buffers, which the other
// maps, and a way to wake each side. While both sides are awake it makes no system call.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "base/fd.h"
#include "base/polling.h"
#include "runtime/channel/lending.h"
#include "runtime/channel/protocol.h"
#include "runtime/channel/vitals.h"

namespace understudy::runtime {

// Where the runtime's program finds the channel.
inline constexpr int kChannelMemoryFd = 3;
inline constexpr int kChannelBellFd = 4;
inline constexpr int kLifelineFd = 5;  // A pipe that is only held open.
inline constexpr int kReplicaPoolFd = 6;
inline constexpr int kRuntimePoolFd = 7;

struct ChannelMemory;

// Never blocks. It must outlive the runtime's processes, which read what it has lent them.
class ReplicaEnd {
 public:
  explicit ReplicaEnd(Fd runtime_pool = BufferPool::create_file(),
                      uint32_t version = kLatestVersion);

  int memory_fd() const { return memory_fd_.get(); }
  // An eventfd that the runtime writes to after may_sleep(). Watch its edges, and never read it.
  int bell_fd() const { return bell_.get(); }
  int runtime_pool_fd() const { return runtime_pool_->fd(); }

  void send(const Command& command) { commands_.write(command, version_); }
  void flush();

  // Throws DecodeError if the server has overwritten the channel.
  std::optional<Outcome> receive();
  bool may_sleep();

  Vitals& vitals() const;
  // Ask only once the runtime has exited.
  std::optional<Failed> last_words() const;

 private:
  uint32_t version_;  // The runtime's.
  Fd memory_fd_;
  Fd bell_;
  std::shared_ptr<ChannelMemory> memory_;
  std::shared_ptr<PeerPool> runtime_pool_;
  Lender commands_;
  Borrower outcomes_;
};

// Blocks until there is a command, and while the replica is far behind with the outcomes.
class RuntimeEnd {
 public:
  // The first two descriptors are not closed.
  RuntimeEnd(int memory_fd, int bell_fd, Fd replica_pool);

  // For one thread.
  Command receive();
  bool has_command() { return !commands_.empty(); }
  // For another: waits for as long as receive() does.
  void share_sleep() const;
  // For any thread.
  void send(const Outcome& outcome);
  // Has the replica look at the vitals.
  void wake_replica() const;
  // Takes no lock, so that it works whatever became of the other threads.
  void leave_last_words(const Failed& failure);

  Vitals& vitals() const;

 private:
  int bell_;
  std::shared_ptr<ChannelMemory> memory_;
  std::shared_ptr<PeerPool> replica_pool_;
  std::mutex sending_;
  Lender outcomes_;
  Borrower commands_;
  Poller poller_;
};

}  // namespace understudy::runtime
