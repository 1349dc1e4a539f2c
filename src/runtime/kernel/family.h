// Address spaces that descend from one by forks, and so may share pages on the host.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "runtime/kernel/object.h"

namespace understudy::runtime {

// The members are the leaves of the tree of forks, from left to right. The earliest fork between
// the ends of a run of them is the one that parted those two.
class Family : public Saved<Family, Object> {
 public:
  static constexpr std::string_view kKind = "family";

  struct Member {
    uint32_t space = 0;
    uint64_t parted = 0;  // Counts the fork that parted it from the member before it.
  };

  // A system call instruction, with enough to recognise it in a relative.
  struct CallSite {
    uint64_t content = 0;
    uint64_t offset = 0;
    uint64_t last_bytes = 0;
    uint64_t number = 0;

    bool operator==(const CallSite&) const = default;
  };

  Family() = default;
  explicit Family(uint32_t founder) : members_{{founder}} {}

  const std::vector<Member>& members() const { return members_; }

  void fork(uint32_t parent, uint32_t child) {
    const auto place = std::ranges::find(members_, parent, &Member::space);
    members_.insert(place, {child, std::exchange(place->parted, ++forks_)});
  }

  void leave(uint32_t space) {
    const auto place = std::ranges::find(members_, space, &Member::space);
    const uint64_t parted = place->parted;
    const auto next = members_.erase(place);
    if (next != members_.end()) next->parted = std::min(next->parted, parted);
  }

  void fields(auto& archive) { archive(members_, forks_, trapped_sites); }

  std::map<uint64_t, CallSite> trapped_sites;  // By address. Of any member, since the last fork.

 private:
  std::vector<Member> members_;
  uint64_t forks_ = 0;
};

}  // namespace understudy::runtime
