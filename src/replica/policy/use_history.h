// This replica's latest measurements of the server, against which a peer's can be held.
//
// Copies of one server differ in size: a restore leaves out pages of zeros, shares equal ones, and
// may leave some on the disk. A peer's figure is late, so it falls by what this copy has since
// lost.
#pragma once

#include <map>

#include "replica/group/host_room.h"

namespace understudy::replica {

class UseHistory {
 public:
  void add(const ServerSize& own);
  // Of that copy, if it is the larger, and otherwise `own`. It never exceeds both figures.
  uint64_t size_now(const ServerSize& peer, uint64_t own) const;

 private:
  std::map<Index, uint64_t> peaks_;
};

}  // namespace understudy::replica
