#pragma once
#include <atomic>
#include <cstdint>
#include "base/time.h"
namespace understudy::runtime {
struct Rec { int64_t at; int32_t took; int32_t tid; int32_t what; int32_t result; uint64_t a; };
inline Rec* recs = nullptr;
inline std::atomic<uint64_t> nrecs = 0;
inline int sw[16];
inline constexpr uint64_t kRecs = 1 << 18;
inline int64_t rnow() { return recs ? Clock::now().time_since_epoch() / 1ns : 0; }
inline void rec(int what, int tid, int64_t result = 0, uint64_t a = 0, int64_t began = 0) {
  if (!recs) return;
  const int64_t now = rnow();
  const uint64_t n = nrecs.load(std::memory_order_relaxed);
  recs[n % kRecs] = {began ? began : now, int32_t(began ? now - began : 0), tid, what, int32_t(result), a};
  nrecs.store(n + 1, std::memory_order_release);
}
}
