#include "cli/upgrade/old_group.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <toml++/toml.h>

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <sstream>

#include "base/error.h"
#include "lab/process.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kOldRelease = "0.2";
// Links name their group, so this keeps out every node that runs with the real configuration.
constexpr const char* kGroupName = "being-upgraded";
// A command that is given this long makes its request, and does not wait for the result.
constexpr const char* kNoWait = "--timeout=0.001";
constexpr rlim_t kLargestOutput = 64 * kKiB;

std::string old_config(const config::Config& config, const config::Group& group,
                       const Path& server) {
  toml::array replicas;
  for (const config::Node& node : group.replicas) {
    replicas.push_back(
        toml::table{{"name", node.name}, {"address", format_endpoint(node.address)}});
  }
  toml::table table{{"name", kGroupName},
                    {"virtual_address", format_address(group.virtual_address)},
                    {"command", toml::array{server.string()}},
                    {"replicas", replicas}};
  if (!group.log_may_grow) table.insert("log_size", static_cast<int64_t>(group.log_size));
  if (!group.server.memory_may_grow) {
    table.insert("memory_limit", static_cast<int64_t>(group.server.memory_limit));
  }
  // There must be one. Nothing listens on port 1, and only gateways dial.
  const toml::table gateway{{"name", "none"}, {"address", "127.0.0.1:1"}};
  std::ostringstream text;
  text << toml::table{{"key_file", config.key_file.string()},
                      {"gateway", toml::array{gateway}},
                      {"group", toml::array{table}}};
  return text.str();
}

std::string last_line_of(const Path& file) {
  const std::string text = boost::trim_copy(std::string(text_of(read_file(file))));
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

Path find_old_program(Path folder) {
  if (folder.empty()) folder = fs::read_symlink("/proc/self/exe").replace_filename(kOldRelease);
  const std::string advice = fmt::format(
      "name the folder that has `understudy` and `understudy-runtime` of release {} with "
      "--old-programs; in its package, which `dpkg-deb --extract` unpacks, that is "
      "usr/lib/understudy",
      kOldRelease);
  std::error_code missing;
  Path program = fs::canonical(folder / "understudy", missing);
  if (missing || !exists(program.parent_path() / "understudy-runtime")) {
    throw Error("the old programs are not in {}: {}", folder.string(), advice);
  }
  lab::Job version({program, "--version"});
  version.finish();
  if (!version.output().starts_with(fmt::format("understudy {}.", kOldRelease))) {
    throw Error("{} is \"{}\": {}", program.string(), boost::trim_copy(version.output()), advice);
  }
  return program;
}

OldGroup::OldGroup(Path program, const config::Config& config, const config::Member& member,
                   Path state, Path work)
    : program_(std::move(program)),
      member_(member),
      state_(std::move(state)),
      work_(std::move(work)) {
  // The old `restart` prefers it to --config.
  unsetenv("UNDERSTUDY_CONFIG");
  replace_file(config_file(), bytes_of(old_config(config, member.group, stand_in())));
}

OldGroup::~OldGroup() {
  stop_replica();
}

// While the configuration names a program that is missing, a server that has ended stays so. When
// it must exist, it is one that cannot run.
void OldGroup::allow_starts() const {
  open_file(stand_in(), O_WRONLY | O_CREAT, S_IRWXU);
}

void OldGroup::start_replica() {
  allow_starts();  // A replica with no checkpoint insists on it.
  const Fd log = open_file(replica_log(), O_WRONLY | O_CREAT | O_APPEND);
  replica_ = lab::open_process(
      lab::spawn(command({"replica", "--name", member_.node().name, "--state", state_}), [&] {
        dup2(log.get(), STDOUT_FILENO);
        dup2(log.get(), STDERR_FILENO);
      }));
}

void OldGroup::stop_replica() {
  if (!replica_) return;
  lab::signal_process(replica_, SIGTERM);
  siginfo_t ended{};
  waitid(P_PIDFD, replica_.get(), &ended, WEXITED);
  replica_.reset();
}

Json OldGroup::survey() {
  if (replica_ && lab::await_exit(replica_, Clock::now())) {
    throw Error("the old replica has stopped, and last said: {}", last_line_of(replica_log()));
  }
  const Json seen = Json::parse(run({"status", "--json"}), nullptr, false);
  if (!seen.is_object()) throw Error("`{} status` gives no answer", program_.string());
  Json replicas = seen.at("groups").at(0).at("replicas");
  if (field<bool>(replicas.at(member_.slot), "reachable")) fs::remove(stand_in());
  return replicas;
}

// Unlike `restart`, this does not kill a server that takes its time.
bool OldGroup::signal_server(int signal) const {
  return !run({"reload", "--signal", std::to_string(signal)}).empty();
}

void OldGroup::kill_server(bool force) const {
  std::vector<std::string> words{"restart", kNoWait};
  if (force) words.emplace_back("--force");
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
  lab::Job(command({"export", "--from", member_.node().name, "--path", "/", kNoWait, target}), {},
           [] {
             const rlimit limit{kLargestOutput, kLargestOutput};
             signal(SIGXFSZ, SIG_IGN);
             must(setrlimit(RLIMIT_FSIZE, &limit), "cannot limit the size of files");
           })
      .wait_until(kNever);
}

std::vector<std::string> OldGroup::command(const std::vector<std::string>& words) const {
  std::vector<std::string> command{program_};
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
