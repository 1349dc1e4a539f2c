#include "shares/agent/sessions.h"

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/paths.h"
#include "base/time.h"

namespace understudy::shares {
namespace {

namespace fs = std::filesystem;

// A session that is told to end tidies Samba's tables, up to its first call in the closed folder.
// It waits there, which is a safe place to kill it.
constexpr Duration kGrace = 50ms;
constexpr Duration kPollInterval = 5ms;

// False also if the process has ended meanwhile.
bool uses(const Path& process, const std::string& folder) {
  std::error_code gone;
  // The link of a program that has been updated may end in " (deleted)".
  if (!fs::read_symlink(process / "exe", gone).filename().native().starts_with("smbd"))
    return false;
  for (fs::directory_iterator file(process / "fd", gone), end; file != end; file.increment(gone)) {
    if (path_below(folder, fs::read_symlink(*file, gone).native())) return true;
  }
  return false;
}

}  // namespace

void end_sessions_in(const Path& folder) {
  const std::string whole = canonical(folder);
  std::vector<Path> users;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    if (std::isdigit(process.path().filename().native().front()) && uses(process, whole))
      users.push_back(process);
  }
  const auto signal_all = [&](int number) {
    for (const Path& process : users) kill(std::stoi(process.filename()), number);
  };
  signal_all(SIGTERM);
  for (const Instant end = Clock::now() + kGrace; !users.empty();) {
    std::this_thread::sleep_for(kPollInterval);
    std::erase_if(users, [&](const Path& process) { return !uses(process, whole); });
    if (Clock::now() > end) signal_all(SIGKILL);
  }
}

}  // namespace understudy::shares
