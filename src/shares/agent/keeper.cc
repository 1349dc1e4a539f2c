#include "shares/agent/keeper.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <thread>

#include "base/process.h"
#include "shares/agent/sessions.h"

namespace understudy::shares {
namespace {

namespace fs = std::filesystem;
using volume::Closure;

// In the work folder, like kArrivals. Each holds one name for a folder of the namespace.
constexpr const char* kLocks = "locks";
constexpr const char* kNewLinks = "links";
constexpr const char* kDepartures = "leaving";  // A record counts only while its folder is closed.
constexpr const char* kRemains = "left";

constexpr std::string_view kDfsPrefix = "msdfs:";
// Ganesha takes a sticky folder that nobody may search for a referral.
constexpr const char* kNfsLocation = "user.fs_location";
constexpr mode_t kReferralMode = S_ISVTX | 0644;
// A copy leaves this part of the volume to the group's own users.
constexpr uint64_t kPartLeftFree = 16;

Fd open_folder(const Path& folder) {
  return open_file(folder, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
}

// Nothing if the runtime closes no folders.
std::optional<Closure> closure_of(const Path& folder) {
  const int closure = ioctl(open_folder(folder).get(), volume::kGetClosure, 0);
  if (closure < 0 && errno == ENOTTY) return std::nullopt;
  return static_cast<Closure>(must(closure, "cannot inspect {}", folder.string()));
}

void set_closure(const Fd& folder, Closure closure) {
  if (ioctl(folder.get(), volume::kSetClosure, static_cast<uint64_t>(closure)) == 0) return;
  if (errno == ETXTBSY) throw Error("a process has mapped one of the folder's files: end it first");
  throw SystemError(errno, "cannot close or open the folder");
}

std::optional<struct stat> status_of(const Path& path) {
  struct stat status {};
  const int result = lstat(path.c_str(), &status);
  if (result < 0 && errno == ENOENT) return std::nullopt;
  must(result, "cannot inspect {}", path.string());
  return status;
}

void rename_with(unsigned flag, const Path& from, const Path& to) {
  must(renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flag), "cannot replace {}",
       to.string());
}

// Empty unless it is a link.
std::string host_behind(const Path& path, mode_t mode) {
  if (S_ISLNK(mode)) {
    const std::string text = fs::read_symlink(path);
    if (!text.starts_with(kDfsPrefix)) return "";
    return text.substr(kDfsPrefix.size(), text.find('\\') - kDfsPrefix.size());
  }
  if (mode != (S_IFDIR | kReferralMode)) return "";
  std::string text(PATH_MAX, '\0');
  text.resize(
      std::max<ssize_t>(lgetxattr(path.c_str(), kNfsLocation, text.data(), text.size()), 0));
  return text.substr(0, text.find(":/"));
}

}  // namespace

void Keeper::answer(const Begin& question) {
  if (geteuid() != 0) throw Error(R"(its server must have user = "root")");
  protocol_ = question.protocol;
  share_ = question.share;
  files_ = canonical(Path(question.files));
  state_ = canonical(Path(question.state));
  work_ = state_ / kWorkFolder;
  for (const char* part : {"", kLocks, kNewLinks, kArrivals, kDepartures, kRemains}) {
    if (mkdir((work_ / part).c_str(), S_IRWXU) < 0 && errno != EEXIST)
      throw SystemError(errno, "cannot make " + (work_ / part).string());
  }
}

bool Keeper::answer(const Lock& question) {
  constexpr Duration kPollInterval = 20ms;
  Fd file = open_file(work_ / kLocks / question.name, O_RDONLY | O_CREAT);
  for (const Instant end = Clock::now() + question.patience;
       flock(file.get(), LOCK_EX | LOCK_NB) < 0;) {
    if (Clock::now() >= end) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  locks_[question.name] = std::move(file);
  return true;
}

void Keeper::answer(const Unlock& question) {
  locks_.erase(question.name);
}

std::optional<Item> Keeper::look_at(const std::string& folder) const {
  const Path path = files_ / folder;
  const std::optional<struct stat> status = status_of(path);
  if (!status) return std::nullopt;
  Item item{.inode = status->st_ino, .host = host_behind(path, status->st_mode)};
  if (!item.host.empty()) {
    item.kind = Item::Kind::kLink;
  } else if (S_ISDIR(status->st_mode)) {
    item.kind = Item::Kind::kFolder;
    if (closure_of(path).value_or(Closure::kOpen) != Closure::kOpen)
      item.departure = decode<Departure>(read_file(work_ / kDepartures / folder));
  }
  return item;
}

Shelf Keeper::answer(const Survey&) const {
  Shelf shelf{.can_close = closure_of(files_).has_value()};
  for (const fs::directory_entry& entry : fs::directory_iterator(files_)) {
    const std::string name = entry.path().filename();
    if (const std::optional<Item> item = look_at(name)) shelf.items[name] = *item;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(work_ / kArrivals)) {
    if (const auto top = status_of(entry.path() / kArrivingTree);
        top && host_behind(entry.path() / kArrivingTree, top->st_mode).empty())
      shelf.arrivals[entry.path().filename()] = top->st_ino;
  }
  return shelf;
}

bool Keeper::answer(const HasRoom&) const {
  const fs::space_info room = fs::space(work_);
  return room.available >= room.capacity / kPartLeftFree;
}

Bytes Keeper::answer(const RunScript& question) {
  FILE* const pipe = popen(("exec < /dev/null\n" + question.script).c_str(), "re");
  if (pipe == nullptr) throw SystemError(errno, "cannot start a shell");
  Bytes output;
  for (int byte = 0; (byte = std::getc(pipe)) != EOF;) output.push_back(byte);
  if (const int status = pclose(pipe); status != 0)
    throw Error("`{}` {}", question.script, describe_exit(status));
  return output;
}

bool Keeper::answer(const PutFile& question) const {
  const Path file = state_ / question.name;
  if (exists(file) && read_file(file) == question.content) return false;
  replace_file(file, question.content, 0644);
  return true;
}

// It is closed to users until the operator has given it an owner.
void Keeper::answer(const MakeFolder& question) const {
  const Path place = work_ / kNewLinks / question.folder;
  fs::remove_all(place);
  must(mkdir(place.c_str(), S_IRWXU | S_IRWXG), "cannot make {}", question.folder);
  replace_link(question.folder, place);
  fs::remove(place);
}

void Keeper::make_link(const Path& place, const std::string& folder,
                       const std::string& host) const {
  if (protocol_ == Protocol::kSmb)
    return fs::create_symlink(fmt::format("{}{}\\{}\\{}", kDfsPrefix, host, share_, folder), place);
  const std::string location = fmt::format("{}:/{}/{}", host, share_, folder);
  must(mkdir(place.c_str(), kReferralMode), "cannot make a link for {}", folder);
  must(setxattr(place.c_str(), kNfsLocation, location.data(), location.size(), 0),
       "cannot make a link for {}", folder);
}

void Keeper::replace_link(const std::string& folder, const Path& place) const {
  const std::optional<Item> present = look_at(folder);
  if (present && present->kind != Item::Kind::kLink)
    throw Error("{} is in the way, and is no link", (files_ / folder).string());
  rename_with(present ? RENAME_EXCHANGE : RENAME_NOREPLACE, place, files_ / folder);
}

// A new inode makes Linux's NFS client drop what it had mounted on the old one.
void Keeper::answer(const PutLink& question) const {
  const Path place = work_ / kNewLinks / question.folder;
  fs::remove_all(place);
  if (question.host.empty()) {
    const std::optional<Item> present = look_at(question.folder);
    if (present && present->kind == Item::Kind::kLink) fs::remove(files_ / question.folder);
    return;
  }
  make_link(place, question.folder, question.host);
  replace_link(question.folder, place);
  fs::remove(place);
}

uint64_t Keeper::answer(const StartArrival& question) const {
  const Path arrival = work_ / kArrivals / question.folder;
  fs::create_directories(arrival / kArrivingLinks);
  must(mkdir((arrival / kArrivingTree).c_str(), S_IRWXU), "cannot make {}", arrival.string());
  return status_of(arrival / kArrivingTree).value().st_ino;
}

void Keeper::answer(const Arrive& question) const {
  const Path arrival = work_ / kArrivals / question.folder;
  fs::current_path("/");
  fs::remove_all(arrival / kArrivingLinks);
  replace_link(question.folder, arrival / kArrivingTree);
}

void Keeper::answer(const Close& question) const {
  replace_file(work_ / kDepartures / question.folder, encode(question.departure));
  set_closure(open_folder(files_ / question.folder), Closure::kClosed);
}

void Keeper::answer(const Reopen& question) const {
  set_closure(open_folder(files_ / question.folder), Closure::kOpen);
}

void Keeper::answer(const EndSessions& question) const {
  if (protocol_ == Protocol::kSmb) end_sessions_in(files_ / question.folder);
}

void Keeper::answer(const Leave& question) const {
  const Path link = work_ / kNewLinks / question.folder;
  const Path place = work_ / kRemains / question.folder;
  answer(Sweep{question.folder});
  fs::remove_all(link);
  make_link(link, question.folder, question.host);
  rename_with(RENAME_NOREPLACE, link, place);
  rename_with(RENAME_EXCHANGE, place, files_ / question.folder);
  set_closure(open_folder(place), Closure::kLeft);
}

void Keeper::answer(const Sweep& question) const {
  fs::current_path("/");
  fs::remove_all(work_ / kArrivals / question.folder);
  const Path remains = work_ / kRemains / question.folder;
  if (!is_directory(fs::symlink_status(remains)) || closure_of(remains) == Closure::kOpen) {
    fs::remove_all(remains);  // At most a link that never took its place.
    return;
  }
  const Fd folder = open_folder(remains);
  set_closure(folder, Closure::kLeft);
  fs::remove_all(remains);
  set_closure(folder, Closure::kOpen);
}

}  // namespace understudy::shares
