#include "fleet/ask.h"

#include <algorithm>
#include <future>
#include <list>

#include "base/process.h"
#include "link/transport/lanes.h"

namespace understudy::fleet {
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
    if (question.node->address == Endpoint()) return finish({{}, kNotFound, false});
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

// Shared by the threads that ask.
class Satiety {
 public:
  explicit Satiety(const Suffices& suffices) : suffices_(suffices) {}

  void hear(const Answer& answer) {
    const std::lock_guard lock(mutex_);
    if (suffices_ && suffices_(answer)) is_reached_ = true;
  }
  bool is_reached() const { return is_reached_; }

 private:
  const Suffices& suffices_;
  std::mutex mutex_;
  std::atomic<bool> is_reached_ = false;
};

void ask_share(const link::Keys& keys, std::span<const Question> questions,
               std::span<Answer> answers, Duration patience, Satiety& satiety) {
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
  for (size_t next = 0; !satiety.is_reached();) {
    hub.flush(Clock::now());
    size_t young = 0;
    for (auto each = open.begin(); each != open.end();) {
      if (each->call.done() || waited >= each->deadline) {
        answers[each->number] = each->call.take_answer();
        satiety.hear(answers[each->number]);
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
    if (open.empty() || satiety.is_reached()) return;
    if (wait > 0ns && next == questions.size()) wait = std::max(wait, patience / kPartsOfPatience);
    const Instant before = time_less_work();
    const Instant until = Clock::now() + wait;
    const bool is_quiet = loop.wait(std::min(until, hub.deadline())) == 0;
    waited += std::min(time_less_work() - before, wait);
    if (is_quiet && wait > 0ns && Clock::now() >= until) first_young = next;
  }
}

}  // namespace

std::vector<Answer> ask_all(const link::Keys& keys, const std::vector<Question>& questions,
                            Duration patience, const Suffices& suffices) {
  const size_t threads =
      std::clamp<size_t>(questions.size() / kQuestionsPerThread, 1, link::usable_cores());
  std::vector<Answer> answers(questions.size(), {{}, kNotAwaited, false});
  Satiety satiety(suffices);
  std::vector<std::future<void>> shares;
  for (size_t i = 0; i < threads; ++i) {
    const size_t first = questions.size() * i / threads;
    const size_t count = questions.size() * (i + 1) / threads - first;
    shares.push_back(std::async(i == 0 ? std::launch::deferred : std::launch::async, ask_share,
                                keys, std::span(questions).subspan(first, count),
                                std::span(answers).subspan(first, count), patience,
                                std::ref(satiety)));
  }
  for (std::future<void>& share : shares) share.get();
  return answers;
}

void answer_requests(link::Link& caller, std::function<Json(const Json&)> answer) {
  caller.set_handlers({.message = [&caller, answer = std::move(answer)](ByteView request) {
    Json reply;
    try {
      reply = answer(Json::parse(request));
    } catch (const std::exception& error) {
      reply["error"] = error.what();
    }
    caller.send_bytes(bytes_of(reply.dump(-1, ' ', false, Json::error_handler_t::replace)));
  }});
}

}  // namespace understudy::fleet
