#include "replica/process/roll_call.h"

namespace understudy::replica {
namespace {

// In the refusal of a release before 0.7.0, once it has found the key and its own name to be right.
constexpr std::string_view kWordsOfAnOldRelease = "does not list";

// An empty replica would join whichever group it heard of first, and take its speaker for a peer.
Introduction introduction_in(const link::Message& message, GroupId expected) {
  auto introduction = message.as<Introduction>();
  if (introduction.slot >= kReplicas) throw DecodeError("there is no such seat");
  const GroupId theirs = introduction.seats.group;
  if (expected != 0 && theirs != 0 && theirs != expected)
    throw DecodeError("it is of another group that has had this name");
  return introduction;
}

}  // namespace

void RollCall::accept(link::Link link) {
  Caller& caller = callers_.emplace_back(Caller{std::move(link)});
  caller.link.set_handlers({.message = [this, &caller](const link::Message& message) {
    caller.said = introduction_in(message, membership_.group_id);
    core_.peer_introduced(*caller.said, Clock::now());
  }});
  caller.link.send(core_.introduction());
}

// A holder that dials can keep its links after its address has gone to another machine.
bool RollCall::is_contested(Slot peer) const {
  const Seat& seat = core_.seating().seats().of.at(peer);
  return peer != membership_.slot && std::ranges::any_of(callers_, [&](const Caller& caller) {
           const std::optional<Introduction>& said = caller.said;
           return said && said->slot == peer && said->listed.at(peer) == seat.place &&
                  said->holder != seat.holder;
         });
}

void RollCall::call(Slot peer, const Seat& seat) {
  Call& call = calls_.at(peer).emplace(Call{.seat = seat});
  const auto hear = [this, peer, &call](const link::Message& message) {
    call.answer = introduction_in(message, membership_.group_id);
    core_.peer_answered(peer, call.seat, call.answer, Clock::now());
  };
  call.link = {hub_,
               seat.place.address,
               membership_.hello(link::Purpose::kRollCall, seat.place),
               {.message = hear,
                .up = [this, &call] { call.link.send(core_.introduction()); },
                .down = [&call](const std::string&) { call.answer.reset(); }}};
}

void RollCall::turn(const std::array<bool, kReplicas>& missing) {
  for (Slot peer = 0; peer < kReplicas; ++peer) {
    std::optional<Call>& made = calls_.at(peer);
    if (made && made->link.refused() &&
        made->link.failure().find(kWordsOfAnOldRelease) != std::string::npos) {
      core_.peer_answered(peer, made->seat, std::nullopt, Clock::now());
    }
    if (!missing.at(peer) && !is_contested(peer)) {
      made.reset();
    } else if (const Seat seat = core_.seating().seat_to_call(peer); !made || made->seat != seat) {
      call(peer, seat);
    }
  }
  callers_.remove_if([](const Caller& caller) { return !caller.link.up(); });
  if (core_.seating().is_still(told_)) return;
  told_ = core_.introduction();
  for (Caller& caller : callers_) caller.link.send(told_);
  for (std::optional<Call>& made : calls_) {
    if (made) made->link.send(told_);
  }
}

bool RollCall::is_turned_away_by(Slot peer) const {
  const std::optional<Call>& made = calls_.at(peer);
  const Seating& own = core_.seating();
  return made && made->answer &&
         !made->answer->admits(own.slot(), own.holder(), own.listed().at(own.slot()));
}

}  // namespace understudy::replica
