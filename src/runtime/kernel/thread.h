// One of the server's threads: plain data, but for its place in the scheduler's lists.
#pragma once

#include <array>
#include <boost/intrusive/list_hook.hpp>
#include <boost/intrusive/set_hook.hpp>
#include <optional>
#include <string>

#include "base/time.h"
#include "runtime/carrier/registers.h"
#include "runtime/kernel/call.h"
#include "runtime/kernel/call_filter.h"
#include "runtime/kernel/clock_watching.h"
#include "runtime/kernel/credentials.h"
#include "runtime/kernel/object.h"
#include "runtime/kernel/signals.h"
#include "runtime/kernel/wait_queue.h"

namespace understudy::runtime {

// What a blocked call remembers. It is reset when the call ends.
struct CallState {
  bool is_partway() const { return progress > 0 || messages > 0; }

  bool has_blocked = false;
  bool awaits_file = false;      // It has blocked until `file` is ready, and not just for the disk.
  bool awaits_for_ever = false;  // That had no timeout then.
  uint32_t parks = 0;            // How often it has waited for the disk.
  uint64_t progress = 0;         // The handler's own: bytes written so far, say.
  uint64_t messages = 0;         // Likewise, for the calls that move several.
  Duration started{};            // Monotonic, for the calls that need it.
  std::optional<Duration> deadline;  // Monotonic. See timed_out().
  Ref<Object> file;                  // Keeps the file that the call began with open.
  Ref<Object> source;                // Likewise, for sendfile's other file.
  Ref<Object> count;                 // Of a file's blocks, if that takes several turns.
  // If it waits for room on the volume: the fewest blocks that it has seen taken, and when.
  uint64_t fewest_taken = 0;
  Duration room_grew{};
};

// A futex is named by its address space and address or, if it is shared, its content and offset.
struct FutexKey {
  bool shared = false;
  uint64_t owner = 0;
  uint64_t offset = 0;

  auto operator<=>(const FutexKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct FutexWait {
  FutexKey key;
  uint32_t bits = 0;
};

// As sigaltstack takes it.
struct SignalStack {
  Address start = 0;
  int32_t flags = SS_DISABLE;
  int32_t padding = 0;
  uint64_t size = 0;
};

// As a handler's context has it.
struct Fault {
  uint64_t error = 0;
  uint64_t trap = 0;
  uint64_t unused = 0;
  Address address = 0;
};

// A thread's share of work for each millisecond of a round: see run_queue.h.
inline constexpr uint64_t kLeastPace = 8;
inline constexpr uint64_t kFirstPace = 2048;
inline constexpr uint64_t kMostPace = 32768;
// So many calls with no wait and no new input are a new loop. It may compute far longer between
// them than the last did, so it gets no more than the first pace until it has been timed.
inline constexpr uint16_t kCallsOfALoop = 4096;
// A new thread may compute for long between its calls. Each counts as this much more work, until
// its turns have proved quick.
inline constexpr uint64_t kFirstSurcharge = 64;

// Whether a thread may run on past its share, until it next waits: see loop/scheduler.cc.
enum class Grace : uint8_t { kUndecided, kGranted, kNone };

// What every turn of a thread touches comes first, and ends within `registers`.
struct Thread {
  using Unlinks = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;

  Process* process = nullptr;  // Null once the thread has exited.
  Pid tid = 0;
  bool in_call = false;  // The registers hold a call that has yet to return.
  bool blocked = false;
  uint16_t calls_until_loop = kCallsOfALoop;
  Grace grace = Grace::kUndecided;
  uint64_t ticket = 0;  // Names this wait, and is never reused.
  uint64_t round = 0;   // The round in which it last ran, and its work in that round.
  uint64_t work = 0;
  uint64_t pace = kFirstPace;
  uint64_t surcharge = kFirstSurcharge;
  uint64_t works_for = 0;  // The stream that it last read, until it next finds nothing to do.
  boost::intrusive::list_member_hook<Unlinks> run_hook;
  boost::intrusive::set_member_hook<Unlinks> deadline_hook;
  boost::intrusive::set_member_hook<Unlinks> futex_hook;
  FutexWait futex;  // While `futex_hook` is linked.
  CallState call;
  ClockWatching clock_watching;
  Confinement confinement;

  bool signalled = false;  // It was chosen to look at the pending signals.
  SignalSet signal_mask = 0;
  std::optional<SignalSet> mask_after_call;

  Registers registers;
  PendingSignals signals;
  SignalStack signal_stack;
  Fault last_fault;
  Credentials credentials;
  std::string name;
  Address clear_tid = 0;
  Address robust_list = 0;
  Duration turn_estimate{};  // How long it would take over its share.

  void fields(auto& archive) {
    archive(tid, in_call, blocked, ticket, call, futex, signalled, signal_mask, mask_after_call,
            signals, signal_stack, last_fault, registers, credentials, confinement, name, clear_tid,
            robust_list, round, work, pace, surcharge, calls_until_loop, works_for, turn_estimate,
            clock_watching, grace);
  }
};

}  // namespace understudy::runtime
