#include "replica/process/process.h"

#include <sys/random.h>

#include "base/report.h"
#include "replica/process/observation.h"
#include "runtime/driver/host_fetch.h"

namespace understudy::replica {
namespace {

constexpr Duration kStopGrace = 2s;
// A burst of output must leave time for beats.
constexpr Duration kLongestRuntimeTurn = 1ms;

}  // namespace

Process::Process(Membership membership, const StateFolder& state)
    : membership_(std::move(membership)),
      state_(state),
      disk_(DiskShare::measure(state.path())),
      signals_(
          loop_,
          [this] {
            stop_by_ = Clock::now() + kStopGrace;
            core_->drain(true);
          },
          [this] {
            try {
              reread_configuration();
              report_info("reread {}", membership_.config.file.string());
            } catch (const Error& error) {
              report_error("keeping the old configuration: {}", error.what());
            }
          }),
      hub_(loop_, membership_.keys),
      store_(state.log(), loop_),
      host_([this](HostResources host) {
        loop_.post([=, this] { host_.update(host, server_use()); });
      }),
      core_(std::make_unique<Core>(settings(), static_cast<Environment&>(*this),
                                   store_.take_recovered(), state.checkpoint(), Clock::now())),
      peers_(hub_, *core_),
      gateways_(hub_, *core_),
      disk_watcher_(state.path(),
                    [this](DiskShare share) { loop_.post([=, this] { disk_measured(share); }); }),
      scrubber_(loop_, *core_, store_, state.volume(), membership_),
      source_(loop_, scrubber_, state.volume()),
      fetcher_(loop_, *core_, state.volume()),
      admin_(*this),
      listener_(hub_, membership_.node(membership_.slot).address, membership_.group().name,
                membership_.name, [this](const link::Hello& hello, link::Link link) {
                  accept(hello, std::move(link));
                }) {
  core_->drain(state.draining());
  apply_membership();
  if (const std::optional<Endpoint>& address = membership_.node(membership_.slot).metrics) {
    metrics_.emplace(loop_, *address, [this] { return observe(*this); });
  }
}

// The core's last acts still reach the links.
Process::~Process() {
  core_.reset();
}

Settings Process::settings() const {
  Settings settings = membership_.settings();
  settings.log_size = log_size();
  settings.volume_room = volume_room();
  return settings;
}

uint64_t Process::log_size() const {
  const config::Group& group = membership_.group();
  return group.log_may_grow ? disk_.fit_log(group.log_size) : group.log_size;
}

uint64_t Process::log_room() const {
  return DiskShare::reserved_for_log(log_size()) + spare_log_room();
}

uint64_t Process::volume_room() const {
  return disk_.volume_room(log_size(), membership_.group().server.memory_limit);
}

void Process::disk_measured(const DiskShare& share) {
  disk_ = share;
  core_->disk_share_changed(log_size(), volume_room());
  store_.set_room(log_room());
}

void Process::apply_membership() {
  hub_.set_keys(membership_.keys);
  store_.set_room(log_room());
  scrubber_.configure(membership_);
  peers_.configure(membership_);
  gateways_.configure(membership_.settings().gateways);
}

void Process::reread_configuration() {
  Membership next = Membership::load(membership_.config.file, membership_.name);
  if (next.slot != membership_.slot || next.group().name != membership_.group().name ||
      next.group().virtual_address != membership_.group().virtual_address ||
      next.node(next.slot) != membership_.node(membership_.slot)) {
    throw Error("the group, place or addresses of {} have changed, which takes a restart",
                membership_.name);
  }
  membership_ = std::move(next);
  core_->reconfigure(settings(), Clock::now());
  apply_membership();
}

void Process::accept(const link::Hello& hello, link::Link link) {
  using link::Purpose;
  if (hello.purpose == Purpose::kAdmin) return admin_.accept(std::move(link));
  if (hello.purpose == Purpose::kJob) return jobs_.accept(std::move(link));
  if (hello.purpose == Purpose::kTransfer) return source_.accept(std::move(link));
  const std::optional<Slot> peer = membership_.slot_of(hello.sender);
  const Route route = route_of(hello.sender);
  if (peer && peer < membership_.slot) {
    if (peers_.accept(*peer, hello.purpose, std::move(link))) return;
  } else if (gateways_.knows(route)) {
    if (gateways_.accept(route, hello.purpose, std::move(link))) return;
  }
  throw Error(
      "the configuration of {} does not list {} in that role; give every node the same file",
      membership_.name, hello.sender);
}

void Process::run() {
  if (const char* pin = getenv("X_PIN"); pin && membership_.slot >= atoi(pin)) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(20 + 3 * membership_.slot, &set);
    sched_setaffinity(0, sizeof set, &set);
  }
  service::notify_started();
  do {
    turn();
    const Instant now = Clock::now();
    const Instant deadline = std::min({core_->deadline(now), hub_.deadline(), store_.deadline()});
    stages_.turn(now, deadline);
    loop_.wait(deadline > now && (!runtime_ || runtime_->may_sleep()) ? deadline : now);
  } while (!may_exit(Clock::now()));
}

bool Process::may_exit(Instant now) const {
  if (!stop_by_) return false;
  const std::optional<Slot> leader = core_->node().leader();
  const bool succeeded = leader && leader != membership_.slot;
  return now >= *stop_by_ || succeeded || core_->node().group() == 0;
}

