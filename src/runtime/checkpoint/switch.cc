#include "runtime/checkpoint/switch.h"

#include <unistd.h>

#include "runtime/checkpoint/carry.h"
#include "runtime/checkpoint/checkpoint.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"
#include "runtime/net/network.h"
#include "volume/program.h"
#include "volume/volume.h"

namespace understudy::runtime {
namespace {

volume::Volume* own_volume = nullptr;

template <class Kind>
Kind await_command() {
  for (;;) {
    Command command = receive_command();
    if (Kind* awaited = std::get_if<Kind>(&command)) return std::move(*awaited);
    // A copy that is behind may have an ordinary checkpoint to finish first.
    if (const auto* earlier = std::get_if<CommitCheckpoint>(&command)) {
      commit_checkpoint(earlier->copied(), earlier->read, earlier->image);
    }
  }
}

}  // namespace

bool take_over_after_switch(volume::Volume& volume) {
  own_volume = &volume;
  if (volume.attachments() != std::vector{kCarryAttachment}) return false;
  const Bytes stored = volume.read_attachment(kCarryAttachment);
  Reader reader(stored);
  const auto version = reader.read<uint32_t>();
  const auto carry = decode<Carry>(reader.rest(), {}, version);
  host.entry = carry.digest.index;
  host.digest = Digest(carry.digest.digest);
  host.clocks.advance_to(carry.real_time, carry.monotonic_time);
  host.requests.skip_numbers_of(host.entry);
  network.streams = tcp::Streams::without_server(Reader(carry.connections, {}, version));
  return true;
}

void hand_over(const Switch& next) {
  volume::write_program(own_volume->store_of_files(), next.program);
  Bytes carry;
  Writer{carry}(kRuntimeVersion, Carry{.digest = {host.entry, host.digest.value()},
                                       .real_time = host.clocks.real(),
                                       .monotonic_time = host.clocks.monotonic(),
                                       .connections = network.streams.describe()});

  const auto draft = own_volume->cut(host.entry, await_command<CutCheckpoint>().note);
  draft->share_no_attachment();
  draft->attach(kCarryAttachment, 0, carry);
  send_outcome(CheckpointWritten{.index = host.entry, .bytes = draft->write()});

  const auto commit = await_command<CommitCheckpoint>();
  draft->commit_keeping(commit.copied(), commit.read);
  send_outcome(CheckpointCommitted{host.entry});
  for (;;) pause();
}

}  // namespace understudy::runtime
