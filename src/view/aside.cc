#include "view/aside.h"

#include <algorithm>
#include <set>

#include "base/aliases.h"
#include "base/codec.h"
#include "base/originals.h"
#include "base/paths.h"
#include "base/set_aside.h"
#include "view/pins.h"
#include "volume/host_tree.h"

namespace understudy::view {
namespace {

namespace fs = std::filesystem;

using Names = std::set<std::string>;

constexpr std::string_view kAlsoOutside = "is also mounted outside the data folder";
constexpr std::string_view kShared = "is on a network file system";
constexpr std::string_view kReadOnly = "is on a read-only mount";
constexpr const char* kFiles = "files";
constexpr const char* kList = "names";
// These are there only while the flags of a child, or of the folder itself, are lifted.
constexpr const char* kChildPins = "child-flags";
constexpr const char* kFolderPins = "folder-flags";
constexpr const char* kNote = "README.txt";
constexpr std::string_view kNoteText =
    R"(The folder above belongs to a server that runs under Understudy. Its current files are NOT on this
disk under that name, and NOT in any backup or snapshot in which you find this note.

"files" has what the folder held before `understudy init`. It has not been updated since.
`understudy cover --remove` moves it back.

To save the current files, name the folder itself in the backup job, or use `understudy export`.
)";

Path path_to(const Fd& fd) {
  return fmt::format("/proc/self/fd/{}", fd.get());
}

Fd open_child(const Fd& folder, const std::string& name) {
  return Fd(openat(folder.get(), name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

// Only such a file can have flags, and opening any other may act on a device.
Fd open_plain(const Fd& folder, const std::string& name) {
  const Fd found(openat(folder.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  fstat(found.get(), &status);
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return {};
  return Fd(::open(path_to(found).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

uint64_t inode_of(const Fd& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 ? status.st_ino : 0;
}

struct Lifted {
  std::string name;
  uint64_t inode = 0;
  uint32_t pins = 0;
};

Lifted decode_lifted(ByteView record) try { return decode<Lifted>(record); } catch (const Error&) {
  return {};  // It was cut short, before anything was lifted.
}

void sync(const Fd& file) {
  must(fsync(file.get()), "cannot write to the disk");
}

// fsck wants its folder where it is, and would make another.
Names children_of(const Fd& folder) {
  Names names;
  for (const Path& child : fs::directory_iterator(path_to(folder))) names.insert(child.filename());
  names.erase("lost+found");
  return names;
}

// Services and packages make their folders anew at a boot.
bool has_only_folders(const Path& top) {
  bool only_folders = true;
  volume::walk_host(
      top, [&](const volume::HostItem& item) { only_folders &= S_ISDIR(item.status.st_mode); },
      [](const volume::HostItem&) {});
  return only_folders;
}

void remove_empty_folders(const Path& top) {
  volume::walk_host(
      top, [](const volume::HostItem&) {},
      [](const volume::HostItem& item) {
        must(unlinkat(item.entry.directory, item.entry.name, AT_REMOVEDIR), "cannot remove {}",
             item.entry.name);
      });
}

// Other machines may be using the files, or moving them too.
bool may_be_shared(std::string_view type) {
  constexpr std::array kTypes{"nfs",  "nfs4",  "cifs",   "smb3",     "9p",   "afs",
                              "ceph", "ocfs2", "lustre", "virtiofs", "gfs2", "fuse"};
  return std::ranges::count(kTypes, type.substr(0, type.find('.'))) > 0;
}

// One folder and its aside folder. That has `files` only while the list of names is valid.
class Aside {
 public:
  Aside(const Fd& folder, Path name) : folder_(folder), name_(std::move(name)) {
    must(fstat(folder.get(), &before_), "cannot inspect {}", name_.string());
    if (!has_files_aside("", folder.get())) return;
    open();
    files_ = open_child(aside_, kFiles);
    if (files_) {
      listed_ = decode<Names>(read_file(path_to(aside_) / kList));
    } else if (errno != ENOENT) {
      throw SystemError(errno, "cannot open " + shown());
    }
    for (const char* record : {kChildPins, kFolderPins}) pin_again(record);
  }

  // The top gets an aside folder even for nothing, which shows after a boot that it was covered.
  void fill(const Names& staying, const Path& top) {
    if (!files_) {
      listed_ = children_of(folder_);
      if (aside_) listed_.erase(kAsideFolder);
      if (name_ != top && std::ranges::includes(staying, listed_)) return;
    }
    unpinned(folder_, ".", kFolderPins, [&] { move_in(staying); });
  }

  void empty() {
    if (aside_) unpinned(folder_, ".", kFolderPins, [&] { move_out(); });
  }

 private:
  void move_in(const Names& staying) {
    if (!files_) begin();
    const Names aside = children_of(files_);
    Names moving;
    for (const std::string& name : children_of(folder_)) {
      if (listed_.contains(name) && !aside.contains(name) && !staying.contains(name)) {
        moving.insert(name);
      }
    }
    move(moving, folder_, files_);
    if (const auto other = find_newcomer()) {
      throw Error("{} was put there after `init`, and the group does not have it",
                  (name_ / *other).string());
    }
  }

  void move_out() {
    if (files_) {
      const Names aside = children_of(files_);
      if (const auto other = find_newcomer(); other && !aside.empty()) {
        throw Error(
            "{} was put there after `init`, so the files from before stay in {}: move them out, or "
            "remove that folder",
            (name_ / *other).string(), shown());
      }
      for (const std::string& name : children_of(folder_)) {
        if (aside.contains(name)) remove_empty_folders(path_to(folder_) / name);
      }
      move(aside, files_, folder_);
      must(unlinkat(aside_.get(), kFiles, AT_REMOVEDIR), "cannot remove {}", shown());
      sync(aside_);
    }
    for (const char* name : {kList, kNote, kFolderPins}) unlinkat(aside_.get(), name, 0);
    must(unlinkat(folder_.get(), kAsideFolder, AT_REMOVEDIR), "cannot remove {}", shown());
    finish();
  }

  std::string shown() const { return name_ / kAsideFolder; }

  // Whoever may write in the folder may exchange it at any time.
  void open() {
    aside_ = open_child(folder_, kAsideFolder);
    struct stat status {};
    if (!aside_ || fstat(aside_.get(), &status) != 0 || !is_aside_folder(kAsideFolder, status)) {
      throw Error("{} is not root's, with mode {:o}", shown(), kAsideMode);
    }
  }

  void create() {
    must(mkdirat(folder_.get(), kAsideFolder, kAsideMode), "cannot create {}", shown());
    if (!has_files_aside("", folder_.get())) unlinkat(folder_.get(), kAsideFolder, AT_REMOVEDIR);
    open();
  }

  void begin() {
    if (!aside_) create();
    write(kNote, bytes_of(kNoteText));
    write(kList, encode(listed_));
    sync(aside_);
    must(mkdirat(aside_.get(), kFiles, S_IRWXU), "cannot create a folder in {}", shown());
    sync(aside_);
    sync(folder_);
    files_ = open_file(path_to(aside_) / kFiles, O_RDONLY | O_DIRECTORY);
  }

  void write(const char* name, ByteView content) const {
    const Fd file = open_file(path_to(aside_) / name, O_WRONLY | O_CREAT | O_TRUNC);
    write_at(file.get(), content, 0);
    sync(file);
  }

  // The flags are on record meanwhile, so that they outlast a crash.
  void unpinned(const Fd& file, const std::string& name, const char* record,
                const std::function<void()>& work) {
    const uint32_t pins = pins_of(file);
    if (pins == 0) return work();
    const Path whole = tidy(name_ / name);
    std::exception_ptr failure;
    try {
      if (!aside_) {
        set_pins(file, 0, whole);
        create();
      }
      write(record, encode(Lifted{name, inode_of(file), pins}));
      sync(aside_);
      set_pins(file, 0, whole);
      work();
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    set_pins(file, pins, whole);
    unlinkat(aside_.get(), record, 0);
    if (failure) std::rethrow_exception(failure);
  }

  void pin_again(const char* record) const {
    const Path path = path_to(aside_) / record;
    if (!exists(path)) return;
    const Lifted lifted = decode_lifted(read_file(path));
    for (const Fd* place : {&folder_, &files_}) {
      const Fd file = open_plain(*place, lifted.name);
      if (file && inode_of(file) == lifted.inode) set_pins(file, lifted.pins, name_ / lifted.name);
    }
    fs::remove(path);
  }

  void move(const Names& names, const Fd& from, const Fd& to) {
    std::exception_ptr first;
    for (const std::string& name : names) {
      const auto rename = [&] {
        return renameat2(from.get(), name.c_str(), to.get(), name.c_str(), RENAME_NOREPLACE);
      };
      if (rename() == 0) continue;
      try {
        unpinned(open_plain(from, name), name, kChildPins,
                 [&] { must(rename(), "cannot move {}", (name_ / name).string()); });
      } catch (const Error&) {
        if (!first) first = std::current_exception();
      }
    }
    sync(files_);
    finish();
    if (first) std::rethrow_exception(first);
  }

  void finish() const {
    const std::array times{before_.st_atim, before_.st_mtim};
    futimens(folder_.get(), times.data());
    sync(folder_);
  }

  std::optional<std::string> find_newcomer() const {
    const Names aside = children_of(files_);
    for (const std::string& name : children_of(folder_)) {
      const bool is_original = listed_.contains(name) && !aside.contains(name);
      if (name != kAsideFolder && !is_original && !has_only_folders(path_to(folder_) / name)) {
        return name;
      }
    }
    return std::nullopt;
  }

  const Fd& folder_;
  Path name_;
  struct stat before_ {};
  Fd aside_;
  Fd files_;
  Names listed_;
};

// Unlike /proc, or an overlay, whose changes land elsewhere.
bool holds_its_own_files(const Mount& mount) {
  return mount.source.starts_with("/dev/") || mount.type == "tmpfs" || mount.type == "zfs";
}

std::string describe(const Path& place, std::string_view obstacle) {
  return fmt::format(
      "{} {}, so its files from before `init` stay in place. A snapshot or a backup of that file "
      "system shows them as current ones",
      place.string(), obstacle);
}

std::vector<Path> places_in(const Disks& disks, const Path& name) {
  std::vector<Path> places = disks.points_below(name);
  places.insert(places.begin(), name);
  return places;
}

// Why the children of that folder, in `top`, must stay where they are. Empty if they need not.
std::string_view obstacle(const Disks& disks, const Path& name, const Path& top) {
  const Mount own = disks.holding(name);
  const bool is_inner = !is_within(top, own.point);
  if (may_be_shared(own.type)) return kShared;
  if (disks.is_also_outside(name, top)) return kAlsoOutside;
  if (is_inner ? std::ranges::all_of(disks.names_of(name), &Alias::is_read_only)
               : own.is_read_only) {
    return kReadOnly;
  }
  return is_inner && !holds_its_own_files(own) ? "is not on a disk" : "";
}

class Walk {
 public:
  // It is told which of the folder's children lead to mounts.
  using Step = std::function<void(Aside&, const Names& staying, std::string_view obstacle)>;

  Walk(Path top, Step step) : top_(std::move(top)), step_(std::move(step)) {}

  void run(const Fd& top) {
    visit(open_child(top, "."), top_);
    if (first_) throw Error("{}", *first_);
  }

 private:
  void visit(const Fd& folder, const Path& name) try {
    must(folder.get(), "cannot open {}", name.string());
    if (may_be_shared(disks_.holding(name).type)) return;
    Names ways;
    for (const Path& point : disks_.points_below(name)) {
      ways.insert(*point.lexically_relative(name).begin());
    }
    for (const std::string& way : ways) {
      const Fd inner = open_child(folder, way);
      if (inner && !is_looked_after(name / way)) visit(inner, name / way);
    }
    Aside aside(folder, name);
    step_(aside, ways, obstacle(disks_, name, top_));
  } catch (const std::exception& error) {
    if (!first_) first_ = error.what();
    return;
  }

  // Under another name, as a data folder.
  bool is_looked_after(const Path& name) const {
    return std::ranges::any_of(disks_.names_of(name), [&](const Alias& alias) {
      return std::ranges::count(covers_, alias.name, &Cover::point) > 0;
    });
  }

  Path top_;
  Step step_;
  Disks disks_;
  std::vector<Cover> covers_ = list_covers();
  std::optional<std::string> first_;
};

}  // namespace

void set_aside(const Fd& folder, const Path& name) {
  Walk(name, [&](Aside& aside, const Names& staying, std::string_view obstacle) {
    if (obstacle.empty()) aside.fill(staying, name);
    if (obstacle == kAlsoOutside) aside.empty();  // 0.5.0 moved such files too.
  }).run(folder);
}

std::string describe_unmovable(const Path& name) {
  const Disks disks;
  for (const Path& place : places_in(disks, name)) {
    if (const std::string_view why = obstacle(disks, place, name); !why.empty())
      return describe(place, why);
  }
  if (const std::optional<Path> point = disks.part_mounted_outside(name)) {
    return fmt::format(
        "{} is a bind mount of a part of {}, and shows its files from before `init`: mount it "
        "again",
        point->string(), name.string());
  }
  return "";
}

std::string describe_unmovable_file_system(const std::vector<std::string>& folders,
                                           bool trusts_mounts) {
  const Disks disks;
  for (const Path folder : folders) {
    const Path top = place_of(folder);
    for (const Path& place : places_in(disks, top)) {
      const std::string_view why = obstacle(disks, place, top);
      const bool is_sure = trusts_mounts || (disks.holding(place).options + ",").starts_with("ro,");
      if (why.empty() || why == kAlsoOutside || (why == kReadOnly && !is_sure)) continue;
      return describe(place, why);
    }
  }
  return "";
}

void put_back(const Fd& folder, const Path& name) {
  Walk(name, [](Aside& aside, const Names&, std::string_view) { aside.empty(); }).run(folder);
}

}  // namespace understudy::view
