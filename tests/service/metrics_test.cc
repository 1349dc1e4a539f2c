#include <gmock/gmock.h>

#include "service/metrics.h"

namespace understudy::service {
namespace {

TEST(Metrics, KeepEachFamilyTogetherAndEscapeLabels) {
  Metrics metrics;
  metrics.gauge("lag", "Lag.", {{"group", "a"}}, 0.5);
  metrics.counter("bytes_total", "Bytes.", {{"group", "a"}, {"why", "\"\n"}}, 12345678901);
  metrics.gauge("lag", "Lag.", {{"group", "b"}}, 2);
  EXPECT_EQ(metrics.text(), R"(# HELP understudy_bytes_total Bytes.
# TYPE understudy_bytes_total counter
understudy_bytes_total{group="a",why="\"\n"} 12345678901
# HELP understudy_lag Lag.
# TYPE understudy_lag gauge
understudy_lag{group="a"} 0.5
understudy_lag{group="b"} 2
)");
}

TEST(Metrics, GiveAHistogramsBucketsCumulativelyInSeconds) {
  Histogram histogram;
  for (const Duration value : std::array<Duration, 4>{0ns, 1ms, 499ms, 3s}) histogram.add(value);
  Metrics metrics;
  metrics.histograms("wait_seconds", "Waits.", {}, {{"disk", histogram}});
  for (const char* line :
       {"# TYPE understudy_wait_seconds histogram\n",
        "wait_seconds_bucket{stage=\"disk\",le=\"0.0005\"} 1\n",
        "wait_seconds_bucket{stage=\"disk\",le=\"0.001\"} 2\n",
        "wait_seconds_bucket{stage=\"disk\",le=\"2.5\"} 3\n",
        "wait_seconds_bucket{stage=\"disk\",le=\"+Inf\"} 4\n",
        "wait_seconds_sum{stage=\"disk\"} 3.5\n", "wait_seconds_count{stage=\"disk\"} 4\n"}) {
    EXPECT_THAT(metrics.text(), testing::HasSubstr(line));
  }
}

}  // namespace
}  // namespace understudy::service
