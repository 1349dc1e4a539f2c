// A profile is the feature words of kFeatureWords, in order, and then the most that XSAVE writes on
// any member. One from before 0.5.0 ends after seven words.
#include "runtime/channel/cpu_profile.h"

#include <asm/hwcap2.h>
#include <cpuid.h>
#include <fmt/format.h>
#include <sys/auxv.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>

#include "runtime/channel/userfault.h"

namespace understudy::runtime {
namespace {

constexpr uint32_t kExtended = 0x80000000;
constexpr uint32_t kStateLeaf = 0xd;
constexpr uint32_t kBitErms = 1 << 9;
constexpr uint32_t kBitFsrm = 1 << 4;
constexpr uint32_t kBitFpu = 1 << 0;
constexpr uint32_t kBitTsc = 1 << 4;
constexpr uint32_t kBitClflush = 1 << 19;
constexpr uint32_t kBitSyscall = 1 << 11;
constexpr uint32_t kBitNoExecute = 1 << 20;

struct FeatureWord {
  uint32_t leaf;
  uint32_t CpuidResult::*word;
  uint32_t shown;
  uint32_t subleaf = 0;
};

// Left out: whatever is not deterministic by itself (rdrand, rdseed, rdpid, transactions), and
// whatever has registers that are slow to save (AVX-512) or are not saved (AMX, protection keys).
constexpr std::array kFeatureWords{
    FeatureWord{1, &CpuidResult::ecx,
                bit_SSE3 | bit_PCLMUL | bit_SSSE3 | bit_FMA | bit_CMPXCHG16B | bit_SSE4_1 |
                    bit_SSE4_2 | bit_MOVBE | bit_POPCNT | bit_AES | bit_XSAVE | bit_OSXSAVE |
                    bit_AVX | bit_F16C},
    FeatureWord{1, &CpuidResult::edx,
                kBitFpu | kBitTsc | bit_CMPXCHG8B | bit_CMOV | kBitClflush | bit_MMX | bit_FXSAVE |
                    bit_SSE | bit_SSE2},
    FeatureWord{7, &CpuidResult::ebx, bit_BMI | bit_AVX2 | bit_BMI2 | kBitErms | bit_ADX | bit_SHA},
    FeatureWord{7, &CpuidResult::ecx, bit_VAES | bit_VPCLMULQDQ},
    FeatureWord{7, &CpuidResult::edx, kBitFsrm},
    FeatureWord{kExtended + 1, &CpuidResult::ecx, bit_LAHF_LM | bit_LZCNT | bit_PRFCHW},
    FeatureWord{kExtended + 1, &CpuidResult::edx, kBitSyscall | kBitNoExecute | bit_LM},
    FeatureWord{kStateLeaf, &CpuidResult::eax, bit_XSAVEC, 1},
};
constexpr size_t kCompactionWord = kFeatureWords.size() - 1;
constexpr size_t kStateSizeWord = kFeatureWords.size();

// Each part of XSAVE's area that any processor has, as Intel lays it out.
struct StatePart {
  uint32_t number;
  uint32_t size;
  uint32_t offset;
  bool is_aligned = false;  // In the compact form.
};

constexpr std::array kStateParts{
    StatePart{2, 256, 576},           // AVX
    StatePart{3, 64, 960},            // MPX
    StatePart{4, 64, 1024},           //
    StatePart{5, 64, 1088},           // AVX-512
    StatePart{6, 512, 1152},          //
    StatePart{7, 1024, 1664},         //
    StatePart{9, 8, 2688},            // Protection keys
    StatePart{17, 64, 2752, true},    // AMX
    StatePart{18, 8192, 2816, true},  //
    StatePart{19, 128, 960},          // APX, in MPX's place
};
constexpr uint32_t kSizeWithoutAmx = 2696;
constexpr uint32_t kSizeWithAmx = 11008;

uint32_t word_of(const CpuProfile& profile, size_t index) {
  return index < profile.size() ? profile[index] : 0;
}

// Room for AMX lets any known processor join later. But without XSAVEC, glibc would take all that
// room from the stack to bind a function, which is more than a stack for signals may have.
uint32_t shown_state_size(const CpuProfile& profile) {
  return std::max(word_of(profile, kStateSizeWord),
                  word_of(profile, kCompactionWord) ? kSizeWithAmx : kSizeWithoutAmx);
}

CpuidResult host_cpuid(uint32_t leaf, uint32_t subleaf) {
  CpuidResult result;
  __get_cpuid_count(leaf, subleaf, &result.eax, &result.ebx, &result.ecx, &result.edx);
  return result;
}

CpuidResult brand_part(uint32_t part) {
  constexpr std::array<char, 48> kBrand{"Understudy virtual processor"};
  CpuidResult result;
  std::memcpy(static_cast<void*>(&result), &kBrand.at(part * sizeof(result)), sizeof(result));
  return result;
}

// XSAVE obeys the host's XCR0, so a program whose mask is fixed saves parts that it was not shown.
// All are described, as by a processor that has them, under a system that has not turned them on.
CpuidResult describe_saved_state(const CpuProfile& profile, uint32_t subleaf) {
  const uint32_t size = shown_state_size(profile);
  uint32_t parts = kShownStateParts;
  for (const StatePart& part : kStateParts) {
    if (part.offset + part.size > size) continue;
    if (part.number == subleaf) return {part.size, part.offset, part.is_aligned ? 2U : 0U};
    parts |= 1 << part.number;
  }
  if (subleaf == 0) return {parts, size, size};
  if (subleaf == 1) return {0, size};
  return {};
}

// Those of a core that shares none: 32 KiB for data and for code, 512 KiB and 16 MiB.
CpuidResult describe_cache(uint32_t subleaf) {
  enum Type : uint32_t { kData = 1, kCode, kBoth };
  const auto cache = [](uint32_t level, Type type, uint32_t ways, uint32_t size) {
    constexpr uint32_t kLine = 64, kNeedsNoSetUp = 1 << 8;
    return CpuidResult{type | level << 5 | kNeedsNoSetUp, (ways - 1) << 22 | (kLine - 1),
                       size / ways / kLine - 1};
  };
  const std::array caches{cache(1, kData, 8, 32 * kKiB), cache(1, kCode, 8, 32 * kKiB),
                          cache(2, kBoth, 8, 512 * kKiB), cache(3, kBoth, 16, 16 * kMiB)};
  return subleaf < caches.size() ? caches.at(subleaf) : CpuidResult{};
}

// Libraries take their fast paths only for a model that they know, and some take the model's word
// for its instructions. So this is a Haswell, which has none that another processor with AVX2
// lacks.
CpuidResult answer_without_features(const CpuProfile& profile, uint32_t leaf, uint32_t subleaf) {
  constexpr uint32_t kModel = 0x000306f2;
  switch (leaf) {
    case 0:
      return {kStateLeaf, signature_INTEL_ebx, signature_INTEL_ecx, signature_INTEL_edx};
    case 1:
      return {kModel, 0x00010800};
    case 2:
      return {0xff01};  // The caches are in leaf 4.
    case 4:
      return describe_cache(subleaf);
    case kStateLeaf:
      return describe_saved_state(profile, subleaf);
    case kExtended:
      return {kExtended + 8};
    case kExtended + 2:
    case kExtended + 3:
    case kExtended + 4:
      return brand_part(leaf - kExtended - 2);
    case kExtended + 6:
      return {0, 0, 0x02006040};
    case kExtended + 8:
      return {0x3030};
    default:
      return {};
  }
}

}  // namespace

CpuProfile cpu_profile_of(const Cpuid& cpuid) {
  CpuProfile profile;
  for (const FeatureWord& feature : kFeatureWords) {
    profile.push_back(cpuid(feature.leaf, feature.subleaf).*feature.word & feature.shown);
  }
  profile.push_back(cpuid(kStateLeaf, 0).ebx);
  return profile;
}

CpuProfile host_cpu_profile() {
  return cpu_profile_of(host_cpuid);
}

CpuProfile common_cpu_profile(const CpuProfile& first, const CpuProfile& second) {
  CpuProfile common = first.size() > second.size() ? first : second;
  for (size_t i = 0; i < std::min(first.size(), second.size()); ++i) {
    common[i] = i == kStateSizeWord ? std::max(first[i], second[i]) : first[i] & second[i];
  }
  return common;
}

std::optional<std::string> why_cannot_run(const CpuProfile& host, const CpuProfile& wanted) {
  for (size_t i = 0; i < kFeatureWords.size(); ++i) {
    if (word_of(wanted, i) & ~word_of(host, i)) {
      return "this processor lacks features that the server is using";
    }
  }
  if (word_of(host, kStateSizeWord) > shown_state_size(wanted)) {
    return fmt::format("this processor saves {} bytes of registers, and the server has room for {}",
                       word_of(host, kStateSizeWord), shown_state_size(wanted));
  }
  return {};
}

std::vector<std::string> missing_host_features() {
  std::vector<std::string> missing;
  if (prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, 0, 0, 0) != 0) {
    missing.emplace_back("the kernel has no Syscall User Dispatch: use Linux 6.1 or later");
  }
  if (!open_userfault()) {
    missing.emplace_back(
        "userfaultfd cannot page shared memory: use Linux 6.1 or later, and allow that system call "
        "in any container's seccomp profile");
  }
  if ((getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) {
    missing.emplace_back(
        "FSGSBASE is not available: pass it to the virtual machine, and boot without nofsgsbase");
  }
  if (!__builtin_cpu_supports("avx2")) {
    missing.emplace_back("the processor has no AVX2: pass it to the virtual machine");
  }
  return missing;
}

CpuidResult emulate_cpuid(const CpuProfile& profile, uint32_t leaf, uint32_t subleaf) {
  CpuidResult result = answer_without_features(profile, leaf, subleaf);
  const bool has_subleaves = leaf == 7 || leaf == kStateLeaf;
  for (size_t i = 0; i < kFeatureWords.size(); ++i) {
    const FeatureWord& feature = kFeatureWords[i];
    if (feature.leaf == leaf && (!has_subleaves || feature.subleaf == subleaf)) {
      result.*feature.word = word_of(profile, i);
    }
  }
  return result;
}

}  // namespace understudy::runtime
