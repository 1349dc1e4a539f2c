// The volume, and the room in it that the runtime uses for itself.
#pragma once

#include <functional>
#include <string_view>

#include "base/codec.h"
#include "runtime/channel/entry.h"
#include "runtime/channel/volume_use.h"
#include "runtime/fs/reserves.h"
#include "volume/file_system.h"
#include "volume/scratch.h"

namespace understudy::runtime::fs {

using volume::Inode;

void attach_store(volume::FileSystem& files);
volume::FileSystem& store();
// Keeps the stored runtime program off the server's account.
void count_program(volume::Store& files);

// Frees what the last server left open, and applies the new server's limit.
void start_store(bool beside_jobs);
void set_room(const VolumeRoom& room);

// For growth.h.
Reserves& reserves();
void allow_blocks(uint64_t blocks);
void allow_common_room();

void without_quotas(const std::function<void()>& work);
// For the little that the runtime adds to the server's files, and that must not fail.
void without_limit(const std::function<void()>& work);
// Also keeps what `work` takes or frees off the server's account. A server that has filled its
// volume must still be able to load a library.
void on_own_account(const std::function<void()>& work);

// How much of the host's files may be kept on that account.
uint64_t room_for_host_files();

// As the server should see them.
uint64_t server_blocks();
VolumeUse server_use();
// With those that are kept for files that are being saved over.
uint64_t taken_blocks();
// The volume may hold more than its limit, up to a *ceiling*: old versions, and copies that must
// not be refused. This is how many more it could take, if all old versions but the rescued ones
// went.
uint64_t room_below_ceiling();

// True also if they are the same.
bool is_within(Inode directory, Inode ancestor);
bool is_in_scratch(Inode directory);
// The directory at an absolute path of the volume, or zero.
Inode find_directory(std::string_view path);
// Whether it holds anything but directories.
bool has_files(Inode directory);
// At any depth. Directories do not count, since the runtime makes them too.
bool has_files_below(Inode top);
// Visits `top` and the directories below it, each before its children, while `visit` returns true.
void for_each_directory(Inode top, const std::function<bool(Inode)>& visit);
// Makes what is missing, owned by root.
Inode make_directories(std::string_view path);
// `to` is made if it is missing.
void exchange_directories(const std::string& from, const std::string& to);
// From the host, whatever the limits. An empty value removes it. These end the call if they fail.
void copy_attribute(Inode inode, std::string_view name, ByteView value);
void set_ownership(Inode inode, const volume::Ownership& ownership);

void save_store(Writer& writer);
void load_store(Reader& reader);

}  // namespace understudy::runtime::fs
