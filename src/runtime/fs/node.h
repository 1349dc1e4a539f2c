// Anything that a path can name: a file of the volume or of the host, or one that is made up.
//
// Methods that take a Thread may end its call, with an error or to wait for the host. The call is
// then run again from its start, so a handler looks everything up before it changes anything.
#pragma once

#include <sys/stat.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/paths.h"
#include "runtime/kernel/file.h"
#include "volume/inode.h"

namespace understudy::runtime::fs {

using volume::Attributes;
using Xattrs = std::map<std::string, Bytes, std::less<>>;

class Mapping;

// As st_dev shows them.
enum class Device : uint8_t { kVolume = 40, kHost, kMadeUp };

struct NodeKey {
  Device device{};
  uint64_t inode = 0;

  auto operator<=>(const NodeKey&) const = default;  // NOLINT(modernize-use-nullptr)
  void fields(auto& archive) { archive(device, inode); }
};

// What a lookup will need next, so that one question to the host can cover it all.
struct Ahead {
  std::string_view rest_of_path;
  bool content = false;
};

struct DirectoryEntry {
  std::string name;
  uint64_t inode = 0;
  uint8_t type = 0;  // DT_*
};

class Node : public Object {
 public:
  Node() = default;
  explicit Node(uint32_t mode) : type_(mode & S_IFMT) {}

  uint32_t type() const { return type_; }
  bool is_directory() const { return type_ == S_IFDIR; }
  bool is_link() const { return type_ == S_IFLNK; }
  bool is_regular() const { return type_ == S_IFREG; }

  virtual NodeKey key() const = 0;
  virtual Attributes attributes() const = 0;
  virtual Xattrs xattrs() const { return {}; }
  virtual std::string path() const = 0;  // Absolute, and free of links.
  struct stat status() const;
  virtual StreamOwnership* stream_ownership() const { return nullptr; }  // See File.

  // Directories, knowing nothing of mounts or permissions. A missing child is null, and neither
  // "." nor ".." is a child.
  virtual Ref<Node> child(Thread&, std::string_view /*name*/, const Ahead&) { fail(ENOTDIR); }
  virtual Ref<Node> parent(Thread&) { fail(ENOTDIR); }
  virtual std::vector<DirectoryEntry> entries(Thread&) { fail(ENOTDIR); }

  // Symbolic links. Some in /proc lead straight to a node, whatever their text says.
  virtual std::string target(Thread&) { fail(EINVAL); }
  virtual Ref<Node> direct_target(Thread&) { return nullptr; }

  // This file, with its content at hand. Only then may it be read or opened.
  virtual Ref<Node> with_content(Thread&) { return Ref<Node>(this); }
  virtual size_t read(uint64_t /*offset*/, MutableBytes /*into*/) const { return 0; }
  // The caller has checked permissions.
  virtual Ref<File> open(Thread& thread, int flags);

  // A call's result does not tell how it changed a file, so whatever decides that is given here.
  void digest_change(std::initializer_list<uint64_t> numbers, std::string_view text = {}) const;

  Locks& locks() { return locks_; }  // Of the volume's files. See OpenFile::locks().
  Mapping* mapping() const { return mapping_; }
  void set_mapping(Mapping* mapping) { mapping_ = mapping; }

  void save(Writer& writer) const override { writer(type_, locks_); }
  void load(Reader& reader) override { reader(type_, locks_); }

 private:
  uint32_t type_ = 0;
  Locks locks_;
  Mapping* mapping_ = nullptr;  // It holds this node, and clears the pointer when it ends.
};

std::string join_path(std::string_view directory, std::string_view name);
std::string_view directory_of(std::string_view path);
std::string_view last_name_of(std::string_view path);
// Removes the first name and the slashes before it. Empty at the end of the path.
std::string_view take_name(std::string_view& path);
// For files outside the volume: the same on every replica, and after a reload.
uint64_t inode_for_path(std::string_view path);

}  // namespace understudy::runtime::fs
