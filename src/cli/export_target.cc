#include "cli/export_target.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>

#include "base/paths.h"
#include "base/report.h"
#include "volume/data_folders.h"
#include "volume/host_tree.h"
#include "volume/image.h"
#include "volume/scratch.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

constexpr off_t kRoomForLosses = 512 * kKiB;

std::string describe_omission(const std::string& folder) {
  return fmt::format(
      "{0} is left out: the group has files there, but the server was last started without it in "
      "`data`. `export --path {0}` saves them",
      folder);
}

}  // namespace

Workplace::Workplace(const Path& target) : target_(fs::absolute(target)) {
  // On the server's host, the folders above `data` may have been all that protected it.
  std::error_code failure;
  if (fs::create_directories(target_, failure)) fs::permissions(target_, fs::perms::owner_all);
  if (failure) throw SystemError(failure.value(), "cannot create the folder " + target.string());
  lock_ = open_file(target_, O_RDONLY | O_DIRECTORY);
  if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw Error("another command is using {}; export to a new folder", target.string());
  }
  for (const Path& each : fs::directory_iterator(target_)) {
    if (each == scratch() && is_directory(fs::symlink_status(each)) && fs::is_empty(each)) continue;
    throw Error("{} is not empty; export to a new folder", target.string());
  }
  fs::create_directory(scratch());
  fs::permissions(scratch(), fs::perms::owner_all);
  // So that a file beyond `ulimit -f` is refused like any other that is too large.
  std::signal(SIGXFSZ, SIG_IGN);
}

Workplace::~Workplace() {
  try {
    for (const Path& each : std::vector<Path>(fs::directory_iterator(scratch()), {})) {
      if (state_ != State::kWritten || each != tree()) volume::remove_tree(each);
    }
    if (state_ != State::kFinished) return;
    fs::remove(scratch());
    sync_directory(target_);
  } catch (const std::exception& error) {
    report_warning("{}", error.what());
  }
}

volume::Copied Workplace::write(volume::FileSystem& files, const Selection& selection,
                                const ExportForm& form, const volume::Follower& follower) {
  const auto& [paths, missed, earlier_losses] = selection;
  if (fs::exists(tree())) volume::remove_tree(tree());
  // Should the tree fill the disk, the list of what it lacks gets this room.
  const Path reserve = scratch() / "reserve";
  ::posix_fallocate(open_file(reserve, O_WRONLY | O_CREAT).get(), 0, kRoomForLosses);
  sync_directory(target_);
  const auto on_damage = form.skip_damaged ? volume::OnDamage::kSkip : volume::OnDamage::kThrow;
  volume::Copied copied =
      form.as_image
          ? volume::clone(files, paths, volume::volume_of_image(tree()), 0, {}, on_damage, follower)
          : volume::export_tree(files, paths, tree(), on_damage, follower);
  for (const std::string& folder : missed) {
    ++copied.incomplete;
    (copied.losses += printable(describe_omission(folder))) += '\n';
  }
  copied.losses += earlier_losses;
  state_ = State::kWritten;
  try {
    fs::remove(reserve);
    sync_directory(scratch());
    if (!copied.losses.empty()) list_losses(copied.losses);
    volume::move_children(tree(), target_);
  } catch (const std::exception& error) {
    throw Error("cannot finish the export: {}. What was written is in {}{}", error.what(),
                tree().string(), copied.losses.empty() ? "" : ", and lacks what is named above");
  }
  state_ = State::kFinished;
  return copied;
}

// For whoever restores it, long after the warnings have gone.
void Workplace::list_losses(const std::string& losses) const {
  replace_file(scratch() / "losses", bytes_of(losses));
  fs::rename(scratch() / "losses", target_ / volume::kLossesFile);
}

// A restore from a tree that lacks attributes would change who may read what.
void report_losses(const volume::Copied& copied, const ExportForm& form) {
  if (copied.rounded > 0) {
    report_warning("the target rounded the times of {} items, by under 2 s", copied.rounded);
  }
  std::vector<std::string> losses;
  if (copied.damaged > 0) {
    losses.push_back(fmt::format("{} damaged files or folders were skipped", copied.damaged));
  }
  if (copied.incomplete > 0) {
    losses.push_back(
        fmt::format("{} files, folders or links are missing or cut short", copied.incomplete));
  }
  const bool lacks_content = !losses.empty();
  if (copied.refused > 0) {
    losses.push_back(fmt::format(
        "the export lacks {} items' owners, access lists, other attributes or devices, first at {}",
        copied.refused, printable(copied.first_refused)));
  }
  if (losses.empty()) return;
  if (copied.damaged > 0 && copied.files == 0) {
    throw Error("no file could be rescued; export from another replica, or restore a backup");
  }
  const std::string summary =
      fmt::format("{}. Each is named above; all the rest is whole, and can be restored",
                  fmt::join(losses, "; "));
  if (!lacks_content && form.accept_lost_attributes) return report_warning("{}", summary);
  if (copied.incomplete + copied.refused == 0) throw Error("{}", summary);
  throw Error(
      "{}. `export --image` keeps everything, as any user and on any file system with room{}",
      summary, lacks_content ? "" : "; or else export as root, or add --accept-lost-attributes");
}

Selection servers_paths(volume::FileSystem& files, const ExportForm& form, bool is_image,
                        const std::vector<std::string>& configured) try {
  std::vector<std::string> paths = volume::data_folders(files);
  std::ranges::move(volume::own_scratch_paths(files, form.as_image), std::back_inserter(paths));
  std::ranges::move(volume::rescued_folders(files), std::back_inserter(paths));
  if (is_image) std::ranges::move(volume::paths_besides(files, paths), std::back_inserter(paths));
  std::vector<std::string> missed;
  for (const std::string& former : volume::former_data_folders(files)) {
    if (is_image || volume::lies_in(paths, former)) continue;
    report_warning("{}", describe_omission(former));
    const auto is_wanted = [&](const Path& folder) { return is_within(former, tidy(folder)); };
    if (std::ranges::any_of(configured, is_wanted)) missed.push_back(former);
  }
  if (paths.empty()) throw Error("the group has no `data` folders, and no scratch files");
  return {std::move(paths), std::move(missed)};
} catch (const volume::Damaged&) {
  if (!form.skip_damaged) throw;
  return {.paths = {"/"}};
}

}  // namespace understudy::cli
