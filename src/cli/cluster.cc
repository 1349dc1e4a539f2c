#include "cli/cluster.h"

#include <algorithm>
#include <future>
#include <list>

#include "base/process.h"
#include "cli/commands.h"
#include "link/transport/lanes.h"
#include "link/transport/link.h"

namespace understudy::cli {
namespace {

constexpr size_t kQuestionsPerThread = 128;
// A thread makes so many calls at once. Those that outlast a lull no longer count, since dead nodes
// must not hold up the rest.
constexpr size_t kMostYoungCalls = 64;
constexpr Duration kLull = 10ms;
// A stall of our own takes at most one such part of a node's time.
constexpr int kPartsOfPatience = 20;

Instant time_less_work() {
  return Clock::now() - thread_cpu_time();
}

Answer read_answer(ByteView message) {
  Json reply = Json::parse(message, nullptr, false);
  if (!reply.is_object()) return {{}, "its reply is not JSON", true};
  if (reply.contains("error")) return {{}, "it refuses: " + text(reply, "error"), true};
  return {std::move(reply), "", false};
}

// A request is sent once at most, since it may not be safe to repeat.
class Call {
 public:
  void start(link::Hub& hub, const Question& question) {
    const std::string request =
        question.request.dump(-1, ' ', false, Json::error_handler_t::replace);
    dialer_ = link::Dialer(hub, question.node->address,
                           {link::Purpose::kAdmin, question.group, "operator", question.node->name},
                           {.message = [this](ByteView message) { finish(read_answer(message)); },
                            .up = [this, request] { dialer_.send_bytes(bytes_of(request)); },
                            .down =
                                [this](const std::string& reason) {
                                  finish({{}, reason, false});
                                }});
  }

  bool done() {
    if (!answer_ && !dialer_.failure().empty()) finish({{}, dialer_.failure(), dialer_.refused()});
    return answer_.has_value();
  }

  Answer take_answer() {
    return std::move(answer_).value_or(Answer{{}, "it does not answer", false});
  }

 private:
  void finish(Answer answer) {
    answer_ = std::move(answer);
    dialer_ = {};
  }

  link::Dialer dialer_;
  std::optional<Answer> answer_;
};

void ask_share(const link::Keys& keys, std::span<const Question> questions,
               std::span<Answer> answers, Duration patience) {
  struct Open {
    size_t number = 0;
    Duration deadline{};
    Call call;
  };
  EventLoop loop;
  link::Hub hub(loop, keys);
  std::list<Open> open;
  Duration waited{};  // Neither our handshakes nor our wait for a processor are the nodes' fault.
  size_t first_young = 0;
  for (size_t next = 0;;) {
    hub.flush(Clock::now());
    size_t young = 0;
    for (auto each = open.begin(); each != open.end();) {
      if (each->call.done() || waited >= each->deadline) {
        answers[each->number] = each->call.take_answer();
        each = open.erase(each);
      } else {
        young += (each++)->number >= first_young ? 1 : 0;
      }
    }
    Duration wait = kLull;
    for (; next < questions.size() && young < kMostYoungCalls; ++next, ++young) {
      open.emplace_back(Open{next, waited + patience}).call.start(hub, questions[next]);
      wait = 0ns;
    }
    if (open.empty()) return;
    if (wait > 0ns && next == questions.size()) wait = std::max(wait, patience / kPartsOfPatience);
    const Instant before = time_less_work();
    const Instant until = Clock::now() + wait;
    const bool is_quiet = loop.wait(std::min(until, hub.deadline())) == 0;
    waited += std::min(time_less_work() - before, wait);
    if (is_quiet && wait > 0ns && Clock::now() >= until) first_young = next;
  }
}

}  // namespace

Cluster::Cluster(const std::string& config_file)
    : Cluster(config_file,
              [](const config::Config& read) { return link::load_keys(read.key_file); }) {}

Cluster::Cluster(const std::string& config_file, LoadKeys load_keys)
    : config_(config::load_config(config_file)),
      load_keys_(std::move(load_keys)),
      first_keys_(load_keys_(config_)) {
  raise_open_file_limit();
}

Cluster Cluster::for_mirror(const std::string& config_file, const std::string& group) {
  return {config_file, [group](const config::Config& read) {
            const std::string& name =
                group.empty() ? read.groups.at(0).name : read.group(group).name;
            return link::load_mirror_keys(read.key_file, name);
          }};
}

link::Keys Cluster::keys() const try { return load_keys_(config_); } catch (const Error&) {
  return first_keys_;
}

Groups Cluster::groups(const std::string& name) const {
  if (!name.empty()) return {&config_.group(name)};
  Groups all;
  for (const config::Group& group : config_.groups) all.push_back(&group);
  return all;
}

const config::Group& Cluster::one_group(const std::string& name, const std::string& replica) const {
  if (!replica.empty()) {
    const config::Group& own = config_.replica(replica).group;
    if (name.empty() || &config_.group(name) == &own) return own;
    throw Error("\"{}\" is a replica of group \"{}\", not of \"{}\"", replica, own.name, name);
  }
  const Groups named = groups(name);
  if (named.size() > 1) throw Error("there are {} groups: choose one with --group", named.size());
  return *named.front();
}

void Cluster::follow(const config::Member& replica, const Place& place) const {
  config::Group& group =
      *std::ranges::find(config_.groups, replica.group.name, &config::Group::name);
  config::Node& node = group.replicas.at(replica.slot);
  listed_before_.try_emplace({group.name, replica.slot}, Place{node.name, node.address});
  node.name = place.name;
  node.address = place.address;
}

std::optional<Place> Cluster::listed_before(const std::string& group, Slot slot) const {
  const auto found = listed_before_.find({group, slot});
  return found == listed_before_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Answer> Cluster::ask_all(const std::vector<Question>& questions,
                                     Duration patience) const {
  const size_t threads =
      std::clamp<size_t>(questions.size() / kQuestionsPerThread, 1, link::usable_cores());
  std::vector<Answer> answers(questions.size());
  std::vector<std::future<void>> shares;
  for (size_t i = 0; i < threads; ++i) {
    const size_t first = questions.size() * i / threads;
    const size_t count = questions.size() * (i + 1) / threads - first;
    shares.push_back(std::async(i == 0 ? std::launch::deferred : std::launch::async, ask_share,
                                keys(), std::span(questions).subspan(first, count),
                                std::span(answers).subspan(first, count), patience));
  }
  for (std::future<void>& share : shares) share.get();
  return answers;
}

std::vector<Answer> Cluster::ask_replicas(const Groups& groups, const Json& request,
                                          Duration patience) const {
  std::vector<Question> questions;
  for (const config::Group* group : groups) {
    for (const config::Node& node : group->replicas)
      questions.push_back({&node, group->name, request});
  }
  return ask_all(questions, patience);
}

Json Cluster::ask(const config::Member& replica, const Json& request, Duration patience) const {
  const config::Node& node = replica.node();
  const Answer answer = ask_all({{&node, replica.group.name, request}}, patience).front();
  if (answer) return answer.reply;
  throw Error("replica \"{}\" at {}: {}", node.name, format_endpoint(node.address), answer.failure);
}

}  // namespace understudy::cli
