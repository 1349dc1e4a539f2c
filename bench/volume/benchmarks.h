// The volume's benchmarks. Each works in an empty folder and prints a table.
#pragma once

#include <algorithm>
#include <random>

#include "base/files.h"
#include "base/time.h"

namespace understudy::volume {

struct HotLoad {
  int seconds = 20;
  uint64_t files = 4000;
  bool plain = false;  // One host file each, unchecked and never frozen: the floor.
  bool write_back = true;
};

void measure_hot_load(const Path& folder, const HotLoad& load);
void measure_checkpoints(const Path& folder, uint64_t files);
void measure_bulk(const Path& folder, const Path& tree);
void measure_growth(const Path& folder, uint64_t count, uint64_t gibibytes);
void measure_transfers(const Path& folder, uint64_t largest_mib);

template <class Work>
double milliseconds_of(Work work) {
  const Instant start = Clock::now();
  work();
  return to_milliseconds(Clock::now() - start);
}

inline double percentile(std::vector<double> samples, double share) {
  if (samples.empty()) return 0;
  std::sort(samples.begin(), samples.end());
  return samples[static_cast<size_t>(share * (samples.size() - 1))];
}

inline Bytes random_bytes(size_t count) {
  Bytes bytes(count);
  std::generate(bytes.begin(), bytes.end(), std::mt19937());
  return bytes;
}

}  // namespace understudy::volume
