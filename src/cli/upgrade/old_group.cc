#include "cli/upgrade/old_group.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <toml++/toml.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "cli/restart.h"
#include "lab/process.h"
#include "replica/process/state_version.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

// A command that is given this long makes its request, and does not wait for the result.
constexpr const char* kNoWait = "--timeout=0.001";
constexpr rlim_t kLargestOutput = 64 * kKiB;
constexpr Duration kLongestRequest = 20s;
// Each machine times its waits from another moment.
constexpr Duration kShortestLinger = 3s;
constexpr Duration kLongestLinger = 30s;
// A primary whose server lags for longer hands over.
constexpr Duration kLongestFreeze = 500ms;

std::string_view name_of(Release release) {
  return std::array{"0.2", "0.3", "0.4"}.at(static_cast<size_t>(release));
}

// Links name their receiver, so this keeps out every node that runs with the real configuration.
std::string alias_of(Slot slot) {
  return fmt::format("being-upgraded-{}", slot + 1);
}

std::vector<Release> releases_that_run(const Path& state) {
  const replica::WrittenBy writer = replica::who_wrote(state);
  if (writer == replica::WrittenBy::kRelease02) return {Release::k02};
  if (writer == replica::WrittenBy::kRelease03) return {Release::k03};
  if (writer == replica::WrittenBy::kRelease04) return {Release::k04};
  return {Release::k04, Release::k03, Release::k02};
}

std::string last_line_of(const Path& file) {
  const std::string text = boost::trim_copy(std::string(text_of(read_file(file))));
  return text.substr(text.rfind('\n') + 1);
}

// Stops a process while it lives. A child of its own ends that after kLongestFreeze, even if this
// command is paused or killed meanwhile.
class Freeze {
 public:
  explicit Freeze(Fd process) : process_(std::move(process)), waker_(must(fork(), "fork")) {
    if (waker_ == 0) {
      std::this_thread::sleep_for(kLongestFreeze);
      lab::signal_process(process_, SIGCONT);
      _exit(0);
    }
    lab::signal_process(process_, SIGSTOP);
  }
  ~Freeze() {
    lab::signal_process(process_, SIGCONT);
    kill(waker_, SIGKILL);
    waitpid(waker_, nullptr, 0);
  }

 private:
  Fd process_;
  pid_t waker_;
};

}  // namespace

OldProgram find_old_program(Path folder, const Path& state) {
  const std::vector<Release> releases = releases_that_run(state);
  if (folder.empty()) {
    for (const Release release : releases) {
      folder = fs::read_symlink("/proc/self/exe").replace_filename(name_of(release));
      if (exists(folder)) break;
    }
  }
  const std::string advice = fmt::format(
      "name the folder that has `understudy` and `understudy-runtime` of release {} with "
      "--old-programs; in its package, which `dpkg-deb --extract` unpacks, that is "
      "usr/lib/understudy",
      releases.size() == 1 ? name_of(releases[0]) : "0.2, 0.3 or 0.4, as on the other machines,");
  std::error_code missing;
  const Path program = fs::canonical(folder / "understudy", missing);
  if (missing || !exists(program.parent_path() / "understudy-runtime")) {
    throw Error("the old programs are not in {}: {}", folder.string(), advice);
  }
  lab::Job version({program, "--version"});
  version.finish();
  for (const Release release : releases) {
    if (version.output().starts_with(fmt::format("understudy {}.", name_of(release)))) {
      return {program, release};
    }
  }
  throw Error("{} is \"{}\": {}", program.string(), boost::trim_copy(version.output()), advice);
}

OldGroup::OldGroup(OldProgram program, const config::Config& config, const config::Member& member,
                   Path state, Path work, int signal, Duration longest_run)
    : program_(std::move(program)),
      config_(config),
      member_(member),
      state_(std::move(state)),
      work_(std::move(work)),
      signal_(signal),
      longest_run_(std::clamp<Duration>(longest_run, member.group.server.stop_timeout, 365 * 24h)) {
  // The `restart` of 0.2 prefers it to --config.
  unsetenv("UNDERSTUDY_CONFIG");
  configure(signal_, longest_run_);
}

