#include "replica/process/state_version.h"

#include <optional>
#include <sstream>

#include "base/unreadable.h"
#include "runtime/channel/entry.h"

namespace understudy::replica {
namespace {

constexpr const char* kStampFile = "version";
constexpr std::string_view kStampWord = "runtime";

// Nothing if the stamp is missing or damaged.
std::optional<uint32_t> stamped_version(const Path& state) {
  if (!exists(state / kStampFile)) return std::nullopt;
  std::string word;
  uint32_t version = 0;
  std::istringstream stamp(std::string(text_of(read_remains(state / kStampFile).content)));
  if (stamp >> word >> version && word == kStampWord) return version;
  return std::nullopt;
}

}  // namespace

bool is_stamped(const Path& state) {
  if (!exists(state / kStampFile)) return false;
  const uint32_t version = stamped_version(state).value_or(runtime::kRuntimeVersion);
  if (version == runtime::kRuntimeVersion) return true;
  throw Error("{} is for runtime version {}, and this is version {}: run the release that wrote it",
              state.string(), version, runtime::kRuntimeVersion);
}

void refuse_old_state(const Path& state) {
  if (is_stamped(state) || !(exists(state / "log") || exists(state / "volume"))) return;
  throw Error(
      "{0} was written by an earlier release: stop the group's three replicas, and on all three "
      "machines together run `understudy upgrade --name NAME --state {0}`",
      state.string());
}

void stamp_state(const Path& state) {
  if (stamped_version(state) == runtime::kRuntimeVersion) return;
  replace_file(state / kStampFile,
               bytes_of(fmt::format("{} {}\n", kStampWord, runtime::kRuntimeVersion)));
}

}  // namespace understudy::replica
