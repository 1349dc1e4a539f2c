#include "shares/agent/keeper.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <thread>

#include "base/paths.h"
#include "base/process.h"
#include "shares/agent/closing.h"
#include "shares/agent/guards.h"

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
std::string host_in(std::string_view text) {
  const std::string nfs_prefix = fmt::format("{}/", kReferrals);
  for (const std::string_view prefix : {kDfsPrefix, std::string_view(nfs_prefix)}) {
    if (!text.starts_with(prefix)) continue;
    text.remove_prefix(prefix.size());
    return std::string(text.substr(0, text.find_first_of("\\/")));
  }
  return "";
}

std::string location_of(const Path& referral) {
  std::string text(PATH_MAX, '\0');
  text.resize(
      std::max<ssize_t>(getxattr(referral.c_str(), kNfsLocation, text.data(), text.size()), 0));
  return text;
}

void make_if_missing(const Path& folder, mode_t mode) {
  if (mkdir(folder.c_str(), mode) < 0 && errno != EEXIST)
    throw SystemError(errno, "cannot make " + folder.string());
}

}  // namespace

void Keeper::answer(const Begin& question) {
  if (geteuid() != 0) throw Error(R"(its server must have user = "root")");
  protocol_ = question.protocol;
  share_ = question.share;
  files_ = canonical(Path(question.files));
  state_ = canonical(Path(question.state));
  work_ = state_ / kWorkFolder;
  for (const char* part : {"", kLocks, kNewLinks, kArrivals, kDepartures, kRemains})
    make_if_missing(work_ / part, S_IRWXU);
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
  const std::string text = S_ISLNK(status->st_mode) ? fs::read_symlink(path) : "";
  Item item{.inode = status->st_ino, .host = host_in(text)};
  if (!item.host.empty()) {
    item.kind = Item::Kind::kLink;
    item.names_the_share = text == text_of_link(folder, item.host) &&
                           (protocol_ == Protocol::kSmb ||
                            location_of(files_ / kReferrals / item.host) == location_at(item.host));
  } else if (S_ISDIR(status->st_mode)) {
    item.kind = Item::Kind::kFolder;
    if (closure_of(path).value_or(Closure::kOpen) != Closure::kOpen)
      item.departure = decode<Departure>(read_file(work_ / kDepartures / folder));
  }
  return item;
}

Shelf Keeper::answer(const Survey&) const {
  Shelf shelf{.can_close = closure_of(files_).has_value(), .guards = guards_of(files_, protocol_)};
  const dev_t volume = status_of(files_).value().st_dev;
  for (Path folder = files_; !is_within(state_, folder); folder = folder.parent_path()) {
    const struct stat status = status_of(folder).value();
    if (status.st_dev == volume) shelf.around.push_back(status.st_ino);
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(files_)) {
    const std::string name = entry.path().filename();
    if (name == kReferrals) continue;
    if (const std::optional<Item> item = look_at(name)) shelf.items[name] = *item;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(work_ / kArrivals)) {
    if (const auto top = status_of(entry.path() / kArrivingTree); top && S_ISDIR(top->st_mode))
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

std::string Keeper::text_of_link(const std::string& folder, const std::string& host) const {
  return protocol_ == Protocol::kSmb ? fmt::format("{}{}\\{}\\{}", kDfsPrefix, host, share_, folder)
                                     : fmt::format("{}/{}/{}", kReferrals, host, folder);
}

std::string Keeper::location_at(const std::string& host) const {
  return fmt::format("{}:/{}", host, share_);
}

// Linux never looks at a referral again once it has followed it. So for NFS each group has one that
// never changes, and a folder's link is a symbolic one that leads through it.
void Keeper::answer(const MakeReferral& question) const {
  const Path referral = files_ / kReferrals / question.host;
  const std::string location = location_at(question.host);
  if (protocol_ != Protocol::kNfs || location_of(referral) == location) return;
  // It cannot be listed, or a search of the share would go round in circles.
  make_if_missing(referral.parent_path(), S_IRWXU | S_IXGRP | S_IXOTH);
  make_if_missing(referral, kReferralMode);
  must(setxattr(referral.c_str(), kNfsLocation, location.data(), location.size(), 0),
       "cannot make a referral to {}", question.host);
}

void Keeper::make_link(const Path& place, const std::string& folder,
                       const std::string& host) const {
  answer(MakeReferral{host});
  fs::create_symlink(text_of_link(folder, host), place);
}

void Keeper::replace_link(const std::string& folder, const Path& place) const {
  const std::optional<Item> present = look_at(folder);
  if (present && present->kind != Item::Kind::kLink)
    throw Error("{} is in the way, and is no link", (files_ / folder).string());
  rename_with(present ? RENAME_EXCHANGE : RENAME_NOREPLACE, place, files_ / folder);
}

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

void Keeper::answer(const FinishArrival& question) const {
  fs::current_path("/");
  fs::remove_all(work_ / kArrivals / question.folder / kArrivingLinks);
}

void Keeper::answer(const Arrive& question) const {
  replace_link(question.folder, work_ / kArrivals / question.folder / kArrivingTree);
}

bool Keeper::answer(const AwaitLocks& question) const {
  return protocol_ != Protocol::kNfs || await_locks(files_ / question.folder);
}

uint64_t Keeper::answer(const Close& question) const {
  write_at(open_file(work_ / kDepartures / question.folder, O_WRONLY | O_CREAT | O_TRUNC).get(),
           encode(question.departure), 0);
  const Path folder = files_ / question.folder;
  return protocol_ == Protocol::kSmb ? close_to_samba(folder) : close_to_ganesha(folder);
}

void Keeper::answer(const Reopen& question) const {
  set_closure(open_folder(files_ / question.folder), Closure::kOpen);
}

Closure Keeper::closure_of_remains() const {
  return protocol_ == Protocol::kSmb ? Closure::kDeadly : Closure::kStale;
}

uint64_t Keeper::answer(const Leave& question) const {
  const Path link = work_ / kNewLinks / question.folder;
  const Path place = work_ / kRemains / question.folder;
  answer(Sweep{question.folder});
  fs::remove_all(link);
  make_link(link, question.folder, question.host);
  rename_with(RENAME_NOREPLACE, link, place);
  uint64_t cut = 0;
  if (protocol_ == Protocol::kSmb) {
    // Those who wait to look a path up must be cut off first, or Samba would report it as missing.
    cut = set_closure(open_folder(files_ / question.folder), Closure::kDeadly);
    std::this_thread::sleep_for(1ms);
  }
  rename_with(RENAME_EXCHANGE, place, files_ / question.folder);
  set_closure(open_folder(place), closure_of_remains());
  return cut;
}

void Keeper::answer(const Sweep& question) const {
  fs::current_path("/");
  fs::remove_all(work_ / kArrivals / question.folder);
  const Path remains = work_ / kRemains / question.folder;
  if (!is_directory(fs::symlink_status(remains))) {
    fs::remove(remains);  // At most a link that never took its place.
    return;
  }
  const Fd folder = open_folder(remains);
  set_closure(folder, closure_of_remains());
  fs::remove_all(remains);
  set_closure(folder, Closure::kOpen);
}

}  // namespace understudy::shares
