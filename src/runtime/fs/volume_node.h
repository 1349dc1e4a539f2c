// A file of the replicated volume: in a data folder, a scratch folder or a logs folder.
#pragma once

#include <set>
#include <typeinfo>

#include "runtime/fs/node.h"
#include "runtime/fs/store.h"
#include "volume/closed_folders.h"

namespace understudy::runtime::fs {

class RegularFile;

// There is at most one for an inode, and it keeps the inode alive. Methods that change the file
// return a negative errno on failure, and leave permissions to the caller.
class VolumeNode : public Saved<VolumeNode, Node> {
 public:
  static constexpr std::string_view kKind = "volume node";

  VolumeNode() = default;
  VolumeNode(Inode inode, uint32_t mode, bool is_log);
  ~VolumeNode() override;

  static Ref<VolumeNode> of(Inode inode, bool is_log);
  static std::vector<VolumeNode*> all();  // By inode.
  // As await_portion(), for an inode that need not exist.
  [[nodiscard]] static Result await_record(Thread& thread, Inode inode);
  // Ends the call, parked, unless the inode and its extended attributes are warm.
  static void await_inode(Thread& thread, Inode inode);
  // Null if the node is of another kind.
  static VolumeNode* from(Node& node) {
    return typeid(node) == typeid(VolumeNode) ? static_cast<VolumeNode*>(&node) : nullptr;
  }

  Inode inode() const { return inode_; }
  // Itself, or the one that it was last found in. The volume's root if there is none.
  Inode directory() const;
  const std::string& name() const { return name_; }  // There. Empty for a directory.
  // In a logs folder, regular files stay empty: what is written to them goes to the local disk.
  bool is_log() const { return is_log_; }
  // In a snapshot, and so only to be read.
  bool is_past() const { return volume::tag_of(inode_) != 0; }
  // `.snapshots/rescued`, or a file in it, which can only be read or removed.
  bool is_rescued() const { return is_rescued_; }
  bool is_read_only() const { return is_past() || is_rescued_; }
  // It has one of its own once its folder has left for another group. See closures.h.
  volume::Closure closure() const { return closure_; }
  void set_closure(volume::Closure closure) { closure_ = closure; }

  NodeKey key() const override { return {Device::kVolume, inode_}; }
  Attributes attributes() const override { return store().attributes(inode_); }
  Xattrs xattrs() const override { return store().xattrs(inode_); }
  std::string path() const override;
  Ref<Node> child(Thread& thread, std::string_view name, const Ahead& ahead) override;
  Ref<Node> parent(Thread& thread) override;
  std::vector<DirectoryEntry> entries(Thread& thread) override;
  std::string target(Thread& thread) override;
  size_t read(uint64_t offset, MutableBytes into) const override;
  Ref<File> open(Thread& thread, int flags) override;

  // The node for an inode that this directory holds under `name`.
  Ref<VolumeNode> named(Inode inode, std::string_view name);
  // For path(). The volume itself knows only the paths of directories.
  void set_name(Ref<VolumeNode> directory, std::string_view name);
  // A file may have several names, and each opening keeps its own, through renames too. `opening`
  // is its id. A call on one first makes its name the node's.
  void opened(uint64_t opening);
  void closed(uint64_t opening) { opened_as_.erase(opening); }
  void use_name_of(uint64_t opening);
  std::string path_of(uint64_t opening) const;
  void renamed(const VolumeNode& from, std::string_view old_name, VolumeNode& to,
               std::string_view new_name);
  // For a file that was reached by its handle. Until it is found by a name, it counts as lying in
  // `directory`, and its path is "/", as on Linux.
  void assume_directory(Ref<VolumeNode> directory);

  // Only such a file, from O_TMPFILE, may be linked when it has no links.
  bool awaits_name() const { return awaits_name_; }
  void set_awaits_name(bool awaits) { awaits_name_ = awaits; }

  // The descriptions that are open for writing. See RegularFile::is_saver().
  void add_writer(RegularFile& writer) { writers_.insert(&writer); }
  void remove_writer(RegularFile& writer);
  bool has_writers() const { return !writers_.empty(); }
  bool has_savers() const;
  bool has_sure_savers() const;
  void tell_writers_of_emptying(Pid emptier, bool leaves_header);
  void give_up_room();  // That was kept for its content.

  // Moves whenever it may have come to share more blocks with another file.
  uint64_t times_shared() const { return times_shared_; }
  void note_shared() { ++times_shared_; }

  // As await_portion(), for the inode, or for all that changing the bytes [start, end) will read.
  [[nodiscard]] Result await_attributes(Thread& thread) const;
  [[nodiscard]] Result await_change(Thread& thread, uint64_t start, uint64_t end) const;
  // Both, ending the call.
  void await_erasure(Thread& thread, uint64_t start, uint64_t end) const;
  // Likewise for a directory's path, and the first names of each folder above it.
  void await_path(Thread& thread) const;

  Result write(uint64_t offset, ByteView bytes);
  Result allocate(uint64_t offset, uint64_t length, bool keep_size);
  Result zero_range(uint64_t offset, uint64_t length, bool keep_size);
  Result punch_hole(uint64_t offset, uint64_t length);
  // Returns `result`. If that refuses the file more content, its old version is rescued.
  Result noting_refusal(Result result) const;

  void fields(auto& archive) {
    archive(inode_, is_log_, is_rescued_, closure_, awaits_name_, times_shared_, directory_, name_,
            opened_as_);
  }
  void restored() override { enter(); }

 private:
  struct Name {
    Ref<VolumeNode> directory;
    std::string name;
  };

  void enter();
  Ref<VolumeNode> rescued_folder();

  Inode inode_ = 0;
  bool is_log_ = false;
  bool awaits_name_ = false;
  bool is_rescued_ = false;
  volume::Closure closure_{};
  std::set<RegularFile*> writers_;  // In no order that replicas share.
  uint64_t times_shared_ = 0;
  Ref<VolumeNode> directory_;
  std::string name_;
  std::map<uint64_t, Name> opened_as_;
};

}  // namespace understudy::runtime::fs
