#include "replica/gateway_traffic.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/replica/trio.h"
#include "tests/tcp/group.h"

namespace understudy::replica {
namespace {

struct IdleLinks : Links {
  void send_to_peer(Slot, log::Channel, const PeerMessage&) override {}
  void probe(Slot) override {}
  void clear_data_link(Slot) override {}
  void send_grant(Route, const link::Grant&) override {}
  void send_outbound(Route, const link::Outbound&) override {}
  size_t queued_for(Route) const override { return 0; }
  link::Delivery delivery_to(Route) const override { return {}; }
  void send_trial(Route, const link::Trial&) override {}
  void pause_intake(bool) override {}
  void send_to_caller(const runtime::FromJob&) override {}
};

TEST(GatewayTraffic, ASynThatQueuedAtAFrozenGatewayIsNotEchoed) {
  constexpr Route kRoute = 1;
  Trio trio;
  tcp::Group server;
  Instant& now = server.now;
  IdleLinks links;
  GatewayRoster& gateways = trio.leader().gateways;
  gateways.configure({{kRoute}}, now);
  server.stack().follow();
  GatewayTraffic traffic(trio.leader().view(), links, server.stack(), now);

  tcp::Segment syn{.source = tcp::kClient,
                   .destination = tcp::kServer,
                   .flags = tcp::kSyn,
                   .timestamps = tcp::Timestamps{77}};
  const auto echo_after = [&](Duration silence) {
    gateways.find(kRoute)->note_report(0ns, now += silence);
    ++syn.source.port;
    Bytes batch;
    tcp::append_segment(batch, syn);
    traffic.receive(kRoute, {.packets = SharedBytes(std::move(batch))}, now);
    server.settle();
    std::optional<uint32_t> echo;
    for_each_packet(server.transmit(kRoute), [&](ByteView packet) {
      const tcp::Segment answer = tcp::parse_segment(packet).value();
      if (answer.destination == syn.source) echo = answer.timestamps.value().echo;
    });
    return echo;
  };
  EXPECT_EQ(echo_after(0s), 77);
  EXPECT_EQ(echo_after(5s), 0);
  EXPECT_EQ(echo_after(500ms), 77);
  // An expected failure: journal/bugs/handshake-took-an-outage-for-a-round-trip.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(echo_after(900ms), 0), "900ms");
}

}  // namespace
}  // namespace understudy::replica
