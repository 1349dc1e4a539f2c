// Whole reads and writes of local files. Every failure throws an Error.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/bytes.h"
#include "base/fd.h"

namespace understudy {

using Path = std::filesystem::path;

// Adds O_CLOEXEC.
Fd open_file(const Path& path, int flags, mode_t mode = 0600);

// Reads until `into` is full or the file ends, and returns the count.
size_t read_at(int fd, MutableBytes into, uint64_t offset);
void write_at(int fd, ByteView bytes, uint64_t offset);

// Also reads files that misstate their size, such as those in /proc.
Bytes read_file(const Path& path);

// Atomic and durable: after a power loss the file has its old or its new content.
void replace_file(const Path& path, ByteView content, mode_t mode = 0600);
// Likewise, for a file that exists and must keep its owner, mode and access list.
void rewrite_file(const Path& path, ByteView content);

// Also creates the folders above it. Returns false if it was there already.
bool create_durable_folder(const Path& path);
void sync_directory(const Path& path);

}  // namespace understudy
