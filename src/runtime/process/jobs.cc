#include "runtime/process/jobs.h"

#include <sys/wait.h>

#include "runtime/host/host.h"
#include "runtime/io/timer_file.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/process/built_ins.h"
#include "runtime/process/job_streams.h"
#include "runtime/process/lifecycle.h"
#include "runtime/process/stopping.h"
#include "runtime/process/timers.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostJobs = 64;
// A group that serves logs an entry every second. In a longer gap, no caller could be heard.
constexpr Duration kLongestGap = 2s;

struct Job {
  bool started() const { return first != 0 || finished; }

  Duration silence{};  // Of its caller.
  bool owes_reply = false;
  bool deserted = false;
  ServerSpec spec;
  Pid first = 0;
  JobInput input;
  ForOutputs<JobOutput> outputs;
  int32_t signal = 0;  // The caller's last.
  std::optional<Duration> kill_at;
  std::optional<int32_t> status;  // Of the first process.
  bool finished = false;
  std::string remark;

  void fields(auto& archive) {
    archive(silence, deserted, spec, first, input, outputs, signal, kill_at, status, finished,
            remark);
  }
};

struct Jobs {
  std::map<JobId, Job> all;
  // Not before the first Start, nor between an Abandon and the next, when no thread may run.
  bool may_start = false;
  Duration tended_at{};
  std::vector<FromJob> refusals;  // Of this entry.

  void fields(auto& archive) { archive(all, may_start, tended_at); }
};

Jobs& jobs() {
  static auto* const instance = new Jobs;
  return *instance;
}

void refuse(JobId id, std::string why) {
  jobs().refusals.push_back({.job = id, .gone = true, .remark = std::move(why)});
}

ServerSpec spec_for(const JobStart& start) {
  ServerSpec spec = host.server;
  spec.command = start.command;
  spec.ignore_sigpipe = false;
  if (!start.directory.empty()) spec.directory = start.directory;
  if (!start.account) return spec;
  spec.uid = start.account->uid;
  spec.gid = start.account->gid;
  spec.groups = start.account->groups;
  for (const std::string& variable : start.account->environment) {
    const std::string name = variable.substr(0, variable.find('=') + 1);
    std::erase_if(spec.environment, [&](const std::string& old) { return old.starts_with(name); });
    spec.environment.push_back(variable);
  }
  return spec;
}

void launch(JobId id, Job& job, const JobStart& start) {
  if (start.is_built_in) {
    BuiltInAnswer answer = run_built_in(start.command);
    job.remark = std::move(answer.text);
    job.status = W_EXITCODE(answer.has_failed ? 1 : 0, 0);
    job.finished = job.owes_reply = true;
    return;
  }
  job.spec = spec_for(start);
  const Ref<File> input = job.input.open();
  const Ref<File> output = job.outputs[0].open();
  const Ref<File> errors = start.merges_output ? output : job.outputs[1].open();
  job.first = new_pid();
  start_process(job.first, id, job.spec, {input, output, errors});
}

// Its input stays open, so that a command never takes part of it for the whole.
void interrupt(JobId id, Job& job, int signal) {
  signal_processes(id, signal);
  if (!job.kill_at) job.kill_at = host.clocks.monotonic() + kJobGrace;
}

void desert(JobId id, Job& job) {
  if (!std::exchange(job.deserted, true)) interrupt(id, job, SIGTERM);
}

// Like ssh, it waits for whoever holds the output open, even after the first process has ended.
void see_to_its_end(JobId id, Job& job) {
  const Duration now = host.clocks.monotonic();
  if (job.silence >= kJobLease) desert(id, job);
  if (job.finished) return;
  if (job.kill_at && now >= *job.kill_at && has_processes(id)) {
    job.remark = fmt::format("killed {}, which had not ended {} s after being told to",
                             name_processes(id), kJobGrace / 1s);
    signal_processes(id, SIGKILL);
  }
  if (!job.status) return;
  if (!has_processes(id)) {
    job.finished = std::ranges::all_of(job.outputs, &JobOutput::close_if_drained);
    job.owes_reply |= job.finished;
  } else if (!job.kill_at && std::ranges::all_of(job.outputs, &JobOutput::is_closed)) {
    job.remark = fmt::format("ended what the command left running: {}", name_processes(id));
    interrupt(id, job, SIGTERM);
  }
}

