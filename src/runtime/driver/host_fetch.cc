#include "runtime/driver/host_fetch.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <deque>
#include <map>
#include <thread>

#include "base/aliases.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/originals.h"
#include "base/overloaded.h"
#include "base/paths.h"
#include "base/process.h"
#include "base/set_aside.h"
#include "runtime/channel/host_questions.h"
#include "runtime/driver/host_recheck.h"

namespace understudy::runtime {
namespace {

constexpr int kMostLinks = 40;
constexpr size_t kMostStepBytes = 32 * kKiB;
constexpr size_t kMostAclBytes = 4 * kKiB;
constexpr uint64_t kLongestKeySpelling = 64;
constexpr Duration kUncoveringTime = 3s;
constexpr Duration kUncoveringPoll = 20ms;

// Names the very file that a descriptor holds, whatever has happened to its path.
std::string path_to(const Fd& fd) {
  return fmt::format("/proc/self/fd/{}", fd.get());
}

// These would show the replica's own memory and descriptors, wherever they are mounted.
bool is_kernel_view(const Fd& fd) {
  struct statfs system {};
  must(fstatfs(fd.get(), &system), "fstatfs");
  return system.f_type == PROC_SUPER_MAGIC || system.f_type == SYSFS_MAGIC ||
         system.f_type == DEBUGFS_MAGIC || system.f_type == TRACEFS_MAGIC;
}

uint64_t this_machine() {
  static const uint64_t machine = identify_machine();
  return machine;
}

// File systems reuse an inode's number at once, so its time of birth is part of this.
uint64_t file_number_of(const Fd& fd) {
  struct statx status {};
  must(statx(fd.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "statx");
  const std::array<uint64_t, 5> parts{status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                                      static_cast<uint64_t>(status.stx_btime.tv_sec),
                                      status.stx_btime.tv_nsec};
  return hash_of(encode(parts), this_machine());
}

std::optional<Bytes> attribute_of(const Fd& fd, const std::string& name, size_t most) {
  Bytes value(most);
  const ssize_t size = getxattr(path_to(fd).c_str(), name.c_str(), value.data(), value.size());
  // Without its list, the file's mode alone could let the wrong user in.
  if (size < 0 && errno == ERANGE) throw SystemError(EACCES, "access control list");
  if (size < 0 &&
      (errno == ENODATA || errno == EOPNOTSUPP || (errno == EACCES && name.starts_with("user."))))
    return std::nullopt;
  return copy_of(ByteView(value).first(must(size, "getxattr")));
}

std::vector<std::string> attribute_names_of(const Fd& fd) {
  std::string list(XATTR_LIST_MAX, '\0');
  const ssize_t size = listxattr(path_to(fd).c_str(), list.data(), list.size());
  if (size < 0 && errno != EOPNOTSUPP) throw SystemError(errno, "listxattr");
  std::vector<std::string> names;
  for (ssize_t at = 0; at < size; at += std::ssize(names.back()) + 1) names.emplace_back(&list[at]);
  return names;
}

// In a folder like /tmp anyone could leave a marker, and so take the folder from the server.
bool is_state_folder(const Fd& fd, const struct stat& status) {
  struct stat marker {};
  if (fstatat(fd.get(), kStateMarker, &marker, AT_SYMLINK_NOFOLLOW) != 0) return false;
  return S_ISREG(marker.st_mode) && (!(status.st_mode & S_ISVTX) || marker.st_uid == status.st_uid);
}

// Other replicas' folders are known only by the marker at their top.
bool is_bound_from_a_state_folder(const Fd& fd, const Path& name) {
  return std::ranges::any_of(folders_above_source(fd, name), [](const Path& path) {
    const Fd folder(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    struct stat status {};
    return folder && fstat(folder.get(), &status) == 0 && is_state_folder(folder, status);
  });
}

// A client may give its file any name, and that must not keep a backup from being restored.
bool holds_state(const Path& folder) {
  std::error_code ignored;
  return exists(folder / "volume/manifest", ignored) || exists(folder / "log/current", ignored);
}

enum class Relation { kUnrelated, kOnTheWay, kInside };

Relation relation_to_data(const Path& path, const HostPolicy& policy) {
  Relation relation = Relation::kUnrelated;
  for (const std::string& written : policy.data) {
    for (const Path& folder : {tidy(written), beneath_covers(written).name}) {
      if (is_within(path, folder)) return Relation::kInside;
      if (is_within(folder, path)) relation = Relation::kOnTheWay;
    }
  }
  return relation;
}

// The server may want a folder that has just left `data` before its cover has learnt of that. The
// view goes first, then the guard, and last the original. Looking in that order misses none.
void await_uncovering(const Path& point, const HostPolicy& policy) {
  const auto is_the_groups = [&](const Cover& cover) {
    return cover.point == point &&
           (cover.replica == policy.replica || std::ranges::count(policy.seats, cover.replica) > 0);
  };
  const Instant deadline = Clock::now() + kUncoveringTime;
  while ((std::ranges::any_of(list_covers(), is_the_groups) ||
          std::ranges::count(list_stray_originals(), place_for_original(point)) > 0) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(kUncoveringPoll);
  }
}

// Goes down a path one name at a time, never letting the kernel follow a link, so that every file
// on the way is checked against the policy through the descriptor that is then used.
class Walker {
 public:
  // The folders above what the first `needed` bytes of the path name are left out of steps(), so
  // that it is reached at any depth.
  Walker(const HostPolicy& policy, size_t needed) : policy_(policy), needed_(needed) {
    for (const Path& path : policy.hidden) {
      struct stat status {};
      if (stat(path.c_str(), &status) == 0) hidden_.emplace_back(status.st_dev, status.st_ino);
    }
  }

  // Returns whether the last of steps() is the end of the path.
  bool walk(const std::string& path) {
    push_names(path);
    if (!enter("/")) return false;
    for (int links = 0; !names_.empty();) {
      const std::string name = std::move(names_.front());
      names_.pop_front();
      if (name == "..") {
        if (trail_.size() > 1) trail_.pop_back();
      } else if (is_full() || !enter(name)) {
        return false;
      } else if (S_ISLNK(steps_.back().facts.mode)) {
        if (++links > kMostLinks) return false;
        follow(steps_.back().facts.target);
      }
    }
    return steps_.back().path == trail_.back().path;
  }

  std::vector<WalkStep>& steps() { return steps_; }
  const Fd& end() const { return trail_.back().fd; }
  // It is under a cover, and was entered only as the way to a data folder.
  bool is_end_stale() const {
    return trail_.back().is_covered &&
           relation_to_data(trail_.back().path, policy_) != Relation::kInside;
  }

 private:
  struct Level {
    std::string path;
    Fd fd;
    bool is_covered = false;
  };

  void push_names(const Path& path) {
    auto next = names_.begin();
    for (const Path& name : path.relative_path()) {
      if (!name.empty() && name != ".") next = names_.insert(next, name) + 1;
    }
  }

  void follow(const std::string& target) {
    trail_.resize(target.starts_with('/') ? 1 : trail_.size() - 1);
    push_names(target);
  }

  bool enter(const std::string& name) {
    if (!steps_.empty() && is_above_needed(steps_.back())) {
      steps_.clear();
      step_bytes_ = 0;
    }
    const int folder = trail_.empty() ? AT_FDCWD : trail_.back().fd.get();
    WalkStep& step = steps_.emplace_back();
    step.path = trail_.empty() ? name : (Path(trail_.back().path) / name).string();
    try {
      const std::optional<Path> original = original_to_enter(step.path);
      const bool is_below_cover = !trail_.empty() && trail_.back().is_covered;
      bool is_covered = original || is_below_cover;
      if (is_covered && is_unrelated(step.path)) throw SystemError(kCovered, "covered");
      const Path location =
          original.value_or(is_below_cover ? child_despite_aside("", name, folder) : Path(name));
      Fd fd(must(openat(folder, location.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), "open"));
      // No cover need have reached it by this name, or since the boot.
      is_covered = is_covered || is_in_data_by_any_name(fd, step.path, policy_.data) ||
                   has_files_aside("", fd.get());
      if (is_covered && is_unrelated(step.path)) throw SystemError(kCovered, "covered");
      if (!is_covered && (is_within_by_any_name(fd, step.path, policy_.hidden) ||
                          is_bound_from_a_state_folder(fd, step.path)))
        throw SystemError(EACCES, "hidden");
      step.facts =
          describe(fd, is_covered && relation_to_data(step.path, policy_) == Relation::kInside);
      trail_.push_back({step.path, std::move(fd), is_covered});
    } catch (const SystemError& error) {
      step.error = error.code();
    }
    step_bytes_ += encode(step).size();
    return step.error == 0;
  }

  bool is_above_needed(const WalkStep& step) const {
    return steps_.size() == 1 && S_ISDIR(step.facts.mode) && step.path.size() < needed_;
  }

  bool is_full() const { return step_bytes_ > kMostStepBytes && !is_above_needed(steps_.back()); }

  bool is_unrelated(const Path& path) const {
    return relation_to_data(path, policy_) == Relation::kUnrelated;
  }

  std::optional<Path> original_to_enter(const Path& path) const {
    if (!original_of(path)) return std::nullopt;
    if (is_unrelated(path)) await_uncovering(path, policy_);
    return original_of(path);
  }

  HostFacts describe(const Fd& fd, bool is_data) const {
    struct stat status {};
    must(fstat(fd.get(), &status), "fstat");
    const std::pair file(status.st_dev, status.st_ino);
    if (std::count(hidden_.begin(), hidden_.end(), file) > 0 || is_kernel_view(fd) ||
        is_state_folder(fd, status)) {
      throw SystemError(EACCES, "hidden");
    }
    HostFacts facts{.mode = status.st_mode,
                    .uid = status.st_uid,
                    .gid = status.st_gid,
                    .size = static_cast<uint64_t>(status.st_size),
                    .modified = status.st_mtim,
                    .identity = identity_of(status),
                    .machine = this_machine(),
                    .file = file_number_of(fd)};
    const size_t most = is_data ? XATTR_SIZE_MAX : kMostAclBytes;
    if (S_ISLNK(status.st_mode)) {
      facts.target.resize(PATH_MAX);
      facts.target.resize(must(readlinkat(fd.get(), "", facts.target.data(), PATH_MAX), "link"));
    } else {
      facts.access_acl = attribute_of(fd, "system.posix_acl_access", most).value_or(Bytes());
    }
    if (!S_ISDIR(status.st_mode)) return facts;
    for (const std::string& name :
         is_data ? attribute_names_of(fd) : std::vector<std::string>{"system.posix_acl_default"}) {
      if (auto value = attribute_of(fd, name, most)) facts.folder_xattrs.value[name] = *value;
    }
    return facts;
  }

  const HostPolicy& policy_;
  const size_t needed_;
  std::vector<std::pair<dev_t, ino_t>> hidden_;
  std::deque<std::string> names_;
  std::vector<Level> trail_;
  std::vector<WalkStep> steps_;
  size_t step_bytes_ = 0;
};

Bytes list_folder(const Fd& folder) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(path_to(folder).c_str()), closedir);
  if (!stream) throw SystemError(errno, "opendir");
  std::vector<HostName> names;
  for (;;) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr && errno != 0) throw SystemError(errno, "readdir");
    if (entry == nullptr) break;
    const std::string name = entry->d_name;
    if (name != "." && name != "..") names.push_back({name, entry->d_type});
  }
  std::sort(names.begin(), names.end(),
            [](const HostName& a, const HostName& b) { return a.name < b.name; });
  return encode(names);
}