void OldGroup::configure(int stop_signal, Duration stop_timeout) const {
  const config::Group& group = member_.group;
  toml::array replicas;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    replicas.push_back(toml::table{{"name", alias_of(slot)},
                                   {"address", format_endpoint(group.replicas.at(slot).address)}});
  }
  toml::table table{{"name", group.name},
                    {"virtual_address", group.virtual_address.first().text()},
                    {"command", toml::array{stand_in().string()}},
                    {"volume_limit", static_cast<int64_t>(group.server.volume_limit)},
                    {"replicas", replicas}};
  if (!group.log_may_grow) table.insert("log_size", static_cast<int64_t>(group.log_size));
  if (!group.server.memory_may_grow) {
    table.insert("memory_limit", static_cast<int64_t>(group.server.memory_limit));
  }
  if (release() != Release::k02) {
    // Without them it takes their covers for another group's, and refuses the server what is below.
    toml::array data;
    data.insert(data.end(), group.server.data.begin(), group.server.data.end());
    table.insert("data", data);
    table.insert("ports", "all");
    table.insert("stop_signal", std::to_string(stop_signal));
    table.insert("stop_timeout", fmt::format("{}s", stop_timeout / 1s));
  }
  // There must be one. Nothing listens on port 1, and only gateways dial.
  const toml::table gateway{{"name", "none"}, {"address", "127.0.0.1:1"}};
  std::ostringstream text;
  text << toml::table{{"key_file", config_.key_file.string()},
                      {"gateway", toml::array{gateway}},
                      {"group", toml::array{table}}};
  replace_file(config_file(), bytes_of(text.str()));
}

OldGroup::~OldGroup() {
  stop_replica();
}

// While the configuration names a program that is missing, a server that has ended stays so. When
// it must exist, it is one that cannot run.
void OldGroup::allow_starts() const {
  open_file(stand_in(), O_WRONLY | O_CREAT, S_IRWXU);
}

void OldGroup::start_replica(bool may_kill) {
  allow_starts();  // A replica with no checkpoint insists on it.
  gate_.emplace(command({"replica", "--name", alias_of(member_.slot), "--state", state_}),
                open_file(replica_log(), O_WRONLY | O_CREAT | O_APPEND),
                may_kill || release() == Release::k02);
}

void OldGroup::stop_replica(int signal) {
  if (!gate_) return;
  lab::signal_process(gate_->replica(), signal);
  gate_->let_all_pass();
  siginfo_t ended{};
  waitid(P_PIDFD, gate_->replica().get(), &ended, WEXITED);
  gate_.reset();
}

void OldGroup::outlast_primary() const {
  const Json replicas = ask_status();
  if (!field<bool>(replicas.at(member_.slot), "reachable")) return;
  const Instant limit = Clock::now() + kLongestLinger;
  std::this_thread::sleep_for(kShortestLinger);
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == member_.slot || text(replicas.at(slot), "role") != "primary") continue;
    while (Clock::now() < limit && field<bool>(ask_status().at(slot), "reachable")) {
      std::this_thread::sleep_for(100ms);
    }
  }
}

Json OldGroup::survey() {
  if (gate_ && lab::await_exit(gate_->replica(), Clock::now())) {
    stop_replica();
    throw Error("the old replica has stopped, and last said: {}", last_line_of(replica_log()));
  }
  if (gate_ && was_held_) gate_->let_one_pass();
  was_held_ = gate_ && gate_->is_holding();
  Json replicas = ask_status();
  if (was_held_) replicas.at(member_.slot)["runtime_deaths"] = 1;  // It cannot say so itself.
  if (field<bool>(replicas.at(member_.slot), "reachable")) fs::remove(stand_in());
  return replicas;
}

