#include "service/metrics.h"

#include <httplib.h>

#include <future>
#include <optional>
#include <semaphore>

#include "base/error.h"

namespace understudy::service {
namespace {

constexpr Duration kLoopPatience = 1s;
constexpr size_t kThreads = 2;
constexpr int kMostCallers = 32;

std::string escaped(std::string_view value) {
  std::string result;
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') result += '\\';
    result += character == '\n' ? 'n' : character;
  }
  return result;
}

std::string sample(std::string_view name, std::string_view suffix, const Metrics::Labels& labels,
                   double value) {
  std::vector<std::string> pairs;
  for (const auto& [label, text] : labels) {
    pairs.push_back(fmt::format("{}=\"{}\"", label, escaped(text)));
  }
  return fmt::format("understudy_{}{}{{{}}} {}\n", name, suffix, fmt::join(pairs, ","), value);
}

std::string samples(std::string_view name, Metrics::Labels labels, const Histogram& histogram) {
  std::string text;
  uint64_t count = 0;
  for (size_t i = 0; i < histogram.counts.size(); ++i) {
    const std::string bound = i < Histogram::kBounds.size()
                                  ? fmt::to_string(Histogram::kBounds[i].count() / 1e9)
                                  : "+Inf";
    count += histogram.counts[i];
    labels.emplace_back("le", bound);
    text += sample(name, "_bucket", labels, count);
    labels.pop_back();
  }
  return text + sample(name, "_sum", labels, histogram.sum.count()) +
         sample(name, "_count", labels, count);
}

// httplib's own pool queues callers without limit. This one leaves them in the kernel's backlog.
class BoundedPool : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> job) override {
    places_.acquire();
    pool_.enqueue([this, job = std::move(job)] {
      job();
      places_.release();
    });
  }

  void shutdown() override { pool_.shutdown(); }

 private:
  std::counting_semaphore<kMostCallers> places_{kMostCallers};
  httplib::ThreadPool pool_{kThreads};
};

}  // namespace

void Metrics::gauge(std::string_view name, std::string_view help, const Labels& labels,
                    double value) {
  family("gauge", name, help) += sample(name, "", labels, value);
}

void Metrics::counter(std::string_view name, std::string_view help, const Labels& labels,
                      double value) {
  family("counter", name, help) += sample(name, "", labels, value);
}

void Metrics::histograms(std::string_view name, std::string_view help, const Labels& labels,
                         const StageHistograms& stages) {
  for (const auto& [stage, histogram] : stages) {
    Labels own = labels;
    own.emplace_back("stage", stage);
    family("histogram", name, help) += samples(name, std::move(own), histogram);
  }
}

std::string& Metrics::family(std::string_view type, std::string_view name, std::string_view help) {
  std::string& text = families_[std::string(name)];
  if (text.empty()) {
    text = fmt::format("# HELP understudy_{0} {1}\n# TYPE understudy_{0} {2}\n", name, help, type);
  }
  return text;
}

std::string Metrics::text() const {
  std::string result;
  for (const auto& family : families_) result += family.second;
  return result;
}

struct MetricsServer::State {
  using Observe = std::function<Observation()>;

  // One question at a time waits in the loop, however long that is stuck.
  std::optional<Observation> ask_loop() {
    std::unique_lock lock(mutex);
    if (!answer.valid() || answer.wait_for(0s) == std::future_status::ready) {
      const auto promise = std::make_shared<std::promise<Observation>>();
      answer = promise->get_future();
      loop.post([promise, weak = std::weak_ptr(observe)] {
        const std::shared_ptr<Observe> alive = weak.lock();
        promise->set_value(alive ? (*alive)() : Observation());
      });
    }
    const std::shared_future<Observation> pending = answer;
    lock.unlock();
    if (pending.wait_for(kLoopPatience) != std::future_status::ready) return std::nullopt;
    return pending.get();
  }

  void respond(const std::string& path, httplib::Response& response) {
    response.status = 404;
    std::string body = "try /metrics, /health or /ready";
    if (path == "/metrics" || path == "/health" || path == "/ready") {
      const std::optional<Observation> seen = ask_loop();
      const std::string problem = !seen              ? "the node is stuck"
                                  : path == "/ready" ? seen->not_ready
                                                     : "";
      response.status = problem.empty() ? 200 : 503;
      body = !problem.empty() ? problem : path == "/metrics" ? seen->metrics.text() : "ok";
    }
    response.set_content(body.ends_with('\n') ? body : body + "\n", "text/plain; version=0.0.4");
  }

  EventLoop& loop;
  std::shared_ptr<Observe> observe;
  std::mutex mutex;
  std::shared_future<Observation> answer;
  httplib::Server server;
  std::future<bool> serving;
};

MetricsServer::MetricsServer(EventLoop& loop, Endpoint address,
                             std::function<Observation()> observe)
    : state_(new State{loop, std::make_shared<State::Observe>(std::move(observe))}) {
  httplib::Server& server = state_->server;
  server.new_task_queue = [] { return new BoundedPool; };
  // The default, SO_REUSEPORT, would let two nodes share a port unnoticed.
  server.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server.set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1);
  server.set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& reply) {
    state_->respond(request.path, reply);
    return httplib::Server::HandlerResponse::Handled;
  });
  if (!server.bind_to_port(format_address(address.address), address.port)) {
    throw Error(
        "cannot serve metrics on {}: the port is taken or the address is not this "
        "host's; change \"metrics\"",
        format_endpoint(address));
  }
  state_->serving =
      std::async(std::launch::async, [&server] { return server.listen_after_bind(); });
}

MetricsServer::~MetricsServer() {
  // stop() does nothing until the server's thread has begun.
  while (!state_->server.is_running() &&
         state_->serving.wait_for(1ms) != std::future_status::ready) {
  }
  state_->server.stop();
  state_->serving.wait();
}

}  // namespace understudy::service
