// An open directory.
#pragma once

#include "runtime/fs/open_file.h"
#include "runtime/fs/store.h"

namespace understudy::runtime::fs {

// One that is wholly the volume's is read from there, by the volume's stable offsets. Any other is
// small, and is copied each time it is read from the start.
class DirectoryFile : public Saved<DirectoryFile, OpenFile> {
 public:
  static constexpr std::string_view kKind = "directory";
  using Saved::Saved;

  // Of getdents64's records, and of getdents's.
  enum class Layout : uint8_t { kTypeFirst, kTypeLast };

  Result read(Thread&, Buffers&, Offset) override { return -EISDIR; }
  Result read_entries(Thread& thread, Layout layout, MutableBytes into);
  Result ioctl(Thread& thread, uint32_t request, uint64_t argument) override;

  void fields(auto& archive) { archive(copy_); }

 private:
  using Visitor = std::function<bool(const volume::Listed&)>;

  void list_copy(Thread& thread, const Visitor& visit);

  std::vector<DirectoryEntry> copy_;
};

}  // namespace understudy::runtime::fs
