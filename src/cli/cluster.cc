#include "cli/cluster.h"

#include <algorithm>
#include <ctime>

#include "base/process.h"
#include "cli/commands.h"
#include "link/transport/link.h"

namespace understudy::cli {
namespace {

Duration cpu_time() {
  return std::chrono::microseconds(std::clock());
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

  Answer answer() const { return answer_.value_or(Answer{{}, "it does not answer", false}); }

 private:
  void finish(Answer answer) {
    answer_ = std::move(answer);
    dialer_ = {};
  }

  link::Dialer dialer_;
  std::optional<Answer> answer_;
};

}  // namespace

Cluster::Cluster(const std::string& config_file)
    : config_(config::load_config(config_file)), keys_(link::load_keys(config_.key_file)) {
  raise_open_file_limit();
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

std::vector<Answer> Cluster::ask_all(const std::vector<Question>& questions,
                                     Duration patience) const {
  // The time that our own handshakes take is not the nodes' fault.
  const Instant deadline_less_work = Clock::now() + patience - cpu_time();
  EventLoop loop;
  link::Hub hub(loop, keys_);
  std::vector<Call> calls(questions.size());
  for (size_t i = 0; i < calls.size(); ++i) calls[i].start(hub, questions[i]);
  while (true) {
    hub.flush(Clock::now());
    const size_t done = std::count_if(calls.begin(), calls.end(), std::mem_fn(&Call::done));
    const Instant deadline = deadline_less_work + cpu_time();
    if (done == calls.size() || Clock::now() >= deadline) break;
    loop.wait(std::min(deadline, hub.deadline()));
  }
  std::vector<Answer> answers;
  answers.reserve(calls.size());
  for (const Call& call : calls) answers.push_back(call.answer());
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
