// Turns the server's settings into a ServerSpec, by looking at this host.
#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <climits>

#include "base/error.h"
#include "base/originals.h"
#include "base/paths.h"
#include "config/config.h"

namespace understudy::config {
namespace {

constexpr const char* kSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
constexpr int kMostGroups = NGROUPS_MAX;

std::string origin_of(std::string_view setting, const Group& group) {
  if (group.name.empty()) return "the command line";
  return fmt::format("\"{}\" in group \"{}\"", setting, group.name);
}

// An earlier value wins.
std::string ensure_variable(ServerSpec& spec, const std::string& name, const std::string& value) {
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with(name + "=")) return variable.substr(name.size() + 1);
  }
  spec.environment.push_back(name + "=" + value);
  return value;
}

std::optional<uid_t> numeric_user(const std::string& user) {
  if (user.empty()) return geteuid();
  uid_t uid = 0;
  const char* end = user.data() + user.size();
  const auto parsed = std::from_chars(user.data(), end, uid);
  if (parsed.ec != std::errc() || parsed.ptr != end) return std::nullopt;
  return uid;
}

bool is_program(const Path& path) {
  using std::filesystem::perms;
  std::error_code ignored;
  const std::filesystem::file_status status =
      std::filesystem::status(beneath_covers(path).location, ignored);
  const perms executable = perms::owner_exec | perms::group_exec | perms::others_exec;
  return is_regular_file(status) && (status.permissions() & executable) != perms::none;
}

// What lies in a data folder is in the volume, and need not be on this host.
bool is_replicated(const Server& server, const std::string& path) {
  return std::any_of(server.data.begin(), server.data.end(),
                     [&](const std::string& folder) { return is_within(path, folder); });
}

std::string find_program(const Group& group, std::string_view setting, const std::string& program,
                         const std::string& search_path) {
  if (program.starts_with('/')) {
    if (is_program(program) || is_replicated(group.server, program)) return program;
  } else {
    std::vector<std::string> folders;
    for (const Path folder : boost::split(folders, search_path, boost::is_any_of(":"))) {
      if (folder.is_absolute() && is_program(folder / program)) return folder / program;
    }
  }
  const bool has_spaces = program.find(' ') != std::string::npos;
  throw Error("this host has no executable program \"{}\": {} {}", program,
              has_spaces ? "make each argument a string of its own in" : "install it, or change",
              origin_of(setting, group));
}

}  // namespace

void resolve_user(const Group& group, ServerSpec& spec) {
  const std::string& user = group.server.user;
  const std::optional<uid_t> uid = numeric_user(user);
  passwd storage{};
  passwd* entry = nullptr;
  std::vector<char> strings(64 * kKiB);
  if (uid) {
    getpwuid_r(*uid, &storage, strings.data(), strings.size(), &entry);
  } else {
    getpwnam_r(user.c_str(), &storage, strings.data(), strings.size(), &entry);
  }
  if (entry == nullptr) {
    if (!uid) {
      throw Error("this host has no user \"{}\": create it, or change {}", user,
                  origin_of("user", group));
    }
    spec.uid = *uid;
    spec.gid = user.empty() ? getegid() : *uid;
    return;
  }
  spec.uid = entry->pw_uid;
  spec.gid = entry->pw_gid;
  int count = kMostGroups;
  spec.groups.resize(count);
  getgrouplist(entry->pw_name, entry->pw_gid, spec.groups.data(), &count);
  spec.groups.resize(std::min(count, kMostGroups));
  ensure_variable(spec, "HOME", entry->pw_dir);
  ensure_variable(spec, "USER", entry->pw_name);
  ensure_variable(spec, "LOGNAME", entry->pw_name);
  ensure_variable(spec, "SHELL", entry->pw_shell);
}

ServerSpec resolve_server(const Group& group) {
  const Server& server = group.server;
  ServerSpec spec{.command = server.command,
                  .environment = server.environment,
                  .directory = server.directory,
                  .host_name = server.host_name,
                  .virtual_address = group.virtual_address,
                  .data = server.data,
                  .logs = server.logs,
                  .open_files = server.open_files,
                  .memory_limit = server.memory_limit,
                  .volume_limit = server.volume_limit,
                  .stop_signal = server.stop_signal,
                  .stop_timeout = server.stop_timeout,
                  .ignore_sigpipe = server.ignore_sigpipe,
                  .daemons = server.daemons,
                  .hides_snapshots = {!server.show_snapshots},
                  .keeps_host_name = {server.keeps_host_name}};
  resolve_user(group, spec);
  const std::string search_path = ensure_variable(spec, "PATH", kSearchPath);
  spec.command.at(0) = find_program(group, "command", spec.command.at(0), search_path);
  for (std::vector<std::string>& daemon : spec.daemons) {
    daemon.at(0) = find_program(group, "daemons", daemon.at(0), search_path);
  }
  std::error_code ignored;
  if (!is_replicated(server, server.directory) &&
      !std::filesystem::is_directory(beneath_covers(server.directory).location, ignored)) {
    throw Error("this host has no folder {}: create it, or change {}", server.directory,
                origin_of("directory", group));
  }
  return spec;
}

}  // namespace understudy::config
