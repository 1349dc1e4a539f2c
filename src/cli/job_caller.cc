#include "cli/job_caller.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "base/report.h"
#include "cli/survey.h"

namespace understudy::cli {
namespace {

using Kind = runtime::ToJob::Kind;

constexpr Duration kKeepAlive = 1s;
// While the primary answers, a search only prepares for its loss, and it may call every machine.
constexpr Duration kLazySearch = 5s;
constexpr Duration kFarewell = 2s;
constexpr size_t kLargestRead = runtime::kJobWindow / 4;
constexpr int kSignalled = 128;

// Blocks them, so it must come before any thread. What nohup or a shell ignores stays ignored.
Fd take_ending_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) {
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&signals, number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return Fd(must(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot take signals"));
}

// Returns a count or a negated errno. Whoever shares the descriptor may have made it non-blocking.
ssize_t when_ready(int descriptor, short events, const auto& move) {
  for (;;) {
    const ssize_t count = move();
    if (count >= 0) return count;
    if (errno != EAGAIN && errno != EINTR) return -errno;
    pollfd ready{descriptor, events};
    poll(&ready, 1, -1);
  }
}

// Returns an errno, or zero.
int write_all(int descriptor, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = when_ready(descriptor, POLLOUT,
                                     [&] { return write(descriptor, bytes.data(), bytes.size()); });
    if (count < 0) return static_cast<int>(-count);
    bytes = bytes.subspan(count);
  }
  return 0;
}

struct Found {
  config::Group group;
  link::Keys keys;
};

// Follows the seats from where the file has the replicas, or else from where they were last known.
std::optional<Found> search(const std::string& config_file, const config::Group& known,
                            fleet::Founding founding) try {
  const Cluster cluster(config_file, known.name);
  const fleet::Applied& applied = cluster.directory().applied();
  if (applied.number > 0 && applied.founding_of(known.name) != founding) return std::nullopt;
  const config::Group& group = cluster.config().group(known.name);
  if (survey_group(cluster, group)["primary"].is_null() && group.replicas != known.replicas) {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const config::Node& node = known.replicas.at(slot);
      if (node.address != Endpoint()) cluster.follow({group, slot}, {node.name, node.address});
    }
    survey_group(cluster, group);
  }
  return Found{group, cluster.keys()};
} catch (const std::exception&) {
  return std::nullopt;  // A file that is being edited is read again later.
}

}  // namespace

JobCaller::JobCaller(std::string config_file, const Cluster& cluster, const config::Group& group,
                     runtime::JobStart start, Duration patience)
    : config_file_(std::move(config_file)),
      founding_(cluster.directory().applied().founding_of(group.name)),
      group_(group),
      start_(std::move(start)),
      patience_(patience),
      signals_(take_ending_signals()),
      hub_(loop_, cluster.keys()) {
  if (group.is_placed && !cluster.directory().is_current_for(group.pools)) {
    throw Error(
        "the command was not run, since \"{}\" may have been restored elsewhere: neither a "
        "majority "
        "of the machines nor one of its gateways answers",
        group.name);
  }
  loop_.watch(signals_.get(), EPOLLIN, [this](uint32_t) { take_signal(); });
  for (Slot slot = 0; slot < kReplicas; ++slot) dial(slot);
}

void JobCaller::dial(Slot slot) {
  const config::Node& node = group_.replicas.at(slot);
  links_.at(slot) =
      link::Dialer(hub_, node.address, {link::Purpose::kJob, group_.name, "exec", node.name},
                   {.message = [slot, this](const link::Message& message) { hear(slot, message); },
                    .down = [slot, this](const std::string&) { follow(slot, std::nullopt); }});
}

// A command may outlive keys, members and its file. An old holder may still answer, so a search is
// due whenever none serves. It can take seconds, in which the group must still hear this caller.
void JobCaller::search_if_due(Instant now) {
  const bool has_all = primary_ && std::ranges::all_of(links_, &link::Dialer::up);
  if (has_all || is_searching_ || now < searched_at_ + (primary_ ? kLazySearch : kKeepAlive))
    return;
  is_searching_ = true;
  searcher_.submit([this, known = group_] {
    loop_.post([this, found = search(config_file_, known, founding_)] {
      is_searching_ = false;
      searched_at_ = Clock::now();
      if (found) go_by(found->group, found->keys);
    });
  });
}

