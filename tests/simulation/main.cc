// simulate SEED                  runs one seed, and prints what happens
// simulate FIRST LAST [JOBS]     runs a range, and prints what failed and what was exercised
// A theme may come first, so that every seed meets that rare case.
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <charconv>

#include "base/codec.h"
#include "base/files.h"
#include "tests/simulation/scenario.h"

namespace understudy::simulation {
namespace {

constexpr uint64_t kOneReplayIn = 20;
constexpr unsigned kSecondsPerSeed = 600;

const std::map<std::string_view, Theme> kThemes{
    {"loss", Theme::kLoss},       {"cuts", Theme::kCuts},
    {"crowd", Theme::kCrowd},     {"slow-disk", Theme::kSlowDisk},
    {"flood", Theme::kFlood},     {"rest", Theme::kRest},
    {"rebuild", Theme::kRebuild}, {"memory", Theme::kMemory},
    {"secret", Theme::kSecret},   {"chance", Theme::kChance},
    {"witness", Theme::kWitness}, {"seats", Theme::kSeats},
    {"moves", Theme::kMoves},     {"fatal-move", Theme::kFatalMove},
    {"trust", Theme::kTrust},     {"full-log", Theme::kFullLog},
    {"laggard", Theme::kLaggard}, {"slow-cuts", Theme::kSlowCuts}};

// Each seed has a process of its own, so that one that breaks an invariant is named too.
struct Job {
  uint64_t seed = 0;
  Fd result;
};

Result run_and_replay(uint64_t seed, Theme theme) {
  Result result = run_scenario(seed, theme);
  if (seed % kOneReplayIn != 0) return result;
  ++result.tally["seeds replayed"];
  if (run_scenario(seed, theme).fingerprint != result.fingerprint)
    result.violation = "its replay differs";
  return result;
}

pid_t start(Job& job, Theme theme) {
  job.result = Fd(must(::memfd_create("result", 0), "cannot make a file in memory"));
  std::fflush(stdout);
  const pid_t child = must(::fork(), "cannot fork");
  if (child != 0) return child;
  ::alarm(kSecondsPerSeed);
  write_at(job.result.get(), encode(run_and_replay(job.seed, theme)), 0);
  std::exit(0);  // Which lets a profiling build write its counts.
}

Result collect(const Job& job, int status) {
  if (status != 0) return {fmt::format("its process ended with wait status {}", status)};
  return decode<Result>(read_file(fmt::format("/proc/self/fd/{}", job.result.get())));
}

// Each with its seed.
using Spans = std::vector<std::pair<Duration, uint64_t>>;

void print_timing(const std::string& what, Spans& spans) {
  std::ranges::sort(spans);
  const auto at = [&](size_t percent) {
    return to_milliseconds(spans[(spans.size() - 1) * percent / 100].first);
  };
  fmt::print("{:10} {}: p50 {:.1f}, p90 {:.1f}, p99 {:.1f}, worst {:.1f} ms (seed {})\n",
             spans.size(), what, at(50), at(90), at(99), at(100), spans.back().second);
}

int run_range(uint64_t first, uint64_t last, uint64_t width, Theme theme) {
  std::map<pid_t, Job> running;
  Tally tally;
  std::map<std::string, Spans> timings;
  uint64_t failures = 0;
  for (uint64_t next = first; next <= last || !running.empty();) {
    if (next <= last && running.size() < width) {
      Job job{next++};
      const pid_t child = start(job, theme);
      running[child] = std::move(job);
      continue;
    }
    int status = 0;
    const auto done = running.extract(must(::wait(&status), "cannot wait"));
    const Result result = collect(done.mapped(), status);
    for (const auto& [what, count] : result.tally) tally[what] += count;
    for (const auto& [what, spans] : result.timings) {
      for (const Duration span : spans) timings[what].emplace_back(span, done.mapped().seed);
    }
    if (result.violation.empty()) continue;
    ++failures;
    fmt::print("seed {}: {}\n", done.mapped().seed, result.violation);
  }
  for (const auto& [what, count] : tally) fmt::print("{:10} {}\n", count, what);
  for (auto& [what, spans] : timings) print_timing(what, spans);
  fmt::print("{} of {} seeds failed\n", failures, last - first + 1);
  return failures == 0 ? 0 : 1;
}

int run(std::span<char*> arguments) {
  const bool has_theme = !arguments.empty() && kThemes.contains(arguments[0]);
  const Theme theme = has_theme ? kThemes.at(arguments[0]) : Theme::kAny;
  std::vector<uint64_t> numbers;
  for (const std::string_view text : arguments.subspan(has_theme ? 1 : 0)) {
    const auto parsed = std::from_chars(text.begin(), text.end(), numbers.emplace_back());
    if (parsed.ec != std::errc() || parsed.ptr != text.end()) numbers.assign(4, 0);
  }
  if (numbers.size() == 1) {
    const Result result = run_scenario(numbers[0], theme, true);
    fmt::print("{}\n", result.violation.empty() ? "no violation" : result.violation);
    return result.violation.empty() ? 0 : 1;
  }
  if (numbers.size() == 2) numbers.push_back(1);
  if (numbers.size() != 3 || numbers[0] > numbers[1] || numbers[2] == 0) {
    fmt::print(
        stderr,
        "usage: simulate [loss|cuts|crowd|slow-disk|flood|rest|rebuild|memory|secret|witness|"
        "chance|seats|trust|full-log|laggard|slow-cuts] (SEED | FIRST LAST [JOBS])\n");
    return 2;
  }
  return run_range(numbers[0], numbers[1], numbers[2], theme);
}

}  // namespace
}  // namespace understudy::simulation

int main(int count, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return understudy::simulation::run(std::span(arguments, count).subspan(1));
}
