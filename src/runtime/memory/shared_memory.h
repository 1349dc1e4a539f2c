// Anonymous memory that processes share.
#pragma once

#include "base/fd.h"
#include "runtime/kernel/content.h"

namespace understudy::runtime {

// fork does not freeze it, so a checkpoint copies its touched pages while the server waits.
class SharedMemory : public Saved<SharedMemory, Content> {
 public:
  static constexpr std::string_view kKind = "shared memory";

  SharedMemory() = default;
  explicit SharedMemory(uint64_t size) { create(size); }

  uint64_t size() const override { return size_; }
  size_t read(uint64_t offset, MutableBytes into) const override;
  int descriptor() override { return memory_.get(); }
  void punch_hole(uint64_t offset, uint64_t length) override;
  bool is_immutable() const override { return false; }
  std::string path() const override { return "/dev/zero (deleted)"; }
  uint64_t inode_number() const override { return id(); }

  void fields(Writer& writer) const;
  void fields(Reader& reader);

 private:
  void create(uint64_t size);

  uint64_t size_ = 0;
  Fd memory_;
};

}  // namespace understudy::runtime