void Process::turn() {
  std::vector<log::DiskResult> results;
  try {
    results = store_.take_results();
  } catch (const std::exception& error) {
    throw LogFailure("{}", error.what());
  }
  for (const log::DiskResult& result : results) core_->disk_finished(result);
  if (killed_runtime_ && killed_runtime_->has_ended()) killed_runtime_.reset();

  Instant now = Clock::now();
  for (const Instant limit = now + kLongestRuntimeTurn; runtime_ && now < limit;) {
    const std::optional<runtime::Outcome> outcome = runtime_->receive();
    if (!outcome) break;
    admin_.files().runtime_said(*outcome);
    core_->runtime_said(*outcome, now);
    now = Clock::now();
  }
  core_->turn(now);
  scrubber_.follow(core_->soundness(now));
  fetcher_.watch_source();
  peers_.turn(now);
  jobs_.turn();
  if (runtime_) runtime_->flush();
  hub_.flush(now);
  store_.flush();
}

void Process::send_to_peer(Slot peer, log::Channel channel, const PeerMessage& message) {
  peers_.send(peer, channel, message);
}

void Process::send_grant(Route gateway, const link::Grant& grant) {
  gateways_.send(gateway, grant);
}

void Process::send_outbound(Route gateway, const link::Outbound& outbound) {
  gateways_.send(gateway, outbound);
}

size_t Process::queued_for(Route gateway) const {
  return gateways_.queued_bytes(gateway);
}

void Process::pause_intake(bool paused) {
  gateways_.pause_intake(paused);
}

void Process::ask_disk(log::DiskRequest request) {
  store_.submit(std::move(request));
}

std::optional<CheckpointNote> Process::stored_checkpoint() {
  fetcher_.release();
  return state_.checkpoint();
}

void Process::start_runtime(bool with_memory) {
  ++runtime_life_;
  host_.is_checkpointing = false;
  runtime_ = std::make_unique<runtime::Launcher>(loop_, state_.path(),
                                                 runtime::default_runtime_program(), with_memory);
}

void Process::stop_runtime() {
  runtime_->kill_all();
  killed_runtime_ = std::move(runtime_);
  source_.hang_up_on_readers();
}

void Process::command(const runtime::Command& command) {
  if (std::holds_alternative<runtime::CutCheckpoint>(command)) host_.is_checkpointing = true;
  if (std::holds_alternative<runtime::CommitCheckpoint>(command)) host_.is_checkpointing = false;
  const auto* commit = std::get_if<runtime::CommitCheckpoint>(&command);
  if (commit == nullptr) return runtime_->send(command);
  // The core knows nothing of those who read the files from outside.
  runtime::CommitCheckpoint keeping = *commit;
  if (disk_.has_slack()) keeping.read = source_.being_read();
  admin_.files().commit_began();
  runtime_->send(keeping);
}

void Process::abandon(uint64_t after_calls) {
  runtime_->abandon(after_calls);
}

void Process::set_work_per_rest(uint32_t ratio) {
  if (runtime_) runtime_->set_work_per_rest(ratio);
}

uint64_t Process::server_calls() const {
  return runtime_->calls();
}

runtime::ServerUse Process::server_use() const {
  return runtime_ ? runtime_->use() : runtime::ServerUse();
}

std::optional<std::pair<uint64_t, int32_t>> Process::running_job() const {
  const runtime::Vitals& vitals = runtime_->vitals();
  if (!vitals.in_job) return std::nullopt;
  return std::pair(vitals.moment.load(), vitals.running_process.load());
}

void Process::ask_host(const runtime::HostRequest& request) {
  const runtime::HostPolicy policy = host_policy(membership_, state_.path());
  Worker& worker =
      waits_for_network(request) ? host_names_.at(request.id % host_names_.size()) : host_files_;
  worker.submit([=, this, life = runtime_life_] {
    runtime::HostAnswer answer{request.id, runtime::answer_host_request(request.request, policy)};
    loop_.post([this, life, answer = std::move(answer)]() mutable {
      // In another life of the runtime, the same number may stand for another question.
      if (life == runtime_life_) core_->host_answered(std::move(answer));
    });
  });
}

bool Process::waits_for_network(const runtime::HostRequest& request) const {
  return runtime::waits_for_network(request.request);
}

void Process::fetch_checkpoint(Slot peer, Index at_least) {
  fetcher_.fetch(membership_, peer, at_least);
}

bool Process::mend_checkpoint() {
  if (!state_.is_marked_damaged()) return false;
  fetcher_.mend(membership_);
  return true;
}

ServerSpec Process::describe_server() {
  ServerSpec server = config::resolve_server(membership_.group());
  if (membership_.group().server.memory_may_grow) server.memory_limit = 0;
  return server;
}

uint64_t Process::random() {
  uint64_t number = 0;
  must(getrandom(&number, sizeof number, 0), "cannot draw a random number");
  return number;
}

Duration Process::real_time() const {
  return std::chrono::system_clock::now().time_since_epoch();
}

void Process::report(Severity severity, const std::string& message) {
  constexpr std::array kLevels{"info", "warning", "error"};
  report_line(kLevels.at(static_cast<size_t>(severity)), message);
}

}  // namespace understudy::replica
