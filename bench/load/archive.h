// A tree of files that is there before the run, and is too large to stay in the server's memory.
// Each name, size and byte follows from a number, so nothing needs remembering.
#pragma once

#include "load/session.h"

namespace understudy::load {

// Writes what the workload's preset reads into its exported folder, which must be on this machine.
void plant_archive(const Workload& workload);

std::unique_ptr<Client> make_archive_user(Cell& cell, size_t index,
                                          const DialectMaker& make_dialect);

}  // namespace understudy::load
