// A runtime program, ready to be launched.
#pragma once

#include <optional>

#include "base/files.h"
#include "runtime/channel/program_id.h"

namespace understudy::runtime {

class Program {
 public:
  // Of this release. It is held open, so installing another changes nothing for a replica that
  // runs.
  explicit Program(Path path);
  // In sealed memory, since a state folder may be mounted `noexec`.
  Program(ProgramId id, ByteView content);

  const ProgramId& id() const { return id_; }
  const Path& path() const { return path_; }
  int fd() const { return file_.get(); }
  // False once the file has been written over in place. content() then throws.
  bool is_intact() const;
  Bytes content() const;

  // Throws unless it runs, and says that it is of this release. A group is given no other.
  void try_out() const;

 private:
  Path path_;
  Fd file_;
  ProgramId id_;
};

// The one that was beside the running program at the first call.
const Program& installed_program();

// Finds the program that a checkpoint names.
class PinnedProgram {
 public:
  // The installed one if that is the same, so that a machine's groups share its pages. Throws
  // volume::Damaged if the checkpoint's copy is needed and bad. It lasts until the next call.
  const Program& load(const Path& volume, const ProgramId& id, bool is_staged = false);

 private:
  std::optional<Program> loaded_;
};

// Throws, with what to install, unless this release can run it.
void require_runnable(const ProgramId& id);

}  // namespace understudy::runtime
