// Takes the parts of the state to and from a checkpoint, and never holds much of them twice.
#pragma once

#include <functional>

#include "base/codec.h"
#include "base/worker.h"
#include "runtime/carrier/shared_futex.h"
#include "volume/volume.h"

namespace understudy::runtime {

// Encodes one part, on a thread of its own.
class StateEncoder : private CodingProgress {
 public:
  using Attach = std::function<void(uint64_t offset, ByteView bytes)>;

  StateEncoder();

  // A long part is attached as it grows, while the server waits.
  void begin(size_t part, Attach attach);
  void finish();
  // Afterwards, in the background.
  void attach_rest();
  // Then its thread has time for other work.
  Worker& worker() { return worker_; }

 private:
  void reached(const uint8_t* position) override;
  void make_room(size_t wanted);

  Attach attach_;
  uint64_t attached_ = 0;
  Bytes bytes_;
  size_t most_room_;
  size_t touched_ = 0;
  FutexWord busy_ = 0;
  Worker worker_;
};

void restore_state(volume::Volume& volume);

}  // namespace understudy::runtime
