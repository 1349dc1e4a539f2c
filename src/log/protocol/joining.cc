#include "log/protocol/joining.h"

#include <algorithm>
#include <utility>

namespace understudy::log {
namespace {

// Time for the other peer and the gateways to object.
constexpr Duration kPatience = 1s;

}  // namespace

bool Joining::should_join(Slot from, const Allegiance& named, Epoch epoch,
                          const std::vector<Allegiance>& of_gateways, Instant now) {
  if (std::exchange(of_peers_.at(from), named) != named) heard_since_ = now;
  if (named.group == 0) return false;
  const auto agrees = [&](const Allegiance& other) {
    return other.group == named.group && !other.lineage.is_foreign_to(named.lineage);
  };
  // The gateways remember the last group until a new one has two members.
  const bool is_new = epoch == 0;
  if (is_new || std::ranges::count_if(of_peers_, agrees) > 1) return true;
  if (std::ranges::any_of(of_gateways, agrees)) return true;
  const auto is_rival = [&](const Allegiance& other) { return other.group != 0 && !agrees(other); };
  return now >= heard_since_ + kPatience && std::ranges::none_of(of_peers_, is_rival) &&
         std::ranges::none_of(of_gateways, is_rival);
}

}  // namespace understudy::log
