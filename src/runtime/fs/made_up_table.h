// The list of files in /proc, /sys and /dev, and what they say.
#pragma once

#include <span>

#include "runtime/fs/special_files.h"

namespace understudy::runtime::fs {

// The numbers in a path: /proc/PID/fd/NUMBER.
struct Subject {
  Pid pid = 0;
  int32_t number = 0;
};

struct Viewing {
  Thread& reader;
  Process& process;  // The reader's, outside /proc/PID.
  int32_t number;
};

struct MadeUpFile {
  std::string_view pattern;  // "#" stands for a number.
  uint32_t mode = 0;
  std::string_view fixed_text;
  std::string (*text)(const Viewing&) = nullptr;
  Ref<Node> (*target)(const Viewing&) = nullptr;
  bool is_private = false;    // To those who could trace the process.
  bool is_for_owner = false;  // Of those, to the ones who may read that user's private files.
  DeviceKind device{};
};

// The console as it is inherited. No path leads to it, and whoever holds it may open it again.
inline constexpr std::string_view kStandardOutput = "/standard-output";

std::span<const MadeUpFile> made_up_files();
// Null if there is none.
const MadeUpFile* find_made_up(std::string_view pattern);

}  // namespace understudy::runtime::fs
