#include "runtime/loop/step.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "runtime/channel/entry.h"
#include "runtime/checkpoint/checkpoint.h"
#include "runtime/fs/fs.h"
#include "runtime/fs/loads.h"
#include "runtime/fs/news.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/store.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"
#include "runtime/io/timer_file.h"
#include "runtime/kernel/host_mappings.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/loop/kills.h"
#include "runtime/loop/rounds.h"
#include "runtime/loop/scheduler.h"
#include "runtime/memory/use_meter.h"
#include "runtime/net/network.h"
#include "runtime/process/jobs.h"
#include "runtime/process/lifecycle.h"
#include "runtime/process/resource_limits.h"
#include "runtime/process/stopping.h"

namespace understudy::runtime {
namespace {

// With this many entries waiting, a replica is behind.
constexpr size_t kBehind = 16;

bool entry_is_open = false;

std::optional<Duration> next_timer() {
  std::optional<Duration> first;
  for (const std::optional<Duration>& time :
       {next_deadline(), next_timer_file(), server_kill_time()}) {
    if (time && (!first || *time < *first)) first = time;
  }
  return first;
}

Ran describe_server() {
  return {.digest = {host.entry, host.digest.value()},
          .runnable = awaits_round(),
          .last_turn = run_queue.rounds.turn,
          .next_timer = next_timer(),
          .server_alive = server_alive(),
          .stopping = describe_stopping(),
          .volume = fs::server_use()};
}

void report_ran() {
  fs::end_entry();
  tell_use_meter();
  std::vector<FromJob> job_replies = tend_jobs();
  Ran ran = describe_server();
  ran.job_replies = std::move(job_replies);
  ran.exit_status = std::exchange(kernel.exit_status, std::nullopt);
  if (ran.exit_status) fs::flush_logs();
  ran.requests = host.requests.take_new();
  ran.wanted = fs::take_wanted();
  ran.notices = host.notices.take_new();
  static Bytes encoded;
  encoded.clear();
  Writer{encoded}(ran);
  host.digest.add(encoded);
  ran.actions = network.streams.take_actions();
  host.digest.add(ran.actions.encoded);
  for (const SharedBytes& output : ran.actions.outputs) host.digest.add(output);
  ran.digest.digest = host.digest.value();
  ran.files_changed = fs::take_change();
  ran.data_folders = fs::take_data_folders();
  ran.turn_times = take_turn_times();
  send_outcome(std::move(ran));
}

void restart(const Start& start, Duration real_time) {
  if (start.runtime_version != kRuntimeVersion) {
    throw LocalFailure(Failed::Cause::kUnfit,
                       fmt::format("the server was started under version {} of the runtime, and "
                                   "this is version {}: install the same release on all replicas",
                                   start.runtime_version, kRuntimeVersion));
  }
  end_server();
  kernel.exit_status.reset();
  const bool beside_jobs = carry_jobs_over(start);
  vitals().drop_past_abandons();
  host.clocks.reset_real(real_time);
  host.server = start.server;
  host.measured = {};
  host.random.mix(start.seed);
  host.notices.forget();
  fs::start(beside_jobs);
  start_server(start);
}

void take_answer(const HostAnswer& answer) {
  const std::optional<Bytes> question = host.requests.close(answer.request);
  if (question && !network.take_dns_answer(answer.request, answer.answer)) {
    fs::take_answer(*question, answer.answer);
  }
}

void apply_control(const Control& control, Duration real_time) {
  std::visit(Overloaded{
                 [&](const Start& start) { restart(start, real_time); },
                 [](const Abandon& abandon) { abandon_server(abandon); },
                 [](const Signal& signal) { signal_server(signal.number); },
                 [](const Stop& stop) { stop_server(stop); },
                 [](const ToJob& message) { tell_job(message); },
                 [](const DropJobs&) { drop_jobs(); },
                 [](const Reload&) { fs::reload(); },
                 [](const HostAnswer& answer) { take_answer(answer); },
                 [](const Loaded& loaded) { fs::take_loaded(loaded); },
                 [](const VolumeRoom& room) { fs::set_room(room); },
                 [](const MeasuredMemory& memory) { host.measured = memory; },
                 [](const OutOfMemory& memory) { kill_for_memory(memory.process); },
                 [](const HostLimits& limits) {
                   host.limits = limits;
                   HostMappings::reread_host_limit();
                 },
                 [](const Reseed& reseed) { host.random.mix(reseed.seed); },
                 [](const LoggedDigest&) {},
                 [](const Kill&) {},
                 [](const Filler&) {},
                 [](const tcp::Round& round) { begin_round(round); },
             },
             control);
}

// Otherwise a replica that is behind would wait for each read in turn, and fall further behind.
void start_loads_of(const Command& command) {
  const Run* run = std::get_if<Run>(&command);
  if (!run || run->payload.empty()) return;
  for (const Control& control : decode<Entry>(run->payload).controls) {
    const Loaded* loaded = std::get_if<Loaded>(&control);
    if (!loaded) continue;
    for (const volume::Portion& portion : loaded->portions) fs::loads().will_be_logged(portion);
  }
}

void open_entry(const Run& run) {
  const Entry entry = run.payload.empty() ? Entry{} : decode<Entry>(run.payload);
  host.entry = run.index;
  entry_is_open = true;
  begin_first_turn();
  host.clocks.advance_to(entry.real_time, entry.monotonic_time);
  begin_kills(run.kills);
  for (const Control& control : entry.controls) apply_control(control, entry.real_time);
  host.granted_memory =
      std::max(host.limits.memory, std::min(host.granted_memory, host.measured.used));
  network.apply(run.payload.share(entry.network));
  expire_deadlines();
  expire_timer_files();
  kill_server_if_due();
}

}  // namespace

void report_restored() {
  tell_use_meter();
  Ran state = describe_server();
  state.requests = host.requests.all_open();
  state.wanted = fs::all_wanted();
  state.actions.encoded = SharedBytes(network.streams.describe());
  state.data_folders = fs::take_data_folders();
  send_outcome(Restored{std::move(state)});
  for (const volume::Portion& portion : fs::all_wanted()) fs::loads().load(portion);
}

void step() {
  if (std::exchange(entry_is_open, false)) report_ran();
  fs::loads().warm_up(preview_commands(start_loads_of) >= kBehind);
  while (!entry_is_open) {
    std::visit(
        Overloaded{
            [](const Run& run) { open_entry(run); },
            [](const CutCheckpoint& cut) {
              cut_checkpoint(host.entry, cut.note, cut.rewrite_memory);
            },
            [](const CommitCheckpoint& commit) { commit_checkpoint(commit.keep, commit.read); },
        },
        receive_command());
  }
}

}  // namespace understudy::runtime
