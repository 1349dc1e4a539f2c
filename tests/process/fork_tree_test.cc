// The plan for a family's restore is held against what random histories of forks really shared.
#include "runtime/checkpoint/fork_tree.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "runtime/kernel/family.h"

namespace understudy::runtime {
namespace {

using Node = ForkTree::Node;

// Of one address. Members without a page are left out.
size_t count_writes(const ForkTree& tree, Node node, std::optional<uint64_t> held,
                    const std::map<Node, uint64_t>& pages,
                    const std::vector<ForkTree::Write>& plan) {
  if (tree.is_member(node)) return pages.contains(node) && pages.at(node) != held ? 1 : 0;
  const auto write = std::ranges::find(plan, node, &ForkTree::Write::fork);
  if (write != plan.end()) held = pages.at(write->member);
  return (write != plan.end() ? 1 : 0) +
         count_writes(tree, tree.fork(node).left, held, pages, plan) +
         count_writes(tree, tree.fork(node).right, held, pages, plan);
}

TEST(ForkTree, ARestoreWritesNoMorePagesThanTheFamilyHad) {
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    Family family(0);
    std::map<uint32_t, uint32_t> frames{{0, 0}};  // Which of the host's pages each space has.
    std::vector<uint64_t> contents{0};            // Different frames are often equal.
    for (uint32_t step = 1; step < 60; ++step) {
      const uint32_t space = family.members()[random() % family.members().size()].space;
      const uint32_t action = random() % 16;
      if (action < 8) {
        family.fork(space, step);
        if (frames.contains(space)) frames[step] = frames[space];
      } else if (action < 13) {
        frames[space] = contents.size();
        contents.push_back(random() % (1 + seed % 8));
      } else if (action < 14) {
        frames.erase(space);
      } else if (family.members().size() > 1) {
        family.leave(space);
      }
    }

    std::vector<uint64_t> parted;
    std::vector<ForkTree::Holding> holdings;
    std::map<Node, uint64_t> pages;
    std::set<uint32_t> used;
    for (Node node = 0; node < family.members().size(); ++node) {
      const Family::Member& member = family.members()[node];
      if (node > 0) parted.push_back(member.parted);
      if (!frames.contains(member.space)) continue;
      used.insert(frames[member.space]);
      holdings.push_back({node, pages[node] = contents[frames[member.space]]});
    }
    const ForkTree tree(parted);
    ASSERT_EQ(tree.members_under(tree.root()), family.members().size());
    ASSERT_LE(count_writes(tree, tree.root(), {}, pages, tree.place(holdings)), used.size())
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace understudy::runtime
