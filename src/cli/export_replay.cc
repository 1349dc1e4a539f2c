#include "cli/export_replay.h"

#include <fcntl.h>

#include "base/codec.h"
#include "base/report.h"
#include "base/unreadable.h"
#include "log/disk/store.h"
#include "replica/commit/digest_book.h"
#include "replica/commit/reporter.h"
#include "replica/group/messages.h"
#include "replica/process/log_folder.h"
#include "replica/process/state_version.h"
#include "replica/server/coroner.h"
#include "runtime/channel/entry.h"
#include "runtime/driver/runner.h"
#include "volume/manifest.h"
#include "volume/stored.h"

namespace understudy::cli {
namespace {

constexpr Index kEntriesPerRead = 64;
constexpr Duration kEntryTimeout = 60s;

// The entries that follow a checkpoint.
class LogTail {
 public:
  LogTail(const Path& folder, const replica::CheckpointNote& checkpoint)
      : first_(checkpoint.base.position.index + 1), end_(checkpoint.base.position) {
    const log::Store::Options options{.checkpoint =
                                          log::Foothold{checkpoint.group, checkpoint.base}};
    log::Recovered found = store_.emplace(folder, loop_, options).take_recovered();
    if (found.base.position.index >= first_) {
      store_.reset();
      log::Store::fall_back(folder, options);
      found = store_.emplace(folder, loop_, options).take_recovered();
    }
    is_whole_ = found.damage.empty();
    if (!is_whole_ && found.entries.empty()) return;
    if (found.promise.group != checkpoint.group) throw Error("the group's log is missing");
    // A checkpoint just copied from a peer may supersede the whole log.
    const bool continues = found.base == checkpoint.base ||
                           std::count(found.entries.begin(), found.entries.end(), checkpoint.base);
    if (continues) last_ = found.base.position.index + found.entries.size();
    if (last_ >= first_) end_ = found.entries.back().position;
    if (found.promise.incomplete || (found.promise.borrowed && end_ < found.promise.floor)) {
      is_whole_ = false;
    }
    claims_ = replica::stored_note(found).claims;
    std::erase_if(claims_, [&](replica::Claim claim) {
      return std::ranges::none_of(found.entries,
                                  [&](const log::Base& entry) { return claim.is_about(entry); });
    });
  }

  Index first() const { return first_; }
  Index last() const { return last_; }
  Position end() const { return end_; }
  bool is_whole() const { return is_whole_; }
  // Those that are about entries which the log still has.
  const std::vector<replica::Claim>& claims() const { return claims_; }

  // The entries behind a Switch are for the next program. They are left out until go_on().
  void stop_at(Index index) { last_ = index; }
  // Leaves out those entries for good.
  void give_up_after(Index index) {
    last_ = index;
    end_ = index >= first_ ? read(index, index).front().position : start_;
    is_whole_ = false;
  }
  // Returns that program.
  runtime::ProgramId go_on(uint32_t version) {
    const log::Entry entry = read(last_, last_).front();
    start_ = entry.position;
    first_ = std::exchange(last_, end_.index) + 1;
    return replica::content_of(entry, version).find<runtime::Switch>()->to;
  }

  void for_each_batch(const std::function<void(const std::vector<log::Entry>&)>& visit) {
    for (Index index = first_; index <= last_;) {
      const std::vector<log::Entry> entries = read(index, index + kEntriesPerRead - 1);
      INVARIANT(!entries.empty());
      visit(entries);
      index += entries.size();
    }
  }

 private:
  std::vector<log::Entry> read(Index first, Index last) {
    store_->submit(log::Read{.serial = first, .first = first, .last = std::min(last, last_)});
    return std::get<log::ReadBack>(store_->await_results().front()).entries;
  }

