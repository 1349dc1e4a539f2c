// Whether clients really come in where this host does not forward. The kernel counts what it would
// not forward, but that includes other networks' strays, so the clients heard are weighed too.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "gateway/forwarding.h"

namespace understudy::gateway {

class TurnedAway {
 public:
  void hear_local_client() { has_local_ = true; }
  // `way` is the interface that leads back to it.
  void hear_remote_client(std::string way) {
    way_ = std::move(way);
    has_just_heard_ = true;
  }
  // After the clients that were heard since the last call.
  void review(const Forwarding& host, Instant now) {
    const bool refuses =
        std::exchange(refusals_, host.refusals).value_or(host.refusals) != host.refusals;
    if (refuses) refused_at_ = now;
    if (std::exchange(has_just_heard_, false) || host.off.empty()) refused_at_ = Instant::min();
    const bool lately = now < refused_at_ + kMemory;
    const bool may_be_clients =
        way_ ? std::ranges::count(host.off, *way_) > 0 : host.on_somewhere && !host.off.empty();
    some_are_ = lately && may_be_clients;
    all_are_local_ = has_local_ && !way_ && refused_at_ == Instant::min();
  }

  bool some_are() const { return some_are_; }
  bool all_are_local() const { return all_are_local_; }

 private:
  static constexpr Duration kMemory = 1min;

  std::optional<uint64_t> refusals_;
  Instant refused_at_ = Instant::min();
  std::optional<std::string> way_;
  bool has_local_ = false;
  bool has_just_heard_ = false;
  bool some_are_ = false;
  bool all_are_local_ = false;
};

}  // namespace understudy::gateway
