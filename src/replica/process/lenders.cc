#include "replica/process/lenders.h"

#include "link/transport/client.h"

namespace understudy::replica {
namespace {

constexpr Duration kDialTimeout = 2s;
// A search reads the lender's whole volume. A peer that has died shows sooner, on its link.
constexpr Duration kAnswerTimeout = 30min;

struct Call {
  std::optional<link::Client> client;
  bool failed = false;
};

}  // namespace

volume::Lender lender_at(const link::Keys& keys, const config::Node& node, const link::Hello& hello,
                         const std::stop_token& stop) {
  return [keys, node, stop, hello, call = std::make_shared<Call>()](ByteView request) {
    if (std::exchange(call->failed, true)) throw Error("{} does not lend", node.name);
    if (!call->client) call->client.emplace(keys, node.address, hello, kDialTimeout, stop);
    call->client->send(request);
    Bytes answer = call->client->receive(kAnswerTimeout);
    call->failed = false;
    return answer;
  };
}

volume::Lender peer_as_lender(const Membership& membership, Slot peer,
                              const std::stop_token& stop) {
  return lender_at(membership.keys, membership.node(peer),
                   membership.hello(link::Purpose::kTransfer, peer), stop);
}

std::vector<volume::Lender> peers_as_lenders(const Membership& membership,
                                             const std::stop_token& stop) {
  std::vector<volume::Lender> lenders;
  for (Slot peer = 0; peer < kReplicas; ++peer) {
    if (peer == membership.slot) continue;
    lenders.emplace_back(peer_as_lender(membership, peer, stop));
  }
  return lenders;
}

}  // namespace understudy::replica
