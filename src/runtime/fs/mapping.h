// A regular file that is mapped, or loaded as a program.
#pragma once

#include "base/fd.h"
#include "runtime/fs/node.h"
#include "runtime/kernel/content.h"

namespace understudy::runtime::fs {

// The volume cannot be mapped, so the server maps a copy in memory: the pages. While they exist,
// reads come from them and writes go to both. What the server stores in them reaches the volume at
// each cut and when the last mapping ends. That must be invisible, since replicas cut at different
// times: so the file's blocks are reserved beforehand, and its times are left alone.
//
// Stores are noticed instead at points that all replicas share, by hashing slices of the file.
// Each hash goes into the digest, and one that has changed moves the modification time.
class Mapping : public Saved<Mapping, Content> {
 public:
  static constexpr std::string_view kKind = "mapping";

  Mapping() = default;
  explicit Mapping(Ref<Node> node);
  ~Mapping() override;

  // There is at most one for a node.
  static Ref<Mapping> of(Node& node);
  static void write_back_all();
  // Whether the server can change some file without a system call.
  static bool any_is_writable();
  // After each entry: unless it has just done so, looks at the next few slices of the files that
  // can be stored to.
  static void sweep();
  static void save_sweep(Writer& writer);
  static void load_sweep(Reader& reader);

  Node& node() const { return *node_; }
  uint64_t size() const override { return size_; }
  size_t read(uint64_t offset, MutableBytes into) const override;
  int descriptor() override;
  bool is_immutable() const override { return node_->key().device != Device::kVolume; }
  std::string path() const override { return node_->path(); }
  uint64_t inode_number() const override { return node_->key().inode; }

  bool allow_stores() override;
  void sync(uint64_t offset, uint64_t length) override;
  bool is_reserved() const { return reserved_; }

  bool has_pages() const { return static_cast<bool>(pages_); }
  size_t read_pages(uint64_t offset, MutableBytes into) const;
  // Each follows a change that has been made in the volume.
  void follow_write(uint64_t offset, ByteView bytes);
  void follow_size();
  void follow_hole(uint64_t offset, uint64_t length);
  void follow_time() { hash_slices(0, size_); }

  void fields(auto& archive) { archive(node_, size_, reserved_, slice_hashes_); }
  void restored() override;

 private:
  Fd copy_to_memory() const;
  void write_back();
  // Returns whether any slice that overlaps the range has changed.
  bool hash_slices(uint64_t offset, uint64_t length);
  void notice_stores(uint64_t offset, uint64_t length);

  Ref<Node> node_;
  uint64_t size_ = 0;
  bool reserved_ = false;
  std::vector<uint64_t> slice_hashes_;  // Empty unless reserved.
  Fd pages_;
};

}  // namespace understudy::runtime::fs
