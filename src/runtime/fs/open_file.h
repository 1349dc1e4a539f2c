// An open file that came from a path.
#pragma once

#include <set>

#include "runtime/fs/node.h"

namespace understudy::runtime::fs {

class HostNode;

class OpenFile : public File {
 public:
  OpenFile() = default;
  OpenFile(Ref<Node> node, int flags);
  ~OpenFile() override;

  Node& node() const { return *node_; }
  // The same, under the name by which this file was opened, as its watchers must hear of it.
  Node& named_node() const;
  Locks& locks() override;
  Result lock_error() override;
  uint64_t position() const override { return position_; }

  bool is_seekable() const override { return true; }
  Result seek(Thread& thread, int64_t offset, int whence) override;
  Result fcntl(Thread& thread, int command, uint64_t argument) override;
  struct stat status() const override {
    return node_->status();
  }
  std::string link_text() const override;
  void descriptor_closed(Pid pid) override;

  void save(Writer& writer) const override;
  void load(Reader& reader) override;

  // The host's file and its new copy in the volume have the same locks from now on.
  static void share_locks(const HostNode& original, const Ref<Node>& copy);
  // After that, whatever has the host's file open goes on with the copy.
  static void move_to_copy(const HostNode& original, const Ref<Node>& copy);
  // One for each time that the file was fetched from the host and then mapped.
  static std::set<Mapping*> mappings_of(const HostNode& original);
  static void save_outside_files(Writer& writer);
  static void load_outside_files(Reader& reader);

 protected:
  void set_position(uint64_t position) { position_ = position; }

 private:
  Ref<Node> node_;
  uint64_t position_ = 0;
};

// Opened with O_PATH.
class PathFile : public Saved<PathFile, OpenFile> {
 public:
  static constexpr std::string_view kKind = "path";
  using Saved::Saved;

  void fields(auto&) {}
};

// Ends the call with EBADF, or with `otherwise` if the descriptor is a socket, a pipe or the like.
OpenFile& open_file_at(Thread& thread, int descriptor, int otherwise);

// Sockets, pipes and the like are given a node that only describes them.
Ref<Node> node_of(File& file);

}  // namespace understudy::runtime::fs
