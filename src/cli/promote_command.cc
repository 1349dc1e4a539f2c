// understudy promote: makes a far copy the first replica of a new group.
#include <sys/stat.h>

#include "base/estimate.h"
#include "base/report.h"
#include "cli/cluster.h"
#include "cli/commands.h"
#include "cli/mirror_folder.h"
#include "cli/state_owner.h"
#include "runtime/driver/program.h"
#include "volume/data_folders.h"
#include "volume/transfer.h"

namespace understudy::cli {
namespace {

struct Options {
  std::string config;
  std::string group;
  std::string state;
  std::string into;
  uint64_t round = 0;
  bool confirmed = false;
};

// Otherwise the server would start on empty folders, and look as if all were lost.
void require_data_folders(const volume::Folder& round, const config::Group& group) {
  const volume::DataFolders stored = volume::data_folders(volume::CommittedFiles(round).files());
  const auto is_listed = [&](const std::string& folder) {
    return volume::lies_in(group.server.data, folder);
  };
  if (stored.empty() || std::ranges::any_of(stored, is_listed)) return;
  throw Error("the copy has the data folders {}, and group \"{}\" lists none of them",
              fmt::join(stored, ", "), group.name);
}

void tell_loss(const volume::Round& round) {
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - round.time;
  fmt::print(
      "Round {} is of {}, {} ago.\nThe new group lacks whatever was written since then, and has "
      "no connection or lock of the old one.\n",
      round.number, describe_time(round.time), roughly(age / 1.0s));
  std::fflush(stdout);
}

void promote_in_place(const Options& options, const config::Group& group) {
  become_owner_of(options.state);
  MirrorFolder folder(options.state, mirrored_group(options.state));
  const volume::Round round = find_round(folder.rounds(), options.round);
  require_data_folders(folder.rounds().view_of(round), group);
  tell_loss(round);
  if (const size_t others = folder.rounds().all().size() - 1; others > 0)
    fmt::print("The {} other round(s) will be deleted. To keep them, use --into.\n", others);
  if (!options.confirmed) confirm_loss(group.name);
  folder.rounds().free_unused_blocks();
  folder.promote(round);
}

// The new folder gets the same owner, since its replica will run as the mirror did.
void promote_a_copy(const Options& options, const config::Group& group) {
  const HeldRound held(options.state, options.round);
  require_data_folders(held.view(), group);
  if (create_durable_folder(options.into)) {
    struct stat original {};
    must(stat(options.state.c_str(), &original), "cannot inspect {}", options.state);
    std::filesystem::permissions(options.into, std::filesystem::perms::owner_all);
    if (geteuid() == 0) {
      must(chown(options.into.c_str(), original.st_uid, original.st_gid), "cannot give {} away",
           options.into);
    }
  }
  become_owner_of(options.into);
  if (exists(Path(options.into) / "log") && !is_mirror_folder(options.into))
    throw Error("{} is a replica's folder: name a new or empty one", options.into);
  MirrorFolder folder(options.into, mirrored_group(options.state));
  if (!folder.rounds().all().empty())
    throw Error("{} holds a far copy already: name a new or empty folder", options.into);
  tell_loss(held.round());
  volume::transfer(held.view(), folder.volume());
  folder.promote(folder.rounds().add(held.round().time, held.round().group));
}

void promote(const Options& options) {
  const config::Config config = config::load_config(options.config);
  const std::string mirrored = mirrored_group(options.state);
  const config::Group& group = config.group(options.group.empty() ? mirrored : options.group);
  runtime::installed_program().try_out();
  options.into.empty() ? promote_in_place(options, group) : promote_a_copy(options, group);
  fmt::print(
      "{} now holds the new group \"{}\". Start one of its replicas there, and the other two in "
      "empty folders.\n",
      options.into.empty() ? options.state : options.into, group.name);
}

}  // namespace

void add_promote_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("promote", "Form a new group from a far copy");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "The new group; default: the one of the same name");
  command.add_option("--state", options->state, "The copy's folder")->type_name("DIR")->required();
  command.add_option("--round", options->round, "An earlier round, as `mirror --list` shows it")
      ->type_name("NUMBER")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--into", options->into,
                  "Promote a copy in this folder, and let the mirror run on")
      ->type_name("DIR");
  command.add_flag("--accept-data-loss", options->confirmed, "Do not ask");
  command.callback([options] { promote(*options); });
}

}  // namespace understudy::cli