Json OldGroup::ask_status() const {
  std::string answer = run({"status", "--json"});
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    boost::replace_all(answer, alias_of(slot), member_.group.replicas.at(slot).name);
  }
  const Json seen = Json::parse(answer, nullptr, false);
  if (!seen.is_object()) throw Error("`{} status` gives no answer", program_.path.string());
  return seen.at("groups").at(0).at("replicas");
}

// The `restart` of 0.2 kills a server that takes its time. A later one waits for it, and is no
// longer needed once the primary has its request.
void OldGroup::signal_server(bool is_stopping) const {
  if (release() == Release::k02) {
    run({"reload", "--signal", std::to_string(signal_)});
    return;
  }
  // Release 0.4 does not send a stop's last signal again.
  if (is_stopping && release() == Release::k04) prolong_stop();
  request_stop(signal_, longest_run_);
}

void OldGroup::prolong_stop() const {
  request_stop(SIGCONT, longest_run_);
}

void OldGroup::let_stop_lapse() const {
  request_stop(SIGCONT, member_.group.server.stop_timeout);
}

size_t OldGroup::count_stops() const {
  const Bytes log = read_file(replica_log());
  const std::string_view text = text_of(log);
  size_t count = 0;
  for (size_t at = 0; (at = text.find("stopping the server on request", at)) != text.npos; ++at) {
    ++count;
  }
  return count;
}

void OldGroup::request_stop(int signal, Duration timeout) const {
  configure(signal, timeout);
  const Json own = ask_status().at(member_.slot);
  const size_t stops_before = count_stops();
  // A server that ended while the stand-in exists would be followed by it, and its status lost.
  const int runtime_pid = field<int>(own, "runtime_pid");
  Fd runtime = runtime_pid > 0 ? lab::open_process(runtime_pid) : Fd();
  std::optional<Freeze> freeze;
  if (runtime) freeze.emplace(std::move(runtime));
  allow_starts();
  lab::Job restart(command({"restart", kNoWait}));
  const auto await_request = [&](Duration patience) {
    for (const Instant end = Clock::now() + patience; count_stops() == stops_before;) {
      if (restart.wait_until(Clock::now() + 2ms) || Clock::now() > end) return;
    }
    fs::remove(stand_in());
  };
  await_request(kLongestFreeze);
  freeze.reset();
  await_request(kLongestRequest);
  fs::remove(stand_in());
}

void OldGroup::kill_server(bool force, std::optional<Index> may_lose_from) const {
  std::vector<std::string> words{"restart", release() == Release::k02 ? kNoWait : "--timeout=2"};
  if (force || release() != Release::k02) words.emplace_back("--force");
  if (may_lose_from && release() == Release::k04) {
    words.push_back(fmt::format("{}={}", kAcceptLossOption, *may_lose_from));
  }
  configure(signal_, 1s);
  allow_starts();
  run(words);
  fs::remove(stand_in());
}

void OldGroup::trust() const {
  run({"trust", "--accept-data-loss", "--keep-connections", kNoWait});
}

// An export begins by asking for one. Should it get as far as copying, the limit on files ends it.
void OldGroup::write_checkpoint() const {
  const Path target = work_ / "no-export";
  fs::remove_all(target);
  lab::Job(command({"export", "--from", alias_of(member_.slot), "--path", "/", kNoWait, target}),
           {},
           [] {
             const rlimit limit{kLargestOutput, kLargestOutput};
             signal(SIGXFSZ, SIG_IGN);
             must(setrlimit(RLIMIT_FSIZE, &limit), "cannot limit the size of files");
           })
      .wait_until(kNever);
}

std::vector<std::string> OldGroup::command(const std::vector<std::string>& words) const {
  std::vector<std::string> command{program_.path};
  command.insert(command.end(), words.begin(), words.end());
  command.insert(command.end(), {"--config", config_file()});
  return command;
}

std::string OldGroup::run(const std::vector<std::string>& words) const {
  lab::Job job(command(words));
  job.wait_until(kNever);
  return job.output();
}

}  // namespace understudy::cli
