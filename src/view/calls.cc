#include "view/calls.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <boost/algorithm/string/split.hpp>
#include <climits>
#include <utility>

#include "base/files.h"
#include "base/hash.h"
#include "base/report.h"
#include "view/long_lists.h"

namespace understudy::view {
namespace {

constexpr std::string_view kAccessList = "system.posix_acl_access";
constexpr int kAttempts = 3;
constexpr double kForEver = 1e9;  // Seconds.
// After a longer one, a daemon may be beginning its next job.
constexpr Duration kLongestJobPause = 500ms;
constexpr uint64_t kSectorsPerBlock = volume::kBlockSize / 512;

struct stat status_of(Inode inode, const volume::Attributes& attributes) {
  struct stat status {};
  status.st_ino = inode;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.links;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device;
  status.st_size = attributes.size;
  status.st_blksize = volume::kBlockSize;
  status.st_blocks = attributes.blocks * kSectorsPerBlock;
  status.st_atim = attributes.accessed.to_timespec();
  status.st_mtim = attributes.modified.to_timespec();
  status.st_ctim = attributes.changed.to_timespec();
  return status;
}

int64_t or_refuse(int64_t result) {
  if (result < 0) throw Refusal{static_cast<int>(-result)};
  return result;
}

void reply_bytes(fuse_req_t request, ByteView bytes) {
  fuse_reply_buf(request, text_of(bytes).data(), bytes.size());
}

// A size of zero asks how much room is needed.
void reply_xattr(fuse_req_t request, ByteView bytes, size_t size) {
  if (size != 0 && size < bytes.size()) throw Refusal{ERANGE};
  size == 0 ? void(fuse_reply_xattr(request, bytes.size())) : reply_bytes(request, bytes);
}

std::vector<gid_t> groups_of(fuse_req_t request) {
  std::vector<gid_t> groups(NGROUPS_MAX);
  const int count = fuse_req_getgroups(request, NGROUPS_MAX, groups.data());
  if (count < 0) throw Refusal{EACCES};
  groups.resize(count);
  groups.push_back(fuse_req_ctx(request)->gid);
  return groups;
}

bool is_member(fuse_req_t request, gid_t group) {
  return fuse_req_ctx(request)->gid == group || std::ranges::count(groups_of(request), group) > 0;
}

// Whoever has mounted the view has the key, and so may read everything.
void pass_gates(fuse_req_t request, const Version& version) {
  const uid_t user = fuse_req_ctx(request)->uid;
  if (user == geteuid()) return;
  for (const Ownership& gate : version.gates()) {
    const uint32_t needed = user == gate.uid               ? S_IXUSR
                            : is_member(request, gate.gid) ? S_IXGRP
                                                           : S_IXOTH;
    if ((gate.permissions & needed) == 0) throw Refusal{EACCES};
  }
}

// A thread keeps its number through exec, and numbers are used again. So its name and the time of
// its start count too, and the place of its stack if that is shown.
uint64_t identify_program(pid_t thread) try {
  constexpr size_t kStart = 19;
  constexpr size_t kStack = 25;
  const Bytes status = read_file(fmt::format("/proc/{0}/task/{0}/stat", thread));
  const std::string_view text = text_of(status);
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string_view::npos) return thread;
  std::vector<std::string> fields;
  boost::split(fields, text.substr(name_end + 2), [](char each) { return each == ' '; });
  return hash_of(bytes_of(
      fmt::format("{} {} {}", text.substr(0, name_end), fields.at(kStart), fields.at(kStack))));
} catch (const SystemError&) {
  return thread;
}

// A copy that shares its blocks moves them, so only its times can tell.
bool has_only_been_copied(const Version& version, const Nodes::Node& file) {
  volume::FetchedFiles& fetched = version.fetched();
  if (!fetched.has(file.inode) || !fetched.shares_blocks(file.inode)) return false;
  const volume::Attributes now = version.attributes(file.inode);
  const volume::Attributes& then = file.as_opened;
  return std::tie(now.born, now.changed, now.size) == std::tie(then.born, then.changed, then.size);
}

}  // namespace

