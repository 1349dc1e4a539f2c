#include "mirror.h"

#include "base/packet_batch.h"
#include "tcp/packet.h"

namespace understudy::bench {
namespace {

constexpr GroupId kGroup = 1;
constexpr Epoch kEpoch = 3;

tcp::Segment reflect(tcp::Segment segment) {
  std::swap(segment.source, segment.destination);
  segment.acknowledgment = segment.sequence + segment.length();
  segment.flags |= tcp::kAck;
  segment.window = UINT16_MAX;
  segment.timestamps.reset();
  segment.sack_permitted = false;
  if (segment.mss) segment.mss = 1460;
  return segment;
}

}  // namespace

Mirror::Mirror(const link::Keys& keys, const std::vector<const config::Group*>& groups,
               const std::vector<const config::Gateway*>& gateways, Answers answers)
    : answers_(std::move(answers)), hub_(loop_, keys) {
  for (const config::Gateway* node : gateways) {
    listeners_.emplace_back(hub_, node->address, "", node->name,
                            [this, node](const link::Hello& hello, link::Link link) {
                              if (hello.purpose != link::Purpose::kAdmin)
                                throw Error("it is only a stand-in");
                              admit_operator(node->name, std::move(link));
                            });
  }
  for (const config::Group* group : groups) {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const config::Node& node = group->replicas.at(slot);
      link::Bundle& data = add_data_link();
      listeners_.emplace_back(
          hub_, node.address, group->name, node.name,
          [this, slot, &node, &data](const link::Hello& hello, link::Link link) {
            if (hello.purpose == link::Purpose::kAdmin) {
              return admit_operator(node.name, std::move(link));
            }
            hello.purpose == link::Purpose::kGatewayControl
                ? admit_control(slot, std::move(link))
                : data.accept(hello.purpose, std::move(link));
          });
    }
  }
  thread_ = std::jthread([this] {
    while (!stopping_) {
      loop_.wait(hub_.deadline());
      hub_.flush(Clock::now());
    }
  });
}

Mirror::~Mirror() {
  loop_.post([this] { stopping_ = true; });
}

void Mirror::admit_operator(const std::string& node, link::Link link) {
  link::Link& kept = control_links_.emplace_back(std::move(link));
  kept.set_handlers({.message = [&answer = answers_.at(node), &kept](ByteView) {
    kept.send_bytes(bytes_of(answer));
  }});
}

void Mirror::admit_control(Slot slot, link::Link link) {
  link::Link& kept = control_links_.emplace_back(std::move(link));
  kept.set_handlers({.message = [slot, &kept](ByteView bytes) {
    const uint64_t serial = std::get<link::Report>(decode<link::ToReplica>(bytes)).serial;
    kept.send(
        link::ToGateway(link::Grant{serial, kGroup, kEpoch, true, slot == kEpoch % kReplicas}));
  }});
}

link::Bundle& Mirror::add_data_link() {
  std::optional<link::Bundle>& kept = data_links_.emplace_back();
  return kept.emplace(hub_, link::Handlers{.message = [this, &kept](const link::Message& message) {
                        echo(*kept, std::get<link::Inbound>(message.as<link::ToReplica>()));
                      }});
}

void Mirror::echo(link::Bundle& link, const link::Inbound& inbound) {
  link::Outbound outbound{.epoch = kEpoch, .settled = inbound.serial};
  uint64_t count = 0;
  for_each_packet(inbound.packets, [&](ByteView packet) {
    const std::optional<tcp::Segment> segment = tcp::peek_segment(packet);
    if (!segment || segment->length() == 0) return;
    tcp::append_headers(outbound.packets.tail(), reflect(*segment), segment->payload.size());
    outbound.packets.refer(inbound.packets.share(segment->payload));
    ++count;
  });
  packets_echoed_ += count;
  link.send(link::ToGateway(std::move(outbound)));
}

}  // namespace understudy::bench
