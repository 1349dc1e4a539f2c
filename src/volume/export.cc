// Writes a volume out as a plain tree. Everything is created anew, relative to an open directory,
// so no name or link that a client made can lead outside the target. What the target refuses costs
// only that item. The caller's thread reads the volume and makes the directories. Others make the
// rest.
#include <fcntl.h>

#include <unordered_map>

#include "volume/data_folders.h"
#include "volume/export_item.h"
#include "volume/pipeline.h"
#include "volume/scratch.h"
#include "volume/tree_copy.h"
#include "volume/ways.h"

namespace understudy::volume {
namespace {

constexpr size_t kLargestLot = 128;
constexpr uint64_t kBytesPerLot = kMiB;
constexpr uint64_t kLargestHeld = 4 * kMiB;  // A larger file is written as it is read.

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
    run();
    send_lot();
    pipeline_.finish();
    links_->finish();
    must(::syncfs(top.get()), "cannot sync {}", target.string());
    return std::move(copied_);
  }

 private:
  struct Job {
    ItemToMake item;
    FileSystem::Xattrs xattrs;
    Made made;
    Shortfall shortfall;

    void dress(int directory) {
      if (made.error == 0)
        shortfall = set_attributes({directory, item.name.c_str()}, item.attributes, xattrs);
    }
  };

  HostEntry entry_of(const Item& item) const { return {descent_->here(), item.name.c_str()}; }

