#include "service/metrics_server.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>

#include "base/bytes.h"
#include "base/error.h"

namespace understudy::service {
namespace {

using testing::EndsWith;
using testing::StartsWith;

constexpr Ipv4 kLoopback = 0x7f000001;

Endpoint free_endpoint() {
  const Fd probe(::socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address = to_sockaddr({kLoopback, 0});
  socklen_t size = sizeof address;
  must(::bind(probe.get(), reinterpret_cast<sockaddr*>(&address), size), "cannot bind");
  ::getsockname(probe.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return from_sockaddr(address);
}

bool send_all(const Fd& caller, std::string_view text) {
  return ::send(caller.get(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
}

std::string read_to_end(const Fd& caller) {
  std::string text;
  std::array<char, 4096> piece{};
  for (ssize_t count = 0; (count = ::recv(caller.get(), piece.data(), piece.size(), 0)) > 0;) {
    text.append(piece.data(), count);
  }
  return text;
}

class MetricsPort : public testing::Test {
 protected:
  Fd call(std::string_view text) const {
    Fd caller(::socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address = to_sockaddr(address_);
    must(::connect(caller.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
         "cannot connect");
    EXPECT_TRUE(send_all(caller, text));
    return caller;
  }

  std::string ask(std::string_view line) {
    const Fd caller = call(fmt::format("{} HTTP/1.0\r\n\r\n", line));
    auto reply = std::async(std::launch::async, read_to_end, std::cref(caller));
    while (reply.wait_for(0s) != std::future_status::ready) loop_.wait(Clock::now() + 1ms);
    return reply.get();
  }

  EventLoop loop_;
  const Endpoint address_ = free_endpoint();
  MetricsServer server_{loop_, address_, [] { return Observation{.not_ready = "it is empty"}; }};
};

TEST_F(MetricsPort, AnswersEachPath) {
  EXPECT_THAT(ask("GET /health?from=test"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\nok\n")));
  EXPECT_THAT(ask("GET /ready"), AllOf(StartsWith("HTTP/1.1 503"), EndsWith("it is empty\n")));
  EXPECT_THAT(ask("HEAD /health"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(ask("GET /"), StartsWith("HTTP/1.1 404"));
}

TEST_F(MetricsPort, SaysThatANodeIsStuckWhoseLoopDoesNotTurn) {
  EXPECT_THAT(read_to_end(call("GET /health HTTP/1.1\r\n\r\n")), EndsWith("the node is stuck\n"));
}

TEST_F(MetricsPort, HangsUpOnARequestWithoutEnd) {
  const Fd caller = call("GET /health HTTP/1.1\r\n");
  const std::string line = "Note: " + std::string(1000, 'x') + "\r\n";
  size_t sent = 0;
  while (sent < 64 * kMiB && send_all(caller, line)) sent += line.size();
  EXPECT_LT(sent, 64 * kMiB);
}

TEST_F(MetricsPort, AnswersBesideAnyNumberOfCallersThatHaveNotFinished) {
  std::vector<Fd> slow(200);
  for (Fd& caller : slow) caller = call("GET /health HTTP/1.1\r\nNote: ");
  EXPECT_THAT(ask("GET /health"), EndsWith("\nok\n"));
  ASSERT_TRUE(send_all(slow.back(), "still served\r\n\r\n"));
  EXPECT_THAT(read_to_end(slow.back()), StartsWith("HTTP/1.1 "));
}

}  // namespace
}  // namespace understudy::service
