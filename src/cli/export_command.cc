// understudy export: writes the data folders out as a plain tree, as they were at one log entry.
#include <fcntl.h>
#include <sys/file.h>

#include "base/error.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/export_replay.h"
#include "cli/export_target.h"
#include "cli/survey.h"
#include "link/client.h"
#include "volume/transfer.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kDialTimeout = 2s;
constexpr Duration kAnswerTimeout = 20s;
constexpr Duration kProgressInterval = 5s;

struct Options {
  std::string config;
  std::string group;
  std::string target;
  std::string replica;
  std::string state;
  std::vector<std::string> paths;
  bool checkpoint_only = false;
  ExportForm form;
  double timeout_s = 120;
};

// A backup, if one is ready, so that the primary's clients are spared.
config::Member choose_source(const Cluster& cluster, const config::Group& group) {
  const Json seen = survey_group(cluster, group);
  for (const Json& replica : seen["replicas"]) {
    if (text(replica, "role") == "backup" && field<bool>(replica, "ready")) {
      return cluster.config().replica(text(replica, "name"));
    }
  }
  return find_primary(cluster, group);
}

// The primary names the entry, since a backup may not have heard of the latest commit.
void await_fresh_checkpoint(const Cluster& cluster, const config::Member& source, Duration limit) {
  const Json status = {{"op", "status"}};
  const auto wanted =
      field<Index>(cluster.ask(find_primary(cluster, source.group), status), "committed");
  Index asked = 0;
  wait_until_clear(
      [&]() -> std::string {
        const Json checkpoint = field<Json>(cluster.ask(source, status), "checkpoint");
        if (field<Index>(checkpoint, "index") >= wanted) return "";
        if (asked < wanted)
          asked = field<Index>(cluster.ask(source, {{"op", "checkpoint"}}), "index");
        return fmt::format("{} is writing a checkpoint", source.node().name);
      },
      limit);
}

Index fetch_files(const Cluster& cluster, const config::Member& source, const Path& folder) {
  const link::Hello hello{link::Purpose::kTransfer, source.group.name, "export",
                          source.node().name};
  link::Client client(cluster.keys(), source.node().address, hello, kDialTimeout);
  volume::Sink sink(folder, volume::Sink::Scope::kFilesOnly);
  for (Instant told = Clock::now(); !sink.done();) {
    while (const std::optional<Bytes> request = sink.next_request()) client.send(*request);
    sink.receive(client.receive(kAnswerTimeout));
    if (Clock::now() - told < kProgressInterval) continue;
    told = Clock::now();
    fmt::print(stderr, "Copied {} of about {} MiB\n", sink.progress().fetched / kMiB,
               sink.progress().whole / kMiB);
  }
  return sink.committed().index;
}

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

std::vector<std::string> paths_to_export(const Options& options) {
  if (!options.paths.empty()) return options.paths;
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group, options.replica);
  if (group.server.data.empty()) throw Error("group \"{}\" has no `data` folders", group.name);
  return group.server.data;
}

void warn_of_later_writes(const Options& options) {
  if (options.checkpoint_only) {
    report_warning("the export lacks whatever was written after that checkpoint");
  } else if (!options.state.empty()) {
    report_warning(
        "the export lacks any write that this replica had not received when it stopped. Of any two "
        "replicas, at least one has every acknowledged write");
  }
}

void export_files(const Options& options) try {
  const std::vector<std::string> paths = paths_to_export(options);
  const Fd lock = options.state.empty() ? Fd() : lock_stopped(options.state);
  const bool from_image = lock && volume::is_image(options.state);
  const Workplace workplace(options.target);
  Path volume = workplace.scratch() / "volume";
  std::string moment;
  if (!lock) {
    const Cluster cluster(options.config);
    const config::Group& group = cluster.one_group(options.group, options.replica);
    const config::Member source = options.replica.empty()
                                      ? choose_source(cluster, group)
                                      : cluster.config().replica(options.replica);
    if (!options.checkpoint_only)
      await_fresh_checkpoint(cluster, source, seconds(options.timeout_s));
    moment = fmt::format("log entry {}", fetch_files(cluster, source, volume));
  } else if (options.checkpoint_only || from_image) {
    volume = Path(options.state) / "volume";
    moment = from_image ? "the image" : "its last checkpoint";
  } else {
    moment = fmt::format("log entry {}", replay_log(options.state, workplace.scratch()));
  }
  volume::CommittedFiles committed(volume);
  const volume::Copied copied = workplace.write(committed.files(), paths, options.form);
  fmt::print("Exported {} files and folders ({} bytes) to {}, as of {}\n", copied.files,
             copied.bytes, options.target, moment);
  if (options.paths.empty()) warn_of_scratch_files(committed.files());
  if (!from_image) warn_of_later_writes(options);
  report_losses(copied, options.form);
} catch (const volume::Damaged& damage) {
  throw Error(
      "{}; export from another replica, or rescue the rest with --checkpoint-only --skip-damaged",
      damage.what());
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("export", "Write the server's data folders out as a plain tree");
  command.add_option("target", options->target, "A new or empty folder, with room for two copies")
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
  CLI::Option* state =
      command
          .add_option("--state", options->state, "Read this stopped replica's folder, or an image")
          ->type_name("DIR")
          ->excludes(replica);
  command
      .add_option("--path", options->paths, "Export this folder of the server's; default: `data`")
      ->type_name("PATH")
      ->allow_extra_args(false);
  CLI::Option* checkpoint_only =
      command.add_flag("--checkpoint-only", options->checkpoint_only,
                       "Settle for the last checkpoint, which lacks the writes made since");
  command
      .add_flag("--skip-damaged", options->form.skip_damaged,
                "Leave out damaged files, and name them")
      ->needs(state, checkpoint_only);
  command.add_flag("--accept-lost-attributes", options->form.accept_lost_attributes,
                   "Succeed even if owners, access lists or devices cannot be kept");
  add_timeout_option(command, options->timeout_s, "How long to wait for a fresh checkpoint");
  command.callback([options] { export_files(*options); });
}

}  // namespace understudy::cli
