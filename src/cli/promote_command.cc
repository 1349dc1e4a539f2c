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

constexpr size_t kMostNamed = 20;

struct Options {
  std::string config;
  std::string group;
  std::string state;
  std::string into;
  uint64_t round = 0;
  bool confirmed = false;
  bool skips_damaged = false;
};

// Otherwise the server would start on empty folders, and look as if all were lost.
void require_data_folders(const Options& options, const volume::Folder& round,
                          const config::Group& group) try {
  volume::DataFolders left_out = volume::data_folders(volume::CommittedFiles(round).files());
  std::erase_if(left_out, [&](const std::string& folder) {
    return volume::lies_in(group.server.data, folder);
  });
  if (left_out.empty()) return;
  throw Error(
      "the copy has the data folders {}, and group \"{}\" does not list them: add them to its "
      "`data`, on all three machines",
      fmt::join(left_out, ", "), group.name);
} catch (const volume::Damaged& damage) {
  if (!options.skips_damaged)
    throw Error("the round is damaged: {}. Choose another --round, or add --skip-damaged",
                damage.what());
  report_warning(
      "the round's own records are damaged, and are dropped. Check that `data` lists all its "
      "folders, and set `host_name` to the old group's");
}

void require_consent_to(const Options& options, const std::string& damage) {
  if (options.skips_damaged) return report_warning("{}", damage);
  throw Error(
      "{}. Nothing was promoted. Export what you need from another round, or choose another "
      "--round. To go on all the same, add --skip-damaged",
      damage);
}

void require_whole(const Options& options, const volume::Folder& files, const volume::Round& round,
                   const std::vector<volume::Located>& damaged) {
  if (damaged.empty()) return;
  std::vector<std::string> paths = volume::paths_with(files, damaged);
  if (const size_t count = paths.size(); count > kMostNamed) {
    paths.resize(kMostNamed);
    paths.push_back(fmt::format("and {} more", count - kMostNamed));
  }
  require_consent_to(
      options, fmt::format("round {} has {} damaged blocks, in {}", round.number, damaged.size(),
                           paths.empty() ? "snapshots, shared blocks or the volume's own records"
                                         : printable(fmt::format("{}", fmt::join(paths, ", ")))));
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
  const volume::Folder view = folder.rounds().view_of(round);
  require_data_folders(options, view, group);
  for (const std::string& sentence : folder.rounds().unreadable())
    require_consent_to(options, sentence + ", and would be deleted");
  const volume::Findings& findings = folder.copy().findings();
  if (!options.skips_damaged) report_info("checking the blocks of round {}", round.number);
  require_whole(options, view, round,
                options.skips_damaged ? findings.damage_in(folder.rounds(), round)
                                      : findings.find_damage_in(folder.rounds(), round));
  tell_loss(round);
  if (const size_t others = folder.rounds().all().size() - 1; others > 0)
    fmt::print("The {} other round(s) will be deleted. To keep them, use --into.\n", others);
  if (!options.confirmed) confirm_loss(group.name);
  folder.rounds().free_unused_blocks();
  folder.promote(round, group.is_placed);
}

// The new folder gets the same owner, since its replica will run as the mirror did.
void promote_a_copy(const Options& options, const config::Group& group) {
  const HeldRound held(options.state, options.round);
  require_data_folders(options, held.view(), group);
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
  if (!folder.rounds().is_empty())
    throw Error("{} holds a far copy already: name a new or empty folder", options.into);
  tell_loss(held.round());
  // It takes no round, so the folder of one that was cut short can be told from a far copy.
  folder.copy().doubt_all();
  volume::Source source(held.view());
  const volume::Lender itself = [&](ByteView request) { return source.answer(request); };
  volume::Sink& sink = folder.copy().begin_transfer(itself, volume::OnDamage::kSkip, {});
  while (!sink.done()) sink.receive(source.answer(sink.next_request().value()));
  require_whole(options, held.view(), held.round(), folder.copy().end_transfer());
  folder.promote(std::nullopt, group.is_placed);
}

void promote(const Options& options) {
  const config::Config config = config::load_config(options.config);
  const std::string mirrored = mirrored_group(options.state);
  const config::Group& group = config.group(options.group.empty() ? mirrored : options.group);
  runtime::installed_program().try_out();
  options.into.empty() ? promote_in_place(options, group) : promote_a_copy(options, group);
  fmt::print(
      "{} now holds the new group \"{}\". {}\n",
      options.into.empty() ? options.state : options.into, group.name,
      group.is_placed
          ? fmt::format("With that as a replica's folder on a machine, such as {}, start the "
                        "machines and gateways, and run `understudy init --group {}`.",
                        group.replicas.front().name, group.name)
          : "Start one of its replicas there, and the other two in empty folders.");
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
  command.add_flag("--skip-damaged", options->skips_damaged,
                   "Do not check the round first, and promote it even if it is damaged");
  command.callback([options] { promote(*options); });
}

}  // namespace understudy::cli
