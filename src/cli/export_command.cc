// understudy export: writes the data folders out as a plain tree, as they were at one log entry.
// understudy backed-up: ends any backup job.
#include <fcntl.h>
#include <sys/file.h>

#include "base/error.h"
#include "base/paths.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/export_replay.h"
#include "cli/export_target.h"
#include "cli/group_reader.h"
#include "cli/mirror_folder.h"
#include "cli/progress.h"
#include "cli/state_owner.h"
#include "volume/data_folders.h"
#include "volume/image.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kAttempts = 5;

struct Options {
  std::string config;
  std::string group;
  std::string target;
  std::string replica;
  std::string state;
  std::string snapshot;
  uint64_t round = 0;
  std::vector<std::string> paths;
  bool checkpoint_only = false;
  ExportForm form;
  double timeout_s = 120;
};

// Also keeps the replica from starting meanwhile.
Fd lock_stopped(const Path& state) {
  Fd lock = open_file(state, O_RDONLY | O_DIRECTORY);
  if (::flock(lock.get(), LOCK_SH | LOCK_NB) != 0) {
    throw Error("a replica is running in {}; stop it, or leave out --state", state.string());
  }
  if (!fs::exists(state / "volume")) {
    throw Error("{} is not the state folder of a replica that has files", state.string());
  }
  return lock;
}

bool is_from_mirror(const Options& options) {
  return !options.state.empty() && is_mirror_folder(options.state);
}

bool is_from_image(const Options& options) {
  return !options.state.empty() && !is_from_mirror(options) && volume::is_image(options.state);
}

// Of the folders that show a snapshot. They stand in if the list of data folders is damaged.
volume::DataFolders present_paths_of(volume::FileSystem& files, volume::SnapshotNumber number) try {
  volume::DataFolders paths;
  for (const volume::Inode top : files.history().snapshots.at(number).tops) {
    if (const auto path = files.path_of(top)) paths.push_back(*path);
  }
  return paths;
} catch (const Error&) {
  return {"/"};
}

// From then on the files are the snapshot's.
Selection enter_snapshot(const Options& options, volume::FileSystem& files) {
  const std::optional<volume::SnapshotNumber> number = files.history().named(options.snapshot);
  if (!number) throw Error("{}", volume::describe_missing_snapshot(options.snapshot));
  volume::DataFolders folders = present_paths_of(files, *number);
  files.show(*number);
  try {
    folders = volume::data_folders(files);
  } catch (const volume::Damaged&) {
    if (!options.form.skip_damaged) throw;
  }
  for (const std::string& path : options.paths) {
    if (!volume::lies_in(folders, tidy(path)))
      throw Error("a snapshot has only the `data` folders, and {} is in none", path);
  }
  return {options.paths.empty() ? folders : options.paths};
}

Selection paths_to_export(const Options& options, volume::FileSystem& files,
                          const std::vector<std::string>& configured = {}) {
  if (!options.snapshot.empty()) return enter_snapshot(options, files);
  Selection selection = options.paths.empty()
                            ? servers_paths(files, options.form, is_from_image(options), configured)
                            : Selection{options.paths};
  const Path losses = Path(options.state) / volume::kLossesFile;
  if (is_from_image(options) && exists(losses)) {
    report_warning("the image is not whole: {} says what it lacks", losses.string());
    selection.earlier_losses = text_of(read_file(losses));
  }
  return selection;
}

void report_export(const Options& options, const volume::Copied& copied,
                   const std::string& moment) {
  fmt::print("Exported {} files and folders ({} bytes) to {}, as of {}\n", copied.files,
             copied.bytes, options.target, options.snapshot.empty() ? moment : options.snapshot);
  const bool may_lack_writes =
      !is_from_image(options) && !is_from_mirror(options) && options.snapshot.empty();
  if (options.checkpoint_only && may_lack_writes) {
    report_warning("the export lacks whatever was written after that checkpoint");
  } else if (!options.state.empty() && may_lack_writes) {
    report_warning(
        "the export lacks any write that this replica had not received when it stopped. Of any two "
        "replicas, the one in the higher epoch has every acknowledged write; or in the same epoch, "
        "the one at the later entry");
  }
  report_losses(copied, options.form);
}

std::jthread tell_of(const volume::Tally& tally, const char* preparation) {
  return tell_progress([&tally, preparation, progress = CopyProgress()]() mutable -> std::string {
    if (tally.files == 0) return preparation;
    return "Copied " + progress.describe(tally.files, tally.bytes, tally.whole_work);
  });
}

// The size of a part of the files is unknown.
void begin_tally(volume::Tally& tally, const Options& options, const volume::FileSystem& files) {
  tally.files = tally.bytes = 0;
  tally.whole_work =
      options.paths.empty() && options.snapshot.empty() ? volume::Tally::work_of(files.usage()) : 0;
}

