// Answers the kernel's calls on a view, one at a time.
#pragma once

#include <fuse_lowlevel.h>

#include "view/nodes.h"
#include "view/present.h"

namespace understudy::view {

class Calls {
 public:
  // Without a present, it shows a folder that can be inspected and not entered.
  Calls(Present* present, Gates gates) : present_(present), gates_(gates) {}

  void attach(fuse_session* session) { session_ = session; }

  // For a session whose user data is a Calls.
  static fuse_lowlevel_ops operations();

 private:
  struct Seen {
    std::shared_ptr<Version> version;
    Inode inode = 0;
  };

  template <auto kCall, class... Arguments>
  static void dispatch(fuse_req_t request, Arguments... arguments);

  Seen as_it_is_now(NodeId id);
  // For calls that may come through an open file, with no sign of that.
  Seen as_it_was_opened(fuse_req_t request, NodeId id);
  // For what is open, once its version has been overtaken. Fails the call if the node has changed.
  Seen move_to_present(NodeId id);
  double lease() const;
  bool is_gated(const Version& version, NodeId id) const;
  void admit(fuse_req_t request, bool lists = false);

  void lookup(fuse_req_t request, NodeId parent, const char* name);
  void forget(fuse_req_t request, NodeId id, uint64_t lookups);
  void getattr(fuse_req_t request, NodeId id, fuse_file_info* file);
  void readlink(fuse_req_t request, NodeId id);
  void open(fuse_req_t request, NodeId id, fuse_file_info* file);
  void read(fuse_req_t request, NodeId id, size_t size, off_t offset, fuse_file_info* file);
  void lseek(fuse_req_t request, NodeId id, off_t offset, int whence, fuse_file_info* file);
  void release(fuse_req_t request, NodeId id, fuse_file_info* file);
  void opendir(fuse_req_t request, NodeId id, fuse_file_info* file);
  void readdir(fuse_req_t request, NodeId id, size_t size, off_t offset, fuse_file_info* file);
  void releasedir(fuse_req_t request, NodeId id, fuse_file_info* file);
  void statfs(fuse_req_t request, NodeId id);
  void getxattr(fuse_req_t request, NodeId id, const char* name, size_t size);
  void listxattr(fuse_req_t request, NodeId id, size_t size);

  void close(NodeId id);

  Present* present_;
  Gates gates_;
  fuse_session* session_ = nullptr;
  Nodes nodes_;
  struct Job {
    Duration last_seen{};  // By `idle_`.
    bool has_listed = false;
  };
  std::unordered_map<uint64_t, Job> jobs_;  // By their programs.
  Duration idle_{};  // Between calls. Waiting for the view is no pause of a job's.
  Instant idle_since_ = Clock::now();
  std::unordered_map<uint64_t, Seen> open_folders_;
  uint64_t last_handle_ = 0;
  const volume::FetchedFiles* last_used_ = nullptr;  // Only to compare: it may be gone.
  std::optional<std::string> overtaken_;             // Why this call is being made again, if it is.
  std::string complaint_;
  Bytes buffer_;
};

}  // namespace understudy::view
