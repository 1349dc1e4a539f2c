#include "volume/host_tree.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <algorithm>
#include <memory>

#include "base/error.h"
#include "volume/pipeline.h"

namespace understudy::volume {
namespace {

constexpr size_t kLargestLot = 64;

// Listing leaves the access time alone, where that is allowed.
Fd open_directory(const HostEntry& entry, const Trail& trail) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  int opened = ::openat(entry.directory, entry.name, kFlags | O_NOATIME);
  if (opened < 0 && errno == EPERM) opened = ::openat(entry.directory, entry.name, kFlags);
  return Fd(must(opened, "cannot open {}", trail.shown()));
}

struct Child {
  std::string name;
  bool may_be_directory = true;
};

struct stat status_of(const HostEntry& entry, const Trail& trail) {
  struct stat status {};
  must(::fstatat(entry.directory, entry.name, &status, AT_SYMLINK_NOFOLLOW), "cannot inspect {}",
       trail.shown());
  return status;
}

// The first name comes last.
std::vector<Child> children_of(const Fd& directory, const Trail& trail) {
  std::vector<Child> children;
  alignas(dirent64) std::array<char, 32 * kKiB> buffer;
  while (const ssize_t size = must(::getdents64(directory.get(), buffer.data(), buffer.size()),
                                   "cannot list {}", trail.shown())) {
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer.at(at));
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") {
        children.push_back({entry->d_name, entry->d_type == DT_DIR || entry->d_type == DT_UNKNOWN});
      }
      at += entry->d_reclen;
    }
  }
  std::ranges::sort(children, std::greater(), &Child::name);
  return children;
}

class HostWalk {
 public:
  HostWalk(const Path& above, const HostVisit& enter, const HostVisit& leave, const HostPass& pass)
      : descent_(open_file(above, O_PATH | O_DIRECTORY)),
        enter_(enter),
        leave_(leave),
        pass_(pass) {
    for (const Path& name : above.relative_path()) trail_.push(name.native());
  }

  void run(std::string top) {
    visit({std::move(top)});
    while (!open_.empty()) {
      std::vector<Child>& children = open_.back().children;
      if (children.empty()) {
        pass_lot();
        descent_.leave(trail_);
        finish(open_.back());
        open_.pop_back();
        continue;
      }
      Child child = std::move(children.back());
      children.pop_back();
      visit(std::move(child));
    }
    pass_lot();
  }

 private:
  struct Visit {
    std::string name;
    struct stat status {};
    std::vector<Child> children;  // Those that are still to come.
  };

  void visit(Child child) {
    Visit visit{std::move(child.name)};
    if (child.may_be_directory) {
      trail_.push(visit.name);
      visit.status = status_of({descent_.here(), visit.name.c_str()}, trail_);
      trail_.pop();
    }
    if (S_ISDIR(visit.status.st_mode)) return descend(std::move(visit));
    lot_.push_back(std::move(visit.name));
    if (lot_.size() == kLargestLot) pass_lot();
  }

  void descend(Visit visit) {
    pass_lot();
    trail_.push(visit.name);
    const HostEntry entry{descent_.here(), visit.name.c_str()};
    enter_({entry, visit.status, trail_});
    Fd directory = open_directory(entry, trail_);
    visit.children = children_of(directory, trail_);
    if (visit.children.empty()) return finish(visit);
    descent_.enter(std::move(directory));
    open_.push_back(std::move(visit));
  }

  void pass_lot() {
    if (!lot_.empty()) pass_({descent_.share(), trail_.abridged(), std::exchange(lot_, {})});
  }

  void finish(const Visit& visit) {
    leave_({{descent_.here(), visit.name.c_str()}, visit.status, trail_});
    trail_.pop();
  }

  Descent descent_;
  const HostVisit& enter_;
  const HostVisit& leave_;
  const HostPass& pass_;
  Trail trail_;
  std::vector<std::string> lot_;
  std::vector<Visit> open_;
};

}  // namespace

std::string HostEntry::short_path() const {
  return fmt::format("/proc/self/fd/{}/{}", directory, name);
}

