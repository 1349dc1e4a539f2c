// Makes a volume's first checkpoint from directories on this host.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/paths.h"
#include "base/set_aside.h"
#include "volume/builder.h"
#include "volume/data_folders.h"
#include "volume/host_file.h"
#include "volume/host_name.h"
#include "volume/nfs4_acl.h"
#include "volume/pipeline.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

// For the volume's results, which are negated errno values.
int64_t expect(int64_t result, std::string_view path) {
  if (result < 0) throw SystemError(-result, fmt::format("cannot import {}", path));
  return result;
}

[[noreturn]] void refuse_aside(const std::string& folder) {
  throw Error(
      "the files of {} have been moved into its {}, since they are from before an earlier `init`. "
      "To import them all the same, stop this host's cover services and run `understudy cover "
      "--remove`. Otherwise move that folder away",
      folder, kAsideFolder);
}

// With chattr(1), in a way that restrains the server. The volume has no such flags.
bool is_flagged(const HostItem& item) {
  struct statx status {};
  ::statx(item.entry.directory, item.entry.name, AT_SYMLINK_NOFOLLOW, 0, &status);
  return (status.stx_attributes & (STATX_ATTR_IMMUTABLE | STATX_ATTR_APPEND)) != 0;
}

std::string read_link(const HostEntry& entry, std::string_view path) {
  std::string target(PATH_MAX, 0);
  target.resize(must(::readlinkat(entry.directory, entry.name, target.data(), PATH_MAX),
                     "cannot read {}", path));
  return target;
}

// All of an item but its content.
struct Original {
  std::string name;
  std::string path;
  struct stat status {};
  FileSystem::Xattrs xattrs;
  bool is_flagged = false;
};

// The caller's thread lists the directories and changes the volume. Others read the host's files.
class Importer {
 public:
  Importer(Builder& builder, const TrustedXattrs& trusted)
      : builder_(builder), files_(builder.files()), trusted_(trusted) {}

  void import(const Import& import) {
    inspect_ = import.inspect;
    takes_stale_files_ = import.takes_stale_files;
    top_ = kRootInode;
    for (const Path& name : Path(import.to).relative_path()) {
      if (name.empty()) continue;
      int64_t next = files_.lookup(top_, name.native());
      if (next == -ENOENT)
        next = files_.create(top_, name.native(), {.mode = S_IFDIR | 0755}, now_);
      top_ = expect(next, import.to);
    }
    // A cover may be moving them, and the listing may then have neither name.
    const auto require_in_place = [&] {
      if (!takes_stale_files_ && has_files_aside(import.from)) refuse_aside(import.to);
    };
    require_in_place();
    walk_host(
        import.from, std::bind_front(&Importer::enter, this),
        [this](const HostItem&) { names_.then([this] { leave(); }); },
        std::bind_front(&Importer::pass, this));
    names_.finish();
    contents_.finish();
    require_in_place();
  }

  Copied copied() const { return copied_; }

 private:
  static constexpr Inode kFurtherName = 0;
  static constexpr Inode kAside = ~Inode{0};  // The aside folder, or a child of it.

  struct Copy {
    Inode inode = 0;
    Original original;
  };

  struct Content {
    Inode inode = 0;
    std::string path;
    std::vector<HostFile::Piece> pieces;
    std::vector<Extent> reserved;
  };

  // On any thread.
  Original study(const HostItem& item) const {
    Original original{item.entry.name, item.trail.shown(), item.status, item.xattrs(),
                      is_flagged(item)};
    if (const auto more = trusted_.find(HostIdentity::of(item.status)); more != trusted_.end()) {
      original.xattrs.insert(more->second.begin(), more->second.end());
    }
    if (const auto list = original.xattrs.find(kNfs4Acl);
        list != original.xattrs.end() && names_someone(list->second)) {
      throw Error(
          "cannot import {}: its NFSv4 access list names users or groups, and would not be "
          "enforced. Copy the files to a local disk, and give them POSIX lists with `setfacl`",
          original.path);
    }
    if (S_ISREG(item.status.st_mode)) inspect_(original.path, {});
    return original;
  }

  void enter(const HostItem& item) {
    names_.then([this, original = study(item)] {
      open_.push_back({open_.empty() ? top_ : add(original), original});
    });
  }

  void leave() {
    finish(open_.back().inode, open_.back().original);
    open_.pop_back();
  }

  void pass(HostLot lot) {
    names_.add([this, lot = std::move(lot)] {
      std::vector<Original> originals;
      lot.visit([&](const HostItem& item) { originals.push_back(study(item)); });
      return std::bind_front(&Importer::add_lot, this, lot.directory, std::move(originals));
    });
  }

  void add_lot(const SharedFd& directory, const std::vector<Original>& originals) {
    std::vector<Copy> small;
    uint64_t bytes = 0;
    for (const Original& original : originals) {
      const Inode inode = add(original, directory->get());
      finish(inode, original);
      const uint64_t size = original.status.st_size;
      if (inode == kFurtherName || inode == kAside || !S_ISREG(original.status.st_mode)) continue;
      if (size == 0 && original.status.st_blocks == 0) continue;
      if ((bytes += size) > HostFile::kLongestPiece) {
        copy_small(directory, std::exchange(small, {}));
        bytes = size;
      }
      if (size > HostFile::kLongestPiece) {
        copy_large(directory, inode, original);
      } else {
        small.push_back({inode, original});
      }
    }
    copy_small(directory, std::move(small));
  }

  Inode parent() const {
    const auto is_made = [](const Copy& open) { return open.inode != kAside; };
    return std::find_if(open_.rbegin(), open_.rend(), is_made)->inode;
  }

