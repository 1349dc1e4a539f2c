// A file of the primary's host, as it was when it was first asked for. It is read-only.
#pragma once

#include <set>

#include "runtime/channel/host_questions.h"
#include "runtime/fs/node.h"
#include "runtime/fs/store.h"

namespace understudy::runtime::fs {

// Content is fetched whole before the file is opened, so that no read waits, and no file is ever a
// mixture of two versions or two hosts. A regular file's goes into an unnamed file of the volume,
// which costs a checkpoint nothing after the first.
class HostNode : public Saved<HostNode, Node> {
 public:
  static constexpr std::string_view kKind = "host node";
  static constexpr uint64_t kLargestFile = kGiB;
  static constexpr uint64_t kLargestListing = 4 * kMiB;

  HostNode() = default;
  HostNode(std::string path, HostFacts facts);
  ~HostNode() override;

  NodeKey key() const override { return {Device::kHost, inode_}; }
  Attributes attributes() const override;
  Xattrs xattrs() const override;
  std::string path() const override { return path_; }
  Ref<Node> child(Thread& thread, std::string_view name, const Ahead& ahead) override;
  Ref<Node> parent(Thread& thread) override;
  std::vector<DirectoryEntry> entries(Thread& thread) override;
  std::string target(Thread&) override { return facts_.target; }
  Ref<Node> with_content(Thread& thread) override;
  size_t read(uint64_t offset, MutableBytes into) const override;

  const HostFacts& facts() const { return facts_; }
  Inode stored() const { return stored_; }  // Zero until content arrives.
  // Perhaps as it was at another time, or on another host.
  bool is_same_file(const HostNode& other) const;
  // It stands in for a folder that a mount needs and the host lacks.
  bool is_made_up() const { return facts_.identity == 0; }
  // Sorted by name. Null until it has been fetched.
  const std::vector<HostName>* listing() const { return complete_ ? &listing_ : nullptr; }
  // As DT_*, if the listing has the name.
  std::optional<uint8_t> listed_type(std::string_view name) const;

  // Of all regular files that are open, remembered or being fetched.
  static uint64_t stored_bytes();
  // Programs and libraries, mostly. By path.
  static std::vector<const HostNode*> all_mapped();
  // For a folder that must stay the same node. Returns whether its owner or permissions changed.
  bool take_facts(const HostFacts& facts);

  // Fetching, which the cache drives.
  bool is_complete() const { return complete_; }
  bool is_fetching() const { return identity_.has_value() && !complete_; }
  bool awaits_pieces() const { return !awaited_.empty(); }
  int content_error() const { return content_error_; }
  void begin_content(HostFacts facts, const Piece& first);
  // False if the file has changed since the first piece. With `may_have_grown`, a file that has
  // become longer is taken to be as it was up to its earlier end.
  bool add_piece(uint64_t offset, const Piece& piece, bool may_have_grown);
  // The offset of a piece to ask for now, if there is one.
  std::optional<uint64_t> next_piece();
  void drop_content(int error = 0);

  void fields(auto& archive) {
    archive(path_, inode_, facts_, identity_, total_size_, asked_, awaited_, complete_,
            content_error_, stored_, encoded_listing_, listing_);
  }
  void restored() override;

 private:
  void enter();
  void finish_content();

  std::string path_;
  uint64_t inode_ = 0;
  HostFacts facts_;

  std::optional<uint64_t> identity_;  // Of the version being fetched.
  uint64_t total_size_ = 0;
  uint64_t asked_ = 0;
  std::set<uint64_t> awaited_;
  bool complete_ = false;
  int32_t content_error_ = 0;

  Inode stored_ = 0;
  Bytes encoded_listing_;
  std::vector<HostName> listing_;
};

}  // namespace understudy::runtime::fs
