// Connections and datagrams to peers outside the server. stand_ins.py has the peers.
#include <arpa/inet.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/time.h>

#include <thread>

#include "tests/syscalls/inet_support.h"

namespace understudy::syscalls {
namespace {

Endpoint peer(const std::string& name) {
  const char* const text = getenv(("SUITE_" + name).c_str());
  return parse_endpoint(text != nullptr ? text : "");
}

Fd prompt_socket() {
  signal(SIGPIPE, SIG_IGN);
  return Fd(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
}

void await(const Fd& fd, short events) {
  events_of(fd, events, -1);
}

void observe_state(const Fd& fd) {
  OBSERVE(events_of(fd));
  OBSERVE(option_of(fd, SOL_TCP, TCP_INFO) & 0xff);
  sockaddr name{};
  socklen_t size = sizeof name;
  OBSERVE(getpeername(fd.get(), &name, &size));
}

TEST(Outbound, ASocketStartsWithATimeoutOfOneSecond) {
  tcp_info info{};
  socklen_t size = sizeof info;
  OBSERVE(getsockopt(prompt_socket().get(), SOL_TCP, TCP_INFO, &info, &size));
  OBSERVE(info.tcpi_rto);
}

TEST(Outbound, CarriesALotBothWaysAndHalfCloses) {
  const Fd fd = tcp_socket();
  OBSERVE(connect_to(fd, peer("ECHO")));
  observe_state(fd);
  EXPECT_EQ(name_by(getpeername, fd), peer("ECHO"));
  EXPECT_NE(name_by(getsockname, fd).address, 0);
  OBSERVE(connect_to(fd, peer("ECHO")));
  OBSERVE(bind_to(fd, {}));
  OBSERVE(listen(fd.get(), 1));
  const std::string text = pattern(1'000'000);
  std::jthread writer([&] {
    put(fd, text);
    shutdown(fd.get(), SHUT_WR);
  });
  EXPECT_TRUE(take_all(fd) == text);
  writer.join();
  observe_state(fd);
}

TEST(Outbound, AnEpollSetHearsOfAConnectionThatWasInProgress) {
  const Fd fd = prompt_socket();
  const Fd set(epoll_create1(0));
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET};
  epoll_ctl(set.get(), EPOLL_CTL_ADD, fd.get(), &event);
  const auto next_events = [&] { return epoll_wait(set.get(), &event, 1, -1) * event.events; };
  OBSERVE(next_events());
  OBSERVE(connect_to(fd, peer("ECHO")));
  OBSERVE(next_events());
  OBSERVE(option_of(fd, SOL_SOCKET, SO_ERROR));
  OBSERVE(connect_to(fd, peer("ECHO")));
  OBSERVE(connect_to(fd, peer("ECHO")));
  OBSERVE(set_option(fd, SOL_SOCKET, SO_KEEPALIVE, 1));
  OBSERVE(option_of(fd, SOL_SOCKET, SO_KEEPALIVE));
  OBSERVE(take(fd));
  OBSERVE(put(fd, "ping"));
  OBSERVE(next_events());
  int unread = 0;
  ioctl(fd.get(), FIONREAD, &unread);
  OBSERVE(unread);
  OBSERVE(take(fd));
}

TEST(Outbound, ARefusalIsReportedOnceByWhicheverCallComesFirst) {
  const std::vector<std::function<void(const Fd&)>> calls{
      [](const Fd& fd) { OBSERVE(option_of(fd, SOL_SOCKET, SO_ERROR)); },
      [](const Fd& fd) { OBSERVE(take(fd)); }, [](const Fd& fd) { OBSERVE(put(fd, "x")); },
      [](const Fd&) {}};
  for (const auto& call : calls) {
    const Fd fd = prompt_socket();
    OBSERVE(connect_to(fd, peer("CLOSED")));
    await(fd, POLLOUT);
    for (int i = 0; i < 2; ++i) {
      observe_state(fd);
      call(fd);
    }
    OBSERVE(connect_to(fd, peer("ECHO")));
    OBSERVE(shutdown(fd.get(), SHUT_WR));
  }
}

TEST(Outbound, BindShunsThePortOfAConnectionThatLingers) {
  Endpoint used;
  {
    const Fd fd = tcp_socket();
    OBSERVE(connect_to(fd, peer("MUTE")));
    used = name_by(getsockname, fd);
  }
  OBSERVE(bind_to(tcp_socket(), used));
  // Enough to draw every port.
  for (int i = 0; i < 30'000; ++i) {
    const Fd fd = tcp_socket();
    bind_to(fd, {});
    ASSERT_NE(name_by(getsockname, fd).port, used.port);
  }
}

TEST(Outbound, ASocketThatWasRefusedMayTryAgain) {
  const Fd fd = tcp_socket();
  OBSERVE(connect_to(fd, peer("CLOSED")));
  observe_state(fd);
  fcntl(fd.get(), F_SETFL, O_NONBLOCK);
  OBSERVE(connect_to(fd, peer("CLOSED")));
  await(fd, POLLOUT);
  OBSERVE(option_of(fd, SOL_SOCKET, SO_ERROR));
  fcntl(fd.get(), F_SETFL, 0);
  OBSERVE(connect_to(fd, peer("ECHO")));
  OBSERVE(connect_to(fd, peer("ECHO")));
  put(fd, "at last");
  OBSERVE(take(fd));
}

TEST(Outbound, ASilentPeerLeavesItInProgress) {
  const Fd fd = prompt_socket();
  OBSERVE(connect_to(fd, peer("SILENT")));
  let_others_block();
  OBSERVE(connect_to(fd, peer("SILENT")));
  observe_state(fd);
  OBSERVE(option_of(fd, SOL_SOCKET, SO_ERROR));
  OBSERVE(take(fd));
  OBSERVE(put(fd, "x"));
  OBSERVE(listen(fd.get(), 1));
  OBSERVE(shutdown(fd.get(), SHUT_RDWR));
  OBSERVE(option_of(fd, SOL_SOCKET, SO_ERROR));
  observe_state(fd);
}

TEST(Outbound, ATimeLimitOrASignalEndsTheWaitButNotTheAttempt) {
  const Fd fd = tcp_socket();
  set_option(fd, SOL_SOCKET, SO_SNDTIMEO, timeval{0, 20'000});
  OBSERVE(connect_to(fd, peer("SILENT")));
  OBSERVE(connect_to(fd, peer("SILENT")));

  const Fd other = tcp_socket();
  count_signal(SIGALRM);
  ualarm(20'000, 20'000);
  const std::string result = describe_result(connect_to(other, peer("SILENT")));
  ualarm(0, 0);
  OBSERVE(result);
  observe_state(other);
}

TEST(Outbound, AUserTimeoutEndsTheAttempt) {
  const Fd fd = tcp_socket();
  set_option(fd, SOL_TCP, TCP_USER_TIMEOUT, 100);
  OBSERVE(connect_to(fd, peer("SILENT")));
}

TEST(Outbound, AWriteWaitsForTheConnectionAndAChildMayUseIt) {
  const Fd fd = prompt_socket();
  OBSERVE(connect_to(fd, peer("ECHO")));
  fcntl(fd.get(), F_SETFL, 0);
  OBSERVE(reap(spawn([&] { EXPECT_EQ(put(fd, "early"), 5); })));
  OBSERVE(take(fd));
}

TEST(Outbound, APeersResetIsReported) {
  signal(SIGPIPE, SIG_IGN);
  const Fd fd = tcp_socket();
  connect_to(fd, peer("ECHO"));
  put(fd, "reset");
  await(fd, POLLIN);
  observe_state(fd);
  OBSERVE(take(fd));
  OBSERVE(take(fd));
  OBSERVE(put(fd, "x"));
  OBSERVE(connect_to(fd, peer("ECHO")));
}

TEST(Outbound, AnIpv6SocketReachesAMappedAddress) {
  sockaddr_in6 name{.sin6_family = AF_INET6, .sin6_port = htons(peer("ECHO").port)};
  inet_pton(AF_INET6, ("::ffff:" + format_address(peer("ECHO").address)).c_str(), &name.sin6_addr);
  for (const int only_v6 : {0, 1}) {
    const Fd fd = tcp_socket(AF_INET6);
    set_option(fd, SOL_IPV6, IPV6_V6ONLY, only_v6);
    OBSERVE(connect(fd.get(), reinterpret_cast<sockaddr*>(&name), sizeof name));
  }
}

TEST(Outbound, ManyConnectAtOnceAndSomeGiveUp) {
  std::vector<Fd> kept;
  for (int i = 0; i < 60; ++i) {
    Fd fd = prompt_socket();
    connect_to(fd, peer("ECHO"));
    if (i % 3 != 0) kept.push_back(std::move(fd));
  }
  for (const Fd& fd : kept) {
    fcntl(fd.get(), F_SETFL, 0);
    put(fd, std::to_string(fd.get()));
  }
  for (const Fd& fd : kept) EXPECT_EQ(take(fd), std::to_string(fd.get()));
}

TEST(Outbound, DatagramsComeBackWholeAndNameTheirSender) {
  const Fd fd(socket(AF_INET, SOCK_DGRAM, 0));
  for (const size_t length : {0, 1, 1473, 65507}) {
    sockaddr_in name = to_sockaddr(peer("UDP_ECHO"));
    auto* const address = reinterpret_cast<sockaddr*>(&name);
    socklen_t size = sizeof name;
    OBSERVE(sendto(fd.get(), pattern(length).data(), length, 0, address, size));
    name = {};
    OBSERVE(recvfrom(fd.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC, address, &size));
    EXPECT_EQ(from_sockaddr(name), peer("UDP_ECHO"));
    EXPECT_TRUE(take(fd, 70000) == pattern(length));
  }
}

TEST(Outbound, AConnectedDatagramSocketHearsOfAClosedPort) {
  const Fd fd(socket(AF_INET, SOCK_DGRAM, 0));
  OBSERVE(connect_to(fd, peer("UDP_CLOSED")));
  OBSERVE(put(fd, "anyone?"));
  await(fd, POLLIN);
  OBSERVE(events_of(fd));
  OBSERVE(take(fd));
  OBSERVE(connect_to(fd, peer("UDP_ECHO")));
  put(fd, "you?");
  OBSERVE(take(fd));
}

TEST(Outbound, AnAnswerGoesToTheConnectedOneOfSocketsThatShareAPort) {
  std::vector<Fd> sockets;
  for (int i = 0; i < 3; ++i) {
    const Fd& fd = sockets.emplace_back(socket(AF_INET, SOCK_DGRAM, 0));
    if (i == 0) bind_to(fd, {});
    set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
    bind_to(fd, name_by(getsockname, sockets[0]));
  }
  OBSERVE(connect_to(sockets[1], peer("UDP_ECHO")));
  put(sockets[1], "mine");
  OBSERVE(events_of(sockets[1], POLLIN, 10'000));
}

}  // namespace
}  // namespace understudy::syscalls
