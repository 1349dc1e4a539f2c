#include "runtime/checkpoint/fork_tree.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace understudy::runtime {
namespace {

// Joins neighbouring runs of `count` leaves, from the latest fork to the earliest. Gap i lies after
// leaf i, and `join(gap, left, right)` returns what stands for both runs. Returns the whole.
template <class Run>
Run join_runs(size_t count, const auto& leaf, const auto& time_of, const auto& join) {
  std::vector<Run> runs;
  std::vector<size_t> gaps;
  for (size_t next = 0; next < count; ++next) {
    runs.push_back(leaf(next));
    while (!gaps.empty() && (next + 1 == count || time_of(gaps.back()) > time_of(next))) {
      Run right = std::move(runs.back());
      runs.pop_back();
      runs.back() = join(gaps.back(), std::move(runs.back()), std::move(right));
      gaps.pop_back();
    }
    gaps.push_back(next);
  }
  return std::move(runs.back());
}

}  // namespace

ForkTree::ForkTree(std::vector<uint64_t> parted)
    : parted_(std::move(parted)), forks_(parted_.size()), sizes_(2 * parted_.size() + 1, 1) {
  const size_t members = parted_.size() + 1;
  root_ = join_runs<Node>(
      members, std::identity(), [this](size_t gap) { return parted_[gap]; },
      [&](size_t gap, Node left, Node right) {
        forks_[gap] = {left, right};
        sizes_[members + gap] = sizes_[left] + sizes_[right];
        return members + gap;
      });
}

size_t ForkTree::gap_between(Node left, Node right) const {
  return std::min_element(&parted_[left], parted_.data() + right) - parted_.data();
}

// Fitch's method. Going up, a fork would best hold a page that suits both its sides, or else any
// that suits one. Going down, it keeps what it inherits unless another page suits both.
std::vector<ForkTree::Write> ForkTree::place(std::span<const Holding> holdings) const {
  using Pages = boost::unordered_flat_map<uint64_t, Node>;  // With a member that holds each.
  constexpr size_t kNone = SIZE_MAX;
  struct Step {
    size_t gap = 0;
    Pages common;
    size_t above = kNone;
    const uint64_t* held = nullptr;
  };
  struct Run {
    Pages pages;
    size_t step = kNone;
  };

  if (holdings.size() < 2) return {};
  std::vector<size_t> gaps;
  gaps.reserve(holdings.size());
  for (size_t i = 1; i < holdings.size(); ++i) {
    gaps.push_back(gap_between(holdings[i - 1].member, holdings[i].member));
  }
  const auto time_of = [this](size_t gap) { return parted_[gap]; };
  const auto node_of = [this](size_t gap) { return parted_.size() + 1 + gap; };
  if (std::ranges::count(holdings, holdings[0].page, &Holding::page) == std::ssize(holdings)) {
    return {{node_of(std::ranges::min(gaps, {}, time_of)), holdings[0].member}};
  }

  std::vector<Step> steps;
  join_runs<Run>(
      holdings.size(),
      [&](size_t i) {
        return Run{{{holdings[i].page, holdings[i].member}}};
      },
      [&](size_t i) { return time_of(gaps[i]); },
      [&](size_t i, Run large, Run small) {
        if (large.pages.size() < small.pages.size()) std::swap(large, small);
        for (const size_t below : {large.step, small.step}) {
          if (below != kNone) steps[below].above = steps.size();
        }
        Pages& common = steps.emplace_back(Step{gaps[i]}).common;
        for (const auto& page : small.pages) {
          if (!large.pages.insert(page).second) common.insert(page);
        }
        return Run{common.empty() ? std::move(large.pages) : common, steps.size() - 1};
      });

  std::vector<Write> writes;
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    if (step->above != kNone) step->held = steps[step->above].held;
    if (step->common.empty() || (step->held && step->common.contains(*step->held))) continue;
    const auto& [page, member] = *step->common.begin();
    step->held = &page;
    writes.push_back({node_of(step->gap), member});
  }
  return writes;
}

}  // namespace understudy::runtime
