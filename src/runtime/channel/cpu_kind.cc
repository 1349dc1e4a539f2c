#include "runtime/channel/cpu_kind.h"

#include <cpuid.h>
#include <fmt/format.h>
#include <xmmintrin.h>

#include <array>
#include <vector>

#include "base/hash.h"

namespace understudy::runtime {
namespace {

std::string vendor() {
  uint32_t last_leaf = 0;
  std::array<uint32_t, 3> words{};
  __cpuid(0, last_leaf, words[0], words[2], words[1]);
  return {reinterpret_cast<const char*>(words.data()), sizeof words};
}

// The manuals bound the error of these instructions, and leave the last bits to each design.
uint32_t hash_of_approximations() {
  constexpr int kSamples = 4096;
  constexpr size_t kBytesOfLongDouble = 10;
  Bytes results;
  const auto add = [&](const auto& result) {
    append(results, {reinterpret_cast<const uint8_t*>(&result),
                     std::min(sizeof result, kBytesOfLongDouble)});
  };
  for (int sample = 1; sample <= kSamples; ++sample) {
    const long double x = sample / (kSamples + 1.0L);
    const __m128 single = _mm_set_ss(static_cast<float>(1 + 3 * x));
    add(_mm_cvtss_f32(_mm_rcp_ss(single)));
    add(_mm_cvtss_f32(_mm_rsqrt_ss(single)));
    std::array<long double, 5> y{};
    asm("fsincos" : "=t"(y[0]), "=u"(y[1]) : "0"(7 * x));
    asm("f2xm1" : "=t"(y[2]) : "0"(x));
    asm("fyl2x" : "=t"(y[3]) : "0"(x), "u"(x) : "st(1)");
    asm("fpatan" : "=t"(y[4]) : "0"(1 - x), "u"(x) : "st(1)");
    for (const long double& each : y) add(each);
  }
  return static_cast<uint32_t>(hash_of(results));
}

}  // namespace

const std::string& host_cpu_kind() {
  static const std::string kKind =
      fmt::format("{} {} AVX-512, arithmetic {:08x}", vendor(),
                  __builtin_cpu_supports("avx512f") ? "with" : "without", hash_of_approximations());
  return kKind;
}

std::string describe_unlike_cpus(const std::map<std::string, std::string>& kinds) {
  std::map<std::string, std::vector<std::string>> names;
  for (const auto& [name, kind] : kinds) {
    if (!kind.empty()) names[kind].push_back(name);
  }
  if (names.size() < 2) return "";
  std::vector<std::string> each;
  each.reserve(names.size());
  for (const auto& [kind, its] : names) {
    each.push_back(fmt::format("{}: {}", fmt::join(its, " and "), kind));
  }
  return fmt::format(
      "the replicas' processors differ ({}), so a server that uses approximate arithmetic, or "
      "AVX-512 without asking, will diverge: give such a server processors of one kind",
      fmt::join(each, "; "));
}

}  // namespace understudy::runtime
