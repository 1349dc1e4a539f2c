// The latest that each peer has said of its condition.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/rest.h"
#include "replica/group/group_clock.h"
#include "replica/group/messages.h"

namespace understudy::replica {

class Peers {
 public:
  void heard(Slot slot, Condition condition, Instant now) {
    rooms_.at(slot) = condition.host.room;
    const CheckpointNews& news = condition.health.checkpoints;
    learn(news.doubts(slot));
    checkpoints_.at(slot) = news;
    if (news.latest) agreed_checkpoints_.at(slot) = news.is_agreed() ? *news.latest : 0;
    installed_.at(slot) = condition.host.installed;
    if (const NewFolders& folders = condition.health.new_folders.value; !folders.are_unknown)
      new_folders_.at(slot) = folders;
    peers_.at(slot) = Peer{std::move(condition), now};
  }

  void heard_lag(Slot slot, Duration lag) {
    if (auto& peer = peers_.at(slot)) peer->condition.load.lag = lag;
  }

  void lost(Slot slot) {
    peers_.at(slot).reset();
    if (auto& room = rooms_.at(slot)) room->server = {};
  }
  void replaced(Slot slot) {
    installed_.at(slot).reset();
    rooms_.at(slot).reset();
    new_folders_.at(slot).reset();
  }

  void set_resting(bool rests, Instant now) { rest_.set(rests, now); }
  const Rest& rest() const { return rest_; }

  // Null if it has been silent for long, and for this replica itself.
  const Condition* find(Slot slot, Instant now, Duration silence = kSilence) const {
    const auto& peer = peers_.at(slot);
    return peer && rest_.silence(peer->heard, now) < silence ? &peer->condition : nullptr;
  }

  void for_each(Instant now, const auto& visit) const {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      if (const Condition* condition = find(slot, now)) visit(slot, *condition);
    }
  }

  // The least of this replica's own figure and those of the peers that are up.
  uint64_t least(uint64_t HostFacts::*figure, uint64_t own, Instant now) const {
    for_each(now, [&](Slot, const Condition& peer) { own = std::min(own, peer.host.*figure); });
    return own;
  }

  // Also of a peer that is down.
  const HostRooms& last_rooms() const { return rooms_; }
  const std::optional<runtime::ProgramId>& last_installed(Slot slot) const {
    return installed_.at(slot);
  }
  const std::optional<NewFolders>& last_new_folders(Slot slot) const {
    return new_folders_.at(slot);
  }

  void learn(const Doubts& doubts) { doubts_.merge(doubts); }
  const Doubts& doubts() const { return doubts_; }
  // These three go by what each last said, though it may be down now.
  Specimen last_specimen(Slot slot) const {
    return checkpoints_.at(slot).value_or(CheckpointNews()).specimen(slot);
  }
  bool predates_doubts(Slot slot) const {
    return checkpoints_.at(slot) && !checkpoints_.at(slot)->memory.value;
  }
  // As it last said, or 0.
  Index agreed_checkpoint_of(Slot slot) const { return agreed_checkpoints_.at(slot); }
  // The newest of those.
  Index agreed_checkpoint() const { return std::ranges::max(agreed_checkpoints_); }

  // What the peers' wall clocks say now.
  std::vector<Duration> real_times(Instant now) const {
    std::vector<Duration> times;
    for_each(now, [&](Slot slot, const Condition& peer) {
      times.push_back(peer.host.real_time + (now - peers_.at(slot)->heard));
    });
    return times;
  }

  void compare_clocks(Duration own, Instant now) { agreed_.compare(own, real_times(now), now); }
  std::optional<Duration> agreed_time(Instant now) const { return agreed_.at(now); }

 private:
  static constexpr Duration kSilence = 600ms;

  struct Peer {
    Condition condition;
    Instant heard;
  };

  std::array<std::optional<Peer>, kReplicas> peers_;
  HostRooms rooms_;
  std::array<std::optional<runtime::ProgramId>, kReplicas> installed_;
  std::array<std::optional<NewFolders>, kReplicas> new_folders_;
  Doubts doubts_;
  std::array<std::optional<CheckpointNews>, kReplicas> checkpoints_;
  std::array<Index, kReplicas> agreed_checkpoints_{};
  AgreedTime agreed_;
  Rest rest_;
};

}  // namespace understudy::replica
