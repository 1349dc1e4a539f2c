#include "shares/agent/closing.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/paths.h"
#include "base/time.h"

namespace understudy::shares {
namespace {

namespace fs = std::filesystem;
using volume::Closure;
using Sessions = std::vector<pid_t>;

// A document's save takes less. A large upload may take any time, and is cut short.
constexpr Duration kLongestSave = 5s;
// A session ends in milliseconds, unless it waits for the disk, or for one that is kept out.
constexpr Duration kLongestEnding = 20s;
// A runtime that keeps newcomers out needs two. An older one lets them in between the rounds.
constexpr int kMostRounds = 8;
constexpr Duration kPollInterval = 5ms;

bool wait_until(Instant end, const std::function<bool()>& condition) {
  while (!condition()) {
    if (Clock::now() >= end) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

// Zero if the runtime is too old for that request.
uint64_t ask(const Fd& folder, uint32_t request, uint64_t argument = 0) {
  const long answer = syscall(SYS_ioctl, folder.get(), request, argument);  // It may be an inode.
  if (answer < 0 && errno != ENOTTY) throw SystemError(errno, "cannot inspect the folder");
  return std::max(answer, 0L);
}

uint64_t sum_over(const Sessions& sessions, const Fd& folder, uint32_t request) {
  uint64_t sum = 0;
  for (const pid_t session : sessions) sum += ask(folder, request, session);
  return sum;
}

// The link of a program that has been updated may end in " (deleted)".
bool is_samba(pid_t process) {
  std::error_code gone;
  const Path program = fs::read_symlink(fmt::format("/proc/{}/exe", process), gone);
  return program.filename().native().starts_with("smbd");
}

// Samba has a descriptor there throughout any request that changes something in the folder.
bool uses(pid_t process, const Path& path) {
  std::error_code gone;
  for (fs::directory_iterator file(fmt::format("/proc/{}/fd", process), gone), end; file != end;
       file.increment(gone)) {
    if (path_below(path.native(), fs::read_symlink(*file, gone).native())) return true;
  }
  return false;
}

Sessions sessions_in(const Path& path, const std::function<bool(pid_t)>& may_be_inside) {
  Sessions sessions;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    const pid_t process = std::isdigit(name.front()) ? std::stoi(name) : 0;
    if (process != 0 && may_be_inside(process) && is_samba(process) && uses(process, path))
      sessions.push_back(process);
  }
  return sessions;
}

// Each finishes its request, and closes its files, which deletes those that were to be deleted.
void end(Sessions sessions, const Fd& folder) {
  for (const pid_t session : sessions) kill(session, SIGTERM);
  if (ioctl(folder.get(), volume::kSetClosure, static_cast<uint64_t>(Closure::kDraining)) < 0)
    set_closure(folder, Closure::kOpen);  // The runtime is older than 0.8.0.
  const auto some_have_ended = [&] { return std::erase_if(sessions, std::not_fn(is_samba)) > 0; };
  while (!sessions.empty()) {
    if (!wait_until(Clock::now() + kLongestEnding, some_have_ended))
      throw Error("Samba's process {} uses the folder, and does not end", sessions.front());
  }
}

[[noreturn]] void refuse_for_lock(const Path& path, uint64_t inode) {
  Path locked = path;
  std::error_code gone;
  for (fs::recursive_directory_iterator file(path, gone), end; file != end; file.increment(gone)) {
    struct stat status {};
    if (lstat(file->path().c_str(), &status) < 0 || status.st_ino != inode) continue;
    locked = *file;
    break;
  }
  throw Error(
      "a client holds a lock in {}, which the other group would grant a second time: have its "
      "program end, or move the folder later",
      locked.string());
}

// Returns the inode of a file that is still locked at `end`, or zero.
uint64_t lock_left_at(Instant end, const Fd& folder) {
  uint64_t locked = 0;
  wait_until(end, [&] { return (locked = ask(folder, volume::kFindLock)) == 0; });
  return locked;
}

// Nothing while a lock is in the way.
std::optional<uint64_t> try_closure(const Fd& folder, Closure closure) {
  const int cut = ioctl(folder.get(), volume::kSetClosure, static_cast<uint64_t>(closure));
  if (cut >= 0) return cut;
  if (errno == ENOLCK) return std::nullopt;
  if (errno == ETXTBSY) throw Error("a process has mapped one of the folder's files: end it first");
  throw SystemError(errno, "cannot close or open the folder");
}

}  // namespace

Fd open_folder(const Path& folder) {
  return open_file(folder, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
}

std::optional<Closure> closure_of(const Path& folder) {
  const int closure = ioctl(open_folder(folder).get(), volume::kGetClosure, 0);
  if (closure < 0 && errno == ENOTTY) return std::nullopt;
  return static_cast<Closure>(must(closure, "cannot inspect {}", folder.string()));
}

uint64_t set_closure(const Fd& folder, Closure closure) {
  INVARIANT(closure != Closure::kRefusing);
  return try_closure(folder, closure).value();
}

uint64_t close_to_samba(const Path& path) {
  const Fd folder = open_folder(path);
  Sessions sessions = sessions_in(path, [](pid_t) { return true; });
  wait_until(Clock::now() + kLongestSave, [&] {
    return ask(folder, volume::kCountSaves) + sum_over(sessions, folder, volume::kCountSavesOf) ==
           0;
  });
  const auto is_let_in = [&](pid_t process) {
    return ask(folder, volume::kIsKeptOut, process) == 0;
  };
  // Both of these count a save in the folder whose file is open.
  uint64_t cut_in_folder = 0;
  uint64_t cut_in_sessions = 0;
  for (int round = 0; round < kMostRounds; ++round) {
    cut_in_folder = std::max(cut_in_folder, set_closure(folder, Closure::kHolding));
    sessions = sessions_in(path, is_let_in);
    if (sessions.empty()) return std::max(cut_in_folder, cut_in_sessions);
    cut_in_sessions += sum_over(sessions, folder, volume::kRescueSavesOf);
    end(sessions, folder);
  }
  throw Error(
      "new sessions keep entering the folder: move it when it is quieter, or first `restart` the "
      "group, whose new runtime holds them back");
}

uint64_t close_to_ganesha(const Path& path) {
  const Fd folder = open_folder(path);
  const Instant last_try = Clock::now() + 2 * kLongestSave;
  const Instant end_of_saves = Clock::now() + kLongestSave;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    wait_until(end_of_saves, [&] { return ask(folder, volume::kCountSaves) == 0; });
    if (const std::optional<uint64_t> cut = try_closure(folder, Closure::kRefusing)) return *cut;
    if (Clock::now() >= last_try) refuse_for_lock(path, ask(folder, volume::kFindLock));
  }
}

bool await_locks(const Path& path) {
  const Fd folder = open_folder(path);
  if (ioctl(folder.get(), volume::kIsKeptOut, 0) < 0 && errno == ENOTTY) return false;
  if (const uint64_t locked = lock_left_at(Clock::now() + kLongestSave, folder))
    refuse_for_lock(path, locked);
  return true;
}

}  // namespace understudy::shares
