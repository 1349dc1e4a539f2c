// Writes a volume out as a plain tree. Everything is created anew, relative to an open directory,
// so no name or link that a client made can lead outside the target. What the target refuses costs
// only that item.
#include <fcntl.h>

#include <unordered_map>

#include "volume/data_folders.h"
#include "volume/export_attributes.h"
#include "volume/scratch.h"
#include "volume/tree_copy.h"
#include "volume/ways.h"

namespace understudy::volume {
namespace {

// Gives files their further names. A second link to each waits in a folder of its own, where the
// depth and the modes of the tree cannot put it out of reach.
class Links {
 public:
  explicit Links(const Path& target) : path_(target / "links-XXXXXX") {
    must(::mkdtemp(path_.data()) != nullptr ? 0 : -1, "cannot write to {}", target.string());
    folder_ = open_file(path_, O_PATH | O_DIRECTORY);
  }

  bool knows(Inode inode) const { return errors_.contains(inode); }

  void remember(Inode inode, const HostEntry& entry) {
    const std::string name = std::to_string(inode);
    ::unlinkat(folder_.get(), name.c_str(), 0);
    const int result = ::linkat(entry.directory, entry.name, folder_.get(), name.c_str(), 0);
    errors_[inode] = result < 0 ? errno : 0;
  }

  // Returns an errno, or zero.
  int add_name(Inode inode, const HostEntry& entry) {
    int& error = errors_.at(inode);
    if (error != 0) return error;
    const std::string name = std::to_string(inode);
    if (::linkat(folder_.get(), name.c_str(), entry.directory, entry.name, 0) == 0) return 0;
    if (errno != EMLINK) return errno;
    // The waiting link takes the last place.
    error = EMLINK;
    const int moved =
        ::renameat2(folder_.get(), name.c_str(), entry.directory, entry.name, RENAME_NOREPLACE);
    return moved == 0 ? 0 : EMLINK;
  }

  void finish() const { remove_tree(path_); }

 private:
  std::string path_;
  Fd folder_;
  std::unordered_map<Inode, int> errors_;  // Why a file can get no more names.
};

class Exporter : public TreeCopy {
 public:
  using TreeCopy::TreeCopy;

  Copied write_to(const Path& target) {
    const Fd top = open_file(target, O_RDONLY | O_DIRECTORY);
    descent_.emplace(open_file(target, O_PATH | O_DIRECTORY));
    links_.emplace(target);
    despite_damage([&] { find_guards(); });
    Copied copied = run();
    links_->finish();
    must(::syncfs(top.get()), "cannot sync {}", target.string());
    return copied;
  }

 private:
  HostEntry entry_of(const Item& item) const { return {descent_->here(), item.name.c_str()}; }