  bool enter(const Item& directory) override {
    send_lot();
    const HostEntry entry = entry_of(directory);
    Job job{{directory.name, directory.attributes, depth_ == 0}};
    job.made = make_beside_others(entry.directory, job.item, room_);
    if (!report(trail_, job)) return false;
    descent_->enter(Fd(
        must(::openat(entry.directory, entry.name, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
             "cannot export {}", trail_.shown())));
    ++depth_;
    return true;
  }

  // Only now does it get its default access list, which its children must not inherit.
  void leave(const Item& directory) override {
    send_lot();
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
    pipeline_.then([=, this, parent = descent_->share(), trail = trail_.abridged()] {
      const Shortfall shortfall =
          set_attributes({parent->get(), directory.name.c_str()}, attributes, xattrs);
      if (!directory.is_above) report(trail, shortfall);
    });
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
    if (item.attributes.links > 1 || is_large(item)) return copy_at_once(item);
    if (lot_.empty()) (lot_trail_ = trail_.abridged()).pop();
    lot_.push_back(read(item));
    bytes_in_lot_ += item.attributes.blocks * kBlockSize;
    for (const auto& [name, value] : lot_.back().xattrs)
      bytes_in_lot_ += name.size() + value.size();
    if (lot_.size() == kLargestLot || bytes_in_lot_ >= kBytesPerLot) send_lot();
    return false;
  }

  void send_lot() {
    if (lot_.empty()) return;
    bytes_in_lot_ = 0;
    pipeline_.add([this, directory = descent_->share(), trail = lot_trail_,
                   jobs = std::exchange(lot_, {})]() mutable {
      for (Job& job : jobs) {
        job.made = make_beside_others(directory->get(), job.item, room_);
        job.dress(directory->get());
      }
      return std::bind_front(&Exporter::report_lot, this, std::move(trail), std::move(jobs));
    });
  }

  bool copy_at_once(const Item& item) {
    const HostEntry entry = entry_of(item);
    const bool is_known = links_->knows(item.inode);
    send_lot();
    pipeline_.finish();
    const int link_error = is_known ? links_->add_name(item.inode, entry) : 0;
    if (is_known && link_error == 0) {
      if (cut_short_.contains(item.inode))
        report_loss(trail_, copied_.incomplete, "is cut short too");
      return false;
    }
    Job job = read(item);
    job.made = make_alone(entry.directory, job.item);
    if (job.made.error == 0 && item.attributes.links > 1) links_->remember(item.inode, entry);
    if (!job.made.cut_short.empty()) cut_short_.insert(item.inode);
    job.dress(entry.directory);
    if (is_known) {
      job.shortfall.lacks.push_back(fmt::format(
          "its hard link to earlier names, and is a copy ({})", std::strerror(link_error)));
    }
    return report(trail_, job);
  }

  static bool is_large(const Item& item) {
    return item.attributes.blocks * kBlockSize > kLargestHeld;
  }

  Job read(const Item& item) {
    Job job{{item.name, item.attributes, depth_ == 0, files_.read_link(item.inode)},
            files_.xattrs(item.inode)};
    if (!S_ISREG(item.attributes.mode)) return job;
    job.item.reserved = files_.reserved_past_end(item.inode);
    if (is_large(item)) {
      job.item.write_data = std::bind_front(&Exporter::stream, this, item.inode);
      return job;
    }
    std::vector<std::pair<uint64_t, Bytes>> pieces;
    read_content(item.inode, [&](uint64_t offset, ByteView piece) {
      pieces.emplace_back(offset, copy_of(piece));
      return true;
    });
    job.item.write_data = [pieces = std::move(pieces)](const Fd& file) {
      for (const auto& [offset, piece] : pieces) {
        if (const int error = write_piece(file, offset, piece)) return error;
      }
      return 0;
    };
    return job;
  }

  // A file takes one write at a time, so more threads would gain nothing.
  int stream(Inode inode, const Fd& file) {
    int error = 0;
    Pipeline writer(1);
    read_content(inode, [&](uint64_t offset, ByteView piece) {
      writer.add([&file, &error, offset, bytes = copy_of(piece)] {
        return [&error, refusal = write_piece(file, offset, bytes)] {
          if (error == 0) error = refusal;
        };
      });
      return error == 0;
    });
    writer.finish();
    return error;
  }

  void report_lot(Trail trail, const std::vector<Job>& jobs) {
    for (const Job& job : jobs) {
      trail.push(job.item.name);
      if (report(trail, job)) ++copied_.files;
      trail.pop();
    }
  }

  // Returns whether it is there. A device, socket or pipe has nothing but its attributes.
  bool report(const Trail& trail, const Job& job) {
    const auto& [error, cut_short] = job.made;
    if (error == 0) {
      if (!cut_short.empty()) report_loss(trail, copied_.incomplete, cut_short);
      report(trail, job.shortfall);
      return true;
    }
    const uint32_t mode = job.item.attributes.mode;
    const std::string what = fmt::format(
        "is missing{} ({})", S_ISDIR(mode) ? ", with all that is in it" : "", std::strerror(error));
    if (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode)) {
      report_loss(trail, copied_.incomplete, what);
    } else {
      report_refusal(trail, what);
    }
    return false;
  }

  void report(const Trail& trail, const Shortfall& shortfall) {
    if (shortfall.rounds_times) ++copied_.rounded;
    if (shortfall.lacks.empty()) return;
    report_refusal(trail, fmt::format("lacks {}", fmt::join(shortfall.lacks, ", ")));
  }

  void report_refusal(const Trail& trail, std::string_view what) {
    if (copied_.refused == 0) copied_.first_refused = trail.shown();
    report_loss(trail, copied_.refused, what);
  }

  std::optional<Descent> descent_;
  size_t depth_ = 0;
  std::optional<Links> links_;
  std::set<Inode> cut_short_;
  std::map<Inode, Way> guards_;
  bool knows_guards_ = false;
  std::vector<Job> lot_;  // Of the present directory.
  Trail lot_trail_;
  uint64_t bytes_in_lot_ = 0;
  std::shared_mutex room_;
  Pipeline pipeline_;
};

}  // namespace

Copied export_tree(FileSystem& files, const std::vector<std::string>& paths, const Path& target,
                   OnDamage on_damage, const Follower& follower) try {
  Exporter exporter(files, paths, on_damage, follower);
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
