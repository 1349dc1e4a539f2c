// Decides when new connections are refused for lack of a primary (promise 5). A gateway cannot
// always tell a group that is down from one that is out of its reach, so while it is in doubt, or
// knows that the group serves others, SYNs wait here.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "base/bytes.h"
#include "base/position.h"
#include "base/time.h"
#include "tcp/packet.h"

namespace understudy::gateway {

inline constexpr Duration kRefuseAfter = 1500ms;
// A gateway whose own network, or process, has just come back cannot know of the group until it has
// dialled the replicas again. That takes this long, and four round trips.
inline constexpr Duration kTimeToRedial = 300ms;

class Refusal {
 public:
  enum class Verdict { kAdmit, kRefuse, kWait, kNoRoom };

  struct Resolved {
    Bytes syn;
    bool refused = false;
  };

  explicit Refusal(Instant now);

  // The round trip to the farthest replica.
  void set_distance(Duration distance) { distance_ = distance; }
  // `promising` if it serves, or tells of an election.
  void hear_replica(Slot slot, bool promising, Instant now);
  void hear_client(Instant now);
  // This process has not run for a long time, so the replicas have dropped its links.
  void note_freeze(Instant now);
  // A primary has been heard, under a lease.
  void note_service(Instant now);
  // That counts as service only once a majority has been heard after it.
  void rest_until(Instant end) { rest_end_ = end; }
  // A replica says that the group served then.
  void hear_of_service(Instant then, Instant now);
  // Another gateway does.
  void note_service_elsewhere(Instant then);
  // A majority has this SYN, so a copy of it is not a new connection.
  void note_accepted(const tcp::Segment& syn);

  // Returns true as refusal begins.
  bool run(Instant now);
  // A SYN that must wait is copied, and may come back from resolve().
  Verdict judge(ByteView syn, Instant now);
  std::optional<Resolved> resolve(Instant now);
  Instant deadline() const;

  bool refusing() const { return refusing_; }
  Instant last_served() const { return std::max(confirmed_, rest_end_); }
  // The same, without a rest during which the majority may have gone.
  Instant confirmed() const { return confirmed_; }
  Instant heard_majority() const;

 private:
  struct DoubtfulSyn {
    Instant refuse_by;
    Bytes packet;
  };

  bool news_may_be_stale(Instant now) const;
  Duration time_to_redial() const;
  void doubt_for(Duration time, Instant now);
  Instant next_refusal() const;

  Duration distance_{};
  std::array<Instant, kReplicas> heard_;
  Instant confirmed_;
  Instant rest_end_ = Instant::min();
  bool refusing_ = false;
  Instant last_input_;      // From a client, or from two replicas.
  Instant doubtful_until_;  // The group may be up, though out of our reach.
  std::deque<DoubtfulSyn> doubtful_;
  Instant serves_until_ = Instant::min();  // Until then, others' word holds.
  std::deque<uint32_t> accepted_;          // The latest SYNs' fingerprints.
};

}  // namespace understudy::gateway