void JobCaller::go_by(const config::Group& found, const link::Keys& keys) {
  const config::Group before = std::exchange(group_, found);
  hub_.set_keys(keys);
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const config::Node& old = before.replicas.at(slot);
    const config::Node& node = group_.replicas.at(slot);
    if (node.address == old.address && node.name == old.name) continue;
    follow(slot, std::nullopt);
    dial(slot);
  }
}

int JobCaller::run() {
  while (!is_done()) {
    const Instant now = Clock::now();
    if (signal_ != 0 && !opened_) return kSignalled + signal_;
    if (now >= give_up_at_) break;
    search_if_due(now);
    check_patience(now);
    read_input();
    if (now >= send_at_) send(Kind::kCarryOn);
    hub_.flush(now);
    loop_.wait(std::min({hub_.deadline(), send_at_, give_up_at_, now + kKeepAlive}));
  }
  send(Kind::kLeave);
  hub_.flush(Clock::now());
  if (!remark_.empty() && !start_.is_built_in)
    fmt::print(stderr, "understudy: {}\n", printable(remark_));
  if (!failure_.empty()) throw Error("{}", failure_);
  if (!status_) {
    throw Error(
        "interrupted, but the group has not confirmed that the command has ended: it may still "
        "run, or finish");
  }
  if (!is_done() && !WIFSIGNALED(*status_)) {
    throw Error("the command exited with status {}, but the rest of its output was not written",
                WEXITSTATUS(*status_));
  }
  return WIFSIGNALED(*status_) ? kSignalled + WTERMSIG(*status_) : WEXITSTATUS(*status_);
}

// The first is passed on. A second Ctrl-C kills.
void JobCaller::take_signal() {
  signalfd_siginfo info{};
  if (read(signals_.get(), &info, sizeof info) != sizeof info) return;
  const bool kills = signal_ == SIGINT && info.ssi_signo == SIGINT;
  if (signal_ != 0 && !kills) return;
  signal_ = kills ? SIGKILL : static_cast<int>(info.ssi_signo);
  send_at_ = Clock::now();
  give_up_at_ = send_at_ + kFarewell + (kills || status_ ? 0s : runtime::kJobGrace);
}

void JobCaller::hear(Slot slot, const link::Message& message) {
  const auto said = message.as<runtime::ToCaller>();
  if (const auto* serving = std::get_if<runtime::Serving>(&said))
    return follow(slot, serving->epoch);
  if (const auto& reply = std::get<runtime::FromJob>(said); reply.job == job_) take(reply);
}

void JobCaller::follow(Slot slot, std::optional<Epoch> epoch) {
  if (!epoch && primary_ == slot) primary_.reset();
  if (!epoch || (primary_ && *epoch < epoch_)) return;
  primary_ = slot;
  epoch_ = *epoch;
  if (opened_) return send(Kind::kResume);
  std::random_device entropy;
  job_ = std::uniform_int_distribution<runtime::JobId>(1)(entropy);
  links_.at(slot).send(runtime::ToJob{job_, Kind::kOpen});
}

void JobCaller::take(const runtime::FromJob& reply) {
  if (status_ || is_gone_) return;
  if (reply.gone) {
    failure_ = reply.remark;
    is_gone_ = true;
    return;
  }
  // The command has been ended, so there is little more, and the server is down until it is taken.
  const bool is_told_to_hurry = !reply.status && !reply.remark.empty();
  if (is_told_to_hurry && std::exchange(hurries_, true)) return;
  if (hurries_) send_at_ = Clock::now();
  if (signal_ == 0 && !std::exchange(opened_, true)) send(Kind::kResume);
  if (reply.input_taken > input_taken_ && reply.input_taken <= input_taken_ + input_.size()) {
    input_.erase(input_.begin(),
                 input_.begin() + static_cast<ptrdiff_t>(reply.input_taken - input_taken_));
    input_taken_ = reply.input_taken;
  }
  bool has_all = true;
  for (size_t stream = 0; stream < outputs_.size(); ++stream) {
    const runtime::StreamPiece& piece = reply.output.at(stream);
    write_output(stream, piece.after(outputs_.at(stream).received));
    has_all &= outputs_.at(stream).received == piece.end();
  }
  if (!has_all || !reply.status) return;
  status_ = reply.status;
  remark_ = reply.remark;
}

