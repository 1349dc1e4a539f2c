// What the connections to one server saw during some time.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"

namespace understudy::load {

// Latencies, to within 2%.
class Histogram {
 public:
  void add(Duration latency);
  void merge(const Histogram& other);
  Duration percentile(double fraction) const;
  // Each bucket in use: its upper bound and its count.
  std::vector<std::pair<Duration, uint64_t>> buckets() const;

 private:
  std::vector<uint64_t> counts_;
};

struct Complaints {
  std::vector<std::string> first;

  void add(std::string complaint);
};

struct Tally {
  uint64_t connected = 0;
  uint64_t verified = 0;
  uint64_t replies = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  Histogram latencies;
  Instant first_request = kNever;  // Of those that were answered.
  Instant last_reply;
  Duration worst_pause{};     // Those still under way included.
  Duration unprobed_pause{};  // Without those in which the client's own TCP held back.
  Duration small_pause{};     // Of those, a chatty client's.
  Duration upload_silence{};  // An uploader waited this long without any reply.
  Duration stall{};           // The longest of those under way.
  Duration own_lag{};         // How late the generator was for its own timers.

  uint64_t refused = 0;
  uint64_t resets = 0;
  uint64_t wrong_replies = 0;
  uint64_t wrong_bytes = 0;
  // The first few of each, so that a flood of closes cannot hide a wrong reply.
  Complaints about_replies;
  Complaints about_closes;

  uint64_t lost() const { return refused + resets + wrong_replies; }
  std::vector<std::string> errors() const;
  void merge(const Tally& other);
};

}  // namespace understudy::load
