#include "runtime/memory/process_sizes.h"

#include "base/bytes.h"
#include "base/host_resources.h"

namespace understudy::runtime {
namespace {

constexpr int kRestPerWalk = 10;

// Its members' shares may be of relatives that have since ended, but all the pages of its largest
// member are there.
void count_each_family_at_least_once(std::vector<Subject>& subjects) {
  struct Family {
    Subject* largest = nullptr;
    uint64_t bytes = 0;
  };
  std::map<uint64_t, Family> families;
  for (Subject& subject : subjects) {
    if (!subject.has_relatives) continue;
    Family& family = families[subject.family];
    family.bytes += subject.bytes;
    if (!family.largest || subject.pages > family.largest->pages) family.largest = &subject;
  }
  for (const auto& [id, family] : families) {
    family.largest->bytes += family.largest->pages - std::min(family.largest->pages, family.bytes);
  }
}

// Each shared memory that a process maps, and how much of it the process has touched.
SizesByInode shared_memory_in(const std::string& smaps) {
  const std::string name = shown_name_of_shared_memory();
  SizesByInode touched;
  for (size_t at = 0; (at = smaps.find(name, at)) != std::string::npos; at += name.size()) {
    const size_t inode = smaps.rfind(' ', smaps.find_last_not_of(' ', at - 1));
    touched[std::strtoull(&smaps[inode], nullptr, 10)] +=
        labelled_number(std::string_view(smaps).substr(at), "Rss:") * kKiB;
  }
  return touched;
}

}  // namespace

uint64_t bytes_of_all(const std::vector<Subject>& subjects) {
  uint64_t total = 0;
  for (const Subject& subject : subjects) total += subject.bytes;
  return total;
}

void ProcessSizes::measure(std::vector<Subject>& subjects) const {
  for (Subject& subject : subjects) {
    const std::string status = describe_(subject, "status");
    subject.pages =
        (labelled_number(status, "RssAnon:") + labelled_number(status, "VmSwap:")) * kKiB;
    subject.bytes = subject.pages + labelled_number(status, "VmPTE:") * kKiB;
  }
}

void ProcessSizes::walk(std::vector<Subject>& subjects) {
  const Instant start = Clock::now();
  for (const Subject& subject : subjects) {
    if (!subject.has_relatives) continue;
    const std::string shares = describe_(subject, "smaps_rollup");
    discounts_[subject.carrier] =
        (labelled_number(shares, "Anonymous:") - labelled_number(shares, "Pss_Anon:") +
         labelled_number(shares, "Swap:") - labelled_number(shares, "SwapPss:")) *
        kKiB;
  }
  // One that has ended meanwhile may have left its share to a relative that was walked later.
  measure(subjects);
  const Duration took = Clock::now() - start;
  time_walking_ += took;
  next_walk_ = start + took + took * kRestPerWalk;
}

Index ProcessSizes::discount(std::vector<Subject>& subjects, Index entry) {
  if (Clock::now() >= next_walk_) {
    walk(subjects);
    walked_after_ = entry;
  }
  const std::map<pid_t, uint64_t> before = std::exchange(discounts_, {});
  for (Subject& subject : subjects) {
    if (!subject.has_relatives) continue;
    const auto known = before.find(subject.carrier);
    // A new child has nothing of its own.
    const uint64_t discount = known != before.end() ? known->second : subject.pages;
    subject.bytes -= discounts_[subject.carrier] = std::min(discount, subject.pages);
  }
  count_each_family_at_least_once(subjects);
  return walked_after_;
}

// As on Linux, a process answers for the shared memory that it has touched. A restore forgets that,
// so it answers at least for an equal part of what it maps.
void ProcessSizes::charge_shared_memory(std::vector<Subject>& subjects, SizesByInode sizes) const {
  std::vector<SizesByInode> touched(subjects.size());
  std::vector<Subject*> ended;
  std::map<ino_t, uint64_t> users;
  for (size_t i = 0; i < subjects.size(); ++i) {
    const std::string smaps = describe_(subjects[i], "smaps");
    if (labelled_number(describe_(subjects[i], "status"), "VmPTE:") == 0) {
      ended.push_back(&subjects[i]);
      continue;
    }
    touched[i] = shared_memory_in(smaps);
    for (const auto& [inode, bytes] : touched[i]) ++users[inode];
  }
  for (size_t i = 0; i < subjects.size(); ++i) {
    for (const auto& [inode, bytes] : touched[i]) {
      subjects[i].bytes += std::clamp(bytes, sizes[inode] / users[inode], sizes[inode]);
    }
  }
  // Shared memory outlasts a process that this machine has killed for filling it. The next largest
  // must not be blamed for that.
  std::erase_if(sizes, [&](const auto& memory) { return users.contains(memory.first); });
  const uint64_t left_behind = sum(sizes);
  for (Subject* subject : ended) subject->bytes += left_behind;
}

}  // namespace understudy::runtime
