#include "cli/mirror_folder.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <iterator>
#include <random>
#include <sstream>

#include "base/report.h"
#include "base/unreadable.h"
#include "cli/first_log.h"
#include "fleet/machine_folder.h"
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
  try {
    if (const std::optional<Path> elsewhere = replica::LogFolder::find(state)) {
      fs::remove_all(*elsewhere / "log");
      sync_directory(*elsewhere);
    }
  } catch (const Error&) {
    report_warning("the log's own folder is not at hand: empty it before a replica uses it again");
  }
  for (const char* name :
       {"log", "holder", "group", "testament", "draining", "mirrors", fleet::kPromotedFile})
    fs::remove_all(state / name);
  replica::remove_stamps(state);
  sync_directory(state);
}

void drop_all(const Path& volume) {
  volume::Rounds(volume).drop_all();
  volume::Findings::forget(volume);
}

void refuse_other_groups_folder(const Path& state, const std::string& group) {
  const Path file = state / "group";
  if (!exists(file)) return;
  const std::string text(text_of(read_file(file)));
  if (const std::string owner = text.substr(0, text.find('\n')); owner != group) {
    throw Error(
        "{} holds the state of group \"{}\", not of \"{}\". If the two sites have different names "
        "for one group, delete {}",
        state.string(), printable(owner), group, file.string());
  }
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
    refuse_other_groups_folder(state, group);
    // Those that a promotion did not live to drop have since lost their blocks.
    create_durable_folder(state / "volume");
    drop_all(state / "volume");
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

std::vector<std::string> describe_damage(const volume::Rounds& rounds,
                                         const volume::Findings& findings) {
  std::vector<std::string> sentences = rounds.unreadable();
  for (std::string& sentence : sentences)
    sentence += ", so the mirror reuses no room. If that lasts, delete that file";
  std::vector<uint64_t> numbers;
  for (const volume::Round& round : rounds.all()) {
    if (!findings.damage_in(rounds, round).empty()) numbers.push_back(round.number);
  }
  if (numbers.empty()) return sentences;
  sentences.push_back(fmt::format(
      "{} blocks are damaged, and no replica in reach could mend them. They are in {}",
      findings.damaged.size(),
      numbers.size() == 1 ? fmt::format("round {}", numbers.front())
                          : fmt::format("rounds from {} to {}", numbers.front(), numbers.back())));
  return sentences;
}

volume::Round find_round(const volume::Rounds& rounds, uint64_t number) {
  const std::vector<volume::Round>& all = rounds.all();
  if (rounds.is_empty()) throw Error("the mirror has yet to finish its first round");
  if (number == 0 && !all.empty()) return all.back();
  const auto found = std::ranges::find(all, number, &volume::Round::number);
  if (found != all.end()) return *found;
  if (!rounds.are_all_known())
    throw Error("that round cannot be found: {}", fmt::join(rounds.unreadable(), "; "));
  throw Error("there is no round {}: `understudy mirror --list` shows those that are kept", number);
}

MirrorFolder::MirrorFolder(Path state, const std::string& group, bool adopts)
    : state_(std::move(state)), lock_(open_to_write(state_, group, adopts)), copy_(volume()) {}

void MirrorFolder::keep_room() const {
  const Fd room = open_file(state_ / kRoomFile, O_WRONLY | O_CREAT);
  if (const int error = posix_fallocate(room.get(), 0, kRoomToPromote))
    throw SystemError(error, fmt::format("cannot keep room in {}", state_.string()));
}

std::vector<std::string> MirrorFolder::remember_rules(const std::vector<std::string>& rules) const {
  const Path file = state_ / kRulesFile;
  const std::string given = fmt::format("{}\n", fmt::join(rules, " "));
  if (!rules.empty() && (!exists(file) || text_of(read_remains(file).content) != given)) {
    fs::remove(state_ / kRoomFile);  // Fewer rounds may be the cure for a full disk.
    replace_file(file, bytes_of(given));
  }
  if (!exists(file)) return {};
  const std::string text(text_of(read_remains(file).content));
  // The usual rules, or a part of these, would drop rounds that were to be kept.
  if (text.size() < 2 || !text.ends_with('\n') || text.find('\0') != std::string::npos)
    throw Error("{} is damaged: give --keep again", file.string());
  std::istringstream words(text);
  return {std::istream_iterator<std::string>(words), {}};
}

void MirrorFolder::thin(std::span<const volume::Keeping> rules) {
  for (const volume::Round& round : copy_.surplus(rules)) {
    if (const Fd hold = try_to_hold(state_, F_WRLCK, round.place)) rounds().drop(round);
  }
}

void MirrorFolder::promote(const std::optional<volume::Round>& round, bool is_placed) {
  const Fd hold = try_to_hold(state_, F_WRLCK, 0, volume::Rounds::kMost);
  if (!hold) throw Error("an export or a drill is reading {}: let it end first", state_.string());
  fs::remove(state_ / kRoomFile);
  std::random_device entropy;
  const GroupId group = std::uniform_int_distribution<GroupId>(1)(entropy);
  const runtime::Program& program = runtime::installed_program();
  if (round) rounds().start_from(*round);
  rounds().found(program.content(), replica::kFoundingEntry,
                 encode(replica::founding_note(group, program.id())));
  start_log(state_ / "log", group);
  replica::stamp_state(state_);
  if (is_placed) replace_file(state_ / fleet::kPromotedFile, bytes_of(fleet::Json(group).dump()));
  fs::remove(state_ / kMirrorFile);
  sync_directory(state_);
  drop_all(volume());
}

// The mirror may drop a round between its being found and its being held.
HeldRound::HeldRound(const Path& state, uint64_t number) {
  do {
    round_ = find_round(rounds_in(state), number);
    hold_ = try_to_hold(state, F_RDLCK, round_.place);
    const volume::Rounds rounds = rounds_in(state);
    if (hold_ && std::ranges::count(rounds.all(), round_) != 0) view_ = rounds.view_of(round_);
  } while (!view_);
  for (const std::string& sentence : rounds_in(state).unreadable()) report_warning("{}", sentence);
}

}  // namespace understudy::cli
