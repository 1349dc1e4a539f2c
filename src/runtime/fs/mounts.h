// The server's view: the host's tree, with folders of the volume and made-up ones mounted on it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "runtime/fs/node.h"

namespace understudy::runtime::fs {

class Mounts {
 public:
  enum class Kind : uint8_t { kMadeUp, kScratch, kLogs, kData };

  struct Mount {
    Kind kind{};
    std::string path;         // As configured until it is mounted, and then free of links.
    std::string volume_path;  // Empty for kMadeUp.
    Ref<Node> covered;
    Ref<Node> root;
  };

  void clear();
  // Mounting needs the host's answers, so it is left to the first call that needs the root.
  void plan();
  // Fails for as long as a data folder cannot be provided, so the server never runs without one.
  const Ref<Node>& root(Thread& thread);

  // What is mounted on a directory, or else the directory.
  Ref<Node> enter(Ref<Node> directory) const;
  // What ".." means there.
  Ref<Node> parent_of(Thread& thread, Ref<Node> directory) const;
  bool is_mount(const Node& directory) const;
  bool is_at_or_above_mount(const Node& directory) const;

  bool holds_data(const std::string& volume_path) const;
  // Where the server sees a directory of the volume.
  std::string path_of(std::string_view volume_path) const;
  const std::vector<Mount>& all() const { return mounted_; }

  void fields(auto& archive) { archive(root_, planned_, mounted_, served_data_); }

 private:
  void mount(Thread& thread, Mount mount);
  Ref<Node> make_way(Thread& thread, std::string path) const;

  Ref<Node> root_;
  std::vector<Mount> planned_;
  std::vector<Mount> mounted_;
  std::set<std::string> served_data_;  // Volume paths, from every start so far.
};

Mounts& mounts();

}  // namespace understudy::runtime::fs
