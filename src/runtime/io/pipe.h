// Pipes.
#pragma once

#include "runtime/io/byte_queue.h"
#include "runtime/kernel/file.h"

namespace understudy::runtime {

// Opens the named pipe that `place`, an O_PATH file, stands for. It may end the call with a
// kBlocked value, to wait for the other end.
Ref<File> open_named_pipe(Thread& thread, const Ref<File>& place, int flags);

// Another open file for the same pipe, with flags of its own.
Ref<File> open_pipe_again(File& end, int flags);

struct PipeEnds {
  Ref<File> reader;
  Ref<File> writer;
};

// A large pipe, which any user may open again through /dev/fd. The runtime keeps one end, and uses
// it with the functions below. The first two return how many bytes they moved.
PipeEnds make_job_pipe();
size_t fill_pipe(File& writer, ByteView bytes);
size_t drain_pipe(File& reader, ByteQueue& into, size_t most);
bool pipe_is_empty(File& reader);
bool pipe_has_writer(File& reader);

}  // namespace understudy::runtime
