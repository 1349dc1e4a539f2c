#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/paths.h"
#include "base/process.h"
#include "base/report.h"
#include "cli/namespace.h"
#include "lab/process.h"
#include "runtime/channel/job_protocol.h"

namespace understudy::cli {
namespace {

// An agent ends at once when its orders do, unless its group is down.
constexpr Duration kFarewell = 3s;
constexpr int kPipeBytes = 1 << 20;

Path own_program() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

struct Pipe {
  Pipe() {
    std::array<int, 2> ends{};
    must(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
    output.reset(ends[0]);
    input.reset(ends[1]);
    fcntl(ends[1], F_SETPIPE_SZ, kPipeBytes);
  }

  Fd output;
  Fd input;
};

void require_in_data(const config::Group& group, const std::string& folder) {
  const auto holds = [&](const std::string& data) { return is_within(folder, data); };
  if (std::ranges::any_of(group.server.data, holds)) return;
  throw Error(R"({} is in no `data` folder of "{}": correct the namespace's "files" and "state")",
              folder, group.name);
}

}  // namespace

shares::Description load_description(const NamespaceOptions& options) {
  const Path file = options.file.empty() ? Path(options.config).replace_filename("namespace.toml")
                                         : Path(options.file);
  if (!is_regular_file(file))
    throw Error("there is no file {}: describe the namespace there, or give --file", file.string());
  return shares::parse_description(config::read_config_text(file), file);
}

Agent::Agent(const Cluster& cluster, const shares::Description& description,
             const shares::Member& member)
    : member_(member),
      begin_({description.protocol, description.share, member.files, member.state}) {
  const config::Group& group = cluster.config().group(member.group);
  require_in_data(group, member.files);
  require_in_data(group, member.state);
  if (member.host.empty() && !group.virtual_address.v4)
    throw Error(R"(the group "{}" has no IPv4 address, so its links need a "host")", group.name);
  host_ = member.host.empty() ? group.virtual_address.v4->text() : member.host;
  std::signal(SIGPIPE, SIG_IGN);
  Pipe orders;
  Pipe replies;
  process_ = lab::spawn(
      {own_program(), "exec", "--config", cluster.config().file, "--group", member.group, "--",
       own_program().replace_filename(shares::kAgentProgram), shares::kOrdersVersion},
      [&] {
        dup2(orders.output.get(), STDIN_FILENO);
        dup2(replies.input.get(), STDOUT_FILENO);
      });
  orders_ = fdopen(orders.input.release(), "w");
  replies_ = fdopen(replies.output.release(), "r");
}

Agent::~Agent() {
  // Steps that are still buffered are of no use, and might never be read.
  fcntl(fileno(orders_), F_SETFL, O_NONBLOCK);
  std::fclose(orders_);
  const Fd handle = lab::open_process(process_);
  if (!lab::await_exit(handle, Clock::now() + kFarewell)) kill(process_, SIGKILL);
  waitpid(process_, nullptr, 0);
  std::fclose(replies_);
}

const shares::Item* Agent::find(const std::string& folder) const {
  const auto found = shelf_.items.find(folder);
  return found == shelf_.items.end() ? nullptr : &found->second;
}

bool Agent::holds(const std::string& folder) const {
  return find(folder) && find(folder)->kind == shares::Item::Kind::kFolder;
}

void Agent::fail() const {
  throw AgentLost(R"(the command has lost touch with the group "{}")", group());
}

void Agent::send(const shares::Order& order) try {
  shares::write_message(orders_, encode(order));
} catch (const SystemError&) {
  fail();
}

Bytes Agent::call(shares::Question question) {
  if (const auto begin = std::exchange(begin_, std::nullopt)) call(*begin);
  send(std::move(question));
  const std::optional<Bytes> message =
      std::fflush(orders_) == 0 ? shares::read_message(replies_) : std::nullopt;
  if (!message) fail();
  auto reply = decode<shares::Reply>(*message);
  if (!reply.failure.empty()) throw Error("{}: {}", group(), reply.failure);
  return std::move(reply.value);
}

std::string Agent::run_script(const std::string& script) {
  const std::string start =
      fmt::format("set -e; umask 077; cd {0}/{1}; export SMB_CONF_PATH={0}/{2}; ", member_.state,
                  shares::kWorkFolder, shares::name_of_settings(shares::Protocol::kSmb));
  return std::string(text_of(ask<Bytes>(shares::RunScript{start + script})));
}

std::string Agent::identity() {
  const std::string line = run_script("net getlocalsid");
  const size_t start = line.rfind("S-1-");
  if (start == std::string::npos) throw Error("{}: Samba has no identity yet", group());
  return line.substr(start, line.find_first_not_of("S-0123456789", start) - start);
}

void Agent::lock(const std::string& name) {
  constexpr Duration kQuietWait = 1s;
  if (ask<bool>(shares::Lock{name, kQuietWait})) return;
  fmt::print(stderr, "Waiting for another `namespace` command in {}\n", group());
  if (ask<bool>(shares::Lock{name, runtime::kJobLease + runtime::kJobGrace})) return;
  throw Error(R"(another `namespace` command is at work in "{}": wait for it, or end it)", group());
}

void start_agents(Agents& agents, const Cluster& cluster, const shares::Description& description) {
  for (const shares::Member& member : description.members)
    agents.emplace_back(cluster, description, member);
}

void run_understudy(const Cluster& cluster, std::vector<std::string> words) {
  const std::string verb = words.front();
  words.insert(words.begin(), own_program());
  words.insert(words.end(), {"--config", cluster.config().file});
  std::fflush(stdout);
  int status = 0;
  must(waitpid(lab::spawn(words, [] {}), &status, 0), "cannot wait for `{}`", verb);
  if (status != 0) throw Error("`understudy {}` {}", verb, describe_exit(status));
}

}  // namespace understudy::cli
