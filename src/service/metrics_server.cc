#include "service/metrics_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <future>
#include <thread>

#include "base/bytes.h"
#include "base/error.h"

namespace understudy::service {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using Failure = boost::system::error_code;

constexpr Duration kLoopPatience = 1s;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kCallerPatience = 10s;
constexpr Duration kAcceptRetry = 100ms;
constexpr size_t kLargestRequest = 16 * kKiB;
constexpr size_t kMostCallers = 64;

// One question at a time waits in the loop, however long that is stuck.
class Observer {
 public:
  using Observe = std::function<Observation()>;

  Observer(EventLoop& loop, Observe observe)
      : loop_(loop), observe_(std::make_shared<Observe>(std::move(observe))) {}

  std::shared_future<Observation> ask() {
    if (!answer_.valid() || answer_.wait_for(0s) == std::future_status::ready) {
      const auto promise = std::make_shared<std::promise<Observation>>();
      answer_ = promise->get_future();
      loop_.post([promise, weak = std::weak_ptr(observe_)] {
        const std::shared_ptr<Observe> alive = weak.lock();
        promise->set_value(alive ? (*alive)() : Observation());
      });
    }
    return answer_;
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<Observe> observe_;
  std::shared_future<Observation> answer_;
};

// One request and its reply. It lasts as long as one of its operations is pending.
class Call : public std::enable_shared_from_this<Call> {
 public:
  Call(Tcp::socket socket, Observer& observer) : stream_(std::move(socket)), observer_(observer) {}

  void begin() {
    stream_.expires_after(kCallerPatience);
    request_.header_limit(kLargestRequest);
    http::async_read_header(stream_, buffer_, request_,
                            [self = shared_from_this()](Failure failure, size_t) {
                              if (!failure) self->route();
                            });
  }

  void hang_up() { stream_.close(); }

 private:
  void route() {
    const std::string_view target = request_.get().target();
    path_ = target.substr(0, target.find('?'));
    if (path_ != "/metrics" && path_ != "/health" && path_ != "/ready" && path_ != "/alone") {
      return reply(http::status::not_found, "try /metrics, /health or /ready");
    }
    seen_ = observer_.ask();
    await_loop(Clock::now() + kLoopPatience);
  }

  void await_loop(Instant deadline) {
    if (seen_.wait_for(0s) == std::future_status::ready) return reply(seen_.get());
    if (Clock::now() > deadline)
      return reply(http::status::service_unavailable, "the node is stuck");
    timer_.expires_after(kPollInterval);
    timer_.async_wait(
        [self = shared_from_this(), deadline](Failure) { self->await_loop(deadline); });
  }

  void reply(const Observation& seen) {
    if (path_ == "/metrics") return reply(http::status::ok, seen.metrics.text());
    std::string objection = seen.unhealthy;
    if (path_ == "/alone") objection = seen.alone ? "" : "it is not alone";
    if (objection.empty() && path_ == "/ready") objection = seen.not_ready;
    if (!objection.empty()) return reply(http::status::service_unavailable, objection);
    reply(http::status::ok, "ok");
  }

  void reply(http::status status, const std::string& body) {
    response_.result(status);
    response_.set(http::field::content_type, "text/plain; version=0.0.4");
    response_.keep_alive(false);
    response_.body() = body.ends_with('\n') ? body : body + "\n";
    response_.prepare_payload();
    if (request_.get().method() == http::verb::head) response_.body().clear();
    http::async_write(stream_, response_, [self = shared_from_this()](Failure, size_t) {});
  }

  boost::beast::tcp_stream stream_;
  asio::steady_timer timer_{stream_.get_executor()};
  Observer& observer_;
  boost::beast::flat_buffer buffer_{kLargestRequest};
  http::request_parser<http::empty_body> request_;
  std::string path_;
  std::shared_future<Observation> seen_;
  http::response<http::string_body> response_;
};

}  // namespace

struct MetricsServer::State {
  void accept() {
    acceptor.async_accept([this](Failure failure, Tcp::socket socket) {
      if (failure) {
        retry.expires_after(kAcceptRetry);
        return retry.async_wait([this](Failure) { accept(); });
      }
      make_room();
      const auto call = std::make_shared<Call>(std::move(socket), observer);
      calls.push_back(call);
      call->begin();
      accept();
    });
  }

  // The oldest call is the likeliest never to end.
  void make_room() {
    std::erase_if(calls, [](const std::weak_ptr<Call>& call) { return call.expired(); });
    if (calls.size() < kMostCallers) return;
    calls.front().lock()->hang_up();
    calls.pop_front();
  }

  Observer observer;
  asio::io_context context{1};
  Tcp::acceptor acceptor{context};
  asio::steady_timer retry{context};
  std::deque<std::weak_ptr<Call>> calls;
  std::jthread thread;
};

MetricsServer::MetricsServer(EventLoop& loop, Endpoint address,
                             std::function<Observation()> observe)
    : state_(new State{{loop, std::move(observe)}}) {
  try {
    state_->acceptor = {state_->context, {asio::ip::address_v4(address.address), address.port}};
  } catch (const boost::system::system_error&) {
    throw Error(
        "cannot serve metrics on {}: the port is taken or the address is not this "
        "host's; change \"metrics\"",
        format_endpoint(address));
  }
  state_->accept();
  state_->thread = std::jthread([&context = state_->context] { context.run(); });
}

MetricsServer::~MetricsServer() {
  state_->context.stop();
}

}  // namespace understudy::service
