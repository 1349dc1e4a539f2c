#include "replica/gateway_traffic.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/replica/trio.h"
#include "tests/tcp/story.h"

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

class ASilentClient : public tcp::Story {
 protected:
  // Its own gateway is the first.
  std::string probes_through_a_second_gateway_with(Duration lease) {
    syn.sack_permitted = false;
    connect();
    Trio trio;
    IdleLinks links;
    GatewayRoster& gateways = trio.leader().gateways;
    gateways.configure({{0}, {1}}, now);
    gateways.propose(1);
    GatewayTraffic traffic(trio.leader().view(), links, stack(), now);
    say("hello");
    for (const Instant end = now + 1s; now < end;) {
      for (const Route route : {0, 1}) {
        gateways.find(route)->data_link = true;
        gateways.find(route)->note_report(route == 0 ? link::kLease : lease, now);
      }
      traffic.run_timers(now += 100ms);
      hear(0);
      if (std::string said = hear(1); !said.empty()) return said;
    }
    return "";
  }
};

TEST_F(ASilentClient, IsSoughtThroughAnotherGateway) {
  EXPECT_EQ(probes_through_a_second_gateway_with(link::kLease), "probe ack 0");
}

TEST_F(ASilentClient, ButNotThroughOneWhoseLeaseHasLapsed) {
  EXPECT_EQ(probes_through_a_second_gateway_with(10ms), "");
}

// The primary that ended the stall may have handed over before any client had answered its probe.
class AfterAStall : public tcp::Story {
 protected:
  std::string first_words_of_a_primary_after(Duration wait) {
    connect();
    Trio trio;
    IdleLinks links;
    GatewayRoster& gateways = trio.leader().gateways;
    gateways.configure({{0}}, now);
    GatewayRoster::Gateway& gateway = *gateways.find(0);
    gateway.note_report(0ns, now);
    gateway.report.stalled = true;
    for (const Instant end = now + wait; now < end; gateway.report.stalled = false) {
      gateway.note_report(0ns, now += 100ms);
    }
    const GatewayTraffic traffic(trio.leader().view(), links, stack(), now);
    return after(1ms);
  }
};

TEST_F(AfterAStall, APrimaryThatTakesOverAtOnceProbesAgain) {
  EXPECT_EQ(first_words_of_a_primary_after(100ms), "probe ack 0");
}

TEST_F(AfterAStall, ALaterOneDoesNot) {
  EXPECT_EQ(first_words_of_a_primary_after(2s), "ack 0");
}

}  // namespace
}  // namespace understudy::replica
