// What `understudy exec`, the caller, and the runtime say to each other about a job: a command that
// runs beside the server. The primary only carries it: one way through the log, and the other way
// once a logged digest covers it.
//
// A failover loses messages. So each states all that its sender knows, bytes carry their offsets,
// and a sender keeps them until they are taken. journal/exec.md has the reasons.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/position.h"
#include "base/time.h"

namespace understudy::runtime {

using JobId = uint64_t;
inline constexpr JobId kServer = 0;

// How much of a stream may have been sent and not taken.
inline constexpr size_t kJobWindow = kMiB;
// A job whose caller has been silent for this long, by the group's clock, is ended.
inline constexpr Duration kJobLease = 20s;
// From the signal that ends a job until SIGKILL.
inline constexpr Duration kJobGrace = 10s;

struct Account {
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
  std::vector<std::string> environment;  // HOME and the like.
};

// What is left out is as for the server.
struct JobStart {
  std::vector<std::string> command;
  std::string directory;
  std::optional<Account> account;
  bool merges_output = false;  // Standard error goes to standard output, which keeps their order.
  // The runtime itself carries the command out, and answers in the remark.
  bool is_built_in = false;
};

struct StreamPiece {
  uint64_t at = 0;
  Bytes bytes;

  uint64_t end() const { return at + bytes.size(); }
  // What is new to one who has the stream up to `next`. Nothing if there is a gap between.
  ByteView after(uint64_t next) const {
    return next < at ? ByteView() : ByteView(bytes).subspan(std::min(next, end()) - at);
  }
};

// Standard output, and standard error.
template <class T>
using ForOutputs = std::array<T, 2>;

struct ToJob {
  enum class Kind : uint8_t {
    // Sent once for an id, and answered before anything is started. So a job that has been
    // forgotten cannot run again.
    kOpen,
    kResume,  // Starts it if need be, and has all output sent again that was not taken.
    kCarryOn,
    kLeave,
  };

  JobId job = 0;
  Kind kind = Kind::kCarryOn;
  std::optional<JobStart> start;
  StreamPiece input;
  bool input_ends = false;  // After this piece.
  ForOutputs<uint64_t> taken{};
  ForOutputs<bool> closed{};  // Nobody reads it any more.
  int32_t signal = 0;         // The last that was meant to end it.
};

struct FromJob {
  JobId job = 0;
  bool gone = false;  // There is no such job, and `remark` says why.
  uint64_t input_taken = 0;
  ForOutputs<StreamPiece> output;
  std::optional<int32_t> status;  // As from wait(2). The output ends with these pieces.
  std::string remark;             // For the operator, with `gone` or `status`.

  // Spelt out, because GCC 12 crashes on counting these members.
  void fields(auto& archive) { archive(job, gone, input_taken, output, status, remark); }
};

// From a replica itself, on a new link and at each change. What the caller said before may be lost.
struct Serving {
  std::optional<Epoch> epoch;
};

using ToCaller = std::variant<Serving, FromJob>;

// The control that kills and forgets every job, when the group may contradict what callers saw.
struct DropJobs {};

}  // namespace understudy::runtime
