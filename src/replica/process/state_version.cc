#include "replica/process/state_version.h"

#include <optional>
#include <regex>

#include "base/unreadable.h"
#include "log/disk/frame.h"
#include "runtime/channel/entry.h"
#include "volume/image.h"
#include "volume/manifest.h"

namespace understudy::replica {
namespace {

// Release 0.3 has only the first. So even a stamp that cannot be read tells the two apart.
constexpr const char* kVersionFile = "version";
constexpr const char* kFormatsFile = "formats";
constexpr const char* kVersionOf03 = "runtime 3\n";
constexpr const char* kVersionOf04 = "runtime 4\n";
constexpr const char* kFormatsOf04 = "state 3\nvolume 2\nlog 2\n";

// It is empty. Its name tells this release from 0.4 when neither stamp can be read.
Path marker_in(const Path& state) {
  return state / fmt::format("runtime.{}", runtime::kOldestRuntimeVersion);
}

// A folder holds its own runtime, so every release that can run that of 0.5.0 stamps it alike.
std::string own_version() {
  return fmt::format("runtime {}\n", runtime::kOldestRuntimeVersion);
}

std::string own_formats() {
  return fmt::format("state {}\nvolume {}\nlog {}\n", runtime::kStateFormat, volume::kFormatVersion,
                     log::kFormatVersion);
}

// Nothing if it is missing or damaged.
std::optional<std::string> read_stamp(const Path& file) {
  if (!exists(file)) return std::nullopt;
  const std::string text(text_of(read_remains(file).content));
  static const std::regex kForm("runtime \\d+\n|state \\d+\nvolume \\d+\nlog \\d+\n(\\w+ \\d+\n)*");
  return text.size() < kKiB && std::regex_match(text, kForm) ? std::optional(text) : std::nullopt;
}

void require_stamp(const Path& state, const std::optional<std::string>& found,
                   const std::string& own) {
  if (found.value_or(own) == own) return;
  const auto listed = [](const std::string& stamp) {
    return std::regex_replace(stamp.substr(0, stamp.size() - 1), std::regex("\n"), ", ");
  };
  throw Error("{} has the versions \"{}\", and this release has \"{}\": run the one that wrote it",
              state.string(), listed(*found), listed(own));
}

void write_stamp(const Path& file, const std::string& text) {
  if (read_stamp(file) != text) replace_file(file, bytes_of(text));
}

}  // namespace

WrittenBy who_wrote(const Path& state) {
  if (exists(state / kMirrorFile)) {
    throw Error("{} holds a far copy: name another folder, or run `understudy promote` first",
                state.string());
  }
  const std::optional<std::string> version = read_stamp(state / kVersionFile);
  const std::optional<std::string> formats = read_stamp(state / kFormatsFile);
  if (version == kVersionOf03) return WrittenBy::kRelease03;
  if (version == kVersionOf04 && formats.value_or(kFormatsOf04) == kFormatsOf04) {
    return WrittenBy::kRelease04;
  }
  require_stamp(state, version, own_version());
  if (formats == kFormatsOf04) return WrittenBy::kRelease04;
  require_stamp(state, formats, own_formats());
  if (exists(state / kFormatsFile)) {
    return version || formats || exists(marker_in(state)) ? WrittenBy::kThisRelease
                                                          : WrittenBy::kRelease04;
  }
  if (exists(state / kVersionFile)) return WrittenBy::kRelease03;
  if (exists(state / "log")) return WrittenBy::kRelease02;
  if (!exists(state / "volume")) return WrittenBy::kNobody;
  if (volume::is_image(state)) {
    throw Error(
        "{} is an image, not a state folder: name another, or restore it with `understudy init "
        "--image`",
        state.string());
  }
  return WrittenBy::kRelease02;
}

void refuse_old_state(const Path& state) {
  const WrittenBy writer = who_wrote(state);
  if (writer == WrittenBy::kThisRelease || writer == WrittenBy::kNobody) return;
  throw Error(
      "{0} was written by an earlier release: stop the group's three replicas, and on all three "
      "machines together run `understudy upgrade --name NAME --state {0}`",
      state.string());
}

void stamp_state(const Path& state) {
  write_stamp(state / kFormatsFile, own_formats());
  write_stamp(state / kVersionFile, own_version());
  if (!exists(marker_in(state))) replace_file(marker_in(state), {});
}

void remove_stamps(const Path& state) {
  for (const Path& file : {state / kFormatsFile, state / kVersionFile, marker_in(state)})
    std::filesystem::remove(file);
}

// The other stamp goes on saying whose the folder is.
void shut_out_old_release(const Path& state) {
  const WrittenBy writer = who_wrote(state);
  if (writer == WrittenBy::kRelease03) {
    std::filesystem::remove(state / kFormatsFile);
    sync_directory(state);
  } else if (writer == WrittenBy::kRelease04) {
    write_stamp(state / kFormatsFile, kFormatsOf04);
  } else {
    return;
  }
  write_stamp(state / kVersionFile, own_version());
}

bool is_old_release_shut_out(const Path& state) {
  return read_stamp(state / kVersionFile) == own_version();
}

bool is_between_03_and_04(const Path& state) {
  return read_stamp(state / kVersionFile) == kVersionOf04 && !exists(state / kFormatsFile);
}

}  // namespace understudy::replica
