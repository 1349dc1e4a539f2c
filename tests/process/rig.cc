#include "tests/process/rig.h"

#include <iterator>
#include <sstream>

#include "base/codec.h"
#include "check/record.h"
#include "runtime/channel/cpu_profile.h"
#include "volume/transfer.h"

namespace understudy::runtime {

Start start_of(std::vector<std::string> command) {
  return {.server = {.command = std::move(command),
                     .environment = {"PATH=/usr/bin:/bin"},
                     .directory = "/tmp",
                     .open_files = 1024,
                     .memory_limit = 256 * kMiB,
                     .volume_limit = kGiB},
          .cpu = host_cpu_profile()};
}

Start start_of_script(const std::string& script) {
  return start_of({"/bin/sh", "-c", script});
}

Rig::Rig(std::vector<Bytes> log) : log_(std::move(log)) {
  check::prepare_state({}, state());
  restart();
}

void Rig::restart(bool with_memory) {
  launcher_.reset();
  launcher_ = std::make_unique<Launcher>(loop_, state(), Program(RUNTIME_PROGRAM), with_memory);
  next_ = checkpointed_;
  loaded = {};
  const Outcome first = receive().value();
  if (const auto* failed = std::get_if<Failed>(&first)) throw Error("{}", failed->message);
}

void Rig::send(std::vector<Control> controls) {
  controls.insert(controls.end(), answers_.begin(), answers_.end());
  answers_.clear();
  log_.push_back(encode(Entry{now_, now_, std::move(controls), std::exchange(network, {})}));
  resend();
}

Index Rig::next_index() const {
  return check::kFirstIndex + next_ + 1;
}

void Rig::resend() {
  launcher_->send(Run{next_index(), SharedBytes(log_.at(next_)), std::exchange(kills, {})});
  launcher_->flush();
  ++next_;
}

std::optional<Outcome> Rig::receive(Duration patience) {
  const Instant deadline = Clock::now() + patience;
  std::optional<Outcome> outcome;
  for (;;) {
    outcome = launcher_->receive();
    if (const Loaded* news = outcome ? std::get_if<Loaded>(&*outcome) : nullptr) {
      loaded.portions.insert(loaded.portions.end(), news->portions.begin(), news->portions.end());
      raise_eras(loaded.eras, news->eras);
      continue;
    }
    if (outcome && std::holds_alternative<Swept>(*outcome)) {
      swept = std::get<Swept>(*outcome);
      continue;
    }
    const Unsound* unsound = outcome ? std::get_if<Unsound>(&*outcome) : nullptr;
    if (unsound && unsound->finder != Unsound::Finder::kServer) continue;
    if (outcome || Clock::now() >= deadline) break;
    loop_.wait(launcher_->may_sleep() ? deadline : Clock::now());
  }
  const Ran* ran = outcome ? std::get_if<Ran>(&*outcome) : nullptr;
  if (ran) digests_[ran->digest.index] = ran->digest.digest;
  if (!ran || !has_caught_up()) return outcome;
  for (const HostRequest& request : ran->requests) {
    answers_.emplace_back(HostAnswer{request.id, answer_host_request(request.request, policy)});
  }
  if (!ran->wanted.empty() && !holds_loads) answers_.emplace_back(Loaded{ran->wanted});
  wanted.insert(wanted.end(), ran->wanted.begin(), ran->wanted.end());
  notices.insert(notices.end(), ran->notices.begin(), ran->notices.end());
  if (ran->next_timer && *ran->next_timer < now_ + 1min) now_ = *ran->next_timer;
  return outcome;
}

Ran Rig::run(std::vector<Control> controls) {
  send(std::move(controls));
  return await_ran();
}

void Rig::follow(const Rig& leader) {
  for (log_ = leader.log_; !has_caught_up(); await_ran()) resend();
}

std::optional<Index> Rig::follow_with_restores(const Rig& leader, Index first) {
  INVARIANT(leader.checkpointed_ == 0);
  stop();
  volume::transfer(leader.state() / "volume", state() / "volume");  // For its seed.
  restart();
  for (log_ = leader.log_; !has_caught_up();) {
    resend();
    const auto [index, digest] = await_ran().digest;
    if (digest != leader.digests_.at(index)) return index;
    if (index < first) continue;
    checkpoint();
    restart();
  }
  return std::nullopt;
}

Ran Rig::catch_up() {
  for (; !has_caught_up(); ++next_) launcher_->send(Run{next_index(), SharedBytes(log_[next_])});
  for (;;) {
    if (Ran ran = await_ran(); ran.digest.index + 1 == next_index()) return ran;
  }
}

Ran Rig::await_ran() {
  Outcome outcome = receive().value();
  if (std::holds_alternative<CheckpointWritten>(outcome)) {
    written_ = true;
    outcome = receive().value();
  }
  if (const auto* failed = std::get_if<Failed>(&outcome)) throw Error("{}", failed->message);
  return std::get<Ran>(outcome);
}

Ran Rig::settle(std::vector<Control> controls) {
  Ran ran = run(std::move(controls));
  while (ran.server_alive && (ran.runnable || !answers_.empty() || ran.next_timer == now_)) {
    ran = run();
  }
  return ran;
}

void Rig::run_until_spinning(std::vector<Control> controls) {
  send(std::move(controls));
  for (;;) {
    const uint64_t calls = launcher_->calls();
    launcher_->probe();
    if (receive(300ms)) {
      send();
    } else if (launcher_->calls() == calls && launcher_->whereabouts().address != 0) {
      return;
    }
  }
}

void Rig::cut() {
  launcher_->send(CutCheckpoint{});
  launcher_->flush();
  cut_at_ = next_;
  written_ = false;
}

void Rig::commit() {
  INVARIANT(written_ || std::holds_alternative<CheckpointWritten>(receive().value()));
  launcher_->send(CommitCheckpoint{});
  launcher_->flush();
  INVARIANT(std::holds_alternative<CheckpointCommitted>(receive().value()));
  checkpointed_ = cut_at_;
}

void Rig::begin_sweep(uint64_t log_room) {
  swept.reset();
  launcher_->send(BeginSweep{{log_room}});
}

std::string Rig::output() const {
  return std::string(text_of(read_file(state_ / "logs/output.log")));
}

std::vector<pid_t> Rig::carriers() const {
  const Bytes list = read_file(fmt::format("/proc/{0}/task/{0}/children", launcher_->pid()));
  std::istringstream words{std::string(text_of(list))};
  return {std::istream_iterator<pid_t>(words), {}};
}

}  // namespace understudy::runtime
