// What the rest of the runtime needs of the file system. Functions that take a Thread return as a
// system call does: a value, a negative errno, or "parked" while the host is asked.
#pragma once

#include <string>

#include "base/files.h"
#include "runtime/kernel/content.h"
#include "runtime/kernel/object.h"

namespace understudy::volume {
class Volume;
}

namespace understudy::runtime {
class File;
struct Thread;
}  // namespace understudy::runtime

namespace understudy::runtime::fs {

// Once, before anything else, in the runtime's first process.
void attach(volume::Volume& volume, const Path& local_logs);

// At each Start, with host.server set and the old server's processes gone. Jobs that run on keep
// their folders, which the Start must not have changed.
void start(bool beside_jobs);
void reload();
// Until the host's files are seen as they were when the thread's call began, or later.
int64_t await_current_host_files(Thread& thread);
void take_answer(ByteView question, ByteView answer);

// Before the digest is reported: adds some of what has been stored in shared mappings.
void end_entry();
// For a call that has met ENOSPC. If room may be on its way, it parks, to run again.
int64_t refuse_or_await_room(Thread& thread);
// Before the volume's cut: moves the pages of shared mappings into it.
void prepare_cut();
// After save_objects() and load_objects(), respectively.
void save(Writer& writer);
void load(Reader& reader);

// Waits briefly for the server's output to reach the local logs, before the runtime exits.
void flush_logs();
// The end of what the server wrote to standard output and error, to quote when it exits.
std::string last_output();

// For the first process: descriptor 0, 1 or 2.
Ref<File> standard_stream(int descriptor);

// Opens a program or its interpreter, with execve's checks. `flags` are execveat's.
int64_t open_program(Thread& thread, int directory, const std::string& path, int flags,
                     Ref<Content>& content);

bool may_read_program(const Thread& thread, Content& program);

struct Mappable {
  Ref<Content> content;    // Null for /dev/zero: map anonymous memory.
  bool may_write = false;  // Whether a shared mapping may have, or later gain, PROT_WRITE.
};
// Returns 0, -ENODEV or -EACCES.
int64_t open_mapping(File& file, Mappable& mappable);
// MADV_REMOVE, which takes a file's privileges away as a write does.
void punch_hole(const Thread& thread, Content& content, uint64_t offset, uint64_t length);

// For a mapping whose faults cannot park, as in code. Returns zero, or parks the call.
int64_t await_mapped(Thread& thread, Content& content, uint64_t offset, uint64_t length);

bool is_jailed(const Thread& thread);

// For Unix sockets. Both return a number that names the socket's file, and is never reused.
int64_t create_socket_file(Thread& thread, const std::string& path, uint32_t permissions);
int64_t find_socket_file(Thread& thread, const std::string& path);

}  // namespace understudy::runtime::fs