  bool enter(const Item& directory) override {
    const HostEntry entry = entry_of(directory);
    if (::mkdirat(entry.directory, entry.name, S_IRWXU) != 0) return miss(directory, errno);
    if (!start_afresh(directory)) return false;
    descent_->enter(Fd(
        must(::openat(entry.directory, entry.name, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
             "cannot export {}", trail_.shown())));
    ++depth_;
    return true;
  }

  // Only now does it get its default access list, which its children must not inherit.
  void leave(const Item& directory) override {
    descent_->leave(trail_);
    --depth_;
    Attributes attributes = directory.attributes;
    FileSystem::Xattrs xattrs;
    if (const auto way = guards_.find(directory.inode); way != guards_.end()) {
      const auto& [mode, uid, gid, access_acl] = way->second;
      std::tie(attributes.mode, attributes.uid, attributes.gid) = std::tie(mode, uid, gid);
      if (!access_acl.empty()) xattrs["system.posix_acl_access"] = access_acl;
    } else {
      xattrs = xattrs_of(directory);
      xattrs.erase(kMirrorAttribute);
    }
    if (!knows_guards_ && depth_ == 0) {
      attributes.mode &= S_IFMT | S_IRWXU;
    }
    const Shortfall shortfall = set_attributes(entry_of(directory), attributes, xattrs);
    if (!directory.is_above) report(shortfall);
  }

  // In the volume, the folders above the data folders, past and present, are all open.
  void find_guards() {
    const Ways ways = recorded_ways(files_);
    DataFolders folders = data_folders(files_);
    std::ranges::copy(former_data_folders(files_), std::back_inserter(folders));
    for (const Path data : folders) {
      Path path = "/";
      int64_t inode = kRootInode;
      for (const Path& name : data.parent_path().relative_path()) {
        path /= name;
        if ((inode = files_.lookup(inode, name.native())) < 0) break;
        const Way guard = guard_of(ways, path, data);
        Way& known = guards_.try_emplace(inode, guard).first->second;
        if (known != guard) known = kClosedWay;
      }
    }
    knows_guards_ = true;
  }

  bool copy_file(const Item& item) override {
    const HostEntry entry = entry_of(item);
    const bool is_known = links_->knows(item.inode);
    const int link_error = is_known ? links_->add_name(item.inode, entry) : 0;
    if (is_known && link_error == 0) {
      if (cut_short_.contains(item.inode)) report_loss(copied_.incomplete, "is cut short too");
      return false;
    }
    const FileSystem::Xattrs xattrs = files_.xattrs(item.inode);
    if (!make(item) || !start_afresh(item)) return false;
    if (item.attributes.links > 1) links_->remember(item.inode, entry);
    Shortfall shortfall = set_attributes(entry, item.attributes, xattrs);
    if (is_known) {
      shortfall.lacks.push_back(fmt::format("its hard link to earlier names, and is a copy ({})",
                                            std::strerror(link_error)));
    }
    report(shortfall);
    return true;
  }

  bool make(const Item& item) {
    const HostEntry entry = entry_of(item);
    const uint32_t mode = item.attributes.mode;
    if (S_ISREG(mode)) return make_regular(item);
    const int result =
        S_ISLNK(mode)
            ? ::symlinkat(files_.read_link(item.inode).c_str(), entry.directory, entry.name)
            : ::mknodat(entry.directory, entry.name, (mode & S_IFMT) | S_IRUSR | S_IWUSR,
                        item.attributes.device);
    return result == 0 || miss(item, errno);
  }

  bool make_regular(const Item& item) {
    const HostEntry entry = entry_of(item);
    Fd file(::openat(entry.directory, entry.name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file) return miss(item, errno);
    int error = 0;
    std::vector<Extent> reserved;
    try {
      reserved = files_.reserved_past_end(item.inode);
      error = write_data(item.inode, file);
    } catch (const Damaged&) {
      discard(item);
      throw;
    }
    const bool has_all_data = error == 0;
    if (has_all_data && ::ftruncate(file.get(), item.attributes.size) != 0) error = errno;
    if (error == 0) reserve(file, item.attributes.size, reserved);
    const off_t size = ::lseek(file.get(), 0, SEEK_END);
    // A part of a file would take the room that others need.
    const bool is_kept = has_all_data || error == EFBIG;
    const int closing_error = ::close(file.release()) != 0 ? errno : 0;
    if (!is_kept || closing_error != 0) {
      discard(item);
      return miss(item, is_kept ? closing_error : error);
    }
    if (error == 0) return true;
    cut_short_.insert(item.inode);
    report_loss(
        copied_.incomplete,
        fmt::format("is cut short at {} of {} bytes, and lacks {} ({})", size, item.attributes.size,
                    has_all_data ? "only a final hole" : "data", std::strerror(error)));
    return true;
  }

  // It holds no data, so a target that refuses loses none. A part would take room that others need.
  static void reserve(const Fd& file, uint64_t size, const std::vector<Extent>& past_end) {
    for (const auto [offset, length] : past_end) {
      if (::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, offset, length) == 0) continue;
      std::ignore = ::ftruncate(file.get(), size);
      return;
    }
  }

  // Returns the target's errno, or zero.
  int write_data(Inode inode, const Fd& file) {
    int error = 0;
    read_content(inode, [&](uint64_t offset, ByteView piece) {
      try {
        write_at(file.get(), piece, offset);
        // Starting the disk now keeps the final sync from stalling a replica on the same disk.
        ::sync_file_range(file.get(), offset, piece.size(), SYNC_FILE_RANGE_WRITE);
      } catch (const SystemError& refusal) {
        error = refusal.code();
      }
      return error == 0;
    });
    return error;
  }

  // Only the target itself has anything to hand down.
  bool start_afresh(const Item& item) {
    const int error = depth_ == 0 ? disinherit(entry_of(item), item.attributes.mode) : 0;
    if (error != 0) discard(item);
    return error == 0 || miss(item, error);
  }

  void discard(const Item& item) {
    const int flags = S_ISDIR(item.attributes.mode) ? AT_REMOVEDIR : 0;
    must(::unlinkat(descent_->here(), item.name.c_str(), flags), "cannot remove the unfinished {}",
         trail_.shown());
  }

  // A device, socket or pipe has nothing but its attributes.
  bool miss(const Item& item, int error) {
    const uint32_t mode = item.attributes.mode;
    const std::string what = fmt::format(
        "is missing{} ({})", S_ISDIR(mode) ? ", with all that is in it" : "", std::strerror(error));
    if (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode)) {
      report_loss(copied_.incomplete, what);
    } else {
      report_refusal(what);
    }
    return false;
  }

  void report(const Shortfall& shortfall) {
    if (shortfall.rounds_times) ++copied_.rounded;
    if (shortfall.lacks.empty()) return;
    report_refusal(fmt::format("lacks {}", fmt::join(shortfall.lacks, ", ")));
  }

  void report_refusal(std::string_view what) {
    if (copied_.refused == 0) copied_.first_refused = trail_.shown();
    report_loss(copied_.refused, what);
  }

  std::optional<Descent> descent_;
  size_t depth_ = 0;
  std::optional<Links> links_;
  std::set<Inode> cut_short_;
  std::map<Inode, Way> guards_;
  bool knows_guards_ = false;
};

}  // namespace

Copied export_tree(FileSystem& files, const std::vector<std::string>& paths, const Path& target,
                   OnDamage on_damage, const Expect& expect) try {
  Exporter exporter(files, paths, on_damage, expect);
  std::filesystem::create_directories(target);
  if (!std::filesystem::is_empty(target)) {
    throw Error("{} is not empty; export to a new folder", target.string());
  }
  return exporter.write_to(target);
} catch (const std::filesystem::filesystem_error& error) {
  throw SystemError(error.code().value(), fmt::format("cannot write {}", error.path1().string()));
}

Copied export_tree(const Folder& folder, const std::vector<std::string>& paths, const Path& target,
                   OnDamage on_damage) {
  return export_tree(CommittedFiles(folder).files(), paths, target, on_damage);
}

}  // namespace understudy::volume
