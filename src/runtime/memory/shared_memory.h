// Anonymous memory that processes share.
#pragma once

#include <map>
#include <memory>

#include "base/fd.h"
#include "runtime/kernel/content.h"

namespace understudy::runtime {

// Its pages are not among its fields: see checkpoint/shared_image.h.
class SharedMemory : public Saved<SharedMemory, Content> {
 public:
  static constexpr std::string_view kKind = "shared memory";

  SharedMemory() = default;
  explicit SharedMemory(uint64_t size);
  ~SharedMemory() override;

  static const std::map<int32_t, SharedMemory*>& all();
  // Not negative, and that of no other.
  int32_t number() const { return number_; }
  virtual bool outlives_processes() const { return false; }

  uint64_t size() const override { return size_; }
  size_t read(uint64_t offset, MutableBytes into) const override;
  int descriptor() override { return memory_->get(); }
  void punch_hole(uint64_t offset, uint64_t length) override;
  void freeze() const;
  bool is_frozen() const override;
  AddressRange thaw(AddressRange range) override;
  bool is_immutable() const override { return false; }
  std::string path() const override { return "/dev/zero (deleted)"; }
  uint64_t inode_number() const override { return id(); }

  void fields(Writer& writer) const { writer(number_, size_); }
  void fields(Reader& reader);

 private:
  void create();

  int32_t number_ = -1;
  uint64_t size_ = 0;
  std::shared_ptr<const Fd> memory_;  // A checkpoint may need it for longer.
};

}  // namespace understudy::runtime
