#include "log/protocol/joining.h"

#include <algorithm>
#include <utility>

namespace understudy::log {
namespace {

// Time for the other peer and the gateways to object.
constexpr Duration kPatience = 1s;

}  // namespace

bool Joining::should_join(Slot from, const Message& message,
                          const std::vector<GroupId>& of_gateways, Instant now) {
  const GroupId named = message.group;
  if (std::exchange(of_peers_.at(from), named) != named) heard_since_ = now;
  if (named == 0) return false;
  // The gateways remember the last group until a new one has two members.
  const bool is_new = message.epoch == 0;
  if (is_new || std::ranges::count(of_peers_, named) > 1) return true;
  if (std::ranges::count(of_gateways, named) > 0) return true;
  const auto is_rival = [&](GroupId other) { return other != 0 && other != named; };
  return now >= heard_since_ + kPatience && std::ranges::none_of(of_peers_, is_rival) &&
         std::ranges::none_of(of_gateways, is_rival);
}

}  // namespace understudy::log