Piece piece_of_listing(const Fd& folder, uint64_t offset) {
  const Bytes listing = list_folder(folder);
  const ByteView rest = ByteView(listing).subspan(std::min(offset, listing.size()));
  return {.identity = hash_of(listing),
          .total_size = listing.size(),
          .bytes = copy_of(rest.first(std::min(rest.size(), kHostPieceSize)))};
}

Piece piece_of_file(const Fd& handle, uint64_t offset, const HostPolicy& policy) {
  const Fd file = open_file(path_to(handle), O_RDONLY | O_NONBLOCK);
  const uint64_t before = std::min(offset, kLongestKeySpelling);
  Bytes around(before + kHostPieceSize + kLongestKeySpelling);
  around.resize(read_at(file.get(), around, offset - before));
  if (spells_key(around, policy)) return {.error = EACCES};
  const ByteView rest = ByteView(around).subspan(std::min(before, around.size()));
  Piece piece{.bytes = copy_of(rest.first(std::min(rest.size(), kHostPieceSize)))};
  // Taken after the read, so that a change during it shows.
  struct stat status {};
  must(fstat(file.get(), &status), "fstat");
  piece.identity = identity_of(status);
  piece.file = file_number_of(file);
  piece.total_size = status.st_size;
  return piece;
}

// Devices, pipes and sockets are never opened.
Piece read_piece(Walker& walker, uint64_t offset, const HostPolicy& policy) {
  try {
    if (walker.is_end_stale()) return {.error = kCovered};
    const uint32_t mode = walker.steps().back().facts.mode;
    if (S_ISDIR(mode)) return piece_of_listing(walker.end(), offset);
    return S_ISREG(mode) ? piece_of_file(walker.end(), offset, policy) : Piece{.error = EACCES};
  } catch (const SystemError& error) {
    return {.error = error.code()};
  }
}

