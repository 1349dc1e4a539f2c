// Changes to this process's mappings. If the host refuses one, that is this machine's failure.
#pragma once

#include <sys/mman.h>

#include <string_view>

#include "runtime/carrier/layout.h"

namespace understudy::runtime {

// `what` is a verb, and errno has the reason.
void expect_of_host(bool succeeded, std::string_view what);

// As on processors without protection keys, whatever is accessible can be read.
inline int effective(int protection) {
  return protection == PROT_NONE ? PROT_NONE : protection | PROT_READ;
}

void protect_on_host(AddressRange range, int protection);
void discard_on_host(AddressRange range);
void move_on_host(Address from, uint64_t size, Address to);

}  // namespace understudy::runtime
