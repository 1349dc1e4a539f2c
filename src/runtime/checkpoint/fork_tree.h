// Works out where in a family's tree of forks each page must be written, so that the members share
// as many as they can. It touches no memory itself.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace understudy::runtime {

// Of n members, those are nodes 0 to n - 1. Node n + i is the fork between members i and i + 1.
class ForkTree {
 public:
  using Node = size_t;

  struct Fork {
    Node left = 0;
    Node right = 0;
  };

  // What a member has at some address. Equal numbers stand for equal pages.
  struct Holding {
    Node member = 0;
    uint64_t page = 0;
  };

  // The member's page is to be written before that fork.
  struct Write {
    Node fork = 0;
    Node member = 0;

    bool operator==(const Write&) const = default;
  };

  // For each member but the last, when it was parted from the next.
  explicit ForkTree(std::vector<uint64_t> parted);

  Node root() const { return root_; }
  bool is_member(Node node) const { return node <= parted_.size(); }
  const Fork& fork(Node node) const { return forks_[node - parted_.size() - 1]; }
  size_t members_under(Node node) const { return sizes_[node]; }

  // For one address, with the holdings in the order of their members. A member that then inherits
  // another page than its own writes that itself. No fewer writes in all would do.
  std::vector<Write> place(std::span<const Holding> holdings) const;

 private:
  size_t gap_between(Node left, Node right) const;

  std::vector<uint64_t> parted_;
  std::vector<Fork> forks_;
  std::vector<size_t> sizes_;
  Node root_ = 0;
};

}  // namespace understudy::runtime