Bytes answer_walk(const WalkQuestion& question, const HostPolicy& policy) {
  Walker walker(policy, question.reached);
  WalkAnswer answer{this_observer(), observer_time()};
  if (walker.walk(question.path) && question.with_content) {
    answer.content = read_piece(walker, 0, policy);
  }
  answer.steps = std::move(walker.steps());
  return encode(answer, policy.version);
}

Bytes answer_piece(const PieceQuestion& question, const HostPolicy& policy) {
  Walker walker(policy, question.path.size());
  if (walker.walk(question.path))
    return encode(read_piece(walker, question.offset, policy), policy.version);
  const int error = walker.steps().back().error;
  return encode(Piece{.error = error != 0 ? error : ENOENT}, policy.version);
}

}  // namespace

Bytes answer_host_request(ByteView request, const HostPolicy& policy) {
  return std::visit(
      Overloaded{
          [&](const WalkQuestion& walk) { return answer_walk(walk, policy); },
          [&](const PieceQuestion& piece) { return answer_piece(piece, policy); },
          [](const DnsQuestion&) { return Bytes(); },
          [&](const RecheckQuestion& names) { return encode(recheck(names), policy.version); },
      },
      decode<HostQuestion>(request, {}, policy.version));
}

bool spells_key(ByteView content, const HostPolicy& policy) {
  const auto holds = [&](ByteView spelling) {
    return memmem(content.data(), content.size(), spelling.data(), spelling.size()) != nullptr;
  };
  return !content.empty() &&
         std::any_of(policy.keys.begin(), policy.keys.end(), [&](const Bytes& key) {
           return holds(key) || holds(bytes_of(fmt::format("{:02x}", fmt::join(key, "")))) ||
                  holds(bytes_of(fmt::format("{:02X}", fmt::join(key, ""))));
         });
}

