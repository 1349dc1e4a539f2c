#include "check/check.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <future>

#include "base/error.h"
#include "base/process.h"
#include "base/report.h"
#include "base/temporary_folder.h"
#include "base/worker.h"
#include "check/replay.h"
#include "runtime/channel/cpu_profile.h"

namespace understudy::check {
namespace {

constexpr size_t kLinesOnFailure = 20;

struct Workspace {
  Path first() const { return folder / "first"; }
  Path second() const { return folder / "second"; }

  Path folder;
};

// Prints one finding, and returns `passed`.
template <class... Args>
bool say(bool passed, fmt::format_string<Args...> format, Args&&... args) {
  fmt::print("{}  {}\n", passed ? "ok    " : "FAILED",
             printable(fmt::format(format, std::forward<Args>(args)...)));
  std::fflush(stdout);
  return passed;
}

bool judge_run(const Trial& trial, const Recording& recording) {
  const int64_t seconds = trial.time_limit / 1s;
  if (!recording.failure.empty()) return say(false, "{}", recording.failure);
  if (!recording.ports.empty()) {
    say(true, "listens on port {} after {:.0f} ms", fmt::join(recording.ports, ", "),
        to_milliseconds(recording.time_to_listen));
  }
  if (recording.exit_status) {
    return say(trial.until_exit && *recording.exit_status == 0, "the server {}",
               describe_exit(*recording.exit_status));
  }
  if (trial.until_exit) return say(false, "the server did not exit within {} s", seconds);
  if (recording.ports.empty()) {
    return say(false, "no port for clients within {} s: the server must listen on 0.0.0.0 or [::]",
               seconds);
  }
  if (trial.port != 0 && !recording.ports.contains(trial.port)) {
    return say(false, "the server does not listen on port {}: correct --port", trial.port);
  }
  const Traffic& traffic = recording.traffic;
  if (!traffic.problem.empty()) return say(false, "{}", traffic.problem);
  if (recording.timed_out) return say(false, "the client did not finish within {} s", seconds);
  if (traffic.bytes_received == 0) {
    say(true, "took {} connections: {} bytes in", traffic.connections, traffic.bytes_sent);
    fmt::print("note    it answered nothing, so this does not show that it serves{}\n",
               trial.client.empty() ? ": try it with --client" : "");
    return true;
  }
  return say(true, "served {} connections: {} bytes in, {} bytes out", traffic.connections,
             traffic.bytes_sent, traffic.bytes_received);
}

bool judge_replay(const Recording& recording, const Workspace& workspace, size_t restores) {
  const Replay result = replay(recording, workspace.second(), restores);
  if (result.first_difference) {
    return say(false,
               "a second run differs at entry {} of {}. The server depends on something that the "
               "runtime cannot control, such as the rdrand instruction",
               *result.first_difference + 1, recording.steps.size());
  }
  say(true,
      "a second run, restored from {} checkpoints, does the same: {} entries and {} system "
      "calls in {:.0f} ms",
      std::min(restores, recording.steps.size() - 1), recording.steps.size(), recording.calls,
      to_milliseconds(result.running_time));
  if (const auto difference = compare_checkpoints(workspace.first(), workspace.second())) {
    return say(false, "the two runs end with different memory, at {}", *difference);
  }
  return say(true, "both runs end with the same memory");
}

void show_logs(const Path& logs, size_t most_lines) {
  if (!exists(logs)) return;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(logs)) {
    if (!entry.is_regular_file() || entry.file_size() == 0) continue;
    std::vector<std::string> lines;
    boost::split(lines, std::string(text_of(read_file(entry.path()))), boost::is_any_of("\n"));
    if (lines.back().empty()) lines.pop_back();
    fmt::print("\nFrom {}:\n", printable(entry.path().lexically_relative(logs).string()));
    for (size_t i = lines.size() - std::min(lines.size(), most_lines); i < lines.size(); ++i) {
      fmt::print("  {}\n", printable(lines[i]));
    }
  }
}

bool run_twice(const Options& options, const Trial& trial, const Workspace& workspace) {
  const Recording recording = record(trial, workspace.first());
  bool passed = judge_run(trial, recording);
  if (recording.failure.empty()) passed &= judge_replay(recording, workspace, options.restores);
  for (const IpEndpoint& peer : recording.peers) {
    fmt::print("note    the server's outbound traffic went from this host to {}\n", peer.text());
  }
  for (const std::string& notice : recording.notices) fmt::print("note    {}\n", printable(notice));
  if (options.shows_output || !passed) {
    show_logs(workspace.first() / "logs", options.shows_output ? SIZE_MAX : kLinesOnFailure);
  }
  return passed;
}

}  // namespace

bool run(const Options& options, Confine confine) {
  bool passed = true;
  for (const std::string& missing : runtime::missing_host_features()) {
    passed = say(false, "{}", missing);
  }
  if (!passed) return false;

  if (!options.keep.empty() && exists(options.keep) && !is_empty(options.keep)) {
    throw Error("{} is not empty: give --keep a new folder", options.keep.string());
  }
  std::optional<TemporaryFolder> temporary;
  const Workspace workspace{options.keep.empty() ? temporary.emplace() / "runs"
                                                 : absolute(options.keep)};
  prepare_state(options.trial, workspace.first());
  if (options.traces) replace_file(workspace.first() / "trace-calls", {});
  // A second import could see the host's files, or their access times, changed.
  std::filesystem::copy(workspace.first(), workspace.second(),
                        std::filesystem::copy_options::recursive);

  Worker caller;
  Trial trial = options.trial;
  trial.policy.hidden.push_back(workspace.folder);
  trial.as_caller = [&](const std::function<void()>& work) {
    const auto task = std::make_shared<std::packaged_task<void()>>(work);
    std::future<void> done = task->get_future();
    caller.submit([task] { (*task)(); });
    done.get();
  };
  confine(workspace.folder,
          [&](const Path& folder) { passed = run_twice(options, trial, {folder}); });
  return passed;
}

}  // namespace understudy::check
