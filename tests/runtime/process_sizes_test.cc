#include "runtime/memory/process_sizes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/bytes.h"

namespace understudy::runtime {
namespace {

// Up to five processes share one heap, and each ends after some number of reads.
TEST(ProcessSizes, AHeapCountsAtMostOnceWheneverItsSharersEnd) {
  constexpr uint64_t kHeap = 600'000;  // KiB.
  std::mt19937 random(1);
  for (int run = 0; run < 2000; ++run) {
    std::vector<Subject> subjects;
    std::vector<size_t> ends;
    for (pid_t carrier = 0; carrier < 2 + run % 4; ++carrier) {
      subjects.push_back({.carrier = carrier, .has_relatives = true});
      ends.push_back(random() % 30);
    }
    size_t reads = 0;
    const auto living = [&] {
      return std::ranges::count_if(ends, [&](size_t end) { return reads <= end; });
    };
    ProcessSizes sizes([&](const Subject& subject, std::string_view) {
      if (++reads > ends[subject.carrier]) return std::string();
      return fmt::format("\nRssAnon: {0}\nAnonymous: {0}\nPss_Anon: {1}\n", kHeap,
                         kHeap / living());
    });
    sizes.measure(subjects);
    sizes.discount(subjects, 1);
    ASSERT_LE(bytes_of_all(subjects), kHeap * kKiB) << run;
    ASSERT_TRUE(living() < std::ssize(ends) || bytes_of_all(subjects) == kHeap * kKiB) << run;
  }
}

TEST(ProcessSizes, AHeapCountsThoughAllItsSharersAreNewOrGone) {
  constexpr uint64_t kHeap = 600'000;  // KiB.
  ProcessSizes sizes([&](const Subject&, std::string_view) {
    return fmt::format("\nRssAnon: {0}\nAnonymous: {0}\nPss_Anon: {1}\n", kHeap, kHeap / 10);
  });
  for (pid_t child = 2; child < 10; ++child) {
    std::vector<Subject> subjects{{.carrier = 1, .family = 1, .has_relatives = true},
                                  {.carrier = child, .family = 1, .has_relatives = true}};
    sizes.measure(subjects);
    sizes.discount(subjects, 1);
    EXPECT_EQ(bytes_of_all(subjects), kHeap * kKiB);
  }
}

// The child maps two pieces of shared memory, and its carrier ends after some number of reads.
TEST(ProcessSizes, TheOneThatFilledSharedMemoryIsTheLargestWheneverItsCarrierEnds) {
  for (int end = 0; end < 5; ++end) {
    int reads = 0;
    const ProcessSizes sizes([&](const Subject& subject, std::string_view file) -> std::string {
      const auto mapping = [](int inode) {
        return fmt::format("0-1 rw-s 0 00:01 {}  /memfd:shared (deleted)\nRss: 30000\n", inode);
      };
      if (subject.pid == 2) return file == "status" ? "RssAnon: 40000\nVmPTE: 100\n" : "";
      if (++reads > end) return reads == end + 1 && file == "smaps" ? mapping(7) : "";
      return file == "status" ? "RssAnon: 4000\nVmPTE: 100\n" : mapping(7) + mapping(8);
    });
    std::vector<Subject> subjects{{.pid = 2}, {.pid = 4}};
    sizes.measure(subjects);
    sizes.charge_shared_memory(subjects, {{7, 30'000 * kKiB}, {8, 30'000 * kKiB}});
    EXPECT_EQ(std::ranges::max(subjects, {}, &Subject::bytes).pid, 4) << end;
  }
}

}  // namespace
}  // namespace understudy::runtime
