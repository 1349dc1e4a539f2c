// inotify: tells the server's watchers what its own processes do to the volume's files.
//
// Events are IN_* bits. Announce each after it has happened.
#pragma once

#include <sys/inotify.h>

#include "runtime/fs/node.h"

namespace understudy::runtime::fs {

class VolumeNode;

// To those who watch the file, or the directory in which it was last found.
void announce(Node& file, uint32_t event);
// Likewise, unless `result`, which it returns, is an error.
inline Result announce_unless_failed(Result result, Node& file, uint32_t event) {
  if (result >= 0) announce(file, event);
  return result;
}

// To those who watch the file itself.
void announce_to_own_watchers(const Node& file, uint32_t event);
// To those who watch the directory. Both halves of a move have the same cookie.
void announce_name(const Node& directory, std::string_view name, const Node& file, uint32_t event,
                   uint32_t cookie = 0);
uint32_t new_cookie();

// A file that is opened by its handle has no name. Its folder's watchers hear of it under the name
// at which a handle was last made, as Linux's do while it remembers that.
void note_handle_made(const VolumeNode& file);
// Its directory and name, if a handle was made for it lately.
std::optional<std::pair<volume::Inode, std::string>> name_at_handle(volume::Inode file);
// One of its names has been removed or replaced.
void announce_lost_name(const Node& file);

// A host file is watched by its path, since its number may change while nothing holds it.
NodeKey watched_host_file(std::string_view path);
// Between a host file and its copy in the volume.
void move_watches(const NodeKey& from, const NodeKey& to);
// Nothing holds the file any more. If it has no name either, its watches end.
void end_watches_if_gone(const Node& file);

void save_watches(Writer& writer);
void load_watches(Reader& reader);

inline constexpr size_t kMostWatches = 1'048'576;
inline constexpr size_t kMostQueuedEvents = 16'384;

}  // namespace understudy::runtime::fs
