#include "runtime/loop/foresight.h"

#include <map>
#include <x86intrin.h>
#include <sys/prctl.h>

#include "runtime/carrier/page_map.h"
#include "runtime/carrier/wings.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {
uint64_t sw = 0;
constexpr uint64_t kFrom = 8000, kUntil = 16000;
auto& pages = *new std::vector<Address>;
auto& copy = *new Bytes;
auto& written = *new std::map<Address, int>;
auto& touched = *new std::map<Address, int>;
int samples = 0;
constexpr int kModes = 10;
auto& plans = *new std::array<std::vector<Address>, kModes>;
auto& times = *new std::array<std::vector<std::pair<double,double>>, kModes>;
int mode = 0;
Instant began;
uint64_t calls_then;
auto& ptes = *new std::vector<Address>;

void list(const AddressSpace& space) {
  const PageMap map;
  pages.clear(); ptes.clear();
  Address last = 0;
  for (const auto& [start, region] : space.regions().all()) {
    if (region.protection == PROT_NONE || region.shared) continue;
    for (AddressRange piece{0, start}; (piece.start = piece.end) < region.range.end;) {
      piece.end = std::min(region.range.end, (piece.start & -kHugePageSize) + kHugePageSize);
      const auto census = map.census(piece);
      for (size_t i = 0; i < piece.size() / kPageSize; ++i) {
        const Address at = piece.start + i * kPageSize;
        if (census.unshared[i] && (region.protection & PROT_WRITE)) pages.push_back(at);
        if ((census.own[i] || census.of_files[i]) && std::exchange(last, at >> 15) != at >> 15) ptes.push_back(at + (at >> 15) * 64 % 4096);
      }
    }
  }
}
void leave() {
  ++samples;
  prctl(PR_SET_TSC, PR_TSC_ENABLE);
  for (int k = 0; k < 64; ++k) for (Address page : pages) {
    const Address at = page + ((k * 37 + samples * 11 + (page >> 12) * 5) % 64) * 64;
    _mm_lfence(); auto t = __rdtsc(); _mm_lfence(); *(volatile uint8_t*)at; _mm_lfence();
    t = __rdtsc() - t;
    if (t < 220) ++touched[at];
  }
  prctl(PR_SET_TSC, PR_TSC_SIGSEGV);
  for (size_t p = 0; p < pages.size(); ++p) for (size_t o = 0; o < 4096; o += 64)
    if (memcmp(&copy[p * 4096 + o], pointer_to(pages[p] + o), 64)) ++written[pages[p] + o];
  pages.clear();
}
std::vector<Address> pick(const std::map<Address, int>& counts, double least, int blur = 0) {
  std::set<Address> set;
  for (auto [at, n] : counts) if (n >= least * samples) for (int b = -blur; b <= blur; ++b) set.insert(at + b * 64);
  return {set.begin(), set.end()};
}
}  // namespace

void foresee_input(Index, ByteView) {}

void foresee_turns(Carrier&) {
  if (!pages.empty()) leave();
  if (++sw == kUntil) {
    const AddressRange heap = Carrier::self().space->heap;
    for (Address at = heap.start & -4096; at < heap.end; at += 4096) plans[1].push_back(at + (at >> 12) * 64 % 4096);
    for (Address at = heap.start; at < heap.end; at += 64) plans[2].push_back(at);
    plans[3] = pick(written, .1); plans[4] = pick(written, .05, 1); plans[5] = pick(written, .02, 2);
    plans[6] = pick(touched, .5); plans[7] = pick(touched, .25); plans[8] = ptes;
    plans[9] = plans[4]; plans[9].insert(plans[9].end(), ptes.begin(), ptes.end());
    for (auto* m : {&written, &touched}) { double t = 0; for (auto [a, n] : *m) t += n; fprintf(stderr, "\n[%.0f a sample;", t / samples);
      for (double l : {.02,.05,.1,.25,.5,.75}) { double c = 0; int k = 0; for (auto [a, n] : *m) if (n >= l * samples) c += n, ++k; fprintf(stderr, " %.2f:%d(%.0f%%)", l, k, 100 * c / t); } }
  }
  if (sw >= kUntil && sw % 50 == 0) {
    const Instant now = Clock::now();
    if (sw > kUntil) times[mode].emplace_back((now - began).count() / 1000., vitals().calls - calls_then);
    began = now; calls_then = vitals().calls; mode = (mode + 1) % kModes;
  }
  if (sw == uint64_t(knob[4])) for (int m = 0; m < kModes; ++m) {
    auto& t = times[m]; std::ranges::sort(t, {}, [](auto p) { return p.first / p.second; });
    double a = 0, b = 0; for (size_t i = 0; i < t.size() * 4 / 5; ++i) a += t[i].first, b += t[i].second;
    fprintf(stderr, "\nmode %d lines %zu: %.2f median %.2f", m, plans[m].size(), a / b, t[t.size() / 2].first / t[t.size() / 2].second);
  }
}

void arrive() {
  const AddressSpace* space = Carrier::self().space;
  if (!space) return;
  if (sw > kFrom && sw < kUntil && sw % 32 == 0) {
    list(*space);
    copy.resize(pages.size() * 4096);
    for (size_t p = 0; p < pages.size(); ++p) memcpy(&copy[p * 4096], pointer_to(pages[p]), 4096);
    for (Address page : pages) for (size_t o = 0; o < 4096; o += 64) _mm_clflush(pointer_to(page + o));
    _mm_mfence();
  }
  for (Address at : plans[mode]) __builtin_prefetch(pointer_to(at), 0, 2);
}
}  // namespace understudy::runtime
