// A set of addresses, kept as ranges.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "runtime/carrier/layout.h"

namespace understudy::runtime {

using AddressSet = boost::icl::interval_set<Address>;

inline auto interval_of(AddressRange range) {
  return boost::icl::interval<Address>::right_open(range.start, range.end);
}

}  // namespace understudy::runtime
