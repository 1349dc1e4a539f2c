// The fields that the stand-in for the next release has gained. build-next-release has the codec
// call these after each value, so no type changes in memory, and little need be compiled again.
#pragma once

#include <cstdint>
#include <cstdlib>

namespace understudy {

enum class Growth : uint8_t { kNone, kByVersion, kAtEnd };

template <class T>
inline constexpr Growth kGrowth = Growth::kNone;

#define GROWS(space, Type, how) \
  namespace space {             \
  struct Type;                  \
  }                             \
  template <>                   \
  inline constexpr Growth kGrowth<space::Type> = Growth::how

GROWS(runtime, LoggedDigest, kByVersion);
GROWS(runtime, Run, kByVersion);
GROWS(runtime, Ran, kByVersion);
GROWS(runtime, WalkQuestion, kByVersion);
GROWS(runtime, WalkAnswer, kByVersion);
GROWS(runtime, ToJob, kByVersion);
GROWS(runtime, FromJob, kByVersion);
GROWS(runtime, Carry, kByVersion);
GROWS(tcp::event, Acknowledged, kByVersion);
GROWS(tcp::action, Output, kByVersion);
GROWS(tcp, Record, kByVersion);
GROWS(replica, Condition, kByVersion);
GROWS(link, Report, kByVersion);
GROWS(link, Grant, kByVersion);
GROWS(replica, VoteNote, kAtEnd);
GROWS(replica, StoredNote, kAtEnd);
GROWS(replica, CheckpointNote, kAtEnd);
GROWS(volume, Fetch, kAtEnd);
GROWS(volume, Find, kAtEnd);
GROWS(volume, Offer, kAtEnd);

inline constexpr uint32_t kNewValue = 0xf1e1d;

template <class T>
void put_new_field(auto& writer) {
  if constexpr (kGrowth<T> == Growth::kByVersion) {
    writer(Since<NEXT_VERSION, uint32_t>{kNewValue});
  } else if constexpr (kGrowth<T> == Growth::kAtEnd) {
    writer(kNewValue);
  }
}

template <class T>
void get_new_field(auto& reader) {
  if constexpr (kGrowth<T> == Growth::kByVersion) {
    const uint32_t value = reader.template read<Since<NEXT_VERSION, uint32_t>>().value;
    if (value != (reader.version() >= NEXT_VERSION ? kNewValue : 0)) std::abort();
  } else if constexpr (kGrowth<T> == Growth::kAtEnd) {
    if (!reader.empty() && reader.template read<uint32_t>() != kNewValue) std::abort();
  }
}

}  // namespace understudy
