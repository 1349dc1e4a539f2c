#include "cli/mirror_folder.h"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <iterator>
#include <random>
#include <sstream>

#include "cli/first_log.h"
#include "replica/process/state_folder.h"
#include "replica/process/state_version.h"
#include "runtime/driver/program.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;
using replica::kMirrorFile;

// For the runtime program, the first log, and what a replica must leave free.
constexpr off_t kRoomToPromote = 64 * kMiB;
constexpr const char* kRoomFile = "room";
constexpr const char* kRulesFile = "keep";

// Each place has one byte of the marker. Readers share it, and whoever drops its round takes it.
// Empty if another process is in the way.
Fd try_to_hold(const Path& state, short kind, uint32_t first, uint32_t count = 1) {
  Fd marker = open_file(state / kMirrorFile, kind == F_WRLCK ? O_RDWR : O_RDONLY);
  struct flock range {
    .l_type = kind, .l_whence = SEEK_SET, .l_start = first, .l_len = count
  };
  if (fcntl(marker.get(), F_OFD_SETLK, &range) == 0) return marker;
  if (errno != EAGAIN) throw SystemError(errno, fmt::format("cannot lock {}", state.string()));
  return {};
}

// An interrupted promotion leaves some of these too.
void remove_replicas_files(const Path& state) {
  for (const char* name : {"log", "holder", "group", "testament", "draining", "mirrors"})
    fs::remove_all(state / name);
  replica::remove_stamps(state);
  sync_directory(state);
}

void drop_all(volume::Rounds& rounds) {
  while (!rounds.all().empty()) rounds.drop(rounds.all().front());
}

// A disk's top folder has `lost+found`, and a marker that was cut short leaves its draft.
bool is_unused(const Path& state) {
  return std::ranges::all_of(fs::directory_iterator(state), [](const fs::directory_entry& entry) {
    const std::string name = entry.path().filename();
    return name == "lost+found" || name.starts_with(fmt::format("{}.", kMirrorFile));
  });
}

void make_mirror_folder(const Path& state, const std::string& group, bool adopts) {
  if (!is_unused(state)) {
    if (replica::who_wrote(state) != replica::WrittenBy::kThisRelease)
      throw Error("{} holds other files: name a new or empty folder", state.string());
    if (!adopts) {
      throw Error(
          "{0} is a replica's folder. To make a far copy of it, save what only it has with "
          "`understudy export --state {0}`, and then add --adopt",
          state.string());
    }
    // Those that a promotion did not live to drop have since lost their blocks.
    create_durable_folder(state / "volume");
    volume::Rounds stale(state / "volume");
    drop_all(stale);
  }
  replace_file(state / kMirrorFile, bytes_of(group + "\n"));
}

Fd open_to_write(const Path& state, const std::string& group, bool adopts) {
  if (create_durable_folder(state)) fs::permissions(state, fs::perms::owner_all);
  Fd lock = replica::StateFolder::try_lock(state);
  if (!lock) throw Error("a mirror or a replica is running in {}: stop it first", state.string());
  if (!is_mirror_folder(state)) make_mirror_folder(state, group, adopts);
  if (const std::string own = mirrored_group(state); own != group) {
    throw Error("{} is a far copy of group \"{}\", not of \"{}\"", state.string(), own, group);
  }
  remove_replicas_files(state);
  create_durable_folder(state / "volume");
  return lock;
}

}  // namespace

bool is_mirror_folder(const Path& state) {
  return exists(state / kMirrorFile);
}

std::string mirrored_group(const Path& state) {
  if (!is_mirror_folder(state))
    throw Error("{} holds no far copy; `understudy mirror` makes one", state.string());
  const std::string text(text_of(read_file(state / kMirrorFile)));
  return text.substr(0, text.find('\n'));
}

volume::Rounds rounds_in(const Path& state) {
  mirrored_group(state);
  return volume::Rounds(state / "volume");
}

std::string describe_time(Duration since_1970) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<time_t>(since_1970 / 1s)));
}

volume::Round find_round(const volume::Rounds& rounds, uint64_t number) {
  const std::vector<volume::Round>& all = rounds.all();
  if (all.empty()) throw Error("the mirror has yet to finish its first round");
  if (number == 0) return all.back();
  const auto found = std::ranges::find(all, number, &volume::Round::number);
  if (found != all.end()) return *found;
  throw Error("there is no round {}: `understudy mirror --list` shows those that are kept", number);
}

MirrorFolder::MirrorFolder(Path state, const std::string& group, bool adopts)
    : state_(std::move(state)), lock_(open_to_write(state_, group, adopts)), rounds_(volume()) {}

void MirrorFolder::keep_room() const {
  const Fd room = open_file(state_ / kRoomFile, O_WRONLY | O_CREAT);
  if (const int error = posix_fallocate(room.get(), 0, kRoomToPromote))
    throw SystemError(error, fmt::format("cannot keep room in {}", state_.string()));
}

std::vector<std::string> MirrorFolder::remember_rules(const std::vector<std::string>& rules) const {
  const Path file = state_ / kRulesFile;
  if (!rules.empty()) {
    fs::remove(state_ / kRoomFile);  // Fewer rounds may be the cure for a full disk.
    replace_file(file, bytes_of(fmt::format("{}\n", fmt::join(rules, " "))));
  }
  std::istringstream words(exists(file) ? std::string(text_of(read_file(file))) : "");
  return {std::istream_iterator<std::string>(words), {}};
}

void MirrorFolder::thin(std::span<const volume::Keeping> rules) {
  for (const volume::Round& round : volume::surplus_among(rounds_.all(), rules)) {
    if (const Fd hold = try_to_hold(state_, F_WRLCK, round.place)) rounds_.drop(round);
  }
}

void MirrorFolder::promote(const volume::Round& round) {
  const Fd hold = try_to_hold(state_, F_WRLCK, 0, volume::Rounds::kMost);
  if (!hold) throw Error("an export or a drill is reading {}: let it end first", state_.string());
  fs::remove(state_ / kRoomFile);
  std::random_device entropy;
  const GroupId group = std::uniform_int_distribution<GroupId>(1)(entropy);
  const runtime::Program& program = runtime::installed_program();
  rounds_.go_back_to(round, program.content(), replica::kFoundingEntry,
                     encode(replica::founding_note(group, program.id())));
  start_log(state_ / "log", group);
  replica::stamp_state(state_);
  fs::remove(state_ / kMirrorFile);
  sync_directory(state_);
  drop_all(rounds_);
}

// The mirror may drop a round between its being found and its being held.
HeldRound::HeldRound(const Path& state, uint64_t number) {
  do {
    round_ = find_round(rounds_in(state), number);
    hold_ = try_to_hold(state, F_RDLCK, round_.place);
    const volume::Rounds rounds = rounds_in(state);
    if (hold_ && std::ranges::count(rounds.all(), round_) != 0) view_ = rounds.view_of(round_);
  } while (!view_);
}

}  // namespace understudy::cli
