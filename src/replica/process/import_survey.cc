#include "replica/process/import_survey.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <fstream>
#include <mutex>
#include <regex>
#include <set>
#include <thread>

#include "base/codec.h"
#include "base/hash.h"
#include "base/originals.h"
#include "base/paths.h"
#include "base/report.h"
#include "volume/data_folders.h"
#include "volume/host_file.h"

namespace understudy::replica {
namespace {

// Linux dates changes by a clock that ticks at least this often.
constexpr Duration kLongestTick = 10ms;

// Those of Samba's acl_tdb, xattr_tdb, posix_eadb and streams_depot.
constexpr std::array<std::string_view, 4> kKeptByInodeNumber{"file_ntacls.tdb", "xattr.tdb",
                                                             "eadb.tdb", ".streams"};

// Empty unless the server is smbd.
Path sambas_configuration(const std::vector<std::string>& command) {
  static const std::regex kOption("(?:-s|--configfile=?)(.*)");
  if (command.empty() || Path(command.front()).filename() != "smbd") return {};
  for (size_t i = 1; i < command.size(); ++i) {
    std::smatch option;
    if (!std::regex_match(command[i], option, kOption)) continue;
    return option[1].length() == 0 && i + 1 < command.size() ? command[i + 1] : option[1].str();
  }
  return "/etc/samba/smb.conf";
}

// The other names that Samba's configuration gives to those stores.
std::set<std::string> renamed_stores(const config::Server& server) {
  static const std::regex kSetting(
      R"(\s*(include|xattr_tdb\s*:\s*file|posix\s*:\s*eadb|streams_depot\s*:\s*directory))"
      R"re(\s*=\s*"?(/.*?)"?\s*)re",
      std::regex::icase);
  std::set<std::string> stores;
  std::vector<Path> files{sambas_configuration(server.command)};
  for (size_t i = 0; i < files.size() && !files[i].empty(); ++i) {
    std::ifstream file(beneath_covers(files[i]).location);
    for (std::string line; std::getline(file, line);) {
      std::smatch setting;
      if (line.size() > PATH_MAX || !std::regex_match(line, setting, kSetting)) continue;
      const Path path = tidy(setting[2].str());
      if (setting[1].str().find(':') != std::string::npos) {
        stores.insert(path);
      } else if (std::ranges::count(files, path) == 0) {
        files.push_back(path);
      }
    }
  }
  return stores;
}

bool is_in_memory(const Fd& file) {
  struct statfs status {};
  return ::fstatfs(file.get(), &status) == 0 &&
         (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC);
}

uint64_t hash_of_content(const volume::HostItem& item) {
  const volume::HostFile file(item.entry, item.status, item.trail.shown());
  uint64_t hash = 0;
  file.find_pieces([&](volume::Extent extent) {
    hash =
        hash_of(file.read(extent, [](const std::string&, ByteView) {}).bytes, hash + extent.offset);
  });
  return hash;
}

}  // namespace

void ImportSurvey::flush() const {
  if (file_systems.empty()) return;
  std::this_thread::sleep_for(2 * kLongestTick);
  // An error may be any other program's, and the import finds those of its own files.
  for (const auto& [device, file] : file_systems) ::syncfs(file.get());
}

std::string ImportSurvey::changed_since(const ImportSurvey& before) const {
  if (!is_whole || !before.is_whole) return "a file";
  if (sum == before.sum) return "";
  for (const auto& [name, hash] : hashes) {
    const auto earlier = before.hashes.find(name);
    if (earlier != before.hashes.end() && earlier->second != hash) return name;
  }
  return latest.second;
}

ImportSurvey survey_for_import(const config::Server& server) try {
  ImportSurvey survey;
  std::mutex mutex;
  std::map<dev_t, bool> in_memory;
  const std::set<std::string> stores = renamed_stores(server);
  for (const std::string& folder : server.data) {
    const Path top = beneath_covers(folder).location;
    volume::survey_host(top, [&](const volume::HostItem& item) {
      const struct stat& status = item.status;
      if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return;
      const auto name = [&] { return folder + item.trail.shown().substr(top.native().size()); };
      if (!server.logs.empty() && volume::lies_in(server.logs, name())) return;
      const FileTime time = status.st_ctim;
      std::unique_lock lock(mutex);
      survey.sum += hash_of(encode(std::pair(time, status.st_size)));
      if (time > survey.latest.first) survey.latest = {time, name()};
      if (survey.by_inode_number.empty() &&
          (std::ranges::count(kKeptByInodeNumber, item.entry.name) > 0 ||
           (!stores.empty() && stores.contains(tidy(name())))))
        survey.by_inode_number = name();
      if (!in_memory.contains(status.st_dev)) {
        Fd file = open_file(item.entry.short_path(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
        in_memory[status.st_dev] = is_in_memory(file);
        survey.file_systems[status.st_dev] = std::move(file);
      }
      if (!in_memory[status.st_dev] || !S_ISREG(status.st_mode)) return;
      lock.unlock();
      const uint64_t hash = hash_of_content(item);
      lock.lock();
      survey.sum += survey.hashes[name()] = hash;
    });
  }
  return survey;
} catch (const Error&) {
  return {.is_whole = false};
}

void require_no_use_of_inode_numbers(const ImportSurvey& survey) {
  if (survey.by_inode_number.empty()) return;
  throw Error(
      "{} holds access lists, attributes or streams that Samba finds by inode number, and the "
      "group's copies would have other numbers. With the old server, copy the files through SMB to "
      "a share that uses acl_xattr and streams_xattr, and none of acl_tdb, xattr_tdb, posix_eadb "
      "and streams_depot. Then import that share, without this file. If nothing in it is needed, "
      "add --accept-new-inode-numbers",
      printable(survey.by_inode_number));
}

}  // namespace understudy::replica
