// An ELF program or library, for what it says about where its code is. Nothing in it is trusted to
// be well formed. It is read through a window, so its size costs no memory.
#pragma once

#include <elf.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace understudy::runtime::code {

// Of addresses as the file was linked.
struct Span {
  uint64_t start = 0;
  uint64_t end = 0;

  bool contains(uint64_t address) const { return address >= start && address < end; }
};

class CodeFile {
 public:
  // Short only at the end of the file.
  using Read = std::function<size_t(uint64_t offset, MutableBytes into)>;

  static constexpr uint64_t kLargestText = kGiB;

  explicit CodeFile(Read read);

  // The executable segments. Empty if this is no x86-64 ELF file, or they are too large.
  const std::vector<Span>& text() const { return text_; }
  bool in_text(uint64_t address) const;
  uint64_t offset_of(uint64_t address) const;

  // At least `least` bytes unless their segment ends sooner, and `most` if they must be read. The
  // view lasts until the next call.
  ByteView bytes_at(uint64_t address, size_t least, size_t most);

  // Those that have unwind information.
  void for_each_function(const std::function<void(Span)>& visit);
  // The file's own, and every symbol that is a function.
  void for_each_entry_point(const std::function<void(uint64_t)>& visit);

 private:
  template <class T>
  std::vector<T> table(uint64_t offset, size_t count) const;
  const Elf64_Phdr* segment_of(uint64_t address) const;
  std::optional<uint64_t> unwind_information();

  Read read_;
  Elf64_Ehdr header_{};
  std::vector<Elf64_Phdr> segments_;
  std::vector<Span> text_;
  Bytes window_;
  Span in_window_;
  bool window_ends_segment_ = false;
};

}  // namespace understudy::runtime::code