std::vector<volume::Import> imports_for(const ServerSpec& server, const HostPolicy& policy) {
  const auto inspect = [policy](const std::string& name, ByteView content) {
    const Path path = name.ends_with(kStateMarker) ? name : "";  // Parsing a deep one takes long.
    if (path.filename() == kStateMarker && holds_state(path.parent_path())) {
      throw Error("{} is a replica's state, and lies in a data folder; move it out",
                  path.parent_path().string());
    }
    if (spells_key(content, policy)) {
      throw Error(
          "{} holds the cluster's key, and lies in a data folder, where the server could "
          "read it; move it out",
          name);
    }
  };
  static_assert(volume::Import::kOverlap >= kLongestKeySpelling);
  std::vector<volume::Import> imports;
  imports.reserve(server.data.size());
  std::map<Path, std::string> places;
  for (const std::string& folder : server.data) {
    const Uncovered place = beneath_covers(folder);
    for (const auto& [other_place, other] : places) {
      if (!is_within(place.name, other_place) && !is_within(other_place, place.name)) continue;
      throw Error(
          "the data folders {} and {} overlap, once symbolic links are followed: list only the "
          "outer one",
          other, folder);
    }
    places.emplace(place.name, folder);
    imports.push_back({place.location, folder, inspect});
  }
  return imports;
}

bool waits_for_network(ByteView request, uint32_t version) {
  const auto question = decode<HostQuestion>(request, {}, version);
  // A remembered file may lie on a network file system that has since hung.
  return std::holds_alternative<DnsQuestion>(question) ||
         std::holds_alternative<RecheckQuestion>(question);
}

}  // namespace understudy::runtime
