// Decides when a gateway gives up its clients, from its own service and the other gateways' words.
// It goes on carrying whatever still arrives, so a wrong decision costs no packet.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/codec.h"
#include "gateway/service.h"

namespace understudy::gateway {

struct Question {
  Duration asked_at{};                       // By the asker's clock.
  Since<6, std::set<std::string>> unserved;  // The groups that do not serve it.
};

// A gateway's answer to another. Its times count back from when it was asked.
struct Word {
  struct Served {
    Duration began{};
    Duration last{};
    Duration confirmed{};
  };

  Duration asked_at{};  // By the asker's clock.
  bool slow = false;
  std::map<std::string, Served> groups;
};

class Standing {
 public:
  using Services = std::map<std::string, Service>;  // By group.

  static constexpr Duration kInterval = 50ms;
  // Long enough for keepalived to notice by `/health` alone.
  static constexpr Duration kStepAside = 3s;
  static constexpr Duration kSlowFor = 10s;

  void review(Services own, bool has_peers, Instant now);
  // In kInterval, or without clients when a group's service could first have ended.
  Instant next_review(Instant now) const;
  // What on its own host keeps clients out, or empty.
  void set_obstacle(std::string obstacle) { obstacle_ = std::move(obstacle); }
  // What keeps only some out. That counts as slowness, since every gateway may have it.
  void set_flaw(std::string flaw) { flaw_ = std::move(flaw); }
  // Whether to ask the other gateways now.
  bool is_in_trouble() const { return trouble_since_ != kNever; }
  Question ask(Instant now) const;
  // A group may have gone down at rest. So of those in question it tells only confirmed service,
  // and the caller must wake them.
  Word answer(const Question& question, const Services& services, Instant now) const;
  void hear(const std::string& peer, const Word& word);

  // Why clients should go elsewhere, or empty.
  const std::string& gives_up() const { return gives_up_; }
  // It hears no majority and no other gateway. So it is cut off, or else the last one left.
  bool is_alone() const { return alone_since_ != kNever; }
  // When another gateway was last known to be served by that group.
  Instant served_elsewhere(const std::string& group) const;

 private:
  struct Peer {
    Instant heard = Instant::min();
    bool slow = false;
    Services groups;
  };

  bool is_slow(Instant now) const;
  void remember_slowness(Instant now);
  std::string compare(const std::string& name, const Peer& peer, Instant now) const;

  Services own_;
  std::map<std::string, Peer> peers_;
  Instant trouble_since_ = kNever;
  Instant alone_since_ = kNever;
  // Others are told that it is slow for longer each time, since it may well be the load's fault.
  bool was_slow_ = false;
  Duration shunned_for_{};
  Instant shunned_until_ = Instant::min();
  std::string obstacle_;
  std::string flaw_;
  std::string gives_up_;
};

}  // namespace understudy::gateway