// If its source is lost, other replicas have whatever has not changed since. For anything else it
// must begin again, since the export is of one moment.
void export_running(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group, options.replica);
  GroupReader reader(options.config, group.name);
  Workplace workplace(options.target);
  volume::Follower follower;
  const std::jthread teller = tell_of(*follower.tally, "Waiting for a checkpoint");
  for (int attempt = 1;; ++attempt) {
    const std::shared_ptr<volume::FetchedFiles> fetched =
        reader
            .latest({.replica = options.replica,
                     .checkpoint_only = options.checkpoint_only,
                     .timeout = seconds(options.timeout_s)})
            .fetched;
    begin_tally(*follower.tally, options, fetched->files());
    follower.expect = std::bind_front(&volume::FetchedFiles::expect_in_walk, fetched.get());
    try {
      const volume::Copied copied = workplace.write(
          fetched->files(), paths_to_export(options, fetched->files(), group.server.data),
          options.form, follower);
      return report_export(options, copied,
                           fmt::format("log entry {}", fetched->origin().checkpoint.index));
    } catch (const volume::Overtaken& error) {
      if (attempt == kAttempts) {
        throw Error("{}. A replica keeps them only while its disk has room to spare", error.what());
      }
      report_warning("{}; beginning again", error.what());
    }
  }
}

void export_stopped(const Options& options) {
  const Fd lock = lock_stopped(options.state);
  Workplace workplace(options.target);
  const volume::Follower follower;
  const std::jthread teller = tell_of(*follower.tally, "");
  Path volume = Path(options.state) / "volume";
  Replayed log;
  std::string moment = "its last checkpoint";
  if (is_from_image(options)) {
    moment = "the image";
  } else if (!options.checkpoint_only) {
    const Path state = fs::absolute(options.state);
    volume = workplace.scratch() / "replay/volume";
    work_as_owner_of(state, volume.parent_path(), [&](const Path& place) {
      log = replay_log(state, place, options.form.skip_damaged);
    });
    moment = fmt::format("log entry {} of epoch {}", log.end.index, log.end.epoch);
  }
  volume::CommittedFiles committed(volume);
  Selection paths = paths_to_export(options, committed.files());
  const std::string loss =
      "the log is damaged, or needs a damaged block, so the export lacks any writes after " +
      moment;
  const bool lacks_writes = !log.is_whole && options.snapshot.empty();
  if (lacks_writes) paths.earlier_losses += loss + '\n';
  begin_tally(*follower.tally, options, committed.files());
  report_export(options, workplace.write(committed.files(), paths, options.form, follower), moment);
  if (lacks_writes) throw Error("{}", loss);
}

void export_round(const Options& options) {
  const HeldRound held(options.state, options.round);
  Workplace workplace(options.target);
  const volume::Follower follower;
  const std::jthread teller = tell_of(*follower.tally, "");
  volume::CommittedFiles committed(held.view());
  const Selection paths = paths_to_export(options, committed.files());
  begin_tally(*follower.tally, options, committed.files());
  report_export(options, workplace.write(committed.files(), paths, options.form, follower),
                fmt::format("round {}, {}", held.round().number, describe_time(held.round().time)));
}

void export_files(const Options& options) try {
  if (is_from_mirror(options) || options.round != 0) return export_round(options);
  (options.state.empty() ? export_running : export_stopped)(options);
} catch (const volume::Damaged& damage) {
  throw Error("{}; export from another replica, or rescue the rest with --skip-damaged",
              damage.what());
}

// The alert takes the latest that any replica knows of.
void record_backup(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group);
  const std::vector<Answer> answers = cluster.ask_replicas({&group}, {{"op", "backed_up"}});
  if (std::ranges::none_of(answers, [](const Answer& answer) { return bool(answer); }))
    throw Error("no replica has recorded it: {}", answers.front().failure);
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("export", "Write the server's data folders out as a plain tree");
  command.add_option("target", options->target, "A new or empty folder")
      ->type_name("DIR")
      ->required();
  add_config_option(command, options->config);
  add_group_option(command, options->group, "The group, if there are several");
  command.add_flag("--image", options->form.as_image,
                   "Write an image for `init --image`, which is whole on any file system");
  CLI::Option* replica =
      command
          .add_option("--from", options->replica, "The running replica to ask; default: a backup")
          ->type_name("REPLICA");
  CLI::Option* state = command
                           .add_option("--state", options->state,
                                       "Read this stopped replica's folder, image or far copy")
                           ->type_name("DIR")
                           ->excludes(replica);
  command.add_option("--round", options->round, "An earlier round of that far copy")
      ->type_name("NUMBER")
      ->check(CLI::PositiveNumber)
      ->needs(state);
  command
      .add_option("--path", options->paths,
                  "Export this file or folder of the server's; default: `data` and scratch")
      ->type_name("PATH")
      ->allow_extra_args(false);
  command
      .add_option("--snapshot", options->snapshot,
                  "Export the `data` folders as this snapshot has them")
      ->type_name("NAME");
  command.add_flag("--checkpoint-only", options->checkpoint_only,
                   "Settle for the last checkpoint, which lacks the writes made since");
  command.add_flag("--skip-damaged", options->form.skip_damaged,
                   "Leave out damaged files, and name them");
  command.add_flag("--accept-lost-attributes", options->form.accept_lost_attributes,
                   "Succeed even if owners, access lists or devices cannot be kept");
  add_timeout_option(command, options->timeout_s, "How long to wait for a fresh checkpoint");
  command.callback([options] { export_files(*options); });

  CLI::App& recording =
      *app.add_subcommand("backed-up", "Record that a backup has succeeded, for the metrics");
  add_config_option(recording, options->config);
  add_group_option(recording, options->group, "The group, if there are several");
  recording.callback([options] { record_backup(*options); });
}

}  // namespace understudy::cli
