// Keeps a call that needs the disk from holding up the server's other threads.
//
// Whether a block is cached differs between replicas, so it must not decide anything. The WarmSet
// does. A call that needs something cold parks, and every replica starts to load it. The call runs
// again when the primary logs that its own load has ended, and then reads as any call does: a
// replica that still lacks the blocks waits for them there, unseen.
#pragma once

#include "runtime/fs/warm_set.h"
#include "runtime/kernel/call.h"
#include "volume/file_system.h"

namespace understudy::runtime::fs {

// Zero if the call may go on to read the portion. Otherwise it must return this, which parks it.
[[nodiscard]] Result await_portion(Thread& thread, const Portion& portion);
// Likewise for all that one of the file system's traces names.
using IsAtHand = volume::FileSystem::IsAtHand;
[[nodiscard]] Result await_traced(Thread& thread,
                                  const std::function<bool(const IsAtHand&)>& trace);
// For a long call that has done a share: it goes on after other threads have run.
[[nodiscard]] Result yield_call(Thread& thread);
// Has it loaded and logged, though no thread waits. The second does so only if it is cold.
void want_portion(const Portion& portion);
bool is_warm_or_wanted(const Portion& portion);
// It is in memory, as it has just been written.
void note_written(const Portion& portion);

const WarmSet& warm_set();

void take_loaded(const Loaded& loaded);
// What threads have begun to wait for since the last call.
std::vector<Portion> take_wanted();
std::vector<Portion> all_wanted();

void save_parking(Writer& writer);
void load_parking(Reader& reader);

}  // namespace understudy::runtime::fs