  EventLoop loop_;
  std::optional<log::Store> store_;
  std::vector<replica::Claim> claims_;
  Index first_;
  Index last_ = first_ - 1;
  Position end_;
  Position start_ = end_;  // Of the checkpoint that it follows.
  bool is_whole_ = true;
};

replica::LogSurvey survey_of(LogTail& tail, const replica::CheckpointNote& checkpoint) {
  replica::LogSurvey survey(checkpoint);
  tail.for_each_batch([&](const std::vector<log::Entry>& entries) {
    for (const log::Entry& entry : entries) {
      survey.read({entry.position}, replica::content_of(entry, checkpoint.program.version));
      if (survey.switch_at()) return tail.stop_at(*survey.switch_at());
    }
  });
  return survey;
}

// The log's entries, run on a copy of the checkpoint until they make a new one.
class Replay {
 public:
  Replay(LogTail& tail, const replica::CheckpointNote& checkpoint, Path state)
      : tail_(tail),
        survey_(survey_of(tail, checkpoint)),
        claims_(tail.claims()),
        state_(std::move(state)) {
    std::erase_if(claims_,
                  [this](replica::Claim claim) { return is_rewritten(claim.digest.index); });
  }

  bool ends_at_switch() const { return survey_.switch_at().has_value(); }

  // Returns false if the server needs a damaged block. Nothing after that can be repeated, so the
  // tail has been cut there, and is to be run again.
  bool run_as_far_as_sound() try {
    run();
    return true;
  } catch (const runtime::RuntimeFailed& error) {
    using Cause = runtime::Failed::Cause;
    const Cause cause = error.failure.cause;
    if ((cause != Cause::kDamaged && cause != Cause::kLost) || executed_ == tail_.last()) throw;
    report_warning("log entry {} cannot be run: {}", executed_ + 1, error.what());
    volume::forget_damage(state_ / "volume");
    tail_.give_up_after(executed_);
    return false;
  }

  // If the runtime keeps dying, or stands still, it kills the server as the group would have.
  void run() {
    for (replica::Deaths deaths;;) {
      try {
        return run_once();
      } catch (const runtime::RuntimeFailed& error) {
        if (!error.failure.is_death()) throw;
        deaths.ran(executed_);
        deaths.died({.at = point_of(error.failure.moment), .object = error.failure.object}, true);
        if (!deaths.stuck()) continue;
        if (!kill_server(*deaths.stuck(), error.what())) throw;
        deaths = {};
      } catch (const runtime::RuntimeStalled& error) {
        const runtime::Standstill& where = error.where;
        const replica::Death death{
            .at = point_of(where.moment), .process = where.process, .object = {where.object}};
        if (!kill_server(death, error.what())) throw;
      }
    }
  }

 private:
  bool is_rewritten(Index index) const {
    return std::ranges::any_of(survey_.kills(),
                               [&](const runtime::Kill& kill) { return kill.rewrites(index); });
  }

  runtime::Point point_of(uint64_t moment) const {
    return {std::min(executed_, tail_.last()) + 1, executed_ < tail_.last() ? moment : 0};
  }

  Index last_output() const {
    Index last = survey_.vouched();
    for (const replica::Claim claim : claims_) last = std::max(last, claim.digest.index);
    return last;
  }

  // An entry that the group got through ends here too, however long it takes.
  runtime::Ran await_entry(runtime::Runner& runner) const {
    for (;;) {
      try {
        return runner.await();
      } catch (const runtime::RuntimeStalled&) {
        if (executed_ >= last_output()) throw;
        report_warning("still running log entry {}, which the group got through", executed_ + 1);
      }
    }
  }

  bool kill_server(const replica::Death& death, std::string_view why) {
    if (death.at.entry <= last_output()) return false;
    std::optional<runtime::Kill> kill = replica::next_kill(death, last_output(), own_kills_);
    if (!kill) return false;
    kill->until = tail_.last() + 1;
    own_kills_.push_back(*kill);
    report_warning(
        "{}. {} is killed in log entry {}; as far as this replica knows, no client has had a reply "
        "from there on",
        why, kill->process == runtime::kWholeServer ? "The server" : "Its process",
        kill->from.entry);
    return true;
  }

