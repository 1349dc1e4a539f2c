// What needs Linux's own features.
#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>
#include <netinet/tcp.h>

#include "base/fd.h"
#include "tests/tcp_peers/rig.h"

namespace understudy::tcp {
namespace {

class Linux : public testing::Test {
 protected:
  void echo_through_narrow_path(bool reports_too_big) {
    Rig rig(*peer, {.delay = 1ms, .mtu = 1280, .reports_too_big = reports_too_big});
    Talk talk(*peer, noise(2 * kMiB));
    rig.crashes = [&] { return talk.reply.size() > (rig.failovers + 1) * 300 * kKiB; };
    rig.finish(talk, talk.request);
    EXPECT_GT(rig.failovers, 0);
  }

  std::unique_ptr<Peer> peer = make_linux_peer();
};

TEST_F(Linux, NarrowPath) {
  echo_through_narrow_path(true);
}

TEST_F(Linux, NarrowPathThatReportsNothing) {
  set_linux_option("tcp_mtu_probing", "2");
  echo_through_narrow_path(false);
}

TEST_F(Linux, TheClientsKeepalivesAreAnsweredAcrossAFailover) {
  for (const char* option : {"tcp_keepalive_time", "tcp_keepalive_intvl", "tcp_keepalive_probes"}) {
    set_linux_option(option, "1");
  }
  Rig rig(*peer, {});
  Talk talk(*peer, noise(10));
  const int on = 1;
  must(setsockopt(talk.socket, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on), "SO_KEEPALIVE");
  talk.shuts_down = false;
  rig.crash_every(1300ms);
  rig.run_for(talk, 3500ms);
  EXPECT_GE(linux_counter("TCPKeepAlive"), 2);
  talk.shuts_down = true;
  rig.finish(talk, talk.request);
}

TEST_F(Linux, SequenceNumbersWrapBothWays) {
  Rig rig(*peer, {.offloads = true});
  rig.crash_every(20ms);
  // Its length is prime, so that an error of 2^32 in an offset would show.
  Talk talk(*peer, noise(16'777'259));
  talk.shuts_down = false;
  for (uint64_t total = 0; total <= 4 * kGiB; total += talk.request.size()) {
    ASSERT_TRUE(rig.run_until(talk, [&] { return talk.reply.size() >= talk.request.size(); }));
    ASSERT_TRUE(talk.reply == talk.request);
    talk.reply.clear();
    talk.sent = 0;
  }
  talk.shuts_down = true;
  rig.finish(talk, talk.request);
  EXPECT_EQ(linux_counter("PAWSEstab"), 0);
}

TEST_F(Linux, PingIsAnswered) {
  Rig rig(*peer, {});
  set_linux_option("ping_group_range", fmt::format("{0} {0}", getgid()));
  const int protocol = kOverIpv6 ? int{IPPROTO_ICMPV6} : IPPROTO_ICMP;
  const uint8_t echo = kOverIpv6 ? ICMP6_ECHO_REQUEST : ICMP_ECHO;
  const Fd socket(
      must(::socket(kServer.address.family(), SOCK_DGRAM | SOCK_NONBLOCK, protocol), "socket"));
  const Bytes request{echo, 0, 0, 0, 0, 0, 0, 1, 'o', 'd', 'd'};
  must(connect_socket(socket.get(), kServer), "connect");
  must(send(socket.get(), request.data(), request.size(), 0), "send");
  Bytes reply(100);
  ssize_t size = -1;
  for (int turn = 0; turn < 10'000 && size < 0; ++turn) {
    rig.turn();
    size = recv(socket.get(), reply.data(), reply.size(), 0);
  }
  ASSERT_EQ(size, request.size());
  EXPECT_EQ(text_of(reply).substr(8, 3), "odd");
}

}  // namespace
}  // namespace understudy::tcp
