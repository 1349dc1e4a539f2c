// A file that an operator edits. It names the applied text from which it began, so that `apply` can
// tell if it would undo somebody else's edit.
#pragma once

#include <optional>
#include <string>

namespace understudy::fleet {

struct Draft {
  explicit Draft(const std::string& whole);
  // What `apply --show` prints.
  static std::string of(const std::string& applied);

  bool began_from_another_than(const std::string& applied) const;

  std::string text;  // Without the line that names it.
  std::optional<std::string> edition;
};

}  // namespace understudy::fleet