void JobCaller::read_input() {
  if (start_.is_built_in || !opened_ || reading_ || input_ends_ ||
      input_.size() + kLargestRead > runtime::kJobWindow) {
    return;
  }
  reading_ = true;
  reader_.submit([this] {
    Bytes bytes(kLargestRead);
    const ssize_t count = when_ready(
        STDIN_FILENO, POLLIN, [&] { return read(STDIN_FILENO, bytes.data(), bytes.size()); });
    loop_.post([this, count, bytes = std::move(bytes)] {
      if (count < 0) {
        return fail_locally(
            fmt::format("cannot read the input: {}", std::strerror(static_cast<int>(-count))));
      }
      reading_ = false;
      append(input_, ByteView(bytes).first(count));
      input_ends_ = count == 0;
      send_at_ = Clock::now();
    });
  });
}

void JobCaller::write_output(size_t stream, ByteView bytes) {
  Output& output = outputs_.at(stream);
  output.received += bytes.size();
  if (bytes.empty() || output.closed) return;
  output.writer.submit([this, &output, stream, bytes = copy_of(bytes), end = output.received] {
    const int error = write_all(STDOUT_FILENO + static_cast<int>(stream), bytes);
    loop_.post([this, &output, error, end] {
      send_at_ = Clock::now();
      output.closed |= error != 0;
      if (!output.closed) output.written = end;
      if (error == 0 || error == EPIPE) return;
      fail_locally(fmt::format("cannot write the output: {}", std::strerror(error)));
    });
  });
}

void JobCaller::fail_locally(const std::string& failure) {
  failure_ = failure;
  give_up_at_ = Clock::now();
}

void JobCaller::send(Kind kind) {
  send_at_ = Clock::now() + kKeepAlive;
  if (!primary_ || !opened_) return;
  const uint64_t from = kind == Kind::kResume ? input_taken_ : std::max(input_sent_, input_taken_);
  const auto taken = [this](const Output& one) { return hurries_ ? one.received : one.written; };
  const runtime::ToJob message{
      .job = job_,
      .kind = status_ || is_gone_ ? Kind::kLeave : kind,
      .start = kind == Kind::kResume ? std::optional(start_) : std::nullopt,
      .input = {from, copy_of(ByteView(input_).subspan(from - input_taken_))},
      .input_ends = input_ends_,
      .taken = {taken(outputs_[0]), taken(outputs_[1])},
      .closed = {outputs_[0].closed, outputs_[1].closed},
      .signal = signal_};
  input_sent_ = message.input.end();
  links_.at(*primary_).send(message);
}

bool JobCaller::is_done() const {
  return (status_ || is_gone_) && std::ranges::all_of(outputs_, [](const Output& output) {
           return output.closed || output.written == output.received;
         });
}

void JobCaller::check_patience(Instant now) {
  if (primary_ || status_ || is_gone_) served_at_ = now;
  const bool refused = !opened_ && std::ranges::all_of(links_, &link::Dialer::refused);
  if (!refused && now - served_at_ < patience_) return;
  std::vector<std::string> reasons;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const link::Dialer& link = links_.at(slot);
    reasons.push_back(fmt::format("{}: {}", group_.replicas.at(slot).name,
                                  link.up() ? "it does not serve" : link.failure()));
  }
  throw Error("no primary of group \"{}\" answers, so the command {} ({})", group_.name,
              opened_ ? "may have run in part" : "was not run", fmt::join(reasons, "; "));
}

std::string run_built_in(const Cluster& cluster, const config::Group& group,
                         std::vector<std::string> words) {
  JobCaller caller(cluster.config().file, cluster, group,
                   {.command = std::move(words), .is_built_in = true}, 60s);
  const int code = caller.run();
  if (code > kSignalled) throw Error("interrupted; the group may have carried it out");
  if (code != 0) throw Error("{}", caller.remark());
  return caller.remark();
}

}  // namespace understudy::cli
