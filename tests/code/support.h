#pragma once

#include <algorithm>

#include "base/files.h"
#include "runtime/code/code_file.h"

namespace understudy::runtime::code {

inline Bytes read_library(const char* name) {
  return read_file(Path("/usr/lib/x86_64-linux-gnu") / name);
}

inline CodeFile as_code(const Bytes& bytes) {
  return CodeFile([&bytes](uint64_t offset, MutableBytes into) {
    const ByteView rest = ByteView(bytes).subspan(std::min(offset, bytes.size()));
    const size_t count = std::min(rest.size(), into.size());
    std::copy_n(rest.begin(), count, into.begin());
    return count;
  });
}

}  // namespace understudy::runtime::code
