#include "runtime/driver/runner.h"

#include <sys/resource.h>

#include <thread>

#include "base/error.h"

namespace understudy::runtime {
namespace {

constexpr Duration kLongestSleep = 20ms;

// The runtime's heap is a huge, sparse file in memory.
const Program& within_limits(const Program& program) {
  rlimit files{};
  getrlimit(RLIMIT_FSIZE, &files);
  if (files.rlim_cur != RLIM_INFINITY) {
    throw Error("the server cannot be run under RLIMIT_FSIZE: use `ulimit -f unlimited`");
  }
  return program;
}

}  // namespace

Runner::Runner(EventLoop& loop, const Path& state, Duration patience, bool with_memory,
               const Program& program)
    : loop_(loop),
      launcher_(loop, state, within_limits(program), with_memory),
      patience_(patience) {
  restored_ = await_outcome<Restored>().state.digest;
}

void Runner::run(Index index, ByteView entry, std::vector<Kill> kills) {
  loaded_.reset();
  launcher_.send(Run{index, SharedBytes(copy_of(entry)), std::move(kills)});
  launcher_.flush();
  if (running_++ == 0) last_progress_ = Clock::now();
}

std::optional<Outcome> Runner::receive() {
  std::optional<Outcome> outcome = launcher_.receive();
  const auto note = [this](const std::vector<volume::Portion>& portions) {
    if (!loaded_) loaded_.emplace();
    std::ranges::copy(portions, std::back_inserter(loaded_->portions));
  };
  for (; outcome; outcome = launcher_.receive()) {
    if (const auto* loaded = std::get_if<Loaded>(&*outcome)) {
      note(loaded->portions);
    } else if (const auto* unsound = std::get_if<Unsound>(&*outcome)) {
      note(unsound->portions);
      if (unsound->finder == Unsound::Finder::kServer) launcher_.send(GiveUp{});
    } else {
      break;
    }
  }
  if (!outcome) return std::nullopt;
  if (const auto* failed = std::get_if<Failed>(&*outcome)) {
    throw RuntimeFailed(*failed);
  }
  if (std::holds_alternative<Ran>(*outcome)) --running_;
  last_progress_ = Clock::now();
  return outcome;
}

std::optional<Ran> Runner::poll() {
  std::optional<Outcome> outcome = receive();
  if (!outcome) return std::nullopt;
  return std::get<Ran>(std::move(*outcome));
}

template <class Expected>
Expected Runner::await_outcome() {
  for (;; wait(kNever)) {
    if (std::optional<Outcome> outcome = receive()) {
      return std::get<Expected>(std::move(*outcome));
    }
  }
}

Ran Runner::await() {
  return await_outcome<Ran>();
}

void Runner::wait(Instant deadline) {
  const Instant now = Clock::now();
  loop_.wait(launcher_.may_sleep() ? std::min(deadline, now + kLongestSleep) : now);
  check_progress();
}

void Runner::check_progress() {
  const Instant now = Clock::now();
  if (std::exchange(calls_seen_, calls()) != calls()) last_progress_ = now;
  if (running_ == 0 || now - last_progress_ < patience_) return;
  launcher_.probe();
  std::this_thread::sleep_for(100ms);
  const Launcher::Whereabouts where = launcher_.whereabouts();
  last_progress_ = now;
  throw RuntimeStalled(
      launcher_.standstill(),
      fmt::format("thread {} ({}) has run for {} s without a system call, at address {:#x}. "
                  "Threads take turns at system calls and in the loops of programs, so one that "
                  "spins in generated code waits for ever",
                  where.thread_id, where.thread_name, patience_ / 1s, where.address));
}

void Runner::checkpoint() {
  INVARIANT(running_ == 0);
  launcher_.send(CutCheckpoint{});
  await_outcome<CheckpointWritten>();
  launcher_.send(CommitCheckpoint{});
  await_outcome<CheckpointCommitted>();
}

}  // namespace understudy::runtime
