// For forming a group without `init`, in a folder that has its first checkpoint.
#pragma once

#include "log/disk/store.h"
#include "replica/group/messages.h"

namespace understudy::cli {

// The log that `init` would have given this replica. Peers that have the same vouch for it, and
// empty ones join it.
inline void start_log(const Path& folder, GroupId group) {
  EventLoop loop;
  log::Store store(folder, loop);
  store.submit(log::Write{
      1, {log::Promise{.group = group}, log::Reset{replica::founding_note(group).base}}});
  store.await_results();
}

}  // namespace understudy::cli
