#include "runtime/channel/channel.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <thread>

namespace understudy::runtime {

// A side sets its flag, looks once more for work, and sleeps. The other publishes work and then
// looks at the flag. All of these are sequentially consistent, so one of the two sees the other.
struct ChannelMemory {
  alignas(64) std::atomic<uint32_t> runtime_sleeps = 0;  // A futex.
  alignas(64) std::atomic<uint32_t> replica_sleeps = 0;

  alignas(64) std::atomic<bool> failing = false;
  std::atomic<bool> failed = false;
  Failed::Cause cause{};
  std::array<char, 2048> message{};

  Conduit commands;
  Conduit outcomes;
  alignas(64) Vitals vitals;  // Last, so that it can grow.
};

namespace {

// A backup's server could otherwise run a whole log's output into memory while its replica is
// stopped, because the acknowledgments are in the log already.
constexpr uint64_t kMostUnreceived = 16 * kMiB;

std::shared_ptr<ChannelMemory> map_channel(int fd) {
  void* memory = mmap(nullptr, sizeof(ChannelMemory), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (memory == MAP_FAILED) throw SystemError(errno, "cannot map the runtime's channel");
  return {static_cast<ChannelMemory*>(memory),
          [](ChannelMemory* mapped) { munmap(mapped, sizeof(ChannelMemory)); }};
}

std::shared_ptr<ChannelMemory> create_channel(int fd) {
  must(ftruncate(fd, sizeof(ChannelMemory)), "cannot size the runtime's channel");
  std::shared_ptr<ChannelMemory> memory = map_channel(fd);
  new (memory.get()) ChannelMemory;
  return memory;
}

std::shared_ptr<ChannelMemory> attach_channel(int fd) {
  struct stat status {};
  if (fstat(fd, &status) != 0 || std::cmp_less(status.st_size, sizeof(ChannelMemory))) {
    throw Error(
        "this program is started by `understudy` of this release or a later one, and not by hand");
  }
  return map_channel(fd);
}

bool claim_wake_up(std::atomic<uint32_t>& sleeps) {
  return sleeps != 0 && sleeps.exchange(0) != 0;
}

void wake_runtime(ChannelMemory& memory) {
  if (!claim_wake_up(memory.runtime_sleeps)) return;
  syscall(SYS_futex, &memory.runtime_sleeps, FUTEX_WAKE, INT32_MAX);
}

}  // namespace

ReplicaEnd::ReplicaEnd(Fd runtime_pool, uint32_t version)
    : version_(version),
      memory_fd_(must(memfd_create("understudy-channel", MFD_CLOEXEC), "memfd_create")),
      bell_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      memory_(create_channel(memory_fd_.get())),
      runtime_pool_(std::make_shared<PeerPool>(std::move(runtime_pool))),
      commands_(memory_->commands, *runtime_pool_),
      outcomes_({memory_, &memory_->outcomes}, runtime_pool_) {}

void ReplicaEnd::flush() {
  if (commands_.publish()) wake_runtime(*memory_);
}

std::optional<Outcome> ReplicaEnd::receive() {
  if (memory_->replica_sleeps != 0) memory_->replica_sleeps = 0;
  if (outcomes_.empty()) return std::nullopt;
  commands_.collect_returns();
  return outcomes_.read<Outcome>(version_);
}

bool ReplicaEnd::may_sleep() {
  flush();
  memory_->replica_sleeps = 1;
  return outcomes_.empty();
}

Vitals& ReplicaEnd::vitals() const {
  return memory_->vitals;
}

std::optional<Failed> ReplicaEnd::last_words() const {
  if (!memory_->failed) return std::nullopt;
  const auto& text = memory_->message;
  return Failed{memory_->cause, std::string(text.data(), strnlen(text.data(), text.size()))};
}

RuntimeEnd::RuntimeEnd(int memory_fd, int bell_fd, Fd replica_pool)
    : bell_(bell_fd),
      memory_(attach_channel(memory_fd)),
      replica_pool_(std::make_shared<PeerPool>(std::move(replica_pool))),
      outcomes_(memory_->outcomes, *replica_pool_),
      commands_({memory_, &memory_->commands}, replica_pool_) {}

Command RuntimeEnd::receive() {
  if (commands_.empty()) poller_.poll(vitals().polls_until, [this] { return has_command(); });
  while (commands_.empty()) {
    memory_->runtime_sleeps = 1;
    if (commands_.empty()) syscall(SYS_futex, &memory_->runtime_sleeps, FUTEX_WAIT, 1, nullptr);
    wake_runtime(*memory_);
  }
  return commands_.read<Command>();
}

void RuntimeEnd::share_sleep() const {
  syscall(SYS_futex, &memory_->runtime_sleeps, FUTEX_WAIT, 1, nullptr);
}

void RuntimeEnd::send(const Outcome& outcome) {
  const std::lock_guard lock(sending_);
  while (outcomes_.unreceived_bytes() > kMostUnreceived) std::this_thread::sleep_for(1ms);
  outcomes_.write(outcome);
  if (outcomes_.publish() && claim_wake_up(memory_->replica_sleeps)) eventfd_write(bell_, 1);
  outcomes_.collect_returns();
}

void RuntimeEnd::wake_replica() const {
  eventfd_write(bell_, 1);
}

void RuntimeEnd::leave_last_words(const Failed& failure) {
  if (memory_->failing.exchange(true)) return;
  memory_->cause = failure.cause;
  failure.message.copy(memory_->message.data(), memory_->message.size());
  memory_->failed = true;
}

Vitals& RuntimeEnd::vitals() const {
  return memory_->vitals;
}

}  // namespace understudy::runtime
