// Checked access to the memory of the thread whose call is being served. No other process's memory
// can be reached. A bad address ends the call with EFAULT. Views last until the call returns.
#pragma once

#include <sys/mman.h>

#include <cstring>
#include <string>
#include <type_traits>

#include "base/bytes.h"
#include "runtime/kernel/buffers.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime::guest {

// An empty range is always good.
ByteView readable(Address address, size_t size);
MutableBytes writable(Address address, size_t size);
// As much of the start of the range as allows that access. For calls that fail only if the bytes
// that they come to move cannot be reached.
MutableBytes reachable(Address address, size_t size, int protection);

// Whether any of a view lies in a file that some replica may page. Touching it may then use the
// volume, so neither the volume nor a host call may be given it. The exception is a string or an
// attribute's value, which the volume may read: so short a view is loaded when it is checked.
bool is_paged(ByteView view);
// Parks the call if the first few MiB that it is to send lie in a mapped file, and are cold.
void await_pages(Thread& thread, const Buffers& buffers);

// Fails with `too_long` unless it ends within `limit` bytes, counting the NUL.
std::string_view read_string(Address address, size_t limit = 4096, int too_long = ENAMETOOLONG);

template <class T>
T read(Address address) {
  static_assert(std::is_trivially_copyable_v<T>);
  T value;
  std::memcpy(&value, readable(address, sizeof(T)).data(), sizeof(T));
  return value;
}

// Padding is copied too, and must be zero: start from memset, not from `T value{}` and a copy.
template <class T>
void write(Address address, const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  std::memcpy(writable(address, sizeof(T)).data(), &value, sizeof(T));
}

template <class T>
void write_if_asked(Address address, const T& value) {
  if (address != 0) write(address, value);
}

inline void write_bytes(Address address, ByteView bytes) {
  if (bytes.empty()) return;
  std::memmove(writable(address, bytes.size()).data(), bytes.data(), bytes.size());
}

}  // namespace understudy::runtime::guest