fuse_lowlevel_ops Calls::operations() {
  return {.init =
              [](void*, fuse_conn_info* connection) {
                connection->want |= FUSE_CAP_POSIX_ACL;
                connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
              },
          .lookup = dispatch<&Calls::lookup>,
          .forget = dispatch<&Calls::forget>,
          .getattr = dispatch<&Calls::getattr>,
          .readlink = dispatch<&Calls::readlink>,
          .open = dispatch<&Calls::open>,
          .read = dispatch<&Calls::read>,
          .release = dispatch<&Calls::release>,
          .opendir = dispatch<&Calls::opendir>,
          .readdir = dispatch<&Calls::readdir>,
          .releasedir = dispatch<&Calls::releasedir>,
          .statfs = dispatch<&Calls::statfs>,
          .getxattr = dispatch<&Calls::getxattr>,
          .listxattr = dispatch<&Calls::listxattr>,
          .lseek = dispatch<&Calls::lseek>};
}

// Each call either replies or throws.
template <auto kCall, class... Arguments>
void Calls::dispatch(fuse_req_t request, Arguments... arguments) {
  Calls& calls = *static_cast<Calls*>(fuse_req_userdata(request));
  calls.overtaken_.reset();
  calls.idle_ += Clock::now() - calls.idle_since_;
  for (int attempt = 1;; ++attempt) {
    try {
      (calls.*kCall)(request, arguments...);
    } catch (const Refusal& refusal) {
      fuse_reply_err(request, refusal.code);
    } catch (const std::exception& error) {
      if (dynamic_cast<const volume::Overtaken*>(&error) != nullptr) {
        calls.present_->discard(calls.last_used_);
        calls.overtaken_ = error.what();
        if (attempt < kAttempts) continue;
      }
      if (std::exchange(calls.complaint_, error.what()) != calls.complaint_) {
        report_warning("a call on the view fails: {}", calls.complaint_);
      }
      fuse_reply_err(request, EIO);
    }
    break;
  }
  calls.idle_since_ = Clock::now();
}

Calls::Seen Calls::as_it_is_now(NodeId id) {
  if (present_ == nullptr) throw Refusal{ENOTCONN};  // As it will be once the session has ended.
  std::shared_ptr<Version> version = present_->get();
  const Nodes::Node* node = nodes_.find(id);
  if (version) version = present_->get_for(node != nullptr ? node->inode : version->top());
  if (!version) throw Refusal{EIO};
  last_used_ = &version->fetched();
  const Inode inode = nodes_.inode_in(version, id);
  return {std::move(version), inode};
}

Calls::Seen Calls::as_it_was_opened(fuse_req_t request, NodeId id) {
  Nodes::Node* node = nodes_.find(id);
  if (node == nullptr || !node->opened_at) {
    admit(request);  // The top and a working directory are reached without a lookup.
    return as_it_is_now(id);
  }
  if (overtaken_) node->opened_at = move_to_present(id).version;
  last_used_ = &node->opened_at->fetched();
  return {node->opened_at, node->inode};
}

// A changed file cannot move even if none of it has been read, since its size and times are known.
Calls::Seen Calls::move_to_present(NodeId id) try {
  if (const Nodes::Node* node = nodes_.find(id); node != nullptr && node->opened_at) {
    const std::shared_ptr<Version> version = present_->get_for(node->inode);
    if (version) last_used_ = &version->fetched();
    if (version && has_only_been_copied(*version, *node)) return {version, node->inode};
  }
  return as_it_is_now(id);
} catch (const Refusal&) {
  throw Error("{}", overtaken_.value_or(""));
}

double Calls::lease() const {
  return std::chrono::duration<double>(present_->lease()).count();
}

bool Calls::is_gated(const Version& version, NodeId id) const {
  const bool keeps_them =
      gates_ == Gates::kAlways || (gates_ == Gates::kForALink && version.is_behind_closed_link());
  return keeps_them && id == kTopNode && !version.gates().empty();
}

