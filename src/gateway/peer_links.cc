#include "gateway/peer_links.h"

#include <algorithm>

namespace understudy::gateway {
namespace {

// There may be a gateway on each of a thousand clients.
constexpr size_t kMostAsked = 8;

}  // namespace

// Spread over the list, since neighbours in it may well share a rack.
void PeerLinks::configure(const std::vector<config::Gateway>& gateways) {
  const size_t own = std::ranges::find(gateways, name_, &config::Gateway::name) - gateways.begin();
  const size_t others = gateways.size() - 1;
  const size_t count = std::min(others, kMostAsked);
  std::map<std::string, Endpoint> chosen;
  for (size_t i = 0; i < count; ++i) {
    const config::Gateway& peer = gateways[(own + 1 + i * others / count) % gateways.size()];
    chosen[peer.name] = peer.address;
  }
  if (std::exchange(chosen_, chosen) != chosen) asked_.clear();
}

void PeerLinks::accept(link::Link link) {
  link::Link& asker = askers_.emplace_back(std::move(link));
  asker.set_handlers({.message = [this, &asker](const link::Message& question) {
    asker.send(answer_(question.as<Question>()));
  }});
}

void PeerLinks::turn(Instant now) {
  askers_.remove_if([](const link::Link& asker) { return !asker.up(); });
  if (!standing_.is_in_trouble()) return asked_.clear();
  for (const auto& [name, address] : chosen_) {
    const auto [place, is_new] = asked_.try_emplace(name);
    link::Dialer& peer = place->second;
    if (is_new) {
      const auto hear = [this, &name = place->first](const link::Message& word) {
        standing_.hear(name, word.as<Word>());
      };
      peer = {hub_,
              address,
              {link::Purpose::kGatewayPeer, "", name_, name},
              {.message = hear, .up = [this, &peer] { peer.send(standing_.ask(Clock::now())); }}};
    }
    peer.send(standing_.ask(now));
  }
}

}  // namespace understudy::gateway
