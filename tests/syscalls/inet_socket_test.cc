// TCP and UDP over loopback, socket options, and the list of interfaces.
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <thread>

#include "tests/syscalls/inet_support.h"

namespace understudy::syscalls {
namespace {

TEST(Tcp, AnUnconnectedSocketSaysSo) {
  signal(SIGPIPE, SIG_IGN);
  const Fd fd = tcp_socket();
  OBSERVE(events_of(fd));
  OBSERVE(take(fd));
  OBSERVE(put(fd, "x"));
  OBSERVE(shutdown(fd.get(), SHUT_RDWR));
  OBSERVE(accept(fd.get(), nullptr, nullptr));
  OBSERVE(format_endpoint(name_by(getsockname, fd)));
  OBSERVE(bind_to(fd, parse_endpoint("192.0.2.77:4000")));
  OBSERVE(listen(make_pipe().in.get(), 1));
  OBSERVE(socket(AF_INET, 99, 0));

  bind_to(fd, {INADDR_LOOPBACK});
  OBSERVE(connect_to(tcp_socket(), name_by(getsockname, fd)));
}

TEST(Tcp, ConnectsOverLoopbackAndCarriesALotBothWays) {
  const Listener listener;
  const Ends ends = listener.connect();
  EXPECT_EQ(name_by(getpeername, ends.in), listener.endpoint());
  EXPECT_EQ(name_by(getpeername, ends.out), name_by(getsockname, ends.in));
  OBSERVE(connect_to(ends.in, listener.endpoint()));

  const std::string text = pattern(3'000'000);
  const std::jthread echo([&] {
    put(ends.out, take_all(ends.out));
    shutdown(ends.out.get(), SHUT_WR);
  });
  OBSERVE(put(ends.in, text));
  shutdown(ends.in.get(), SHUT_WR);
  EXPECT_TRUE(take_all(ends.in) == text);
}

// Each of the 30 processes holds few enough descriptors for any limit.
TEST(Tcp, ConnectionsToDifferentPeersShareTheEphemeralPorts) {
  const std::array<Listener, 3> listeners;
  Ends hold = make_pipe();
  for (int holder = 0; holder < 30; ++holder) {
    const Ends report = make_pipe();
    if (fork() == 0) {
      hold.in.reset();
      const Listener& listener = listeners.at(holder % listeners.size());
      int count = 0;
      for (; count < 1000; ++count) {
        Fd client = tcp_socket();
        if (connect_to(client, listener.endpoint()) != 0) break;
        close(accept(listener.fd.get(), nullptr, nullptr));
        client.release();
      }
      put(report.in, std::to_string(count));
      take_all(hold.out);
      _exit(0);
    }
    EXPECT_EQ(take(report.out), "1000");
  }
  hold.in.reset();
  while (wait(nullptr) > 0) continue;
}

TEST(Tcp, ABindMayLeaveThePortToConnect) {
  const Listener listener;
  const Fd fd = tcp_socket();
  set_option(fd, SOL_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  OBSERVE(bind_to(fd, {INADDR_LOOPBACK + 1}));
  OBSERVE(format_endpoint(name_by(getsockname, fd)));
  OBSERVE(connect_to(fd, listener.endpoint()));
  EXPECT_EQ(name_by(getsockname, fd).address, INADDR_LOOPBACK + 1);
  EXPECT_NE(name_by(getsockname, fd).port, 0);
}

TEST(Tcp, LearnsOfACloseByWriting) {
  signal(SIGPIPE, SIG_IGN);
  Ends ends = Listener().connect();
  ends.in.reset();
  OBSERVE(take(ends.out));
  OBSERVE(events_of(ends.out));
  OBSERVE(put(ends.out, "x"));
  OBSERVE(events_of(ends.out, 0, -1));
  OBSERVE(put(ends.out, "x"));
  OBSERVE(take(ends.out));
}

TEST(Tcp, ResetsOnAbort) {
  signal(SIGPIPE, SIG_IGN);
  Ends ends = Listener().connect();
  set_option(ends.in, SOL_SOCKET, SO_LINGER, linger{1, 0});
  ends.in.reset();
  OBSERVE(events_of(ends.out, POLLIN, -1));
  OBSERVE(take(ends.out));
  OBSERVE(take(ends.out));
  OBSERVE(put(ends.out, "x"));
}

TEST(Tcp, ShutdownEndsABlockedAccept) {
  const Listener listener;
  const std::jthread closer([&] {
    let_others_block();
    shutdown(listener.fd.get(), SHUT_RDWR);
  });
  OBSERVE(accept(listener.fd.get(), nullptr, nullptr));
}

TEST(Tcp, SharesAPortOnlyByConsent) {
  for (const int option : {SO_KEEPALIVE, SO_REUSEADDR, SO_REUSEPORT}) {
    const std::array<Fd, 3> sockets{tcp_socket(), tcp_socket(), tcp_socket()};
    for (const Fd& fd : sockets) set_option(fd, SOL_SOCKET, option, 1);
    bind_to(sockets[0], {INADDR_LOOPBACK});
    const Endpoint taken = name_by(getsockname, sockets[0]);
    OBSERVE(bind_to(sockets[0], taken));
    const bool shares = OBSERVE(bind_to(sockets[1], taken)) == 0;
    OBSERVE(listen(sockets[0].get(), 1));
    if (shares) OBSERVE(listen(sockets[1].get(), 1));
    OBSERVE(bind_to(sockets[2], {INADDR_ANY, taken.port}));
  }
}

TEST(Tcp, ADualStackListenerSeesMappedAddresses) {
  for (const int v6_only : {0, 1}) {
    const Fd listener = tcp_socket(AF_INET6);
    if (!listener) GTEST_SKIP();
    set_option(listener, SOL_IPV6, IPV6_V6ONLY, v6_only);
    sockaddr_in6 address{.sin6_family = AF_INET6};
    socklen_t size = sizeof address;
    auto* const name = reinterpret_cast<sockaddr*>(&address);
    ASSERT_EQ(bind(listener.get(), name, size), 0);
    listen(listener.get(), 1);
    getsockname(listener.get(), name, &size);
    const Fd client = tcp_socket();
    if (OBSERVE(connect_to(client, {INADDR_LOOPBACK, ntohs(address.sin6_port)})) != 0) continue;
    const Fd served(accept(listener.get(), name, &size));
    std::array<char, INET6_ADDRSTRLEN> text{};
    OBSERVE(inet_ntop(AF_INET6, &address.sin6_addr, text.data(), text.size()));
  }
}

TEST(Tcp, OptionsAreCheckedAndInherited) {
  const Listener listener;
  OBSERVE(set_option(listener.fd, SOL_TCP, TCP_NODELAY, 5));
  OBSERVE(set_option(listener.fd, SOL_TCP, TCP_KEEPIDLE, 0));
  OBSERVE(set_option(listener.fd, SOL_TCP, TCP_KEEPIDLE, 60));
  OBSERVE(set_option(listener.fd, SOL_SOCKET, SO_SNDBUF, 30'000));
  OBSERVE(set_option(listener.fd, SOL_SOCKET, SO_KEEPALIVE, '1'));
  OBSERVE(set_option(listener.fd, SOL_SOCKET, SO_RCVTIMEO, timeval{0, -1}));
  OBSERVE(set_option(listener.fd, SOL_SOCKET, 9999, 1));
  OBSERVE(set_option(listener.fd, SOL_IPV6, IPV6_V6ONLY, 1));
  OBSERVE(option_of(listener.fd, SOL_SOCKET, SO_ACCEPTCONN));
  const Ends ends = listener.connect();
  for (const int name : {TCP_NODELAY, TCP_KEEPIDLE}) OBSERVE(option_of(ends.out, SOL_TCP, name));
  for (const int name : {SO_SNDBUF, SO_TYPE, SO_DOMAIN, SO_PROTOCOL, SO_ERROR, SO_ACCEPTCONN}) {
    OBSERVE(option_of(ends.out, SOL_SOCKET, name));
  }
  OBSERVE(set_option(make_socket_pair(SOCK_STREAM).in, SOL_TCP, TCP_NODELAY, 1));
}

TEST(Udp, ReachesAnotherSocketOfTheServer) {
  const Fd server(socket(AF_INET, SOCK_DGRAM, 0));
  const Fd client(socket(AF_INET, SOCK_DGRAM, 0));
  bind_to(server, {INADDR_LOOPBACK});
  OBSERVE(put(client, "nowhere"));
  OBSERVE(connect_to(client, name_by(getsockname, server)));
  OBSERVE(put(client, pattern(70'000)));

  std::array<std::string, 2> texts{"one", "three"};
  std::array<iovec, 2> pieces{{{texts[0].data(), 3}, {texts[1].data(), 5}}};
  std::array<mmsghdr, 2> headers{
      {{{.msg_iov = &pieces[0], .msg_iovlen = 1}}, {{.msg_iov = &pieces[1], .msg_iovlen = 1}}}};
  OBSERVE(sendmmsg(client.get(), headers.data(), headers.size(), 0));
  OBSERVE(headers[1].msg_len);
  sockaddr_in from{};
  socklen_t size = sizeof from;
  OBSERVE(recvfrom(server.get(), texts[1].data(), 5, 0, reinterpret_cast<sockaddr*>(&from), &size));
  EXPECT_EQ(from_sockaddr(from), name_by(getsockname, client));
  OBSERVE(recvmmsg(server.get(), headers.data(), headers.size(), MSG_WAITFORONE, nullptr));
  OBSERVE(headers[0].msg_hdr.msg_flags);
}

TEST(Udp, GoesToTheBestOfTheSocketsThatShareAPort) {
  const Fd client(socket(AF_INET, SOCK_DGRAM, 0));
  bind_to(client, {INADDR_LOOPBACK});
  uint16_t port = 0;
  std::vector<Fd> sockets;
  for (const Ipv4 address : {INADDR_ANY, INADDR_ANY, INADDR_LOOPBACK, INADDR_ANY}) {
    const Fd& fd = sockets.emplace_back(socket(AF_INET, SOCK_DGRAM, 0));
    // With the option, Linux may draw a port that another program shares.
    if (port == 0 && bind_to(fd, {address}) == 0) port = name_by(getsockname, fd).port;
    set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
    bind_to(fd, {address, port});
  }
  connect_to(sockets[1], name_by(getsockname, client));
  connect_to(client, {INADDR_LOOPBACK, port});
  for (const size_t best : {1, 2, 3, 0}) {
    put(client, "whose?");
    ASSERT_NE(events_of(sockets[best], POLLIN, 10'000), 0) << best;
    OBSERVE(take(sockets[best]));
    sockets[best] = Fd();
  }
}

TEST(Tcp, AListenerOnTheAddressGoesBeforeOneOnAll) {
  const std::array listeners{tcp_socket(), tcp_socket(), tcp_socket()};
  for (const Fd& fd : listeners) {
    set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
    bind_to(fd, {&fd == &listeners[1] ? INADDR_LOOPBACK : INADDR_ANY,
                 name_by(getsockname, listeners[0]).port});
    OBSERVE(listen(fd.get(), 1));
  }
  const Fd client = tcp_socket();
  OBSERVE(connect_to(client, name_by(getsockname, listeners[1])));
  OBSERVE(events_of(listeners[1], POLLIN, 10'000));
}

TEST(Interfaces, IncludeLoopback) {
  ifaddrs* list = nullptr;
  ASSERT_EQ(getifaddrs(&list), 0);
  for (const ifaddrs* each = list; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    const Ipv4 address = from_sockaddr(*reinterpret_cast<sockaddr_in*>(each->ifa_addr)).address;
    if (address != INADDR_LOOPBACK) continue;
    OBSERVE(each->ifa_name);
    OBSERVE(each->ifa_flags & (IFF_UP | IFF_LOOPBACK));
    OBSERVE(from_sockaddr(*reinterpret_cast<sockaddr_in*>(each->ifa_netmask)).address);
  }
  freeifaddrs(list);
  OBSERVE(if_nametoindex("lo"));
  OBSERVE(if_nametoindex("nonesuch"));
}

void reset(Fd& fd) {
  set_option(fd, SOL_SOCKET, SO_LINGER, linger{1, 0});
  fd.reset();
}

TEST(Tcp, AResetAfterAShortReadIsNoCleanEnd) {
  Ends ends = Listener().connect();
  put(ends.in, "half");
  reset(ends.in);
  events_of(ends.out, 0, 5000);
  OBSERVE(take(ends.out, 8, MSG_WAITALL));
  OBSERVE(take(ends.out));
  OBSERVE(take(ends.out));
}

TEST(Tcp, AResetAfterAShortWriteIsNoCleanEnd) {
  Ends ends = Listener().connect();
  std::jthread resetter([&] {
    take(ends.out, 1);
    reset(ends.out);
  });
  EXPECT_GT(put(ends.in, pattern(30'000'000)), 0);
  OBSERVE(take(ends.in));
}

TEST(Tcp, APeekCanWaitForAll) {
  Ends ends = Listener().connect();
  put(ends.in, "head");
  std::jthread sender([&] {
    let_others_block();
    put(ends.in, "er");
    let_others_block();
    ends.in.reset();
  });
  OBSERVE(take(ends.out, 6, MSG_PEEK | MSG_WAITALL));
  OBSERVE(take(ends.out, 9, MSG_PEEK | MSG_WAITALL));
  OBSERVE(take(ends.out));
}

TEST(Tcp, DiscardingNeedsNoBuffer) {
  const Ends ends = Listener().connect();
  put(ends.in, "abcdef");
  std::string kept = "..";
  OBSERVE(recv(ends.out.get(), kept.data(), 2, MSG_TRUNC));
  OBSERVE(kept);
  OBSERVE(take(ends.out, 1));
  OBSERVE(syscall(SYS_recvfrom, ends.out.get(), nullptr, INT_MAX, MSG_TRUNC, nullptr, nullptr));
}

TEST(Netlink, ASubscriberMayJoinAndLeaveGroups) {
  const Fd fd(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
  for (const int group : std::to_array<int>({RTNLGRP_LINK, RTNLGRP_IPV6_ROUTE, 0, 1000})) {
    OBSERVE(set_option(fd, SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, group));
    OBSERVE(set_option(fd, SOL_NETLINK, NETLINK_DROP_MEMBERSHIP, group));
  }
}

}  // namespace
}  // namespace understudy::syscalls
