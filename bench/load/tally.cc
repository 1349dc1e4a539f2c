#include "load/tally.h"

#include <bit>
#include <numeric>

namespace understudy::load {
namespace {

constexpr int kPrecisionBits = 6;
constexpr size_t kMaxErrors = 10;

Duration upper_bound_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  return std::chrono::microseconds((bucket - (shift << kPrecisionBits) + 1) << shift);
}

}  // namespace

void Histogram::add(Duration latency) {
  const uint64_t microseconds = latency / 1us;
  const size_t shift = std::bit_width(microseconds >> (kPrecisionBits + 1));
  const size_t bucket = (shift << kPrecisionBits) + (microseconds >> shift);
  if (bucket >= counts_.size()) counts_.resize(bucket + 1);
  ++counts_[bucket];
}

void Histogram::merge(const Histogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t i = 0; i < other.counts_.size(); ++i) counts_[i] += other.counts_[i];
}

Duration Histogram::percentile(double fraction) const {
  double left = fraction * std::accumulate(counts_.begin(), counts_.end(), 0.);
  for (const auto& [bound, count] : buckets()) {
    left -= static_cast<double>(count);
    if (left <= 0) return bound;
  }
  return 0ns;
}

std::vector<std::pair<Duration, uint64_t>> Histogram::buckets() const {
  std::vector<std::pair<Duration, uint64_t>> used;
  for (size_t i = 0; i < counts_.size(); ++i) {
    if (counts_[i] != 0) used.emplace_back(upper_bound_of(i), counts_[i]);
  }
  return used;
}

void Complaints::add(std::string complaint) {
  if (first.size() < kMaxErrors) first.push_back(std::move(complaint));
}

std::vector<std::string> Tally::errors() const {
  std::vector<std::string> all = about_replies.first;
  all.insert(all.end(), about_closes.first.begin(), about_closes.first.end());
  return all;
}

void Tally::merge(const Tally& other) {
  connected += other.connected;
  verified += other.verified;
  replies += other.replies;
  bytes_sent += other.bytes_sent;
  bytes_received += other.bytes_received;
  latencies.merge(other.latencies);
  first_request = std::min(first_request, other.first_request);
  last_reply = std::max(last_reply, other.last_reply);
  worst_pause = std::max(worst_pause, other.worst_pause);
  unprobed_pause = std::max(unprobed_pause, other.unprobed_pause);
  small_pause = std::max(small_pause, other.small_pause);
  upload_silence = std::max(upload_silence, other.upload_silence);
  stall = std::max(stall, other.stall);
  own_lag = std::max(own_lag, other.own_lag);
  refused += other.refused;
  resets += other.resets;
  wrong_replies += other.wrong_replies;
  wrong_bytes += other.wrong_bytes;
  for (const std::string& each : other.about_replies.first) about_replies.add(each);
  for (const std::string& each : other.about_closes.first) about_closes.add(each);
}

}  // namespace understudy::load
