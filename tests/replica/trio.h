// Three replicas' logs, joined by links and disks that take no time, with what a GroupView shows.
#pragma once

#include <deque>

#include "base/codec.h"
#include "replica/commit/claims.h"
#include "replica/group/environment.h"

namespace understudy::replica {

inline constexpr GroupId kGroup = 7;

// A machine on which nothing happens.
struct IdleHost : Host {
  HostRoom host_room() const override { return {}; }
  uint64_t granted_memory() const override { return 0; }
  uint64_t free_memory() const override { return 0; }
  void ask_host(const runtime::HostRequest&) override {}
  bool waits_for_network(const runtime::HostRequest&) const override { return false; }
  ServerSpec describe_server() override { return {}; }
  Bytes installed_program() override { return {}; }
  uint64_t random() override { return 0; }
  Duration real_time() const override { return {}; }
  Duration time_worked() const override { return {}; }
  void report(Severity, const std::string&) override {}
};

struct Member {
  Member(Slot slot, const Instant& now)
      : settings{.slot = slot, .names = {"a", "b", "c"}, .machine = slot},
        node({.slot = slot,
              .incarnation = slot + 1U,
              .make_vote_note = [this, &now] { return encode(vote_note(claims, gateways, now)); }},
             {}, std::nullopt, now) {}

  Slot slot() const { return settings.slot; }
  GroupView view() const { return {settings, node, gateways, peers}; }

  Settings settings;
  GatewayRoster gateways;
  Peers peers;
  Claims claims;
  log::Node node;
  log::Hints hints;
  bool is_cut_off = false;
  bool disk_is_stuck = false;
  Bytes stored_note;
};

class Trio {
 public:
  // Returns with a leader, whose first entry is committed.
  Trio() {
    for (Slot slot = 0; slot < kReplicas; ++slot) members.emplace_back(slot, now);
    for (Member& member : members) {
      for (const Member& peer : members) {
        if (&peer == &member) continue;
        member.node.link_up(peer.slot(), log::Channel::kControl);
        member.node.link_up(peer.slot(), log::Channel::kData);
      }
    }
    members[0].node.form(kGroup, founding.base, now);
    run_for(100ms);
    for (Slot slot = 1; slot < kReplicas; ++slot) members[slot].node.install(founding.base);
    run_for(1s);
    INVARIANT(leader().node.epoch_is_committed());
  }

  // Of those that are not cut off.
  Member& leader() {
    const auto found = std::ranges::find_if(members, [](const Member& member) {
      return !member.is_cut_off && member.node.role() == log::Role::kLeader;
    });
    INVARIANT(found != members.end());
    return *found;
  }
  Member& backup(int steps) { return members.at((leader().slot() + steps) % kReplicas); }

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) exchange();
  }

  // Until nothing more happens at this instant.
  void exchange() {
    for (bool busy = true; std::exchange(busy, false);) {
      for (Member& member : members) {
        member.node.tick(now, member.hints);
        busy |= send(member);
        busy |= write(member);
      }
    }
  }

  const CheckpointNote founding = founding_note(kGroup);
  Instant now = Instant() + 1h;
  std::deque<Member> members;

 private:
  bool send(Member& from) {
    const std::vector<log::Outgoing> messages = from.node.take_messages();
    for (const log::Outgoing& outgoing : messages) {
      Member& to = members.at(outgoing.to);
      if (!from.is_cut_off && !to.is_cut_off) to.node.receive(from.slot(), outgoing.message, now);
    }
    return !messages.empty();
  }

  static bool write(Member& member) {
    const auto write = member.disk_is_stuck ? std::nullopt : member.node.take_write();
    if (!write) return false;
    for (const log::Record& record : write->records) {
      if (const auto* note = std::get_if<log::Note>(&record)) member.stored_note = note->bytes;
    }
    member.node.disk_finished(log::Written{write->serial});
    return true;
  }
};

}  // namespace understudy::replica
