// The encoding of all the runtime's state but the server's memory and the volume.
#pragma once

#include <span>

#include "base/codec.h"
#include "runtime/channel/attachments.h"

namespace understudy::runtime {

// Each of the later parts has a share of the objects, address spaces, processes and threads.
enum StatePart : size_t { kSchedulerPart, kHostPart, kFirstShare };

// The parts can be saved side by side. They leave out the lists of mappings.
void save_state_part(size_t part, Writer& writer);
// Takes them all, and finish_loading_objects() must follow. The address spaces have no carriers
// yet.
void load_state(std::span<Reader> parts);
// Comes before that, and before the later parts are read: those of another release may be anything.
void check_versions(Reader& reader);

// The same state in small rows, for a sweep.
struct StateTable {
  std::vector<uint64_t> (*keys)();             // In no set order.
  void (*save)(uint64_t key, Writer& writer);  // Nothing, if the row has gone.
};

std::span<const StateTable> state_tables();

}  // namespace understudy::runtime
