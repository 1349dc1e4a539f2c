// XXH3: the one checksum and digest function. It finds accidents, not adversaries.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/bytes.h"

namespace understudy {

// The same function, with wider vectors.
uint64_t hash_with_avx2(const void* bytes, size_t size, uint64_t seed);
XXH128_hash_t wide_hash_with_avx2(const void* bytes, size_t size, uint64_t seed);

// Passing one result as the next call's seed chains them.
inline uint64_t hash_of(ByteView bytes, uint64_t seed = 0) {
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) {
    return hash_with_avx2(bytes.data(), bytes.size(), seed);
  }
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// For where the hash stands for the bytes among millions of others.
inline XXH128_hash_t wide_hash_of(ByteView bytes, uint64_t seed) {
  if (__builtin_cpu_supports("avx2")) return wide_hash_with_avx2(bytes.data(), bytes.size(), seed);
  return XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace understudy
