// The server's view: the host's tree, with folders of the volume and made-up ones mounted on it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

class Mounts {
 public:
  enum class Kind : uint8_t { kMadeUp, kScratch, kLogs, kData };

  struct Mount {
    Kind kind{};
    std::string path;         // As configured until it is mounted, and then free of links.
    std::string volume_path;  // Empty for kMadeUp.
    std::string leads_to;     // Free of links, once the configured folders are being ordered.
    Ref<Node> covered;
    Ref<Node> root;
    std::vector<Ref<Node>> guards;  // Whoever enters must be able to search these too.
  };

  void clear();
  // Mounting needs the host's answers, so it is left to the first call that needs the root.
  void plan();
  // Fails for as long as a data folder cannot be provided, so the server never runs without one.
  const Ref<Node>& root(Thread& thread);

  // After the recorded way to a data folder has changed.
  void follow_ways();

  // What is mounted on a directory, or else the directory.
  Ref<Node> enter(Ref<Node> directory) const;
  // What ".." means there.
  Ref<Node> parent_of(Thread& thread, Ref<Node> directory) const;
  bool is_mount(const Node& directory) const;
  bool is_at_or_above_mount(const Node& directory) const;

  size_t still_planned() const { return planned_.size(); }
  // Null if no mount leads to it, or another hides it.
  Ref<VolumeNode> visible_directory(Inode inode) const;
  // As in /proc/self/mountinfo, where the host's tree is 1.
  int id_of(const Mount& mount) const { return 2 + static_cast<int>(&mount - mounted_.data()); }
  // Of the innermost mount that holds the directory. Zero if none does.
  int id_of_holder(Inode directory) const;
  // As st_dev shows it. Each data folder has its own.
  int device_of(const Node& node) const;
  // The scratch or logs folder that a host file shows through, or once did. Otherwise null.
  Ref<VolumeNode> folder_over(const Node& file) const;
  // Where the server sees a directory of the volume.
  std::string path_of(std::string_view volume_path) const;
  std::vector<Inode> data_folders() const;
  const std::vector<Mount>& all() const { return mounted_; }

  void fields(auto& archive) { archive(root_, planned_, mounted_, is_ordered_); }

 private:
  using Step = std::function<Ref<Node>(Node& directory, std::string_view name)>;

  const Mount* holder_of(Inode directory) const;
  void order(Thread& thread);
  void mount(Thread& thread, Mount mount);
  Ref<Node> make_way(Thread& thread, std::string path) const;
  std::string resolve(Thread& thread, const std::string& path) const;
  Ref<Node> walk(Thread& thread, std::string path, const Step& step) const;

  Ref<Node> root_;
  std::vector<Mount> planned_;
  std::vector<Mount> mounted_;
  bool is_ordered_ = false;
};

Mounts& mounts();

}  // namespace understudy::runtime::fs
