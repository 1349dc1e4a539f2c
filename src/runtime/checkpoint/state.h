// The encoding of all the runtime's state but the server's memory and the volume.
#pragma once

#include <vector>

#include "base/codec.h"
#include "runtime/channel/attachments.h"

namespace understudy::runtime {

class AddressSpace;

// Each once, in the order of their ids.
std::vector<AddressSpace*> all_address_spaces();

// The parts can be saved side by side. They leave out the lists of mappings.
void save_state_part(size_t part, Writer& writer);
// In order, and then finish_loading_objects(). The address spaces have no carriers yet.
void load_state_part(size_t part, Reader& reader);

}  // namespace understudy::runtime
