#include "log/disk/store.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <mutex>
#include <utility>

#include "base/time.h"
#include "base/worker.h"
#include "log/disk/segment_log.h"

namespace understudy::log {
namespace {

constexpr Index kEntriesPerCopy = 256;
// A write that takes longer shows a disk with no time to spare, and reads then rest for as long as
// it took. The laggard that they serve must still get somewhere, so the rest has a limit.
constexpr Duration kPromptWrite = 2ms;
constexpr Duration kLongestRest = 20ms;

void write_all(SegmentLog& log, std::span<const Record> records) {
  while (!records.empty()) records = records.subspan(log.write_some(records));
}

// Copies what is intact into a new log, which admits that it may be missing something.
void salvage(SegmentLog& into, const Path& folder, Survey survey, const Store::Options& options) {
  Promise promise = survey.catalog.promise();
  promise.incomplete = promise.group != 0;
  const Base base = survey.catalog.base();
  const Index last = survey.catalog.opening().last;
  write_all(into, std::vector<Record>{promise, Reset{base}, survey.catalog.note()});
  if (last == base.position.index) return;
  SegmentLog damaged(folder, std::move(survey), options.smallest_segment, options.largest_segment);
  for (Index first = base.position.index + 1; first <= last; first += kEntriesPerCopy) {
    std::vector<Entry> entries;
    try {
      entries = damaged.read(first, std::min(last, first + kEntriesPerCopy - 1));
    } catch (const Error&) {
      return;  // The disk has lost more since the survey.
    }
    write_all(into, std::vector<Record>(entries.begin(), entries.end()));
  }
}

}  // namespace

struct Store::State {
  State(const Path& folder, std::function<void()> wake_owner, const Options& options)
      : wake(std::move(wake_owner)) {
    const Path current = std::filesystem::absolute(folder) / "current";
    const auto open = [&](Survey survey) {
      log.emplace(current, std::move(survey), options.smallest_segment, options.largest_segment);
    };
    create_durable_folder(current);
    Survey survey = survey_log(current);
    if (survey.damage.empty()) {
      open(std::move(survey));
    } else {
      const Path kept = current.parent_path() / "damaged";
      recovered.damage = fmt::format(
          "the log is damaged: {}. Its files are kept in {}, which may "
          "be deleted once this replica has caught up",
          survey.damage, kept.string());
      std::filesystem::remove_all(kept);
      std::filesystem::rename(current, kept);
      create_durable_folder(current);
      open(survey_log(current));
      salvage(*log, kept, std::move(survey), options);
    }
    const Catalog& catalog = log->catalog();
    recovered.promise = catalog.promise();
    recovered.note = catalog.note().bytes;
    recovered.base = catalog.base();
    for (const CatalogEntry& entry : catalog.entries()) recovered.entries.push_back(entry.base);
  }

  // Whatever was submitted during the last write goes into the next one together.
  void write_queued() {
    std::vector<Write> writes;
    {
      const std::lock_guard lock(mutex);
      if (failure) return;
      writes.swap(queued);
    }
    std::vector<Record> records;
    std::vector<size_t> ends;
    for (Write& write : writes) {
      std::move(write.records.begin(), write.records.end(), std::back_inserter(records));
      ends.push_back(records.size());
    }
    size_t done = 0;
    for (size_t finished = 0; finished < writes.size();) {
      const Instant start = Clock::now();
      if (done < ends[finished]) done += log->write_some(std::span(records).subspan(done));
      last_write_took = Clock::now() - start;
      const size_t reported = finished;
      while (finished < writes.size() && ends[finished] <= done) ++finished;
      if (finished > reported) publish(Written{writes[finished - 1].serial});
    }
  }

  void read(const Read& asked) {
    if (const Duration took = last_write_took.exchange({}); took > kPromptWrite) {
      std::this_thread::sleep_for(std::min(took, kLongestRest));
    }
    publish(ReadBack{asked.serial, log->read(asked.first, asked.last)});
  }

  void publish(DiskResult result) {
    {
      const std::lock_guard lock(mutex);
      results.push_back(std::move(result));
    }
    wake();
  }

  template <class Job>
  void run_on(Worker& worker, Job job) {
    worker.submit([this, job] {
      try {
        job();
      } catch (const std::exception& error) {
        fail(error.what());
      }
    });
  }

  void fail(const char* reason) {
    {
      const std::lock_guard lock(mutex);
      if (!failure) failure = reason;
    }
    wake();
  }

  const std::function<void()> wake;
  Recovered recovered;
  std::optional<SegmentLog> log;
  std::mutex mutex;
  std::vector<Write> queued;
  std::vector<DiskResult> results;
  std::optional<std::string> failure;
  std::atomic<Duration> last_write_took{};
  Worker writer;
  Worker reader;
};

Store::Store(const Path& folder, std::function<void()> wake)
    : Store(folder, std::move(wake), Options{}) {}

Store::Store(const Path& folder, std::function<void()> wake, const Options& options) try
    : state_(std::make_unique<State>(folder, std::move(wake), options)) {
} catch (const std::filesystem::filesystem_error& error) {
  throw SystemError(error.code().value(), fmt::format("cannot use {}", error.path1().string()));
}

Store::~Store() = default;

Recovered Store::take_recovered() {
  return std::exchange(state_->recovered, {});
}

void Store::submit(DiskRequest request) {
  State& state = *state_;
  if (const auto* read = std::get_if<Read>(&request)) {
    state.run_on(state.reader, [&state, read = *read] { state.read(read); });
    return;
  }
  {
    const std::lock_guard lock(state.mutex);
    state.queued.push_back(std::get<Write>(std::move(request)));
    if (state.queued.size() > 1) return;
  }
  state.run_on(state.writer, [&state] { state.write_queued(); });
}

std::vector<DiskResult> Store::take_results() {
  const std::lock_guard lock(state_->mutex);
  if (state_->failure) throw Error("the log's disk has failed: {}", *state_->failure);
  return std::exchange(state_->results, {});
}

uint64_t Store::scrub() {
  return state_->log->scrub();
}

Flaws Store::flaws() {
  return state_->log->flaws();
}

uint64_t Store::used_bytes() const {
  return state_->log->used_bytes();
}

uint64_t Store::written_bytes() const {
  return state_->log->written_bytes();
}

}  // namespace understudy::log