// An incremental backup saves what has changed since the last one began. A write from before its
// start that it did not see would be passed over by every later one.
void Calls::admit(fuse_req_t request, bool lists) {
  if (present_ == nullptr) return;
  const uint64_t program = identify_program(fuse_req_ctx(request)->pid);
  const auto is_over = [this](const auto& each) {
    return idle_ - each.second.last_seen > kLongestJobPause;
  };
  if (const auto known = jobs_.find(program);
      known == jobs_.end() || is_over(*known) || (lists && !known->second.has_listed)) {
    std::erase_if(jobs_, is_over);
    if (!present_->catch_up()) throw Refusal{EIO};
  }
  Job& job = jobs_[program];
  job = {idle_, job.has_listed || lists};
}

void Calls::lookup(fuse_req_t request, NodeId parent, const char* name) {
  admit(request);
  const Seen before = as_it_is_now(parent);
  const int64_t child = before.version->lookup(before.inode, name);
  if (child > 0 && !present_->get_for(child)) throw Refusal{EIO};
  const auto [version, directory] = as_it_is_now(parent);
  if (is_gated(*version, parent)) pass_gates(request, *version);
  const Inode inode = or_refuse(version->lookup(directory, name));
  fuse_entry_param entry{.attr = status_of(inode, version->attributes(inode))};
  entry.ino = nodes_.remember(version, inode);
  // The kernel keeps a folder's access lists if it knew the folder by another name.
  if (S_ISDIR(entry.attr.st_mode) && nodes_.find(entry.ino)->lookups > 1) {
    fuse_lowlevel_notify_inval_inode(session_, entry.ino, -1, 0);
  }
  // It remembers no name, since that would serve every user, and a job that has not been admitted.
  entry.attr_timeout = S_ISDIR(entry.attr.st_mode) ? lease() : kForEver;
  if (fuse_reply_entry(request, &entry) != 0) nodes_.forget(entry.ino, 1);
}

void Calls::forget(fuse_req_t request, NodeId id, uint64_t lookups) {
  nodes_.forget(id, lookups);
  fuse_reply_none(request);
}

void Calls::getattr(fuse_req_t request, NodeId id, fuse_file_info*) {
  // systemd starts no service that protects a folder which it cannot inspect, the replica included.
  volume::Attributes attributes{.mode = S_IFDIR | 0555, .links = 2};
  Seen seen{.inode = volume::kRootInode};
  try {
    seen = as_it_was_opened(request, id);
  } catch (const Refusal&) {
    if (id != kTopNode) throw;
  }
  if (seen.version) attributes = seen.version->attributes(seen.inode);
  const bool may_change = present_ != nullptr && S_ISDIR(attributes.mode);
  // Were the group to return just now, these permissions would be the ones that count.
  if (may_change && !seen.version) attributes.mode = S_IFDIR | 0500;
  const struct stat status = status_of(seen.inode, attributes);
  fuse_reply_attr(request, &status, may_change ? lease() : kForEver);
}

void Calls::readlink(fuse_req_t request, NodeId id) {
  const auto [version, inode] = as_it_is_now(id);
  fuse_reply_readlink(request, version->fetched().files().read_link(inode).c_str());
}

void Calls::open(fuse_req_t request, NodeId id, fuse_file_info* file) {
  if ((file->flags & O_ACCMODE) != O_RDONLY) throw Refusal{EROFS};
  std::shared_ptr<Version> version = as_it_is_now(id).version;
  Nodes::Node& node = *nodes_.find(id);
  version->fetched().notice_opening(node.inode);
  node.as_opened = version->attributes(node.inode);
  ++node.opens;
  node.opened_at = std::move(version);
  file->keep_cache = 1;
  if (fuse_reply_open(request, file) != 0) close(id);
}

void Calls::read(fuse_req_t request, NodeId id, size_t size, off_t offset, fuse_file_info*) {
  const auto [version, inode] = as_it_was_opened(request, id);
  buffer_.resize(std::max(buffer_.size(), size));
  const MutableBytes into = MutableBytes(buffer_).first(size);
  reply_bytes(request, into.first(or_refuse(version->fetched().files().read(inode, offset, into))));
}

void Calls::lseek(fuse_req_t request, NodeId id, off_t offset, int whence, fuse_file_info*) {
  const auto [version, inode] = as_it_was_opened(request, id);
  volume::FileSystem& files = version->fetched().files();
  fuse_reply_lseek(request, or_refuse(whence == SEEK_DATA ? files.seek_data(inode, offset)
                                                          : files.seek_hole(inode, offset)));
}

