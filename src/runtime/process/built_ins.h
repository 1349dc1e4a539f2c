// An operator's commands that the runtime carries out itself. Like any job, each runs once, in one
// log entry. Their words and answers are shared between releases.
#pragma once

#include <span>
#include <string>

namespace understudy::runtime {

struct BuiltInAnswer {
  std::string text;
  bool has_failed = false;
};

BuiltInAnswer run_built_in(std::span<const std::string> words);

}  // namespace understudy::runtime