  Inode add(const Original& original, int directory = -1) {
    const struct stat& status = original.status;
    const std::string& path = original.path;
    if (is_aside_folder(original.name, status)) {
      if (!takes_stale_files_) refuse_aside(Path(path).parent_path());
      return kAside;
    }
    if (open_.back().inode == kAside && open_.rbegin()[1].inode != kAside) return kAside;
    const HostIdentity identity = HostIdentity::of(status);
    if (const auto first = linked_.find(identity); first != linked_.end()) {
      expect(files_.link(first->second, parent(), original.name, now_), path);
      return kFurtherName;
    }
    // Not earlier, since this moves the access time that its other names show.
    const std::string target =
        S_ISLNK(status.st_mode) ? read_link({directory, original.name.c_str()}, path) : "";
    const NewInode what{.mode = status.st_mode, .device = status.st_rdev, .target = target};
    const Inode inode = expect(files_.create(parent(), original.name, what, now_), path);
    if (!S_ISDIR(status.st_mode) && status.st_nlink > 1) linked_[identity] = inode;
    if (S_ISREG(status.st_mode) && status.st_size > 0) {
      expect(files_.truncate(inode, status.st_size, now_), path);
    }
    return inode;
  }

  void finish(Inode inode, const Original& original) {
    if (inode == kFurtherName || inode == kAside) return;
    ++copied_.files;
    if (!original.xattrs.empty() && files_.store_xattrs(inode, original.xattrs, now_) != 0) {
      throw Error("cannot import {}: its extended attributes are more than the volume can hold",
                  original.path);
    }
    if (original.is_flagged && copied_.refused++ == 0) copied_.first_refused = original.path;
    const struct stat& status = original.status;
    files_.change(inode,
                  {status.st_mode, status.st_uid, status.st_gid, status.st_atim, status.st_mtim},
                  now_);
  }

  static HostFile open(const SharedFd& directory, const Original& original) {
    return {{directory->get(), original.name.c_str()}, original.status, original.path};
  }

  void copy_small(const SharedFd& directory, std::vector<Copy> copies) {
    if (copies.empty()) return;
    contents_.add([this, directory, copies = std::move(copies)] {
      std::vector<Content> contents;
      for (const auto& [inode, original] : copies) {
        const HostFile file = open(directory, original);
        Content& content = contents.emplace_back(Content{inode, original.path});
        content.reserved = file.find_pieces(
            [&](Extent piece) { content.pieces.push_back(file.read(piece, inspect_)); });
      }
      return [this, contents = std::move(contents)] {
        for (const Content& content : contents) store(content);
      };
    });
  }

  void copy_large(const SharedFd& directory, Inode inode, const Original& original) {
    const auto file = std::make_shared<const HostFile>(open(directory, original));
    Content content{inode, original.path};
    content.reserved = file->find_pieces([&](Extent piece) {
      contents_.add([this, file, piece, content]() mutable {
        content.pieces.push_back(file->read(piece, inspect_));
        return std::bind_front(&Importer::store, this, std::move(content));
      });
    });
    contents_.then(std::bind_front(&Importer::store, this, std::move(content)));
  }

  void store(const Content& content) {
    for (const auto& [offset, bytes] : content.pieces) {
      expect(files_.write(content.inode, offset, bytes, std::nullopt), content.path);
      copied_.bytes += bytes.size();
      builder_.write_back_if_due();
    }
    for (const Extent extent : content.reserved) {
      expect(builder_.reserve(content.inode, extent), content.path);
    }
  }

  Builder& builder_;
  FileSystem& files_;
  const TrustedXattrs& trusted_;
  FileTime now_ = std::chrono::system_clock::now().time_since_epoch();
  Import::Inspect inspect_;
  bool takes_stale_files_ = false;
  Inode top_ = kRootInode;
  std::vector<Copy> open_;  // What has been entered and not left.
  std::map<HostIdentity, Inode> linked_;
  Copied copied_;
  Pipeline contents_;
  Pipeline names_;
};

// Resolves the sources, and drops an import that another one covers.
std::vector<Import> checked(std::vector<Import> imports, const Folder& folder) {
  std::ranges::sort(imports, [](const Import& a, const Import& b) { return a.to < b.to; });
  std::vector<Import> kept;
  for (const Import& import : imports) {
    if (!std::filesystem::is_directory(import.from)) {
      throw Error(
          "the data folder {} is not a directory on this host; create it, or correct `data`",
          import.from.string());
    }
    const Path from = std::filesystem::canonical(import.from);
    if (is_within(std::filesystem::weakly_canonical(folder->name()), from)) {
      throw Error("the state folder lies inside the data folder {}; move it out", from.string());
    }
    const auto covers = [&](const Import& other) { return is_within(import.to, other.to); };
    if (std::ranges::none_of(kept, covers)) kept.emplace_back(import).from = from;
  }
  return kept;
}

}  // namespace

Copied create(const Folder& folder, const std::vector<Import>& imports, Index index, Bytes note,
              const TrustedXattrs& trusted, std::string_view host_name) try {
  const std::vector<Import> sources = checked(imports, folder);
  Builder builder(folder);
  Importer importer(builder, trusted);
  DataFolders folders;
  for (const Import& import : sources) {
    importer.import(import);
    folders.push_back(import.to);
  }
  if (!folders.empty()) expect(record_data_folders(builder.files(), folders), "so many folders");
  expect(record_host_name(builder.files(), host_name), "the host's name");
  builder.commit(index, std::move(note));
  return importer.copied();
} catch (const std::filesystem::filesystem_error& error) {
  throw SystemError(error.code().value(), fmt::format("cannot import {}", error.path1().string()));
}

}  // namespace understudy::volume