void Calls::release(fuse_req_t request, NodeId id, fuse_file_info*) {
  close(id);
  fuse_reply_err(request, 0);
}

void Calls::close(NodeId id) {
  Nodes::Node* node = nodes_.find(id);
  if (node != nullptr && --node->opens == 0) node->opened_at.reset();
}

void Calls::opendir(fuse_req_t request, NodeId id, fuse_file_info* file) {
  admit(request, true);
  Seen seen = as_it_is_now(id);
  if (is_gated(*seen.version, id)) pass_gates(request, *seen.version);
  open_folders_[file->fh = ++last_handle_] = std::move(seen);
  if (fuse_reply_open(request, file) != 0) open_folders_.erase(last_handle_);
}

void Calls::readdir(fuse_req_t request, NodeId id, size_t size, off_t offset,
                    fuse_file_info* file) {
  Seen& folder = open_folders_.at(file->fh);
  if (overtaken_ && offset != 0) throw Error("{}", *overtaken_);
  if (overtaken_) folder = move_to_present(id);
  last_used_ = &folder.version->fetched();
  std::string entries(size, '\0');
  size_t used = 0;
  std::vector<Inode> listed;
  folder.version->list(folder.inode, offset, [&](const volume::Listed& entry) {
    struct stat status {};
    status.st_ino = entry.inode;
    status.st_mode = DTTOIF(entry.type);
    const size_t length = fuse_add_direntry(request, &entries[used], size - used,
                                            std::string(entry.name).c_str(), &status, entry.next);
    if (length > size - used) return false;
    used += length;
    listed.push_back(entry.inode);
    return true;
  });
  folder.version->fetched().expect_attributes(listed);
  fuse_reply_buf(request, entries.data(), used);
}

void Calls::releasedir(fuse_req_t request, NodeId, fuse_file_info* file) {
  open_folders_.erase(file->fh);
  fuse_reply_err(request, 0);
}

// Monitors ask this of every mount, so it does not count as looking.
void Calls::statfs(fuse_req_t request, NodeId) {
  struct statvfs status {};
  status.f_bsize = status.f_frsize = volume::kBlockSize;
  status.f_namemax = volume::kLongestName;
  fuse_reply_statfs(request, &status);
}

void Calls::getxattr(fuse_req_t request, NodeId id, const char* name, size_t size) {
  const auto [version, inode] = as_it_was_opened(request, id);
  // The kernel asks for that list on anyone's behalf.
  if (std::string_view(name) != kAccessList && is_gated(*version, id))
    pass_gates(request, *version);
  const volume::FileSystem::Xattrs all = version->xattrs(inode);
  const auto found = all.find(name);
  if (found == all.end()) throw Refusal{ENODATA};
  const bool is_long_list = found->first == kAccessList && size != 0 && size < found->second.size();
  const fuse_ctx& caller = *fuse_req_ctx(request);
  if (!is_long_list || may_be_reading_a_list(caller.pid)) {
    return reply_xattr(request, found->second, size);
  }
  // The kernel does not remember a list that is withdrawn while it asks, so nobody else gets this.
  or_refuse(fuse_lowlevel_notify_inval_inode(session_, id, -1, 0));
  reply_xattr(request, entries_for(found->second, caller.uid, groups_of(request)), size);
}

void Calls::listxattr(fuse_req_t request, NodeId id, size_t size) {
  const auto [version, inode] = as_it_was_opened(request, id);
  if (is_gated(*version, id)) pass_gates(request, *version);
  std::string names;
  for (const auto& [name, value] : version->xattrs(inode)) {
    if (name == kAccessList && std::cmp_greater(value.size(), getpagesize()) &&
        is_copying_attributes(fuse_req_ctx(request)->pid)) {
      throw Refusal{E2BIG};
    }
    // The kernel guards their values, and leaves their names to us.
    if (!name.starts_with("trusted.") || fuse_req_ctx(request)->uid == 0) names += name + '\0';
  }
  reply_xattr(request, bytes_of(names), size);
}

}  // namespace understudy::view
