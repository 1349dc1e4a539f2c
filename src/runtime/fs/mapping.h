// A regular file that is mapped, or loaded as a program.
#pragma once

#include "runtime/fs/read_ahead.h"
#include "runtime/fs/volume_node.h"
#include "runtime/kernel/paged_content.h"

namespace understudy::runtime::fs {

// The volume cannot be mapped, so the server maps pages that are copied from it when touched.
// Writes go to both. Stores reach the volume later, at moments that differ between replicas, so
// that changes nothing but the bytes: a hole is filled, or a shared block copied, at the first
// store, and times are left alone.
//
// Stores take effect instead at points that all replicas share: the end of each entry, and calls
// that read or set the file's times. There they enter the digest and move the modification time.
// A file that a crowd maps is settled only a few times a second, since that hashes much of it.
class Mapping : public Saved<Mapping, PagedContent> {
 public:
  static constexpr std::string_view kKind = "mapping";

  Mapping() = default;
  explicit Mapping(Ref<Node> node);
  ~Mapping() override;

  // There is at most one for a node.
  static Ref<Mapping> of(Node& node);
  static bool has(volume::Inode file);
  static void settle_all();
  void settle();
  // When an entry is needed for that, in monotonic time.
  static std::optional<Duration> next_settling();
  // Between entries. Adds the files that may hold stores of which the volume has yet to hear.
  static void list_unsettled(std::vector<Inode>& inodes);
  // Puts every store to them in the volume, and has the next one to each page fault.
  static void close_pages_of(const std::map<Inode, Mapping*>& files);
  // Does so for all but the scratch files that it returns, which the snapshot must leave out.
  static std::vector<Inode> prepare_snapshot();
  static void save_settling(Writer& writer);
  static void load_settling(Reader& reader);

  Node& node() const { return *node_; }
  uint64_t size() const override { return size_; }
  size_t read(uint64_t offset, MutableBytes into) const override {
    return node_->read(offset, into);
  }
  bool has_loss() const override { return is_lost({0, size_}); }
  int descriptor() override;
  PagedContent* paged() override { return is_paged_ || has_bad_block_ ? this : nullptr; }
  void punch_hole(uint64_t offset, uint64_t length) override;
  bool is_immutable() const override { return node_->key().device != Device::kVolume; }
  std::string path() const override { return node_->path(); }
  uint64_t inode_number() const override { return node_->key().inode; }
  uint8_t minor_device() const override { return static_cast<uint8_t>(node_->key().device); }

  bool is_crowded() const override;
  bool is_lost(AddressRange range) const override;
  bool is_hole(uint64_t offset) const override;
  bool can_fill_holes(AddressRange range) const override;
  void fill_hole(uint64_t offset) override;

  using PagedContent::add_stores;
  // Each follows a change that has been made in the volume.
  void follow_write(uint64_t offset, ByteView bytes);
  void follow_size();
  void follow_hole(uint64_t offset, uint64_t length);
  void follow_time();
  // From a host file to the server's own copy of it.
  void follow_copy(Ref<Node> copy);
  // Gives up the whole copy, if there is one.
  void begin_paging();
  // From the whole copy. Empty if there is none.
  Bytes copied_page(uint64_t offset) const;

  void fields(auto& archive) {
    PagedContent::fields(archive);
    archive(node_, size_, is_paged_, past_end_, unsettled_, dated_at_, calls_after_moves, has_text);
  }
  void save_common(Writer& writer) const override {
    save_admissions(writer);
    writer(node_, size_, is_paged_, dated_at_);
  }
  void restored() override;

 private:
  Result await_stored(Thread& thread, AddressRange range) override;
  void read_stored(uint64_t offset, MutableBytes pages) const override;
  void write_stored(uint64_t offset, ByteView pages) override;
  void count_stores(uint64_t difference) override;
  // Only such a file can be stored to.
  VolumeNode& in_volume() const;
  // Returns whether there were any.
  bool digest_stores();
  void date_stores();
  void keep_past_end(ByteView bytes);

  Ref<Node> node_;
  uint64_t size_ = 0;
  bool is_paged_ = false;
  bool has_bad_block_ = false;  // It is then paged too, but perhaps only on this replica.
  Bytes past_end_;              // The rest of the last page, unless it is zeros.
  uint64_t unsettled_ = 0;
  Duration dated_at_{};  // When stores last moved its time.
  ReadAhead read_ahead_;
  Fd whole_;  // Of a file that is not paged.
};

// ETXTBSY if a process runs the file, since it would see the change.
void require_not_running(const Node& node);

}  // namespace understudy::runtime::fs
