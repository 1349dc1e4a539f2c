// An open regular file of the volume or the host.
#pragma once

#include "runtime/fs/open_file.h"
#include "runtime/fs/overwrite.h"
#include "runtime/fs/read_ahead.h"
#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// How far one turn looks for data, or for a hole.
inline constexpr uint64_t kSearchedAtOnce = 64 * kMiB;

class RegularFile : public Saved<RegularFile, OpenFile> {
 public:
  static constexpr std::string_view kKind = "regular file";
  using Saved::Saved;
  ~RegularFile() override;

  // The file cannot be run until this is closed.
  void count_as_writer(int flags);
  // Whether it could write a new version of the file, and so keeps the room of the old one. A log's
  // descriptor cannot: it appends, or goes on where it was when another emptied the file. Nor can
  // one that another process was using then.
  bool is_saver() const { return is_saver_; }
  // Whether it was opened for that save. A database empties files through descriptors that it has
  // long been using, and does not close those.
  bool is_sure_saver() const { return is_saver_ && is_sure_; }
  void follow_emptying(Pid emptier, bool leaves_header);
  // As empty_file().
  Result empty(Thread& thread);

  Result read(Thread& thread, Buffers& into, Offset offset) override;
  Result write(Thread& thread, Buffers& from, Offset offset) override;
  Result seek(Thread& thread, int64_t offset, int whence) override;
  Result ioctl(Thread& thread, uint32_t request, uint64_t argument) override;

  void fields(auto& archive) { archive(is_writer_, is_saver_, is_sure_, user_, overwrite_); }
  void restored() override;

 private:
  bool is_unused() const { return user_ == 0 && position() == 0; }
  Result await_content(Thread& thread, uint64_t start, uint64_t length);

  bool is_writer_ = false;
  bool is_saver_ = false;
  bool is_sure_ = false;
  Pid user_ = 0;  // The last that read or wrote through it.
  Overwrite overwrite_;
  ReadAhead read_ahead_;
};

// FICLONE and FICLONERANGE.
Result clone_file(Thread& thread, OpenFile& target, uint32_t request, uint64_t argument);

// The largest size that the thread may give a file. Ends the call with EFBIG, and raises SIGXFSZ
// if that is due, when `size` is larger.
uint64_t require_size_within_limit(Thread& thread, uint64_t size);

}  // namespace understudy::runtime::fs
