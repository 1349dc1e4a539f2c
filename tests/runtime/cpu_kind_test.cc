#include "runtime/channel/cpu_kind.h"

#include <gmock/gmock.h>

namespace understudy::runtime {
namespace {

TEST(CpuKind, NamesTheVendorAndTheArithmetic) {
  EXPECT_THAT(host_cpu_kind(),
              testing::MatchesRegex("[A-Za-z ]{12} with(out)? AVX-512, arithmetic [0-9a-f]{8}"));
  EXPECT_EQ(host_cpu_kind().starts_with("GenuineIntel"), __builtin_cpu_is("intel") != 0);
  EXPECT_EQ(host_cpu_kind().starts_with("AuthenticAMD"), __builtin_cpu_is("amd") != 0);
}

TEST(CpuKind, ReplicasThatDifferAreNamed) {
  EXPECT_THAT(describe_unlike_cpus({{"a", "one"}, {"b", "other"}, {"c", "one"}}),
              testing::HasSubstr("(a and c: one; b: other)"));
}

TEST(CpuKind, AReplicaThatDoesNotAnswerIsNoDifference) {
  EXPECT_EQ(describe_unlike_cpus({{"a", "one"}, {"b", ""}, {"c", "one"}}), "");
}

}  // namespace
}  // namespace understudy::runtime
