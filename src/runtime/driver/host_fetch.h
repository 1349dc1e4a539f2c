// The primary's side of a HostRequest: reading this machine's files. NameLookups has the rest.
// The answer is logged, so backups need no identical host.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/files.h"
#include "base/server_spec.h"
#include "runtime/channel/program_id.h"
#include "volume/stored.h"

namespace understudy::runtime {

// No answer is larger. A big file takes many requests.
inline constexpr size_t kMostHostAnswer = 320 * kKiB;

// A folder that holds a file of this name is some replica's state folder, and is hidden.
inline constexpr const char* kStateMarker = "understudy-state";

struct HostPolicy {
  // Files and folders that the server must not reach: the cluster's key and the state folder. They
  // are recognised by device and inode, so links and bind mounts do not get round it.
  std::vector<Path> hidden;
  // The cluster's keys. A file that holds one, raw or in hexadecimal, is unreadable.
  std::vector<Bytes> keys;
  // What lies under a cover is stale. It is shown only for the server's own data folders, which the
  // runtime inspects before it puts the volume's in their place.
  std::vector<std::string> data;
  std::string replica;             // Whose covers are about to go if they are not of those folders.
  std::vector<std::string> seats;  // It takes over the covers that its group's replicas have left.
  uint32_t version = kRuntimeVersion;  // Of the runtime that asks.
};

// Blocks, and may be called from several threads at once. Failures are part of the answer, so it
// throws only if the request is malformed.
Bytes answer_host_request(ByteView request, const HostPolicy& policy);

bool spells_key(ByteView content, const HostPolicy& policy);

// The server's data folders. Importing them fails at a file that holds a key or a replica's state.
std::vector<volume::Import> imports_for(const ServerSpec& server, const HostPolicy& policy);

// True if answering may take seconds, so that files should not queue behind it.
bool waits_for_network(ByteView request, uint32_t version = kRuntimeVersion);

}  // namespace understudy::runtime
