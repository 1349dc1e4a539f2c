// A log entry: all that the server learns from outside in one step. This is a stored format, so
// alternatives are only ever added at the end of Control.
#pragma once

#include <array>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/destinations.h"
#include "base/position.h"
#include "base/server_spec.h"
#include "base/time.h"
#include "runtime/channel/host_limits.h"
#include "runtime/channel/job_protocol.h"
#include "runtime/channel/kill.h"
#include "runtime/channel/loaded.h"
#include "runtime/channel/program_id.h"
#include "tcp/batches.h"
#include "tcp/round.h"

namespace understudy::runtime {

// Of the runtime's own state in a checkpoint. Only its writer reads that, so it need not rise
// again.
inline constexpr uint32_t kStateFormat = 4;

// The processor as the server sees it: the features that all members have. Opaque outside the
// runtime; see cpu_profile.h.
using CpuProfile = std::vector<uint32_t>;

// Ends the server if one is running, as SIGKILL would, forgets cached host files, and starts it.
struct Start {
  ServerSpec server;
  CpuProfile cpu;
  std::array<uint64_t, 4> seed{};
};

// Ends a server that spins. It stops on return from its `after_calls`-th system call, which may lie
// before this entry; entries from there to the next Start run without a server.
struct Abandon {
  uint64_t after_calls = 0;
};

struct Signal {
  int32_t number = 0;  // See signal_server().
};

// Signals all of the server's processes, and kills none. It only joins a stop that has sent the
// same signal within `timeout`, and does nothing if it is repeated.
struct Stop {
  uint64_t request = 0;
  int32_t signal = 0;
  Duration timeout{};  // If the first process ends later than this, it has done so by itself.
  bool moves = false;  // For replicas: whoever leads once the server has ended logs a Retire.
};

// Prepares for a Switch: kills every process, and admits no job until the next Start.
struct Retire {};

// The last entry that this program runs. It does nothing else in it, and leaves the digest as it
// is. Its next checkpoint holds `program`, the files and the connections, and that program goes on.
struct Switch {
  ProgramId to;
  Bytes program;
};

// Forgets cached host files, so that the server's next use fetches them again.
struct Reload {};

// An answer to a request that is no longer open is ignored.
struct HostAnswer {
  uint64_t request = 0;
  Bytes answer;
};

// Output up to this digest may have left. The runtime ignores it; replicas compare.
struct LoggedDigest {
  DigestAt value;
};

// Mixes fresh entropy into the server's random stream.
struct Reseed {
  std::array<uint64_t, 4> seed{};
};

// How many bytes of files the settings allow, and the disks can take now. Zero if it is unknown.
struct VolumeRoom {
  uint64_t configured = 0;
  uint64_t on_every_disk = 0;
  uint64_t on_two_disks = 0;
};

// The machines are about to run out of memory, and this process is the largest. It gets SIGKILL.
struct OutOfMemory {
  int32_t process = 0;
};

// Means nothing. It lets an entry that was built around its events start on a block boundary.
struct Filler {
  Bytes zeros;
};

// Replaces the list of where the server may go. Connections that it has already stay open.
struct Outbound {
  Destinations allowed;
};

// Seconds have passed that the clocks do not show, so the host's files may have changed.
struct Outage {
  static constexpr uint32_t kSince = 6;
};

// The server's clocks have stood for this long, for its clients' sake. Commands count it.
struct Stood {
  static constexpr uint32_t kSince = 6;
  Duration time{};
};

// In every entry for as long as the server is shown an earlier time of day than the true one.
struct Late {
  static constexpr uint32_t kSince = 6;
  Duration by{};
  Duration seen{};  // For replicas: the part that must outlast a power loss. See replica::Hold.
};

// The primary's runtime has found slow loops.
struct CountAt {
  static constexpr uint32_t kSince = 7;
  std::vector<CountingPoint> points;
};

using Control =
    std::variant<Start, Abandon, Signal, Reload, HostAnswer, LoggedDigest, Reseed, VolumeRoom,
                 MeasuredMemory, Stop, HostLimits, Kill, ToJob, DropJobs, OutOfMemory, Filler,
                 Loaded, Retire, Switch, tcp::Round, Outbound, Outage, Stood, Late, CountAt>;

// An entry with an empty payload, which opens an epoch, decodes as Entry{}. The runtime lets no
// clock go back, so zeros leave both as they are. Only a Start sets the real time back.
struct Entry {
  Duration real_time{};           // Since 1970.
  Duration monotonic_time{};      // Both stand still while the group is down.
  std::vector<Control> controls;  // Applied before `network`.
  ByteView network;               // tcp::Stack's events, for tcp::Streams.

  // Null if it has no control of that kind.
  template <class Kind>
  const Kind* find() const {
    for (const Control& control : controls) {
      if (const Kind* found = std::get_if<Kind>(&control)) return found;
    }
    return nullptr;
  }

  Late late() const {
    const Late* found = find<Late>();
    return found ? *found : Late{};
  }
};

// `entry`, with these events for its network. They are copied only if their head room is too small.
SharedBytes encode_entry(Entry entry, const tcp::Events& events,
                         uint32_t version = kRuntimeVersion);

}  // namespace understudy::runtime
