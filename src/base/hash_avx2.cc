// Built with AVX2. It uses no C++ header, whose inline functions other files might end up sharing.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace understudy {

uint64_t hash_with_avx2(const void* bytes, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}

XXH128_hash_t wide_hash_with_avx2(const void* bytes, size_t size, uint64_t seed) {
  return XXH3_128bits_withSeed(bytes, size, seed);
}

}  // namespace understudy