  void run_once() {
    replica::LogSurvey survey = survey_;
    const Index after_log = tail_.last() + 1;
    survey.read({{0, after_log}}, {.controls = {own_kills_.begin(), own_kills_.end()}});
    executed_ = tail_.first() - 1;
    EventLoop loop;
    runtime::Runner runner(loop, state_, kEntryTimeout, survey.needs_memory(),
                           program_.load(state_ / "volume", survey_.program()));
    for (const auto& [index, abandon] : survey.abandons()) runner.abandon(abandon.after_calls);
    replica::DigestBook digests({executed_, runner.restored().digest});
    tail_.for_each_batch([&](const std::vector<log::Entry>& entries) {
      for (const log::Entry& entry : entries) {
        runner.run(entry.position.index, entry.payload, survey.kills_to_pass(entry.position.index));
      }
      for (const log::Entry& entry : entries) {
        digests.add_own(await_entry(runner).digest);
        ++executed_;
        check_logged_digests(entry, digests);
      }
    });
    check_claims(digests);
    if (!own_kills_.empty()) {
      runner.run(after_log, {}, survey.kills_in(after_log));
      runner.await();
    }
    runner.checkpoint();
  }

  void check_logged_digests(const log::Entry& entry, replica::DigestBook& digests) const {
    for (const runtime::Control& control :
         replica::content_of(entry, survey_.program().version).controls) {
      const auto* logged = std::get_if<runtime::LoggedDigest>(&control);
      if (logged && !is_rewritten(logged->value.index)) digests.add_logged(logged->value);
    }
    if (const std::optional<Index> index = digests.diverged_at()) {
      throw Error("the server diverged from the group's by entry {}", *index);
    }
  }

  // Output leaves before its digest is logged.
  void check_claims(const replica::DigestBook& digests) const {
    for (const replica::Claim claim : claims_) {
      if (digests.compare(claim.digest) != replica::DigestBook::Verdict::kDifferent) continue;
      throw Error("the server diverged from its first run by entry {}", claim.digest.index);
    }
  }

  LogTail& tail_;
  replica::LogSurvey survey_;
  std::vector<replica::Claim> claims_;
  Path state_;
  runtime::PinnedProgram program_;
  std::vector<runtime::Kill> own_kills_;
  Index executed_ = 0;
};

// Returns whether all of it could be read.
bool copy_log(const Path& from, const Path& to) {
  if (!exists(from)) throw Error("the group's log is missing");
  bool is_whole = true;
  create_directory(to);
  for (const auto& item : std::filesystem::recursive_directory_iterator(from)) {
    const Path copy = to / item.path().lexically_relative(from);
    if (item.is_directory()) {
      create_directory(copy);
      continue;
    }
    const Remains remains = read_remains(item.path());
    write_at(open_file(copy, O_WRONLY | O_CREAT).get(), remains.content, 0);
    is_whole &= remains.is_whole;
  }
  return is_whole;
}

// Without the record of its newest segment, a log that has lost that looks whole. Releases before
// 0.7.0 kept none, and only a later one can have run a later runtime.
bool may_lack_its_end(const Path& log, const replica::CheckpointNote& note) {
  constexpr uint32_t kFirstVersionWithRecord = 7;
  return note.program.version >= kFirstVersionWithRecord && !exists(log / "current/newest");
}

}  // namespace

Replayed replay_log(const Path& state, const Path& scratch, bool despite_damage) {
  replica::refuse_old_state(state);
  volume::copy_as_stored(state / "volume", scratch / "volume");
  const auto note = replica::decode_note<replica::CheckpointNote>(
      volume::read_committed(scratch / "volume")->note);
  try {
    const Fd lock = replica::LogFolder::hold(state);
    const bool is_readable =
        copy_log(state / "log", scratch / "log") && !may_lack_its_end(scratch / "log", note);
    LogTail tail(scratch / "log", note);
    const bool is_whole = is_readable && tail.is_whole();
    if (!is_whole && !despite_damage) {
      throw Error(
          "the log is damaged, or the replica had lost entries, and not caught up. --skip-damaged "
          "runs what is sound");
    }
    for (replica::CheckpointNote from = note; tail.last() >= tail.first();) {
      runtime::require_runnable(from.program);
      Replay replay(tail, from, scratch);
      if (!despite_damage) {
        replay.run();
      } else if (!replay.run_as_far_as_sound()) {
        continue;
      }
      if (!replay.ends_at_switch()) break;
      from.base.position.index = tail.last();
      from.program = tail.go_on(from.program.version);
    }
    return {tail.end(), is_whole && tail.is_whole()};
  } catch (const Error& error) {
    throw Error(
        "cannot run the log after the checkpoint: {}; use another replica, or --checkpoint-only to "
        "settle for older files",
        error.what());
  }
}

}  // namespace understudy::cli
