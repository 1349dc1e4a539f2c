// The encoding of all the runtime's state but the server's memory and the volume.
#pragma once

#include <vector>

#include "base/codec.h"

namespace understudy::runtime {

class AddressSpace;

// Each once, in the order of their ids.
std::vector<AddressSpace*> all_address_spaces();

// The parts can be saved side by side, once the mappings' snapshots are made.
inline constexpr size_t kStateParts = 3;
void save_state_part(size_t part, Writer& writer);
// In order. The last leaves each address space with its list of mappings and an empty carrier.
void load_state_part(size_t part, Reader& reader);

}  // namespace understudy::runtime