FromJob reply_of(JobId id, Job& job) {
  return {.job = id,
          .input_taken = job.input.taken(),
          .output = {job.outputs[0].take_unsent(), job.outputs[1].take_unsent()},
          .status = job.finished ? job.status : std::nullopt,
          .remark = job.finished ? job.remark : ""};
}

}  // namespace

void tell_job(const ToJob& message) {
  const JobId id = message.job;
  std::map<JobId, Job>& all = jobs().all;
  if (message.kind == ToJob::Kind::kOpen && id != kServer) {
    if (all.size() >= kMostJobs) {
      return refuse(id, fmt::format("the group already runs {} commands", kMostJobs));
    }
    all.try_emplace(id);
  }
  const auto found = all.find(id);
  if (found == all.end() || found->second.deserted) {
    return refuse(id, fmt::format("the group ended the command, because it had not heard from "
                                  "here for {} s, or reset all its connections",
                                  kJobLease / 1s));
  }
  Job& job = found->second;
  if (message.kind == ToJob::Kind::kLeave) return desert(id, job);
  job.silence = {};
  if (message.start && !message.start->command.empty() && !job.started()) {
    if (!jobs().may_start) {
      all.erase(found);
      return refuse(id, "the server has yet to be started: `understudy status` says why");
    }
    launch(id, job, *message.start);
  }
  job.owes_reply |= message.kind != ToJob::Kind::kCarryOn;
  job.input.receive(message.input, message.input_ends);
  job.owes_reply |= job.input.pass_on();
  for (size_t i = 0; i < job.outputs.size(); ++i) {
    job.outputs[i].acknowledge(message.taken[i]);
    if (message.kind == ToJob::Kind::kResume) job.outputs[i].rewind();
    if (message.closed[i]) job.outputs[i].close();
  }
  if (message.signal > 0 && message.signal <= kLastSignal && message.signal != job.signal) {
    interrupt(id, job, job.signal = message.signal);
  }
}

std::vector<FromJob> tend_jobs() {
  std::vector<FromJob> replies = std::exchange(jobs().refusals, {});
  const Duration now = host.clocks.monotonic();
  const Duration gap = std::min(now - std::exchange(jobs().tended_at, now), kLongestGap);
  for (auto& [id, job] : jobs().all) {
    job.silence += gap;
    job.owes_reply |= job.input.pass_on();
    for (JobOutput& output : job.outputs) job.owes_reply |= output.collect();
    see_to_its_end(id, job);
    if (std::exchange(job.owes_reply, false) && !job.deserted) replies.push_back(reply_of(id, job));
  }
  std::erase_if(jobs().all, [](const auto& entry) {
    return entry.second.deserted && !has_processes(entry.first);
  });
  return replies;
}

void let_jobs_count(Duration time) {
  if (jobs().all.empty()) return;
  for (auto& [id, job] : jobs().all) {
    job.silence += std::min(time, kLongestGap);
    if (job.kill_at) *job.kill_at -= time;
    hasten_timer_files(id, time);
  }
  for (const auto& [pid, process] : kernel.processes) {
    if (process->job == kServer) continue;
    process->lead += time;
    hasten_timers(pid, time);
    for (const auto& [tid, thread] : process->threads) hasten_deadline(*thread, time);
  }
}

const ServerSpec& job_spec(JobId id) {
  return jobs().all.at(id).spec;
}

void remark_on_job(JobId id, std::string remark) {
  jobs().all.at(id).remark = std::move(remark);
}

void job_process_ended(JobId id, int32_t pid, int32_t status) {
  Job& job = jobs().all.at(id);
  if (pid == job.first && !job.status) job.status = status;
}

bool carry_jobs_over(const Start& start) {
  jobs().may_start = true;
  if (start.server.data != host.server.data || start.server.logs != host.server.logs ||
      start.cpu != kernel.cpu) {
    kill_jobs("the server was restarted with other folders or processor features");
  }
  return !kernel.processes.empty();
}

void kill_jobs(const std::string& why, bool until_start) {
  if (until_start) jobs().may_start = false;
  for (auto& [id, job] : jobs().all) {
    if (!has_processes(id)) continue;
    remove_processes(id);
    job.status = SIGKILL;
    job.remark = "the command was killed, because " + why;
  }
}

void drop_jobs() {
  for (const auto& [id, job] : std::exchange(jobs().all, {})) remove_processes(id);
}

void save_jobs(Writer& writer) {
  writer(jobs());
}

void load_jobs(Reader& reader) {
  reader(jobs());
}

}  // namespace understudy::runtime