HostIdentity HostIdentity::of(const Fd& file) {
  struct stat status {};
  must(::fstat(file.get(), &status), "cannot inspect an open file");
  return of(status);
}

void Descent::enter(Fd child) {
  above_.push_back(HostIdentity::of(*here_));
  here_ = std::make_shared<Fd>(std::move(child));
}

void Descent::leave(const Trail& trail) {
  here_ = std::make_shared<Fd>(
      must(::openat(here(), "..", O_PATH | O_CLOEXEC), "cannot leave {}", trail.shown()));
  if (HostIdentity::of(*here_) != above_.back()) {
    throw Error("{} was moved while it was being copied", trail.shown());
  }
  above_.pop_back();
}

FileSystem::Xattrs HostItem::xattrs(std::string_view prefix) const {
  const std::string path = entry.short_path();
  std::array<char, XATTR_LIST_MAX> names;
  const ssize_t length = ::llistxattr(path.c_str(), names.data(), names.size());
  if (length < 0 && errno == ENOTSUP) return {};
  must(length, "cannot list the attributes of {}", trail.shown());
  FileSystem::Xattrs found;
  std::array<uint8_t, XATTR_SIZE_MAX> value;
  for (const char* name = names.data(); name < names.data() + length; name += strlen(name) + 1) {
    if (!std::string_view(name).starts_with(prefix)) continue;
    const size_t size = must(::lgetxattr(path.c_str(), name, value.data(), value.size()),
                             "cannot read attribute {} of {}", name, trail.shown());
    found[name] = copy_of(ByteView(value).first(size));
  }
  return found;
}

void HostLot::visit(const HostVisit& each) const {
  Trail inner = trail;
  for (const std::string& name : names) {
    inner.push(name);
    const HostEntry entry{directory->get(), name.c_str()};
    const struct stat status = status_of(entry, inner);
    if (S_ISDIR(status.st_mode))
      throw Error("{} was replaced while it was being copied", inner.shown());
    each({entry, status, inner});
    inner.pop();
  }
}

void walk_host(const Path& top, const HostVisit& enter, const HostVisit& leave,
               const HostPass& pass) {
  const Path whole = std::filesystem::absolute(top);
  HostWalk(whole.parent_path(), enter, leave, pass)
      .run(whole.has_filename() ? whole.filename() : ".");
}

void walk_host(const Path& top, const HostVisit& enter, const HostVisit& leave) {
  walk_host(top, enter, leave, [&](const HostLot& lot) {
    lot.visit([&](const HostItem& item) {
      enter(item);
      leave(item);
    });
  });
}

void survey_host(const Path& top, const HostVisit& visit) {
  Pipeline pipeline;
  const auto pass = [&](HostLot lot) {
    pipeline.add([&visit, lot = std::move(lot)] {
      lot.visit(visit);
      return [] {};
    });
  };
  walk_host(
      top, visit, [](const HostItem&) {}, pass);
  pipeline.finish();
}

void remove_tree(const Path& top) {
  walk_host(
      top,
      [](const HostItem& item) {
        if (S_ISDIR(item.status.st_mode))
          ::fchmodat(item.entry.directory, item.entry.name, S_IRWXU, 0);
      },
      [](const HostItem& item) {
        const int flags = S_ISDIR(item.status.st_mode) ? AT_REMOVEDIR : 0;
        must(::unlinkat(item.entry.directory, item.entry.name, flags), "cannot remove {}",
             item.trail.shown());
      });
}

void move_children(const Path& from, const Path& to) {
  namespace fs = std::filesystem;
  for (const Path& child : std::vector<Path>(fs::directory_iterator(from), {})) {
    // Moving a directory writes its "..".
    const fs::file_status status = fs::symlink_status(child);
    const bool is_closed = is_directory(status) && ::eaccess(child.c_str(), W_OK) != 0;
    if (is_closed) fs::permissions(child, fs::perms::owner_write, fs::perm_options::add);
    fs::rename(child, to / child.filename());
    if (is_closed) fs::permissions(to / child.filename(), status.permissions());
  }
  sync_directory(to);
}

}  // namespace understudy::volume
