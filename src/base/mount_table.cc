#include "base/mount_table.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <sstream>

#include "base/paths.h"

namespace understudy {
namespace {

constexpr size_t kOctalDigits = 3;

// The kernel writes blanks and backslashes in octal, after a backslash.
std::string unescaped(std::string text) {
  for (size_t at = 0; (at = text.find('\\', at)) != std::string::npos; ++at) {
    const int code = std::stoi(text.substr(at + 1, kOctalDigits), nullptr, 8);
    text.replace(at, 1 + kOctalDigits, 1, static_cast<char>(code));
  }
  return text;
}

}  // namespace

std::vector<Mount> list_mounts() {
  std::istringstream table(std::string(text_of(read_file(kMountTable))));
  std::vector<Mount> mounts;
  for (std::string line; std::getline(table, line);) {
    std::vector<std::string> words;
    boost::split(words, line, [](char each) { return each == ' '; });
    // A dash ends the optional fields.
    const size_t dash = std::ranges::find(words, "-") - words.begin();
    mounts.push_back({.id = std::stoull(words.at(0)),
                      .parent = std::stoull(words.at(1)),
                      .device = words.at(2),
                      .root = unescaped(words.at(3)),
                      .point = unescaped(words.at(4)),
                      .is_read_only = words.at(5).starts_with("ro"),
                      .is_noexec = words.at(5).find(",noexec") != std::string::npos,
                      .type = words.at(dash + 1),
                      .source = unescaped(words.at(dash + 2)),
                      .options = words.at(dash + 3)});
  }
  return mounts;
}

const Mount* mount_holding(const std::vector<Mount>& mounts, const Path& name) {
  const Mount* found = nullptr;
  for (const Mount& mount : mounts) {
    if (!is_within(name, mount.point)) continue;
    if (found == nullptr || is_within(mount.point, found->point)) found = &mount;
  }
  return found;
}

MountWatch::MountWatch() : table_(open_file(kMountTable, O_RDONLY)) {}

bool MountWatch::has_changed() {
  pollfd change{.fd = table_.get(), .events = POLLPRI};
  return poll(&change, 1, 0) != 0;
}

}  // namespace understudy
