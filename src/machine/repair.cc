#include "machine/repair.h"

#include <algorithm>

#include "base/error.h"

namespace understudy::machine {
namespace {

// The emptiest of so many keeps a fleet even, with no overview. journal/healing.md has the figures.
constexpr size_t kAskedAtOnce = 8;

// A drained machine may return with a new disk. The seat then stays where it is.
void refill(const config::Config& config, Need need, Surroundings& surroundings) {
  need.is_repair = true;
  const Endpoint seat = need.seats.addresses.at(need.slot);
  const config::Machine* machine = config.machine_at(seat.address);
  if (machine == nullptr) return;
  const std::optional<Offer> offer = surroundings.ask_for_offers({machine}, need).front();
  if (offer && offer->refusal.empty() && offer->address == seat)
    surroundings.take(*machine, need, seat);
}

}  // namespace

void Repair::turn(const config::Config& config, const config::Group& group, Slot home,
                  const Sight& own, Surroundings& surroundings, Instant now) {
  std::optional<Slot> lost;
  if (own.is_serving) lost = lost_seat(own, group.replace_after);
  if (newcomer_) {
    const auto& [machine, need, address, taken_at] = *newcomer_;
    const bool is_wanted =
        lost == need.slot && own.whereabouts.moves.at(need.slot) == need.seats.moves.at(need.slot);
    if (!is_wanted || now > taken_at + kNewcomerPatience) {
      // The next primary may be giving it the seat.
      if (own.is_serving && own.whereabouts.addresses.at(need.slot) != address)
        surroundings.release(machine, need);
      shunned_.insert(machine.name);
      newcomer_.reset();
    }
  }
  if (!lost) {
    *this = {};
    const std::optional<Slot> drained = drained_seat(own, group.replace_after);
    if (own.is_serving && drained)
      refill(config, need_of(group.name, own, *drained, home), surroundings);
    return;
  }
  Need need = need_of(group.name, own, *lost, home);
  need.is_repair = true;
  obstacle_ = advance(config, group, need, own, surroundings, now);
}

std::string Repair::advance(const config::Config& config, const config::Group& group,
                            const Need& need, const Sight& primary, Surroundings& surroundings,
                            Instant now) {
  // No move settles without one, and until then the old holder could not return either.
  if (!primary.reaches_a_gateway) return "the primary reaches no gateway";
  const Slot other = kReplicas - need.slot - primary.slot;
  const std::optional<Sight> second = surroundings.look(other, need.seats.addresses.at(other));
  const std::string& name = group.replicas.at(other).name;
  if (!second) return name + " does not answer";
  if (lost_seat(*second, group.replace_after) != need.slot) return name + " has not lost it too";
  if (!newcomer_) {
    if (std::string refusal = seek(config, need, surroundings, now); !newcomer_) return refusal;
  }
  if (!surroundings.look(need.slot, newcomer_->address))
    return "its successor has yet to start on " + newcomer_->machine.name;
  return surroundings.replace(need, primary.slot, newcomer_->address);
}

std::string Repair::seek(const config::Config& config, const Need& need, Surroundings& surroundings,
                         Instant now) {
  Machines asked = candidates_for(config, need);
  const auto is_shunned = [&](const config::Machine* each) {
    return shunned_.contains(each->name);
  };
  if (std::ranges::all_of(asked, is_shunned)) shunned_.clear();
  std::erase_if(asked, is_shunned);
  if (asked.empty()) return "the file lists no machine that could take it";
  if (next_candidate_ >= asked.size()) next_candidate_ = 0;
  asked.erase(asked.begin(), asked.begin() + static_cast<ptrdiff_t>(next_candidate_));
  const bool are_the_last = asked.size() <= kAskedAtOnce;
  if (!are_the_last) asked.resize(kAskedAtOnce);
  next_candidate_ += asked.size();

  const std::vector<std::optional<Offer>> offers = surroundings.ask_for_offers(asked, need);
  std::vector<std::pair<size_t, size_t>> emptiest_first;
  for (size_t i = 0; i < asked.size(); ++i) {
    if (const std::optional<Offer>& offer = offers[i])
      emptiest_first.emplace_back(offer->replicas, i);
  }
  std::ranges::sort(emptiest_first);
  for (const auto& [replicas, i] : emptiest_first) {
    const Offer offer = offers[i].value_or(Offer());
    const std::string refusal =
        offer.refusal.empty() ? surroundings.take(*asked[i], need, offer.address) : offer.refusal;
    if (refusal.empty()) {
      newcomer_ = {*asked[i], need, offer.address, now};
      return "";
    }
    last_refusal_ = fmt::format("{} says that {}", asked[i]->name, refusal);
  }
  if (are_the_last) shunned_.clear();
  return last_refusal_.empty() ? "no machine that could take it has answered"
                               : "no machine has taken it: " + last_refusal_;
}

}  // namespace understudy::machine
