#include "runtime/channel/cpu_profile.h"

#include <cpuid.h>
#include <gmock/gmock.h>

#include <map>

namespace understudy::runtime {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr uint32_t kExtended = 0x80000000;
constexpr uint32_t kStateLeaf = 0xd;

using Leaves = std::map<std::pair<uint32_t, uint32_t>, CpuidResult>;

// An Intel Xeon E5 v3, which has no XSAVEC.
const Leaves kHaswell{{{1, 0}, {0x000306f2, 0x00010800, 0xfffa3203, 0x178bfbff}},
                      {{7, 0}, {0, 0x000007a9, 0, 0}},
                      {{kStateLeaf, 0}, {0x7, 832, 832, 0}},
                      {{kStateLeaf, 1}, {0x1, 0, 0, 0}},
                      {{kStateLeaf, 2}, {256, 576, 0, 0}},
                      {{kExtended + 1, 0}, {0, 0, 0x00000021, 0x28100800}}};

// An Intel Xeon with AMX.
const Leaves kSapphireRapids{{{1, 0}, {0x000806f8, 0x00020800, 0xfffa3203, 0x1f8bfbff}},
                             {{7, 0}, {2, 0xf1bf07ab, 0x1b415f7e, 0xbfd14410}},
                             {{kStateLeaf, 0}, {0x602e7, 11008, 11008, 0}},
                             {{kStateLeaf, 1}, {0x1f, 11520, 0xdd00, 0}},
                             {{kStateLeaf, 2}, {256, 576, 0, 0}},
                             {{kStateLeaf, 5}, {64, 1088, 0, 0}},
                             {{kStateLeaf, 6}, {512, 1152, 0, 0}},
                             {{kStateLeaf, 7}, {1024, 1664, 0, 0}},
                             {{kStateLeaf, 9}, {8, 2688, 0, 0}},
                             {{kStateLeaf, 17}, {64, 2752, 2, 0}},
                             {{kStateLeaf, 18}, {8192, 2816, 6, 0}},
                             {{kExtended + 1, 0}, {0, 0, 0x00000121, 0x2c100800}}};

// An AMD EPYC, which lays AVX-512's registers out in its own way.
const Leaves kZen5{{{1, 0}, {0x00b00f21, 0x12200800, 0xfffa3203, 0x178bfbfd}},
                   {{7, 0}, {1, 0xf1bf07ab, 0x00405fc6, 0x00000110}},
                   {{kStateLeaf, 0}, {0xe7, 2432, 2432, 0}},
                   {{kStateLeaf, 1}, {0xf, 2472, 0x1800, 0}},
                   {{kStateLeaf, 2}, {256, 576, 0, 0}},
                   {{kStateLeaf, 5}, {64, 832, 0, 0}},
                   {{kStateLeaf, 6}, {512, 896, 0, 0}},
                   {{kStateLeaf, 7}, {1024, 1408, 0, 0}},
                   {{kExtended + 1, 0}, {0x00b00f21, 0x40000000, 0x004003f3, 0x2fd3fbfd}}};

const std::vector<Leaves> kHosts{kHaswell, kSapphireRapids, kZen5};

Cpuid cpuid_of(const Leaves& leaves) {
  return [leaves](uint32_t leaf, uint32_t subleaf) {
    const auto found = leaves.find({leaf, subleaf});
    return found == leaves.end() ? CpuidResult{} : found->second;
  };
}

Cpuid shown_with(const CpuProfile& profile) {
  return std::bind_front(emulate_cpuid, profile);
}

CpuProfile profile_of(const Leaves& leaves) {
  return cpu_profile_of(cpuid_of(leaves));
}

// As glibc reckons it, for a mask that pays no heed to XCR0.
uint32_t compact_size(const Cpuid& cpuid, uint32_t mask) {
  uint32_t size = 576;
  for (uint32_t part = 2; part < 32; ++part) {
    if (!(mask >> part & 1)) continue;
    const CpuidResult layout = cpuid(kStateLeaf, part);
    size = (layout.ecx & 2 ? (size + 63) / 64 * 64 : size) + layout.eax;
  }
  return size;
}

void expect_room(const Cpuid& shown, const Cpuid& host) {
  EXPECT_GE(shown(kStateLeaf, 0).ebx, host(kStateLeaf, 0).ebx);
  for (const uint32_t mask : {0xeeU, 0x800eeU, 0xe00eeU, UINT32_MAX}) {
    EXPECT_GE(compact_size(shown, mask), compact_size(host, mask)) << mask;
    EXPECT_GE(shown(kStateLeaf, 1).ebx, compact_size(host, mask)) << mask;
  }
}

TEST(CpuProfile, LeavesRoomForWhatAnyMemberSaves) {
  for (const Leaves& one : kHosts) {
    for (const Leaves& other : kHosts) {
      const CpuProfile common = common_cpu_profile(profile_of(one), profile_of(other));
      for (const Leaves& member : {one, other}) {
        EXPECT_EQ(why_cannot_run(profile_of(member), common), std::nullopt);
        expect_room(shown_with(common), cpuid_of(member));
      }
    }
  }
}

TEST(CpuProfile, LeavesRoomForAmxThatComesLater) {
  EXPECT_EQ(why_cannot_run(profile_of(kSapphireRapids), profile_of(kZen5)), std::nullopt);
  expect_room(shown_with(profile_of(kZen5)), cpuid_of(kSapphireRapids));
}

TEST(CpuProfile, DescribesEachPartThatItListsAndNoOther) {
  for (const Leaves& host : kHosts) {
    const Cpuid shown = shown_with(profile_of(host));
    const CpuidResult whole = shown(kStateLeaf, 0);
    EXPECT_EQ(whole.eax & kShownStateParts, kShownStateParts);
    EXPECT_GE(whole.ecx, whole.ebx);
    for (uint32_t part = 2; part < 32; ++part) {
      const CpuidResult layout = shown(kStateLeaf, part);
      EXPECT_EQ(layout.eax != 0, whole.eax >> part & 1) << part;
      EXPECT_LE(layout.ebx + layout.eax, whole.ebx) << part;
    }
  }
}

TEST(CpuProfile, LetsAFunctionBeBoundOnAStackForSignals) {
  constexpr uint32_t kUsualStack = 8192, kGlibcsMask = 0x800ee;
  for (const Leaves& host : kHosts) {
    const Cpuid shown = shown_with(profile_of(host));
    const bool compacts = shown(kStateLeaf, 1).eax & bit_XSAVEC;
    const uint32_t taken = compacts ? compact_size(shown, kGlibcsMask) : shown(kStateLeaf, 0).ebx;
    EXPECT_LT(kShownSignalStackSize + taken, kUsualStack);
  }
}

TEST(CpuProfile, AHostThatSavesMoreThanWasAnnouncedWaitsForARestart) {
  Leaves later = kSapphireRapids;
  later.at({kStateLeaf, 0}).ebx = 20000;
  for (const auto& [host, running] : {std::pair(later, kZen5), {kSapphireRapids, kHaswell}}) {
    EXPECT_THAT(why_cannot_run(profile_of(host), profile_of(running)),
                Optional(HasSubstr("bytes of registers")));
    const CpuProfile restarted = common_cpu_profile(profile_of(running), profile_of(host));
    EXPECT_EQ(why_cannot_run(profile_of(host), restarted), std::nullopt);
    expect_room(shown_with(restarted), cpuid_of(host));
  }
}

TEST(CpuProfile, AHostThatLacksAFeatureIsRefused) {
  EXPECT_THAT(why_cannot_run(profile_of(kHaswell), profile_of(kZen5)),
              Optional(HasSubstr("lacks features")));
}

TEST(CpuProfile, ShowsAModelWhoseFeaturesEveryHostHas) {
  for (const Leaves& host : kHosts) {
    const Cpuid shown = shown_with(profile_of(host));
    EXPECT_EQ(shown(0, 0).ebx, signature_INTEL_ebx);
    EXPECT_EQ(shown(1, 0).eax, kHaswell.at({1, 0}).eax);
    const Cpuid model = shown_with(profile_of(kHaswell));
    for (const uint32_t leaf : {1U, 7U, kExtended + 1}) {
      for (const auto word : {&CpuidResult::ebx, &CpuidResult::ecx, &CpuidResult::edx}) {
        EXPECT_EQ(model(leaf, 0).*word & ~(shown(leaf, 0).*word), 0) << leaf;
      }
    }
  }
}

TEST(CpuProfile, OneFromAnOlderReleaseLimitsOnlyWhatItKnew) {
  CpuProfile older = profile_of(kHaswell);
  older.resize(7);
  const CpuProfile common = common_cpu_profile(profile_of(kSapphireRapids), older);
  EXPECT_EQ(why_cannot_run(profile_of(kSapphireRapids), common), std::nullopt);
  EXPECT_EQ(emulate_cpuid(common, 7, 0).ebx & bit_SHA, 0);
}

}  // namespace
}  // namespace understudy::runtime
